// No exchange affects the proved bound for longer than a generation's lifetime.

#include <gtest/gtest.h>

#include "bound/bound_driver.h"
#include "estimator/bound/fault_model.h"
#include "estimator/bound/saved_state.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

/// All servers ramp at `slope` per second, and a detour hides their return to true time.
void run_hidden_lie(BoundDriver& network, Duration slope) {
  network.checks_coverage = false;
  Duration error{};
  network.run_for(60s,
                  [&] { network.set_on_all_paths(&ScriptedPath::server_error, error += slope); });
  network.add_delay_to_all_paths(slope > 0us ? 20ms : 0ms, slope > 0us ? 0ms : 20ms);
  network.set_on_all_paths(&ScriptedPath::server_error, 0us);
}

TEST(StaggeredBoundTest, RampingLieOfAllServersEndsWithTheLiarWindow) {
  for (const Duration slope : {-40us, -22us, 22us, 40us}) {
    for (const bool has_restarts : {false, true}) {
      SCOPED_TRACE(testing::Message() << slope.count() << " ns/s, restarts: " << has_restarts);
      BoundDriver network({.server_count = 6});
      run_hidden_lie(network, slope);
      for (Duration elapsed{}; elapsed < kLiarWindow + 5min; elapsed += 20s) {
        network.checks_coverage = elapsed >= kLiarWindow;
        ASSERT_TRUE(!has_restarts || network.restart_from(network.save_state()));
        network.run_for(20s);
        ASSERT_TRUE(!network.checks_coverage || network.is_covered());
      }
    }
  }
}

TEST(StaggeredBoundTest, RestartInAnOutageKeepsTheHoldoverAtAnyPhaseOfTheGenerations) {
  for (Duration uptime = 5min; uptime < 6min; uptime += 7s) {
    BoundDriver network({.server_count = 6});
    network.run_for(uptime);
    network.set_on_all_paths(&ScriptedPath::is_reachable, false);
    ASSERT_TRUE(network.restart_from(network.save_state()));
    EXPECT_EQ(network.run_for(70s), 0) << to_seconds(uptime);
  }
}

TEST(StaggeredBoundTest, SteadierOscillatorKeepsItsLongerHoldover) {
  for (const OscillatorEnvelope& envelope :
       {OscillatorEnvelope{.rate_change_limit_ppb_per_s = 1},
        OscillatorEnvelope{.max_baseline_deviation = Rate{100}}}) {
    BoundDriver network({.server_count = 6, .envelope = envelope});
    network.run_for(3h);
    network.set_on_all_paths(&ScriptedPath::is_reachable, false);
    EXPECT_EQ(network.run_for(4min), 0) << envelope.rate_change_limit_ppb_per_s;
  }
}

TEST(StaggeredBoundTest, SlowPollsKeepTheAnswers) {
  BoundDriver network({.server_count = 6});
  network.run_for(5min);
  network.poll_interval = 32s;
  network.run_for(20min);
  EXPECT_EQ(network.run_for(1h), 0);
  network.poll_interval = 48s;
  network.run_for(20min);
  EXPECT_EQ(network.run_for(1h), 0);
}

TEST(StaggeredBoundTest, RejectsSavedGenerationsThatAreOutOfOrder) {
  const auto is_valid = [](Duration start, Duration next_start, Duration next_counter) {
    const BoundSnapshot first{.counter = CounterTime{100s}};
    const std::vector<SavedGeneration> generations{
        {CounterTime{start}, first}, {CounterTime{next_start}, {CounterTime{next_counter}}}};
    Bytes bytes;
    ByteWriter writer(bytes);
    write_generations(writer, generations);
    ByteReader reader(bytes);
    return read_generations(reader, first).size() == 2 && !reader.has_failed();
  };
  EXPECT_TRUE(is_valid(10s, 40s, 100s));
  EXPECT_FALSE(is_valid(-1s, 40s, 100s));
  EXPECT_FALSE(is_valid(40s, 10s, 100s));
  EXPECT_FALSE(is_valid(10s, 101s, 100s));
  EXPECT_FALSE(is_valid(10s, 40s, 101s));
}

}  // namespace
}  // namespace curlew
