#pragma once

#include "host/world/host_fixture.h"

namespace curlew {

inline constexpr UnixTime kMidnight = std::chrono::sys_days{2027y / 7 / 1};

inline void announce_insertion(ReferenceReading& reading) {
  reading.leap = LeapIndicator::kInsertSecond;
}

class LeapSecondTest : public HostFixture {
 protected:
  /// Ends 3 minutes before midnight.
  void start_before_midnight(int direction) {
    reboot_machine(kMidnight - 5min - true_time);
    leap_second = {.leap_time = kMidnight, .direction = direction};
    synchronize_host();
  }

  void expect_undisturbed_service(int min_unanswered_count, int max_unanswered_count) {
    run_for(20min);
    EXPECT_GE(unanswered_probe_count, min_unanswered_count);
    EXPECT_LE(unanswered_probe_count, max_unanswered_count);
    EXPECT_EQ(get_status().contradiction_count, 0U);
    EXPECT_FALSE(get_status().pending_leap_time);
    EXPECT_TRUE(alarms.empty()) << alarms.front().message;
  }
};

}  // namespace curlew
