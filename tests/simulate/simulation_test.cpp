#include "bench/simulate/simulation.h"

#include <gtest/gtest.h>

#include "bench/score/score_format.h"
#include "bench/sim/host_counter.h"
#include "bench/sim/scenario_scaling.h"
#include "host/calibration_store.h"
#include "support/open_bug.h"
#include "support/test_scenario.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

sim::Scenario make_short_scenario(std::string_view events = "") {
  return make_test_scenario(events, "duration = '6m'\nwarmup = '1m'");
}

constexpr std::int64_t kProbeCount = std::int64_t{8} * 300;

TEST(SimulationTest, ScoresQuietFleet) {
  sim::Scenario scenario = make_short_scenario();
  const Score score = score_simulation(scenario);
  EXPECT_EQ(score.fleet.probe_count, kProbeCount);
  EXPECT_EQ(score.fleet.within_target, 1);
  EXPECT_EQ(score.fleet.coverage, 1);
  // Trial pairs, and extra polls after two queued samples in a row.
  EXPECT_NEAR(score.requests_per_path_second.value(), 1.1, 0.05);
  EXPECT_OPEN_BUG(score.requests_per_path_second.value(), testing::Le(1.05), testing::Le(1.15),
                  "journal/bug-request-rates-miss-first-limits.md");
  scenario.min_poll_interval = scenario.poll_interval;
  const Score fixed_score = score_simulation(scenario);
  EXPECT_NEAR(fixed_score.requests_per_path_second.value(), 1, 0.01);
  EXPECT_LT(fixed_score.metrics.at("unplanned_request_count"), fixed_score.request_count / 100);
}

TEST(SimulationTest, GivesSameScoreAtAnyThreadCount) {
  sim::Scenario scenario = sim::scale_scenario(
      make_short_scenario(
          "{at = '2m', duration = '2m', kind = 'poll_lockstep', window = '100us'},"
          "{at = '1m', kind = 'kiss_code', servers = ['b1']},"
          "{at = '3m', duration = '9s', kind = 'restart', mode = 'reboot', sites = ['a']}"),
      40);
  const auto format_score = [&](std::size_t thread_count) {
    return format_score_json(score_simulation(scenario, {.thread_count = thread_count}));
  };
  const std::string expected = format_score(1);
  EXPECT_EQ(format_score(2), expected);
  EXPECT_EQ(format_score(5), expected);
  ++scenario.seed;
  EXPECT_NE(format_score(1), expected);
}

TEST(SimulationTest, ShortensEpochsAtHighRequestRate) {
  sim::Scenario fleet = sim::scale_scenario(make_test_scenario("", "duration = '70s'"), 400);
  fleet.min_poll_interval = fleet.poll_interval = 125ms;
  double last_fraction = 0;
  double max_epoch_s = 0;
  const auto record_epoch = [&](double fraction) {
    max_epoch_s = std::max(max_epoch_s, 70 * (fraction - last_fraction));
    last_fraction = fraction;
  };
  EXPECT_EQ(score_simulation(fleet, {.report_progress = record_epoch}).fleet.coverage, 1);
  const auto requests_per_second = static_cast<double>(fleet.servers.size() * 400 * 8);
  EXPECT_NEAR(max_epoch_s * requests_per_second, 400'000, 20'000);
}

TEST(SimulationTest, LockstepSwellsQueuesAlikeWithRealAndBackgroundHosts) {
  const sim::Scenario fleet = sim::scale_scenario(
      make_short_scenario("{at = '3m', kind = 'poll_lockstep', window = '1ms'}"), 400);
  const Score score = score_simulation(fleet);
  const double swell = score.server_queue_swell.value();
  EXPECT_GT(swell, 50);
  EXPECT_EQ(score.fleet.coverage, 1);
  EXPECT_NEAR(score_simulation(sim::scale_scenario(fleet, 40)).server_queue_swell.value(), swell,
              0.15 * swell);
}

