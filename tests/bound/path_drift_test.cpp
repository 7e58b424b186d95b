#include "estimator/bound/path_drift.h"

#include <gtest/gtest.h>

#include "support/scripted_network.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

class PathDriftTest : public testing::Test, public ScriptedNetwork {
 protected:
  PathDriftTest() : ScriptedNetwork(1) {}

  /// Checks the limits every second, and returns their mean width in ppm.
  double run_with_queues(Duration duration, Duration max_forward_wait, Duration max_reverse_wait) {
    DriftIntegrator integrator({}, counter);
    PathDrift path;
    double width_sum_ppb = 0;
    int limit_count = 0;
    int miss_count = 0;
    while (elapsed < duration) {
      paths[0].forward_delay = max_forward_wait * static_cast<int>(random() % 1000) / 1000;
      paths[0].reverse_delay = max_reverse_wait * static_cast<int>(random() % 1000) / 1000;
      integrator.advance_to(counter);
      integrator.reset_drift(DriftInterval{to_drift(rate), to_drift(rate)}.widen_by(20e3));
      if (const std::optional<DriftInterval> drift = path.get_drift(integrator)) {
        miss_count += drift->contains(to_drift(rate)) ? 0 : 1;
        width_sum_ppb += drift->get_width();
        ++limit_count;
      }
      run_second([&](const Exchange& exchange) { path.add_exchange(exchange, integrator); }, [] {});
    }
    EXPECT_EQ(miss_count, 0);
    return width_sum_ppb / limit_count / 1e3;
  }
};

TEST_F(PathDriftTest, IdlePathGivesNarrowLimits) { EXPECT_LT(run_with_queues(1h, 0us, 0us), 7); }

TEST_F(PathDriftTest, StepToDetourIsNotNoise) {
  DriftIntegrator integrator({}, counter);
  integrator.reset_drift(DriftInterval{to_drift(rate), to_drift(rate)}.widen_by(2e3));
  paths[0].queue_mean = 100us;
  PathDrift informed;
  PathDrift uninformed;
  const auto run_until = [&](Duration end) {
    while (elapsed < end) {
      run_second(
          [&](const Exchange& exchange) {
            informed.add_exchange(exchange, integrator);
            uninformed.add_exchange(exchange, integrator);
          },
          [] {});
    }
  };
  run_until(300s);
  const double noise_ns = informed.get_two_way_noise_ns();
  add_delay_to_all_paths(3ms, 3ms);
  informed.handle_detour();
  run_until(320s);
  EXPECT_EQ(informed.get_two_way_noise_ns(), noise_ns);
  EXPECT_GT(uninformed.get_two_way_noise_ns(), noise_ns);
}

TEST_F(PathDriftTest, FastPacketsOfDeepQueueGiveCausalLimits) {
  EXPECT_LT(run_with_queues(1h, 5ms, 0us), 25);
}

TEST_F(PathDriftTest, QueuesInBothDirectionsNeverExcludeTrueDrift) {
  EXPECT_LT(run_with_queues(48h, 2ms, 2ms), 25);
}

}  // namespace
}  // namespace curlew
