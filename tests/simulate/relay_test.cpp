#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "bench/score/promises.h"
#include "bench/score/score_format.h"
#include "bench/sim/relay_fleet.h"
#include "bench/sim/scenario_file.h"
#include "bench/simulate/relay_recording.h"
#include "bench/simulate/scenario_description.h"
#include "bench/simulate/simulation.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

/// Server indexes 0 to 4 are s1 to s5, which only the relays poll. 5 to 9 are the relays r1 to r5.
sim::Scenario make_relay_site(std::string_view events, std::size_t host_count = 2) {
  std::string servers;
  for (int index = 1; index <= 5; ++index) {
    servers += fmt::format("{{name = 's{}', site = 'far', polled_by = 'relays'}},", index);
  }
  for (int index = 1; index <= 5; ++index) {
    servers += fmt::format("{{name = 'r{}', site = 'near', kind = 'relay'}},", index);
  }
  return sim::parse_scenario(fmt::format(R"(name = "relays"
                                            warmup = "2m"
                                            duration = "10m"
                                            relays.poll_interval = "1s"
                                            site = [{{name = "near", hosts = {}}}, {{name = "far", hosts = 0}}]
                                            link = [{{between = ["near", "near"], delay = "20us"}},
                                                    {{between = ["near", "far"], delay = "100us"}}]
                                            server = [{}]
                                            event = [{}])",
                                         host_count, servers, events),
                             "relays.toml")
      .value();
}

TEST(SimulatedRelayTest, AddsLocalPathToRelaysBound) {
  const Score score = score_simulation(make_relay_site(""));
  const double relay_bound_us =
      static_cast<double>(score.metrics.at("relay_root_distance_sum_ns")) /
      static_cast<double>(score.metrics.at("relay_answer_count")) / 1e3;
  EXPECT_EQ(score.fleet.availability, 1);
  EXPECT_EQ(score.worst_host_coverage, 1);
  EXPECT_GT(relay_bound_us, 100);
  // The local delay is 20 us. The drift between two polls adds about as much.
  EXPECT_GT(score.fleet.bound_us.p50, relay_bound_us + 20);
  EXPECT_LT(score.fleet.bound_us.p50, relay_bound_us + 50);
}

TEST(SimulatedRelayTest, LoadsServersAlikeForAnyHostCount) {
  const Score small = score_simulation(make_relay_site("", 1));
  const Score large = score_simulation(make_relay_site("", 8));
  EXPECT_GE(small.server_queues[0].request_count, 5 * 470);
  EXPECT_EQ(large.server_queues[0].request_count, small.server_queues[0].request_count);
  EXPECT_GT(large.server_queues[5].request_count, 5 * small.server_queues[5].request_count);
}

TEST(SimulatedRelayTest, ScoresAlikeOnAnyThreadCountAndRunsRelaysAlikeForAnyHostRange) {
  const sim::Scenario scenario = make_relay_site(
      "{at = '3m', duration = '9s', kind = 'restart', mode = 'reboot', relays = ['r2']}", 16);
  const Score serial = score_simulation(scenario, {.thread_count = 1});
  EXPECT_EQ(format_score_json(score_simulation(scenario, {.thread_count = 4})),
            format_score_json(serial));
  const Score first = score_simulation(scenario, {.hosts = sim::HostRange{0, 0}});
  EXPECT_EQ(first.metrics.at("relay_root_distance_sum_ns"),
            serial.metrics.at("relay_root_distance_sum_ns"));
  EXPECT_FALSE(score_simulation(scenario, {.hosts = sim::HostRange{1, 1}})
                   .metrics.contains("relay_probe_count"));
}

class RelayFaultTest : public testing::TestWithParam<const char*> {};

TEST_P(RelayFaultTest, CostsNoAnswerWithTwoFaultyRelaysAndTwoLyingServers) {
  const Score score = score_simulation(make_relay_site(
      fmt::format("{{at = '3m', duration = '4m', {}}},"
                  "{{at = '3m', kind = 'server_error', servers = ['s1', 's2'], rate_ppm = 2}}",
                  GetParam())));
  EXPECT_EQ(score.fleet.availability, 1);
  EXPECT_EQ(score.worst_host_coverage, 1);
  EXPECT_EQ(score.metrics.at(kRelayWrongAnswerMetric), 0);
}

INSTANTIATE_TEST_SUITE_P(
    Faults, RelayFaultTest,
    testing::Values("kind = 'server_outage', servers = ['r1', 'r2']",
                    "kind = 'restart', mode = 'crash', relays = ['r1', 'r2']",
                    "kind = 'restart', mode = 'reboot', disk = 'empty', relays = ['r1', 'r2']",
                    "kind = 'pause', relays = ['r1', 'r2']",
                    "kind = 'loss', probability = 1, relays = ['r1', 'r2']",
                    "kind = 'server_error', step = '37s', servers = ['r1', 'r2']",
                    "kind = 'adaptive_error', fraction = 1.5, servers = ['r1', 'r2']"));

