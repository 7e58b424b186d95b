#include <gmock/gmock.h>

#include <cmath>

#include "bench/sim/host_counter.h"
#include "bench/sim/probe_schedule.h"
#include "bench/sim/scenario_scaling.h"
#include "support/test_scenario.h"

namespace curlew::sim {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::Pair;
using enum HostFaultKind;

/// The oscillator runs 10 ppm fast, plus 1 ppm per degree, with no other variation.
Scenario make_noiseless_scenario(std::string_view events = "") {
  Scenario scenario = make_test_scenario(events);
  scenario.oscillator = {{10, 10}, {0, 0}, 0, {1, 1}, 100s, {}};
  return scenario;
}

std::vector<std::pair<ScenarioTime, HostFaultKind>> list_faults(const Scenario& scenario) {
  std::vector<std::pair<ScenarioTime, HostFaultKind>> faults;
  for (const HostFault& fault : build_fault_schedule(scenario, 0)) {
    faults.emplace_back(fault.time, fault.kind);
  }
  return faults;
}

TEST(OscillatorTest, IntegratesFrequencyErrorAndDrift) {
  Scenario scenario = make_noiseless_scenario();
  scenario.oscillator.drift_ppm_per_day = {2, 2};
  Oscillator oscillator(scenario, 0);
  EXPECT_NEAR(oscillator.get_rate(24h).ppb, 12'000, 1e-6);
  EXPECT_NEAR(to_nanoseconds(oscillator.get_phase(24h) - 24h), 86'400 * 11'000.0, 1);
}

TEST(OscillatorTest, LagsTemperatureStepInBothDirections) {
  const Scenario scenario = make_noiseless_scenario(
      "{at = '10.5s', duration = '100s', kind = 'temperature_step', celsius = 8}");
  Oscillator oscillator(scenario, 0);
  EXPECT_NEAR(oscillator.get_rate(10s).ppb, 10'000, 1e-6);
  EXPECT_NEAR(oscillator.get_rate(60s).ppb, 18'000 - 8000 * std::exp(-0.495), 1e-3);
  EXPECT_NEAR(oscillator.get_rate(200s).ppb, 10'000 - 8000 * std::expm1(-1) * std::exp(-0.895),
              1e-3);
}

TEST(OscillatorTest, FollowsTemperatureCycle) {
  Scenario scenario = make_noiseless_scenario();
  scenario.oscillator.temperature_cycles = {{2, 20min}};
  Oscillator oscillator(scenario, 0);
  EXPECT_NEAR(
      std::hypot(oscillator.get_rate(0s).ppb - 10'000, oscillator.get_rate(605min).ppb - 10'000),
      2000, 1e-3);
}

TEST(OscillatorTest, RandomWalkGrowsWithSquareRootOfTime) {
  Scenario scenario = scale_scenario(make_noiseless_scenario(), 2000);
  scenario.oscillator.random_walk_ppb = 0.5;
  double square_sum = 0;
  for (std::size_t host_index = 0; host_index < 2000; ++host_index) {
    square_sum += std::pow(Oscillator(scenario, host_index).get_rate(100s).ppb - 10'000, 2);
  }
  EXPECT_NEAR(std::sqrt(square_sum / 2000), 5, 0.3);
}

TEST(HostCounterTest, InvertsItselfAndIgnoresQueryHistory) {
  const Scenario scenario = make_test_scenario();
  HostCounter counter(scenario, 3);
  HostCounter reference_counter(scenario, 3);
  reference_counter.get_ticks(1h);
  for (ScenarioTime time{}; time < 1h; time += 1'234'567'891ns) {
    counter.discard_history(time);
    ASSERT_EQ(counter.get_ticks(time), reference_counter.get_ticks(time));
    const std::uint64_t due_ticks = counter.get_ticks(time) + time.count() / 100;
    ASSERT_LE(counter.get_ticks(counter.find_time(due_ticks, time)) - due_ticks, 3U);
  }
}

TEST(HostCounterTest, StopsJumpsAndRestartsWithFaults) {
  const Scenario scenario = make_noiseless_scenario(
      "{at = '10s', duration = '5s', kind = 'freeze'},"
      "{at = '20s', kind = 'counter_jump', step = '-3s'},"
      "{at = '30s', duration = '1s', kind = 'restart', mode = 'crash'},"
      "{at = '40s', duration = '1s', kind = 'restart', mode = 'reboot'}");
  HostCounter counter(scenario, 0);
  const auto measure_interval = [&](ScenarioTime start, ScenarioTime end) {
    return Duration(counter.get_ticks(end) - counter.get_ticks(start));
  };
  EXPECT_GT(std::chrono::abs(measure_interval(39s, 42s)), 1min);
  EXPECT_EQ(measure_interval(9s, 16s), 2s + 20us);
  EXPECT_EQ(measure_interval(19s, 21s), -1s + 20us);
  EXPECT_EQ(measure_interval(29s, 32s), 3s + 30us);
}

TEST(FaultScheduleTest, MergesOverlappingEvents) {
  const Scenario scenario = make_test_scenario(
      "{at = '5s', duration = '45s', kind = 'pause'},"
      "{at = '10s', duration = '20s', kind = 'restart', mode = 'crash'},"
      "{at = '15s', duration = '5s', kind = 'restart', mode = 'reboot'},"
      "{at = '16s', duration = '1s', kind = 'freeze'},"
      "{at = '60s', duration = '1s', kind = 'pause', sites = ['b']}");
  EXPECT_THAT(list_faults(scenario),
              ElementsAre(Pair(5s, kPause), Pair(10s, kCrash), Pair(15s, kPowerLoss),
                          Pair(30s, kStart), Pair(30s, kPause), Pair(50s, kResume)));
}

TEST(FaultScheduleTest, DefersACrashWithinAFreezeWithItsDisk) {
  const Scenario scenario = make_test_scenario(
      "{at = '10s', duration = '20s', kind = 'freeze'},"
      "{at = '15s', duration = '5s', kind = 'restart', mode = 'crash', disk = 'empty'},"
      "{at = '60s', duration = '5s', kind = 'restart', mode = 'crash'}");
  ASSERT_THAT(list_faults(scenario),
              ElementsAre(Pair(10s, kFreeze), Pair(30s, kThaw), Pair(30s, kCrash),
                          Pair(30s, kStart), Pair(60s, kCrash), Pair(65s, kStart)));
  EXPECT_EQ(build_fault_schedule(scenario, 0)[3].disk, DiskState::kEmpty);
  EXPECT_EQ(build_fault_schedule(scenario, 0)[5].disk, DiskState::kKept);
}

TEST(FaultScheduleTest, StaleDiskIsEmptyInFirstHourAndSnapshotLater) {
  const Scenario scenario = make_test_scenario(
      "{at = '30m', every = '70m', count = 2, duration = '1s', kind = 'restart', mode = 'crash',"
      " disk = 'stale'}",
      "duration = '5h'");
  const std::vector<HostFault> faults = build_fault_schedule(scenario, 0);
  ASSERT_EQ(faults.size(), 5);
  EXPECT_EQ(faults[1].disk, DiskState::kEmpty);
  EXPECT_EQ(faults[2].kind, kDiskSnapshot);
  EXPECT_EQ(faults[2].time, 40min);
  EXPECT_EQ(faults[4].snapshot_time, 40min);
}

TEST(ProbeScheduleTest, ProbesOncePerIntervalAfterWarmup) {
  const Scenario scenario = make_test_scenario("", "duration = '2m'\nwarmup = '1m'");
  ProbeSchedule schedule(scenario, 0);
  for (int second = 60; second < 120; ++second) {
    EXPECT_EQ(schedule.draw_next_time() / 1s, second);
  }
  EXPECT_EQ(schedule.draw_next_time(), kNever);
}

}  // namespace
}  // namespace curlew::sim
