// No exchange affects the proved bound for longer than the window's length.

#include <gtest/gtest.h>

#include "bound/bound_driver.h"
#include "estimator/bound/bound_estimator.h"
#include "estimator/bound/bound_window.h"
#include "estimator/bound/saved_state.h"
#include "support/open_bug.h"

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

Duration get_window_length(const BoundEstimator& bound, const ScriptedNetwork& network) {
  return network.counter - bound.get_window().value().get_log().get_window_start();
}

void run_bound(BoundEstimator& bound, ScriptedNetwork& network, Duration duration) {
  for (const Duration end = network.elapsed + duration; network.elapsed < end;) {
    network.run_second([&](const Exchange& exchange) { bound.add_exchange(exchange); },
                       [&] { std::ignore = bound.update_bound(network.counter); });
  }
  EXPECT_EQ(bound.get_contradiction_count(), 0);
}

TEST(WindowMoveTest, KeepsTheRateLimitsOfABoundThatFollowsALongOutage) {
  for (Duration outage = 200s; outage < 223s; outage += 4s) {
    BoundDriver network({.server_count = 6});
    network.set_on_all_paths(&ScriptedPath::is_reachable, false);
    network.run_for(outage);
    network.set_on_all_paths(&ScriptedPath::is_reachable, true);
    network.run_for(3s);
    for (int second = 0; second < 60; ++second) {
      const double width_ppb = network.bound->max_rate.ppb - network.bound->min_rate.ppb;
      network.run_for(1s);
      ASSERT_LT(network.bound->max_rate.ppb - network.bound->min_rate.ppb, 1.1 * width_ppb);
    }
  }
}

// A longer step delays or loses contradictions; see journal/simulation-cost.md.
TEST(WindowMoveTest, MovesByAnEighthOnSteadyPaths) {
  ScriptedNetwork network;
  BoundEstimator bound({.server_count = 6});
  run_bound(bound, network, 4min);
  for (int second = 0; second < 600; ++second) {
    run_bound(bound, network, 1s);
    const Duration length =
        bound.get_snapshot().value().counter - bound.get_window()->get_log().get_window_start();
    ASSERT_GE(length, kLiarWindow * 7 / 8);
    ASSERT_LE(length, kLiarWindow);
  }
}

struct PollResult {
  /// The share of the seconds after the first 10 minutes in which the bound was over 2 ms wide.
  double unanswered_share = 0;
  /// The highest length of the window.
  Duration max_age{};
};

/// Polls each server at its own phase for 4 hours. A server with an interval of zero is silent.
PollResult run_polls(const std::vector<Duration>& poll_intervals, Duration queue_mean = 5us,
                     double loss_probability = 0,
                     const std::vector<std::size_t>& vote_indexes = {}) {
  constexpr Duration kWarmup = 10min;
  constexpr Duration kDuration = 4h;
  ScriptedNetwork network(poll_intervals.size());
  network.set_on_all_paths(&ScriptedPath::queue_mean, queue_mean);
  BoundEstimator bound({.server_count = poll_intervals.size(), .vote_indexes = vote_indexes});
  std::vector<Duration> next_polls(poll_intervals.size());
  PollResult result;
  for (Duration elapsed{}; elapsed < kDuration; elapsed += 1s) {
    const UnixTime next_second = network.true_time + 1s;
    for (std::size_t index = 0; index < poll_intervals.size(); ++index) {
      if (poll_intervals[index] == 0s || elapsed < next_polls[index]) {
        continue;
      }
      next_polls[index] +=
          round_to_duration(to_nanoseconds(poll_intervals[index]) *
                            std::uniform_real_distribution{0.8, 1.2}(network.random));
      Exchange exchange = network.make_exchange(index).value();
      exchange.poll_interval = poll_intervals[index];
      if (!std::bernoulli_distribution{loss_probability}(network.random)) {
        bound.add_exchange(exchange);
      }
    }
    std::ignore = bound.update_bound(network.counter);
    const std::optional<BoundSnapshot> snapshot = bound.get_snapshot();
    EXPECT_TRUE(!snapshot || snapshot->time.contains(network.true_time));
    if (elapsed >= kWarmup && (!snapshot || snapshot->time.get_width() > 2ms)) {
      result.unanswered_share += 1 / to_seconds(kDuration - kWarmup);
    }
    result.max_age = std::max(result.max_age, get_window_length(bound, network));
    network.advance_time(next_second - network.true_time);
  }
  EXPECT_EQ(bound.get_contradiction_count(), 0);
  return result;
}

