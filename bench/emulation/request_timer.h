#pragma once

#include <cstdint>
#include <optional>

#include "bench/emulation/tunnel_packet.h"

namespace curlew {

/// Times a daemon's requests to one source, in ticks of the emulated 1 GHz counter.
///
/// The bench delivers a reply milliseconds after its modelled arrival. A request that reacts to the
/// reply leaves at that arrival, or the second request of a pair would never find the host awake.
class RequestTimer {
 public:
  void record_reply(std::uint64_t arrival_counter, std::uint64_t now) {
    last_reply_ = {arrival_counter, now};
  }

  /// Returns the times and the context of a request that the daemon sends at `now`.
  [[nodiscard]] TunnelHeader make_header(std::uint64_t now);

 private:
  struct ReplyCounters {
    std::uint64_t arrival;
    std::uint64_t read;
  };

  std::optional<ReplyCounters> last_reply_;
};

}  // namespace curlew