TEST(SimulatedRelayTest, AnswersInHoldoverWithoutDaemonAndThenSaysUnsynchronized) {
  sim::Scenario scenario = make_relay_site(
      "{at = '2m', duration = '8m', kind = 'restart', mode = 'crash', "
      "relays = ['r1', 'r2', 'r3', 'r4', 'r5']}");
  scenario.durable_ceiling = false;
  const Score score = score_simulation(scenario);
  EXPECT_GT(score.metrics.at("relay_answer_count"), 5 * 30);
  EXPECT_LT(score.metrics.at("relay_answer_count"), 5 * 150);
  EXPECT_GT(score.server_queues[5].request_count, 2 * 150);
  EXPECT_LT(score.fleet.availability, 0.35);
  EXPECT_EQ(score.worst_host_coverage, 1);
}

TEST(SimulatedRelayTest, SendsNothingWhilePoweredOff) {
  const Score score = score_simulation(make_relay_site(
      "{at = '1m', duration = '9m', kind = 'restart', mode = 'reboot', relays = ['r1']}"));
  EXPECT_EQ(score.server_queues[5].request_count, 0);
  EXPECT_GT(score.server_queues[6].request_count, 0);
}

TEST(SimulatedRelayTest, PassesOnLieOfMoreServersThanItTolerates) {
  const Score score = score_simulation(
      make_relay_site("{at = 0, kind = 'server_error', step = '5ms', relays = ['r1', 'r2']}"));
  EXPECT_EQ(score.metrics.at(kRelayWrongAnswerMetric), 2 * 480);
  EXPECT_EQ(score.fleet.availability, 1);
  EXPECT_EQ(score.worst_host_coverage, 1);
  EXPECT_EQ(score.promises[0].status, PromiseStatus::kHeld) << score.promises[0].evidence;
  EXPECT_EQ(score.promises[1].status, PromiseStatus::kHeld) << score.promises[1].name;
}

TEST(SimulatedRelayTest, WrongRelayInsideItsFaultModelBreaksBoundPromise) {
  const sim::Scenario scenario = make_relay_site("");
  const sim::Scenario fleet = sim::make_relay_fleet(scenario);
  RelayRecording recording(fleet, 0);
  // Passes on every probe with a true time that is 1 ms off.
  struct ShiftingObserver : SimulationObserver {
    void handle_page(sim::ScenarioTime time, const ClockPage& page, bool is_running) override {
      target->handle_page(time, page, is_running);
    }
    void handle_probe(const Probe& probe, const Reading& reading) override {
      Probe shifted = probe;
      shifted.true_time += 1ms;
      target->handle_probe(shifted, reading);
    }
    SimulationObserver* target = nullptr;
  } observer;
  observer.target = &recording;
  ASSERT_EQ(score_simulation(fleet, {.observers = {{0, &observer}}}).promises[0].status,
            PromiseStatus::kHeld);

  Tally tally(describe_run(scenario, "relays"));
  recording.record_metrics(tally);
  const PromiseVerdict verdict = evaluate_promises(tally.get_data(), {})[0];
  EXPECT_EQ(verdict.status, PromiseStatus::kBroken);
  EXPECT_EQ(verdict.evidence, "1 relay below 99.9% coverage of answers");
}

/// Records the largest shift margin that the first host gives any of its servers.
struct ShiftMarginRecorder : SimulationObserver {
  void handle_probe(const Probe& /*probe*/, const Reading& reading) override {
    for (const SourceDiagnostics& source :
         estimator->get_diagnostics(CounterTime{Duration{reading.counter}}).sources) {
      max_margin = std::max(max_margin, source.shift_margin);
    }
  }

  const Estimator* estimator = nullptr;
  Duration max_margin{};
};

Duration measure_max_shift_margin(std::string_view events) {
  ShiftMarginRecorder recorder;
  SimulationOptions options{.observers = {{0, &recorder}}};
  options.configure_host = [&](std::size_t, std::size_t, HostSettings& settings) {
    settings.estimator_factory = [&](const EstimatorSettings& estimator_settings) {
      std::unique_ptr<Estimator> estimator = make_feed_forward_estimator(estimator_settings);
      recorder.estimator = estimator.get();
      return estimator;
    };
  };
  EXPECT_EQ(score_simulation(make_relay_site(events, 1), options).worst_host_coverage, 1);
  return recorder.max_margin;
}

TEST(SimulatedRelayTest, GetsShiftMarginForLieButNotForMovingInterval) {
  EXPECT_GT(measure_max_shift_margin(
                "{at = '4m', kind = 'server_error', servers = ['r1'], step = '400us'}"),
            50us);
  for (const std::string_view fault :
       {"duration = '70s', kind = 'loss', probability = 1", "duration = '70s', kind = 'pause'",
        "duration = '3m', kind = 'route_change', forward = '600us'",
        "duration='3m', kind='congestion', direction='reverse', standing='500us', ramp='1m'",
        "duration = '2s', kind = 'restart', mode = 'reboot', disk = 'empty'"}) {
    EXPECT_EQ(measure_max_shift_margin(
                  fmt::format("{{at = '4m', relays = ['r1', 'r2', 'r3'], {}}},"
                              "{{at = '3m50s', kind = 'temperature_step', celsius = 12}}",
                              fault))
                  .count(),
              0)
        << fault;
  }
}

}  // namespace
}  // namespace curlew
