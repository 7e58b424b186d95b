// A calibration whose rate is not that of the counter, as on a clone with the same machine ID.

#include "host/world/host_fixture.h"

namespace curlew {
namespace {

/// The parameter is the difference between the two rates, in ppm.
class ClonedCalibrationTest : public HostFixture, public testing::WithParamInterface<int> {
 protected:
  void handle_probe(const Reading& reading) override {
    if (reading.has_time()) {
      EXPECT_NEAR(reading.rate_ppb, counter_rate_ppb, reading.rate_bound_ppb);
    }
  }

  void add_delay(Duration forward, Duration reverse) {
    for (TestServer& server : servers) {
      server.forward_delay += forward;
      server.reverse_delay += reverse;
    }
  }
};

TEST_P(ClonedCalibrationTest, CarriedAnswersHoldTheTrueTimeAndRate) {
  settings.route_floors = kCarriedRouteFloors;
  set_one_way_delay(600us);
  start_host();
  run_for(35min);
  reboot_machine(1min);
  counter_rate_ppb += 1e3 * GetParam();
  start_host();
  // A growing queue makes the forward delays agree with the saved rate.
  for (Duration elapsed{}; elapsed < 3520ms; elapsed += 20ms) {
    run_for(20ms);
    add_delay(GetParam() * 20ns, 0s);
  }
  add_delay(3ms, 3ms);
  run_for(3min);
  set_one_way_delay(100us);
  EXPECT_LT(run_until_answer(), 5s);
}

INSTANTIATE_TEST_SUITE_P(Rates, ClonedCalibrationTest, testing::Values(100, 213, 300));

}  // namespace
}  // namespace curlew