TEST(WindowLengthTest, LongPollIntervalsWithIndependentPhasesKeepTheAnswers) {
  EXPECT_LT(run_polls(std::vector<Duration>(6, 16s), 300us, 0.3).unanswered_share, 0.01);
  EXPECT_LT(run_polls(std::vector<Duration>(6, 64s)).unanswered_share, 0.01);
}

TEST(WindowLengthTest, SilentSecondPathsDoNotShortenTheLifetime) {
  const std::vector<std::size_t> vote_indexes{0, 1, 2, 3, 4, 5, 0, 1, 2, 3, 4, 5};
  std::vector<Duration> poll_intervals(6, 16s);
  poll_intervals.resize(12, 0s);
  const PollResult result = run_polls(poll_intervals, 300us, 0.3, vote_indexes);
  EXPECT_LT(result.unanswered_share, 0.01);
  EXPECT_NEAR(to_seconds(result.max_age), 576, 2);
  std::ranges::replace(poll_intervals, Duration{}, Duration{1s});
  EXPECT_LT(run_polls(poll_intervals, 300us, 0, vote_indexes).max_age, kLiarWindow);
}

TEST(WindowLengthTest, PollIntervalsOfLiarsDoNotShortenTheLifetime) {
  for (const auto& [honest_interval, expected_lifetime] :
       {std::pair{1s, 180s}, {5s, 180s}, {16s, 576s}, {64s, 720s}, {128s, 720s}}) {
    for (const Duration liar_interval : {0s, 1s, 64s, 1024s}) {
      std::vector<Duration> poll_intervals(6, honest_interval);
      poll_intervals[0] = poll_intervals[3] = liar_interval;
      SCOPED_TRACE(testing::Message() << honest_interval.count()
                                      << " s, liars: " << to_seconds(liar_interval) << " s");
      const Duration max_age = run_polls(poll_intervals).max_age;
      EXPECT_GE(max_age, expected_lifetime - 2s);
      // Any two of the replying servers may be the liars. At slow polls, a move can widen the
      // bound.
      const bool has_slow_liars = honest_interval == 16s && liar_interval > 16s;
      const bool has_silent_liars = honest_interval > 64s && liar_interval == 0s;
      if (has_slow_liars || has_silent_liars) {
        const double max_age_s = has_slow_liars ? 722 : 1150;
        EXPECT_OPEN_BUG(to_seconds(max_age), testing::Le(to_seconds(expected_lifetime + 2s)),
                        testing::Le(max_age_s), "journal/bug-liars-move-window.md");
      } else {
        EXPECT_LE(max_age, expected_lifetime + 2s);
      }
    }
  }
}

TEST(WindowLengthTest, ThreeLiarsCannotExtendTheLifetimeWhileAQuorumHasShortPollIntervals) {
  EXPECT_LT(run_polls({64s, 64s, 64s, 1s, 1s, 1s}).max_age, kLiarWindow);
}

