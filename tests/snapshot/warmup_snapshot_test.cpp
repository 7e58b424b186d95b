#include <gmock/gmock.h>

#include <cstdlib>

#include "bench/score/score_format.h"
#include "bench/sim/delay_recording.h"
#include "bench/sim/scenario_file.h"
#include "bench/sim/scenario_scaling.h"
#include "bench/simulate/simulation.h"
#include "bench/simulate/warmup_plan.h"
#include "bench/swarm/scenario_generator.h"
#include "support/temporary_directory.h"
#include "support/test_scenario.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::StartsWith;

/// Set CURLEW_SCENARIO_COUNT for a longer search.
std::size_t get_scenario_count() {
  const char* const text = std::getenv("CURLEW_SCENARIO_COUNT");
  return text != nullptr ? std::stoul(text) : 24;
}

std::shared_ptr<const sim::DelayRecording> parse_recording(const std::string& text) {
  auto reader = CsvReader::open_text("delays.csv", text).value();
  return std::make_shared<sim::DelayRecording>(sim::DelayRecording::read_rows(reader).value());
}

/// Returns a scenario of the swarm with a warmup, which often ends just as an event starts.
sim::Scenario draw_warm_scenario(std::size_t index) {
  auto [scenario, family, recorded_delays] =
      generate_scenario(45, index, index % 8 == 0 ? 16 : 2, {},
                        {.has_relays = index % 7 == 0, .has_ptp_sources = index % 5 == 0});
  for (sim::Link& link : scenario.links) {
    link.recording = link.recorded_delays.empty() ? nullptr : parse_recording(recorded_delays);
  }
  std::ranges::stable_sort(scenario.events, {}, [](const sim::Event& event) {
    return event.is_condition ? Duration::min() : event.at;
  });
  sim::Random random(45, sim::RandomStream::kEvent, index);
  scenario.warmup = 6min + random.draw_duration(2min);
  const auto event = std::ranges::find_if(scenario.events, [&](const sim::Event& candidate) {
    return candidate.at >= scenario.warmup &&
           candidate.at < std::min<Duration>(scenario.duration, 20min);
  });
  if (event != scenario.events.end() && index % 3 != 0) {
    scenario.warmup = event->at;
  }
  scenario.duration = scenario.warmup + 10min;
  return scenario;
}

struct ObservedRun {
  std::string score;
  std::vector<std::string> messages;
};

ObservedRun run_with_cache(const sim::Scenario& scenario, const std::filesystem::path& directory,
                           SimulationOptions options = {}) {
  ObservedRun run;
  options.snapshots = {directory};
  options.report_snapshot = [&](const std::string& message) { run.messages.push_back(message); };
  run.score = format_score_json(score_simulation(scenario, options));
  return run;
}

TEST(WarmupSnapshotTest, DeferringEventsChangesNoRandomScore) {
  std::size_t deferred_count = 0;
  for (std::size_t index = 0; index < get_scenario_count(); ++index) {
    const sim::Scenario scenario = draw_warm_scenario(index);
    deferred_count += scenario.events.size() - plan_warmup(scenario).scenario.events.size();
    EXPECT_EQ(format_score_json(score_simulation(scenario)),
              format_score_json(score_simulation(scenario, {.defers_events = false})))
        << sim::format_scenario(scenario);
  }
  EXPECT_GT(deferred_count, get_scenario_count());
}

/// Compares both ways to run `scenario`, with each of several events as the warmup ends.
void expect_deferral_changes_no_score(const sim::Scenario& scenario) {
  for (const char* const event :
       {"kind = 'server_outage', duration = '20s'", "kind = 'loss', probability = 0.5",
        "kind = 'route_change', reverse = '1ms'", "kind = 'frequency_step', ppm = 1",
        "kind = 'counter_jump', step = '1ms'", "kind = 'poll_lockstep', window = '1ms'",
        "kind = 'server_error', step = '1ms', servers = ['b1']"}) {
    sim::Scenario variant = scenario;
    variant.events.push_back(make_test_scenario(fmt::format("{{at = '6m', {}}}", event)).events[0]);
    // Short epochs end the WarmupPlan close to its limits.
    EXPECT_EQ(format_score_json(score_simulation(variant, {.max_epoch_length = 1s})),
              format_score_json(
                  score_simulation(variant, {.max_epoch_length = 1s, .defers_events = false})))
        << event;
  }
}

constexpr std::string_view kBoundaryKeys = "duration = '7m'\nwarmup = '6m'";

TEST(WarmupSnapshotTest, ReplyThatQueuesPastWarmupMeetsDeferredEvent) {
  sim::Scenario scenario = make_test_scenario("", kBoundaryKeys);
  for (sim::Server& server : scenario.servers) {
    server.service_time = 1s;
  }
  expect_deferral_changes_no_score(scenario);
}

TEST(WarmupSnapshotTest, DeferringEventsChangesNoScoreWithFaultThatOutlastsWarmup) {
  for (const char* const event :
       {"kind = 'congestion', standing = '100s', direction = 'forward'",
        "kind = 'counter_jump', step = '-1h'", "kind = 'freeze', duration = '310s'",
        "kind = 'suspend', duration = '310s'",
        "kind = 'restart', mode = 'reboot', duration = '310s'",
        "kind = 'disk_fault', mode = 'stall', duration = '310s'"}) {
    SCOPED_TRACE(event);
    expect_deferral_changes_no_score(sim::scale_scenario(
        make_test_scenario(fmt::format("{{at = '1m', {}}}", event), kBoundaryKeys), 1));
  }
}