TEST(SimulationTest, FasterPollsDoNotLengthenLockstepBursts) {
  // Congestion raises the poll rate before the first burst.
  sim::Scenario fleet = sim::scale_scenario(
      make_test_scenario(
          "{at = '20s', kind = 'congestion', utilization = 0.9, queue_mean = '500us'},"
          "{at = '80s', duration = '20s', kind = 'poll_lockstep', window = '5ms'}",
          "duration = '2m'\nwarmup = '1m'"),
      1000);
  sim::Scenario fixed_fleet = fleet;
  fixed_fleet.min_poll_interval = fleet.poll_interval;
  const double fixed_swell = score_simulation(fixed_fleet).server_queue_swell.value();
  for (const sim::Scenario& scenario : {fleet, sim::scale_scenario(fleet, 20)}) {
    const Score score = score_simulation(scenario);
    EXPECT_GT(score.requests_per_path_second.value(), 3);
    EXPECT_LT(score.server_queue_swell.value(), 2 * fixed_swell);
  }
}

TEST(SimulationTest, SlowerPollsNarrowTheBoundInLockstepWithRealAndBackgroundHosts) {
  sim::Scenario fleet = sim::declare_min_delays(
      sim::scale_scenario(make_test_scenario("{at = '2m', kind = 'poll_lockstep', window = '4ms'}",
                                             "duration = '6m'\nwarmup = '4m'"),
                          200),
      0.94);
  fleet.route_floors = kCarriedRouteFloors;
  for (sim::Server& server : fleet.servers) {
    server.service_time = 25us;
  }
  for (const sim::Scenario& scenario : {fleet, sim::scale_scenario(fleet, 20)}) {
    const Score score = score_simulation(scenario);
    EXPECT_GT(score.fleet.bound_within_target, 0.9);
    EXPECT_EQ(score.fleet.coverage, 1);
  }
  fleet.min_poll_interval = fleet.poll_interval;
  EXPECT_LT(score_simulation(fleet).fleet.bound_within_target, 0.6);
}

