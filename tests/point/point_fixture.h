#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <vector>

#include "estimator/point/point_estimator.h"
#include "support/scripted_network.h"

namespace curlew::point {

/// Feeds a PointEstimator from two near and four distant servers, under a bound too wide to help.
class PointEstimatorTest : public testing::Test, protected ScriptedNetwork {
 protected:
  static inline const EstimatorSettings estimator_settings{.server_count = 6};

  PointEstimatorTest() {
    rate = {31'000};
    poll_slot_duration = poll_interval / std::ssize(paths);
    constexpr std::array kForwardDelaysUs{20, 20, 185, 178, 330, 348};
    constexpr std::array kReverseDelaysUs{20, 20, 175, 182, 350, 332};
    for (std::size_t index = 0; index < paths.size(); ++index) {
      paths[index] = {.forward_delay = std::chrono::microseconds{kForwardDelaysUs[index]},
                      .reverse_delay = std::chrono::microseconds{kReverseDelaysUs[index]},
                      .queue_mean = std::chrono::microseconds{2}};
    }
  }

  /// Calls `change_world` before each second. Returns the largest error in microseconds.
  double run_for(
      std::chrono::seconds duration, const std::function<void()>& change_world = [] {}) {
    double max_error_us = 0;
    const auto add_exchange = [&](const Exchange& exchange) { estimator.add_exchange(exchange); };
    const auto update_estimate = [&] {
      estimate =
          estimator.update_estimate({counter, true_time - std::chrono::milliseconds{2},
                                     true_time + std::chrono::milliseconds{4}, Rate{-5e5},
                                     Rate{5e5}, OscillatorEnvelope{}.rate_change_limit_ppb_per_s});
      max_error_us = std::max(max_error_us, std::abs(to_microseconds(estimate.time - true_time)));
    };
    for (; duration.count() > 0; --duration) {
      change_world();
      run_second(add_exchange, update_estimate);
    }
    return max_error_us;
  }

  /// Like run_for(), with extra delays in microseconds that last for one second.
  double run_with_queues(std::chrono::seconds duration,
                         const std::function<std::array<double, 2>()>& draw_delays_us) {
    const std::vector<ScriptedPath> unqueued_paths = paths;
    const double max_error_us = run_for(duration, [&] {
      paths = unqueued_paths;
      for (ScriptedPath& path : paths) {
        const auto [forward_us, reverse_us] = draw_delays_us();
        path.forward_delay += round_to_duration(1e3 * forward_us);
        path.reverse_delay += round_to_duration(1e3 * reverse_us);
      }
    });
    paths = unqueued_paths;
    return max_error_us;
  }

  double draw_uniform(double low, double high) {
    return std::uniform_real_distribution{low, high}(random);
  }

  void shift_near_servers(Duration error) {
    paths[0].server_error += error;
    paths[1].server_error += error;
  }

  [[nodiscard]] Bytes save_state() const {
    Bytes state;
    ByteWriter writer(state);
    estimator.save_state(writer);
    return state;
  }

  void restart_host(bool is_same_boot) { restart_from(save_state(), is_same_boot); }

  void restart_from(ByteView state, bool is_same_boot,
                    std::uint32_t version = kCalibrationVersion) {
    advance_time(std::chrono::seconds{20});
    counter = is_same_boot ? counter : CounterTime{std::chrono::seconds{5}};
    estimator = PointEstimator(estimator_settings);
    ByteReader reader(state);
    estimator.restore_state(reader, {is_same_boot, counter, {0, 1, 2, 3, 4, 5}, version});
    ASSERT_FALSE(reader.has_failed());
    ASSERT_EQ(reader.get_remaining_size(), 0U);
  }

  [[nodiscard]] EstimatorDiagnostics get_diagnostics() const {
    EstimatorDiagnostics diagnostics;
    diagnostics.sources.assign(paths.size(), {.verdict = SourceVerdict::kAccepted});
    estimator.extend_diagnostics(diagnostics);
    return diagnostics;
  }

  PointEstimator estimator{estimator_settings};
  Estimate estimate;
};

}  // namespace curlew::point