TEST(WarmupSnapshotTest, SnapshotOfAnotherProcessAndVariantChangesNoRandomScore) {
  // The child of this death test is a new execution, so its libraries, stacks and malloc heap have
  // other addresses. It inherits the variable.
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  constexpr const char* kVariable = "CURLEW_TEST_SNAPSHOT_DIRECTORY";
  std::optional<TemporaryDirectory> temporary;
  if (std::getenv(kVariable) == nullptr) {
    ::setenv(kVariable, temporary.emplace().get_path().c_str(), 1);
  }
  const std::filesystem::path directory = std::getenv(kVariable);
  const auto save_variants = [&] {
    for (std::size_t index = 0; index < get_scenario_count(); ++index) {
      sim::Scenario variant = draw_warm_scenario(index);
      variant.name = "variant";
      const WarmupPlan plan = plan_warmup(variant);
      if (plan.scenario.duration == variant.warmup) {
        variant.duration = variant.warmup + 1s;
        // The time of the first lie decides where the snapshot is taken.
        const auto first_deferred = variant.events.begin() + std::ssize(plan.scenario.events);
        variant.events.erase(std::remove_if(first_deferred, variant.events.end(),
                                            [](const auto& event) { return !event.is_lie(); }),
                             variant.events.end());
      }
      run_with_cache(variant, directory, {.thread_count = 1 + index / 8 % 2});
    }
    std::_Exit(0);
  };
  EXPECT_EXIT(save_variants(), testing::ExitedWithCode(0), "");
  ::unsetenv(kVariable);

  for (std::size_t index = 0; index < get_scenario_count(); ++index) {
    SCOPED_TRACE(index);
    const sim::Scenario scenario = draw_warm_scenario(index);
    const ObservedRun run =
        run_with_cache(scenario, directory, {.thread_count = 2 - index / 8 % 2});
    EXPECT_THAT(run.messages, ElementsAre(StartsWith("loaded")));
    EXPECT_EQ(run.score, format_score_json(score_simulation(scenario)));
  }
}

class WarmupKeyTest : public testing::Test {
 protected:
  std::vector<std::string> run_scenario(const SimulationOptions& options = {}) {
    return run_with_cache(scenario_, directory_.get_path(), options).messages;
  }

  TemporaryDirectory directory_;
  sim::Scenario scenario_ =
      sim::scale_scenario(make_test_scenario("{at = '1m', kind = 'temperature_step', celsius = 2}",
                                             "duration = '130s'\nwarmup = '2m'"),
                          3);
};

// A block that outlived a run, such as a thread_local buffer, would keep the heap's address in use.
TEST_F(WarmupKeyTest, ReleasesHeapAfterEachRun) {
  EXPECT_THAT(run_scenario(), ElementsAre(StartsWith("saved the warmup")));
  EXPECT_THAT(run_scenario(), ElementsAre(StartsWith("loaded")));
  EXPECT_THAT(run_scenario(), ElementsAre(StartsWith("loaded")));
}

TEST_F(WarmupKeyTest, ComputesWarmupAgainAfterAnyInputChanges) {
  SimulationOptions options;
  const auto set_recording = [&](const std::string& forward_us) {
    scenario_.links[0].recording = parse_recording(
        "send_time_s,server_index,forward_us,reverse_us\n0,0,20,20\n1,0," + forward_us + ",20\n");
  };
  const std::vector<std::function<void()>> changes{
      [] {},
      [&] { ++scenario_.seed; },
      [&] { scenario_.warmup += 1ns; },
      [&] { scenario_.events[0].at += 1ns; },
      [&] { scenario_.links[1].loss = std::nextafter(scenario_.links[1].loss, 1); },
      [&] { set_recording("20"); },
      [&] { set_recording("21"); },
      [&] {
        options.hosts = sim::HostSet(std::vector<std::size_t>{0, 1});
      },
      [&] {
        options.hosts = sim::HostSet(std::vector<std::size_t>{0, 2});
      },
      [&] { options.max_epoch_length = 1s; },
      [&] {
        options.make_estimator = [](const EstimatorSettings& settings) {
          return make_feed_forward_estimator(settings);
        };
      }};
  for (const auto& apply_change : changes) {
    apply_change();
    EXPECT_THAT(run_scenario(options), ElementsAre(StartsWith("saved the warmup")))
        << "change " << &apply_change - changes.data();
  }
}

TEST_F(WarmupKeyTest, UsesNoSnapshotWithCallbacksThatKeyCannotDescribe) {
  SimulationObserver observer;
  EXPECT_THAT(run_scenario({.observers = {{0, &observer}}}), IsEmpty());
  EXPECT_THAT(run_scenario({.configure_host = [](std::size_t, std::size_t, HostSettings&) {}}),
              IsEmpty());
  EXPECT_TRUE(std::filesystem::is_empty(directory_.get_path()));
}

TEST_F(WarmupKeyTest, ReplacesDamagedSnapshot) {
  const std::string expected = run_with_cache(scenario_, directory_.get_path()).score;
  const std::filesystem::path path = *std::filesystem::directory_iterator(directory_.get_path());
  std::filesystem::resize_file(path, std::filesystem::file_size(path) - 1);
  const ObservedRun run = run_with_cache(scenario_, directory_.get_path());
  EXPECT_THAT(run.messages, ElementsAre(StartsWith("ignored"), StartsWith("saved the warmup")));
  EXPECT_EQ(run.score, expected);
}

}  // namespace
}  // namespace curlew