TEST(SimulationTest, FasterPollsDoNotOverloadFastServersWithManyClients) {
  sim::Scenario fleet = sim::declare_min_delays(
      make_test_scenario(
          "{at = '4m', kind = 'congestion', utilization = 0.95, queue_mean = '500us'}",
          "duration = '20m'\nwarmup = '1m'"),
      0.94);
  fleet.route_floors = kCarriedRouteFloors;
  for (const std::int64_t host_count : {4'000, 16'000, 40'000}) {
    fleet.sites[0].background_host_count = host_count;
    for (sim::Server& server : fleet.servers) {
      server.service_time = Duration{2s} / (3 * host_count);
    }
    sim::Scenario fixed_fleet = fleet;
    fixed_fleet.min_poll_interval = fleet.poll_interval;
    const Score score = score_simulation(fleet);
    const Score fixed_score = score_simulation(fixed_fleet);
    EXPECT_LT(score.requests_per_path_second.value(), 1.005) << host_count;
    EXPECT_LT(score.server_queue_swell.value(), 2) << host_count;
    EXPECT_GT(score.fleet.within_target, fixed_score.fleet.within_target.value() - 0.002)
        << host_count;
    EXPECT_GT(score.fleet.bound_within_target, fixed_score.fleet.bound_within_target.value() - 0.02)
        << host_count;
  }
}

TEST(SimulationTest, FasterPollsOfAHundredThousandHostsOnTheFastestServers) {
  sim::Scenario fleet = sim::declare_min_delays(
      make_test_scenario(
          "{at = '4m', kind = 'congestion', utilization = 0.95, queue_mean = '500us'}",
          "duration = '8m'\nwarmup = '1m'"),
      0.94);
  fleet.sites[0].background_host_count = 100'000;
  for (sim::Server& server : fleet.servers) {
    server.service_time = 5us;
  }
  const Score score = score_simulation(fleet);
  EXPECT_EQ(score.fleet.coverage, 1);
  for (const QueueSummary& queue : score.server_queues) {
    EXPECT_LT(queue.max_wait_us, 20'000);
  }
  fleet.min_poll_interval = fleet.poll_interval;
  const double fixed_swell = score_simulation(fleet).server_queue_swell.value();
  EXPECT_OPEN_BUG(score.server_queue_swell.value() / fixed_swell, testing::Lt(10),
                  testing::Lt(30'000), "journal/bug-fast-server-overload.md");
}

TEST(SimulationTest, FasterPollsLoadServersAsWithoutPredictionAndWithBackgroundHosts) {
  sim::Scenario fleet = sim::scale_scenario(
      make_test_scenario(
          "{at = '150s', kind = 'congestion', utilization = 0.95, queue_mean = '500us'}",
          "duration = '3m'\nwarmup = '150s'"),
      64);
  for (sim::Server& server : fleet.servers) {
    server.service_time = 500us;
  }
  const auto measure_wait_us = [](const sim::Scenario& scenario,
                                  const SimulationOptions& options = {}) {
    double total_us = 0;
    for (const QueueSummary& queue : score_simulation(scenario, options).server_queues) {
      total_us += queue.peak_mean_wait_us;
    }
    return total_us;
  };
  const double expected_us = measure_wait_us(fleet, {.thread_count = 1, .max_epoch_length = 20ms});
  EXPECT_NEAR(measure_wait_us(fleet), expected_us, 0.15 * expected_us);
  EXPECT_NEAR(measure_wait_us(sim::scale_scenario(fleet, 16)), expected_us, 0.3 * expected_us);
  fleet.min_poll_interval = fleet.poll_interval;
  EXPECT_LT(measure_wait_us(fleet), expected_us / 3);
}

TEST(SimulationTest, PlannedPollsDoNotKeepOverloadingAServerAfterTheHostsBackOff) {
  sim::Scenario fleet = sim::scale_scenario(
      make_test_scenario(
          "{at = '100s', kind = 'congestion', utilization = 0.98, queue_mean = '20ms'},"
          "{at = '120s', duration = '5s', kind = 'restart', mode = 'crash'}",
          "duration = '5m'\nwarmup = '130s'"),
      100);
  fleet.route_floors = kCarriedRouteFloors;
  for (sim::Server& server : fleet.servers) {
    server.service_time = 2200us;
  }
  const auto measure_max_wait_us = [&](const SimulationOptions& options) {
    return score_simulation(fleet, options).server_queues[0].max_wait_us;
  };
  EXPECT_LT(measure_max_wait_us({}), 3 * measure_max_wait_us({.max_epoch_length = 50ms}));
}

TEST(SimulationTest, PlansOnlyASecondAheadIfTheFastestPollsCanOverloadAServer) {
  const auto measure_longest_epoch_s = [](Duration service_time) {
    sim::Scenario scenario = make_short_scenario();
    scenario.min_poll_interval = 125ms;
    scenario.servers[0].service_time = service_time;
    double time_s = 0;
    double longest_s = 0;
    const auto record_epoch = [&](double fraction) {
      const double start_s = std::exchange(time_s, fraction * to_seconds(scenario.duration));
      longest_s = std::max(longest_s, time_s - start_s);
    };
    static_cast<void>(score_simulation(scenario, {.report_progress = record_epoch}));
    return longest_s;
  };
  EXPECT_NEAR(measure_longest_epoch_s(8ms), 1, 1e-6);
  EXPECT_GT(measure_longest_epoch_s(7ms), 10);
}

TEST(SimulationTest, ProbesContinueThroughCrashAndPauseButNotReboot) {
  const Score score = score_simulation(make_short_scenario(
      "{at = '2m', duration = '5s', kind = 'restart', mode = 'crash'},"
      "{at = '3m', duration = '5s', kind = 'pause'},"
      "{at = '4m', duration = '40s', kind = 'restart', mode = 'reboot', hosts = [0, 2]}"));
  EXPECT_EQ(score.fleet.probe_count, kProbeCount - 120);
  EXPECT_EQ(score.restarts.crash_count, 8);
  EXPECT_EQ(score.restarts.reboot_count, 3);
  EXPECT_EQ(score.restarts.crash_missed_probe_count, 0);
  EXPECT_EQ(score.restarts.calibration_check_count, 11);
  EXPECT_EQ(score.restarts.lost_calibration_count, 0);
  EXPECT_LT(score.resync_s.max, 1);
}

TEST(SimulationTest, DiskFaultsRaiseAlarmsAndDoNotStopService) {
  sim::Scenario scenario = make_short_scenario(
      "{at = '2m', kind = 'disk_fault', mode = 'full', hosts = [0, 0]},"
      "{at = '2m', kind = 'disk_fault', mode = 'error', hosts = [1, 1]},"
      "{at = '2m', kind = 'disk_fault', mode = 'stall', hosts = [2, 2]},"
      "{at = '2m', duration = '1s', kind = 'restart', mode = 'crash', disk = "
      "'corrupt', hosts = [3, 3]}");
  EXPECT_LT(score_simulation(scenario).fleet.availability, 1);
  const sim::Scenario usable_disks = make_short_scenario(
      "{at = '2m', kind = 'disk_fault', mode = 'full', hosts = [0, 0]},"
      "{at = '2m', duration = '1s', kind = 'restart', mode = 'crash', disk = "
      "'corrupt', hosts = [3, 3]}");
  EXPECT_EQ(score_simulation(usable_disks).fleet.availability, 1);
  scenario.durable_ceiling = false;
  const Score score = score_simulation(scenario);
  const std::map<std::string, std::int64_t> expected = {
      {"calibration_rejected", 1}, {"save_failed", 2}, {"save_stalled", 1}};
  EXPECT_EQ(score.alarms, expected);
  EXPECT_EQ(score.fleet.availability, 1);
}

TEST(WarmupTest, HandsOverCalibrationSavedAtEndOfWarmup) {
  const sim::Scenario scenario = make_test_scenario(
      "{at = '61m', duration = '1s', kind = 'restart', mode = 'crash', disk = 'stale'}",
      "duration = '2h'\nwarmup = '5m'");
  const std::vector<WarmHostState> states = run_warmup(scenario, {.hosts = sim::HostRange{5, 6}});
  ASSERT_EQ(states.size(), 2);
  sim::SimulatedDisk disk;
  disk.restore_image(states[1].disk);
  const Calibration calibration = CalibrationStore(disk).load_calibrations().generations.at(0);
  sim::HostCounter counter(scenario, 6);
  EXPECT_EQ(calibration.saved_counter.time_since_epoch().count(), counter.get_ticks(5min));
  EXPECT_NEAR(calibration.rate.value().ppb, counter.get_rate(5min).ppb, 500);
  EXPECT_EQ(calibration.sequence, states[1].last_saved.value().sequence);
  EXPECT_FALSE(states[1].disk_snapshots.at(1min).empty());
}

// The simulation leaves out the contents of saves that it expects to overwrite.
TEST(WarmupTest, HasTwoIntactCalibrationsWheneverDiskIsRead) {
  for (const std::string_view events : {
           "",
           "{at = '2m', duration = '9m', kind = 'restart', mode = 'crash'}",
           "{at = '2m', duration = '9m', kind = 'restart', mode = 'reboot'}",
           "{at = '2m', duration = '9m', kind = 'disk_fault', mode = 'full'}",
           ("{at = '2m', duration = '2m', kind = 'disk_fault', mode = 'stall'},"
            "{at = '4m1s', duration = '9m', kind = 'restart', mode = 'crash'}"),
       }) {
    SCOPED_TRACE(events);
    const sim::Scenario scenario = make_test_scenario(events, "duration = '20m'\nwarmup = '5m'");
    for (const WarmHostState& state : run_warmup(scenario, {.hosts = sim::HostRange{0, 1}})) {
      sim::SimulatedDisk disk;
      sim::DiskImage image = state.disk;
      image.erase("ceiling");
      disk.restore_image(image);
      EXPECT_EQ(CalibrationStore(disk).load_calibrations().generations.size(), 2);
    }
  }
}

}  // namespace
}  // namespace curlew
