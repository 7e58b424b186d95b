#pragma once

#include "host/world/host_fixture.h"

namespace curlew {

inline constexpr Duration kMonth = std::chrono::days{30};

class JumpInvariantTest : public HostFixture {
 protected:
  void SetUp() override { synchronize_host(); }

  void restart_host() {
    kill_host();
    start_host();
  }

  void restart_without_page() {
    kill_host();
    *page = {};
    start_host();
  }

  void set_reachability(bool is_reachable) {
    for (TestServer& server : servers) {
      server.is_reachable = is_reachable;
    }
  }

  void run_until_save() {
    const std::uint64_t sequence = host->get_progress().saved_calibration.value().sequence;
    while (host->get_progress().saved_calibration.value().sequence == sequence) {
      run_for(20ms);
    }
  }

  void expect_limit(ServiceLimit limit) {
    run_for(20s);
    EXPECT_FALSE(read_clock().has_time());
    EXPECT_EQ(get_status().limit, limit);
  }
};

/// With `durable_ceiling = false`, answers can pass the saved ceiling.
class UnlimitedHoldoverTest : public JumpInvariantTest {
 protected:
  UnlimitedHoldoverTest() { settings.guards.requires_durable_ceiling = false; }
};

}  // namespace curlew
