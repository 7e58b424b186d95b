// Checks the production host against each kind of liar, and against faults outside its fault model.

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <set>

#include "bench/sim/scenario_file.h"
#include "bench/sim/scenario_scaling.h"
#include "bench/simulate/simulation.h"
#include "support/test_scenario.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

struct HostLog : SimulationObserver {
  void handle_probe(const Probe& probe, const Reading& /*reading*/) override {
    probes.push_back(probe);
  }
  void handle_alarm(const Alarm& alarm) override { alarms.insert(alarm.kind); }

  std::vector<Probe> probes;
  std::set<AlarmKind> alarms;
};

bool is_unsynchronized(const Probe& probe) { return !probe.answer; }

bool is_covered_or_unsynchronized(const Probe& probe) {
  return !probe.answer ||
         (probe.answer->earliest <= probe.true_time && probe.true_time <= probe.answer->latest);
}

bool is_covered(const Probe& probe) { return probe.answer && is_covered_or_unsynchronized(probe); }

bool is_accurate(const Probe& probe) {
  return is_covered(probe) && std::chrono::abs(probe.answer->time - probe.true_time) <= 50us;
}

/// Faults begin at 10 minutes, which by default is the end of a month.
class FaultTest : public testing::Test {
 protected:
  static constexpr Duration kStart = 5min;
  static constexpr Duration kEnd = 25min;

  void run_events(std::string_view events, std::string_view start_time = "2027-06-30T23:50:00Z") {
    SimulationOptions options;
    for (std::size_t index = 0; index < logs_.size(); ++index) {
      options.observers[index] = &logs_[index];
    }
    const std::string keys = fmt::format(
        "duration = '25m'\nwarmup = '5m'\nprobe_interval = '250ms'\nstart_time = '{}'", start_time);
    const Score score = score_simulation(make_test_scenario(events, keys), options);
    EXPECT_EQ(score.backward_step_count, 0);
    EXPECT_EQ(score.oversized_bound_count, 0);
  }

  testing::AssertionResult check_probes(sim::TimeSpan span,
                                        bool (*is_expected)(const Probe&)) const {
    for (std::size_t index = 0; index < logs_.size(); ++index) {
      std::size_t probe_count = 0;
      for (const Probe& probe : logs_[index].probes) {
        if (!span.contains_time(probe.scenario_time)) {
          continue;
        }
        ++probe_count;
        if (!is_expected(probe)) {
          return testing::AssertionFailure()
                 << "host " << index << " at " << to_seconds(probe.scenario_time) << " s: "
                 << (probe.answer ? fmt::format("error {} us", to_microseconds(probe.answer->time -
                                                                               probe.true_time))
                                  : "unsynchronized");
        }
      }
      if (probe_count == 0) {
        return testing::AssertionFailure() << "host " << index << " has no probe in the span";
      }
    }
    return testing::AssertionSuccess();
  }

  [[nodiscard]] bool has_alarm_on_every_host(AlarmKind kind) const {
    return std::ranges::all_of(logs_,
                               [&](const HostLog& log) { return log.alarms.contains(kind); });
  }

 private:
  std::array<HostLog, 8> logs_;
};

using NamedLie = std::pair<std::string, std::string>;

class TwoLiarsTest : public FaultTest, public testing::WithParamInterface<NamedLie> {
 protected:
  static std::string format_lie(std::string_view at) {
    return fmt::format("{{at = '{}', duration = '15m', servers = ['a1', 'a2'], {}}}", at,
                       GetParam().second);
  }
};

TEST_P(TwoLiarsTest, BoundHoldsWhenLieBeginsLater) {
  run_events(format_lie("6m"));
  EXPECT_TRUE(check_probes({kStart, kEnd}, is_covered));
  EXPECT_TRUE(check_probes({23min, kEnd}, is_accurate));
}

TEST_P(TwoLiarsTest, BoundHoldsFromColdStartAndAcrossReboot) {
  run_events(format_lie("0s") +
             ", {at = '7m', duration = '1m', kind = 'restart', mode = 'reboot'}");
  EXPECT_TRUE(check_probes({kStart, kEnd}, is_covered_or_unsynchronized));
  EXPECT_TRUE(check_probes({8min + 2s, kEnd}, is_covered));
  EXPECT_TRUE(check_probes({17min, kEnd}, is_accurate));
}

INSTANTIATE_TEST_SUITE_P(
    Lies, TwoLiarsTest,
    testing::ValuesIn<NamedLie>(
        {{"Colluding", "kind = 'server_error', step = '150us', rate_ppm = 0.2"},
         {"TwoFaced", "kind = 'server_error', step = '-200ms', hosts = [2, 5]"},
         {"AdaptiveLate", "kind = 'adaptive_error', edge = 'latest'"},
         {"AdaptiveEarly", "kind = 'adaptive_error', edge = 'earliest', fraction = 0.9"},
         {"ZeroDispersion", "kind = 'server_error', step = '30us', dispersion = '0s'"},
         {"ShorterRoundTrip", "kind = 'fake_delay', forward = '-35us'"},
         {"FakeRouteChange", "kind = 'fake_delay', forward = '3ms'"},
         {"ReplayedPacket", "kind = 'replay', mode = 'packet'"},
         {"ReplayedTimestamps", "kind = 'replay', mode = 'timestamps'"},
         {"FalseLeap", "kind = 'false_leap', flag = 'insert'"},
         {"KissRate", "kind = 'kiss_code', code = 'RATE'"},
         {"KissDeny", "kind = 'kiss_code', code = 'DENY'"},
         {"Year1986", "kind = 'server_error', step = '-15000d'"}}),
    [](const auto& parameter) { return parameter.param.first; });