/// Runs two estimators, of which only the first gets the exchanges of servers 4 and 5. Returns the
/// largest ratio of their widths. `prepare_second` gets the number of elapsed seconds.
double measure_width_ratio(ScriptedNetwork& network, const std::array<Duration, 6>& poll_intervals,
                           int duration_s, const std::function<void(int)>& prepare_second) {
  BoundEstimator with_liars({.server_count = 6});
  BoundEstimator without_liars({.server_count = 6});
  double max_ratio = 0;
  for (int second = 0; second < duration_s; ++second) {
    prepare_second(second);
    network.run_second(
        [&](Exchange exchange) {
          exchange.poll_interval = second >= 10 ? poll_intervals.at(exchange.server_index) : 1s;
          with_liars.add_exchange(exchange);
          if (exchange.server_index < 4) {
            without_liars.add_exchange(exchange);
          }
        },
        [&] {
          const Bound bound = with_liars.update_bound(network.counter).value();
          const Bound honest = without_liars.update_bound(network.counter).value();
          max_ratio = std::max(max_ratio, to_seconds(bound.latest - bound.earliest) /
                                              to_seconds(honest.latest - honest.earliest));
        });
  }
  return max_ratio;
}

TEST(WindowLengthTest, WideLiarsThatCompleteAQuorumDoNotExpireTheHoldover) {
  for (const Duration lie : {3ms, 30ms, 10'000ms}) {
    ScriptedNetwork network;
    network.paths[4].server_error = network.paths[5].server_error = lie + 200us;
    network.paths[4].root_distance = network.paths[5].root_distance = lie;
    EXPECT_LT(measure_width_ratio(network, {1s, 1s, 1s, 1s, 1s, 1s}, 1200,
                                  [&](int second) {
                                    network.paths[2].is_reachable = network.paths[3].is_reachable =
                                        second < 300;
                                  }),
              1.05)
        << to_seconds(lie);
  }
}

// Each move may cost 2%, and the two windows move at different times.
TEST(WindowLengthTest, FastLiarsDoNotShortenTheWindowOfSlowPolls) {
  ScriptedNetwork network;
  network.paths[4].root_distance = network.paths[5].root_distance = 10s;
  EXPECT_LT(measure_width_ratio(network, {1s, 64s, 64s, 64s, 1s, 1s}, 3600,
                                [&](int second) {
                                  for (const std::size_t index : {1, 2, 3}) {
                                    network.paths[index].is_reachable =
                                        second < 10 || second % 64 == 0;
                                  }
                                }),
            1.15);
}

TEST(WindowLengthTest, RestartKeepsALongWindowUntilAQuorumIsPolledMoreOften) {
  ScriptedNetwork network;
  const EstimatorSettings settings{.server_count = 6};
  BoundEstimator bound(settings);
  network.poll_interval = 64s;
  run_bound(bound, network, 1h);
  Bytes state;
  ByteWriter writer(state);
  bound.save_state(writer);
  bound = BoundEstimator(settings);
  ByteReader reader(state);
  ASSERT_TRUE(bound.restore_state(reader, {true, network.counter, {0, 1, 2, 3, 4, 5}}));
  for (int second = 0; second < 180; ++second) {
    run_bound(bound, network, 1s);
    ASSERT_GT(get_window_length(bound, network), 7min) << second;
  }
  network.poll_interval = 1s;
  run_bound(bound, network, 1min);
  EXPECT_LT(get_window_length(bound, network), kLiarWindow + 1s);
}

TEST(WindowLengthTest, RampingLieOfAllServersEndsWithTheLiarWindow) {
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

TEST(WindowLengthTest, RestartInAnOutageKeepsTheHoldoverAtAnyPhaseOfTheGenerations) {
  for (Duration uptime = 5min; uptime < 6min; uptime += 7s) {
    BoundDriver network({.server_count = 6});
    network.run_for(uptime);
    network.set_on_all_paths(&ScriptedPath::is_reachable, false);
    ASSERT_TRUE(network.restart_from(network.save_state()));
    EXPECT_EQ(network.run_for(70s), 0) << to_seconds(uptime);
  }
}

TEST(WindowLengthTest, SteadierOscillatorKeepsItsLongerHoldover) {
  for (const OscillatorEnvelope& envelope :
       {OscillatorEnvelope{.rate_change_limit_ppb_per_s = 1},
        OscillatorEnvelope{.max_baseline_deviation = Rate{100}}}) {
    BoundDriver network({.server_count = 6, .envelope = envelope});
    network.run_for(3h);
    network.set_on_all_paths(&ScriptedPath::is_reachable, false);
    EXPECT_EQ(network.run_for(4min), 0) << envelope.rate_change_limit_ppb_per_s;
  }
}

TEST(WindowLengthTest, SlowPollsKeepTheAnswers) {
  BoundDriver network({.server_count = 6});
  network.run_for(5min);
  network.poll_interval = 32s;
  network.run_for(20min);
  EXPECT_EQ(network.run_for(1h), 0);
  network.poll_interval = 48s;
  network.run_for(20min);
  EXPECT_EQ(network.run_for(1h), 0);
}

TEST(WindowLengthTest, LowerLiarCountKeepsTheLifetimeOfSlowPolls) {
  EstimatorSettings settings{.server_count = 6};
  BoundDriver network(settings);
  network.poll_interval = 16s;
  BoundEstimator bound(settings);
  run_bound(bound, network, 30min);
  ASSERT_TRUE(bound.update_bound(network.counter));
  const Duration expected_length = get_window_length(bound, network);
  settings.tolerated_liars = 1;
  bound.reconfigure(settings, {0, 1, 2, 3, 4, 5});
  ASSERT_TRUE(bound.update_bound(network.counter));
  EXPECT_EQ(get_window_length(bound, network), expected_length);
}

TEST(WindowLengthTest, RejectsInheritedBoundsThatAreOutOfOrder) {
  const auto is_valid = [](Duration start, Duration next_start, Duration next_counter) {
    const ExchangeLog log{
        .start = CounterTime{100s},
        .inherited_bounds = {{CounterTime{start}, {CounterTime{100s}}},
                             {CounterTime{next_start}, {CounterTime{next_counter}}}}};
    Bytes bytes;
    ByteWriter writer(bytes);
    write_saved_bound(writer, SavedBound{log});
    ByteReader reader(bytes);
    return read_saved_bound(reader, kCalibrationVersion).has_value();
  };
  EXPECT_TRUE(is_valid(10s, 40s, 100s));
  EXPECT_FALSE(is_valid(-1s, 40s, 100s));
  EXPECT_FALSE(is_valid(40s, 10s, 100s));
  EXPECT_FALSE(is_valid(10s, 101s, 100s));
  EXPECT_FALSE(is_valid(10s, 40s, 101s));
}

TEST(BoundWindowTest, MoveThatWouldEndTheBoundIsRetriedOnlyAfterOneStep) {
  ScriptedNetwork network;
  BoundWindow window({.server_count = 6}, network.counter);
  const CounterTime start = window.get_log().get_window_start();
  const auto run_for = [&](Duration duration) {
    for (const Duration end = network.elapsed + duration; network.elapsed < end;) {
      network.run_second(
          [&](const Exchange& exchange) { window.add_exchange(exchange); },
          [&] { EXPECT_TRUE(window.close_round({.counter = network.counter, .liar_count = 2})); });
    }
  };
  run_for(10s);
  network.set_on_all_paths(&ScriptedPath::is_reachable, false);
  run_for(4min);
  EXPECT_TRUE(window.limit_length({kLiarWindow, kLiarWindow}));
  EXPECT_EQ(window.get_log().get_window_start(), start);

  network.set_on_all_paths(&ScriptedPath::is_reachable, true);
  run_for(5s);
  EXPECT_TRUE(window.limit_length({kLiarWindow, kLiarWindow}));
  EXPECT_EQ(window.get_log().get_window_start(), start);
  run_for(20s);
  EXPECT_TRUE(window.limit_length({kLiarWindow, kLiarWindow}));
  EXPECT_GT(window.get_log().get_window_start(), start);
}

}  // namespace
}  // namespace curlew
