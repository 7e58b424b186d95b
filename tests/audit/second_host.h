#pragma once

#include "audit/late_evidence_fixture.h"

namespace curlew {

/// A second host, which runs through the same true times.
class SecondHost : public LateEvidenceTest {
 public:
  void TestBody() override {}

  /// Reloads with six servers in `network` that have `error`.
  void replace_servers(std::string_view network, Duration error) {
    for (std::size_t index = 0; index < 6; ++index) {
      addresses[index] = fmt::format("{}.{}:123", network, index);
      settings.servers[index].lookup = {{addresses[index]}};
    }
    set_server_errors(6, error);
    host->reconfigure(settings, read_counter());
  }
};

}  // namespace curlew