TEST_F(FaultTest, ThreeLiarsGiveUnsynchronizedAndAlarm) {
  run_events(
      "{at = '10m', duration = '5m', kind = 'server_error', step = '-200ms', servers = ['a1', "
      "'a2', 'b1']}");
  EXPECT_TRUE(check_probes({kStart, kEnd}, is_covered_or_unsynchronized));
  EXPECT_TRUE(check_probes({10min + 5s, 15min}, is_unsynchronized));
  EXPECT_TRUE(has_alarm_on_every_host(AlarmKind::kContradiction));
  EXPECT_TRUE(check_probes({17min, kEnd}, is_accurate));
}

TEST_F(FaultTest, AlternatingLiarPairsRaiseAlarm) {
  const std::string keys =
      "duration = '30s', every = '1m', count = 5, kind = 'server_error', step = '2ms'";
  run_events(
      fmt::format("{{at = '10m', servers = ['a1', 'b1'], {0}}},"
                  "{{at = '10m30s', servers = ['a2', 'b2'], {0}}}",
                  keys));
  EXPECT_TRUE(has_alarm_on_every_host(AlarmKind::kContradiction));
  EXPECT_TRUE(check_probes({17min, kEnd}, is_accurate));
}

TEST_F(FaultTest, FourServersOneYearAheadAreNotFollowed) {
  run_events(
      "{at = '10m', duration = '10m', kind = 'server_error', step = '365d', servers = ['a1', 'a2', "
      "'b1', 'b2']},"
      "{at = '15m', duration = '5s', kind = 'restart', mode = 'crash'}");
  EXPECT_TRUE(check_probes({kStart, kEnd}, is_covered_or_unsynchronized));
  EXPECT_TRUE(has_alarm_on_every_host(AlarmKind::kForwardJump));
  EXPECT_TRUE(check_probes({22min, kEnd}, is_accurate));
}

TEST_F(FaultTest, FrozenMachineDetectsContradictionAndRecovers) {
  run_events("{at = '10m', duration = '1m', kind = 'freeze'}");
  EXPECT_TRUE(check_probes({11min + 3s, kEnd}, is_covered_or_unsynchronized));
  EXPECT_TRUE(has_alarm_on_every_host(AlarmKind::kContradiction));
  EXPECT_TRUE(check_probes({12min, kEnd}, is_accurate));
}

TEST_F(FaultTest, SuspendPermitsForwardJumpOverThousandSeconds) {
  run_events("{at = '6m', duration = '17m', kind = 'suspend'}");
  EXPECT_TRUE(check_probes({kStart, kEnd}, is_covered_or_unsynchronized));
  EXPECT_TRUE(has_alarm_on_every_host(AlarmKind::kCounterDiscontinuity));
  EXPECT_TRUE(check_probes({23min + 10s, kEnd}, is_accurate));
}

TEST_F(FaultTest, ForwardCounterJumpWaitsForServedTime) {
  run_events("{at = '10m', kind = 'counter_jump', step = '20s'}");
  EXPECT_TRUE(check_probes({10min + 3s, 10min + 19s}, is_unsynchronized));
  EXPECT_TRUE(has_alarm_on_every_host(AlarmKind::kContradiction));
  EXPECT_TRUE(check_probes({11min, kEnd}, is_accurate));
}

TEST_F(FaultTest, BackwardCounterJumpRaisesAlarmAndRecovers) {
  run_events("{at = '10m', kind = 'counter_jump', step = '-1h'}");
  EXPECT_TRUE(check_probes({kStart, kEnd}, is_covered_or_unsynchronized));
  EXPECT_TRUE(has_alarm_on_every_host(AlarmKind::kCounterDiscontinuity));
  EXPECT_TRUE(check_probes({11min, kEnd}, is_accurate));
}

TEST_F(FaultTest, OscillatorPastEnvelopeRaisesAlarmAndRecovers) {
  run_events("{at = '10m', kind = 'frequency_step', ppm = 100}");
  EXPECT_TRUE(check_probes({10min + 30s, kEnd}, is_covered_or_unsynchronized));
  EXPECT_TRUE(has_alarm_on_every_host(AlarmKind::kContradiction));
  EXPECT_TRUE(check_probes({12min, kEnd}, is_accurate));
}

TEST_F(FaultTest, LeapSecondIsUnsynchronizedForOneSecond) {
  run_events(
      "{at = '10m', kind = 'leap_second'},"
      "{at = '0s', kind = 'false_leap', flag = 'none', servers = ['a1', 'b1']}");
  EXPECT_TRUE(check_probes({kStart, 10min - 2ms}, is_accurate));
  EXPECT_TRUE(check_probes({10min, 10min + 998ms}, is_unsynchronized));
  EXPECT_TRUE(check_probes({10min + 1002ms, kEnd}, is_accurate));
}

TEST_F(FaultTest, EraRolloverHasNoEffect) {
  run_events("", "2036-02-07T06:18:16Z");
  EXPECT_TRUE(check_probes({kStart, kEnd}, is_accurate));
}

TEST(RealisticNetworkTest, AnswersOutlastCorrelatedQueuesUnderFastPolls) {
  sim::Scenario scenario = sim::load_scenario(CURLEW_SOURCE_DIRECTORY
                                              "/scenarios/realistic/tuned-site-reroute-step.toml")
                               .value();
  scenario.route_floors = kCarriedRouteFloors;
  const Score score = score_simulation(sim::scale_scenario(scenario, 18));
  EXPECT_EQ(score.worst_host_coverage, 1);
  EXPECT_GT(score.fleet.availability, 0.92);
}

}  // namespace
}  // namespace curlew
