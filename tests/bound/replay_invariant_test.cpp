// The bound is a function of the current settings and the exchanges of the last window.

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>

#include "estimator/bound/bound_estimator.h"
#include "support/scripted_network.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

constexpr Duration kAdvertisedError = 200us;
constexpr HealthyState kHealthyState{kAdvertisedError, 1, 1s};

/// Random paths with declarations, whose servers advertise kAdvertisedError.
class ReplayInvariantTest : public testing::TestWithParam<int>, public ScriptedNetwork {
 protected:
  ReplayInvariantTest() : ScriptedNetwork(7) {
    random.seed(GetParam());
    for (ScriptedPath& path : paths) {
      path.forward_delay = draw_duration(100us, 400us);
      path.reverse_delay = draw_duration(100us, 400us);
      path.queue_mean = draw_duration(0us, 3us);
      declarations.push_back(
          {{path.forward_delay - 60us, path.reverse_delay - 60us}, 10us, kHealthyState});
    }
  }

  std::size_t draw_index(std::size_t count) { return random() % count; }

  Duration draw_duration(Duration low, Duration high) {
    return Duration{std::uniform_int_distribution(low.count(), high.count())(random)};
  }

  static void add_exchange(BoundEstimator& estimator, Exchange exchange,
                           const Declarations& declared) {
    exchange.advertised_error = {kAdvertisedError, 0, 0, 1};
    exchange.min_delays = declared.min_delays;
    exchange.root_distance = declared.max_error.value_or(kAdvertisedError);
    if (estimator.has_weaker_delays(exchange)) {
      estimator.weaken_delays(exchange);
    }
    estimator.add_exchange(exchange);
  }

  static StateIndexes make_state_indexes(std::size_t server_count) {
    StateIndexes state_indexes(server_count);
    std::iota(state_indexes.begin(), state_indexes.end(), std::size_t{0});
    return state_indexes;
  }

  void expect_coverage(const std::optional<Bound>& bound) const {
    if (bound) {
      EXPECT_TRUE((TimeInterval{bound->earliest, bound->latest}.contains(true_time)))
          << elapsed.count();
      EXPECT_TRUE((DriftInterval{bound->min_rate.ppb, bound->max_rate.ppb}.contains(rate.ppb)))
          << elapsed.count();
    }
  }

  void restart_estimator(BoundEstimator& estimator, const EstimatorSettings& settings) {
    Bytes state;
    ByteWriter writer(state);
    estimator.save_state(writer);
    advance_time(draw_duration(0s, 20s));
    estimator = BoundEstimator(settings);
    ByteReader reader(state);
    EXPECT_TRUE(estimator.restore_state(reader, {true, counter, make_state_indexes(paths.size())}));
  }

  std::vector<Declarations> declarations;
};

INSTANTIATE_TEST_SUITE_P(Seeds, ReplayInvariantTest, testing::Range(0, 24));

void expect_result_of_replay(BoundEstimator& estimator) {
  const BoundWindow& window = estimator.get_window().value();
  const auto replay_log = [&](DeclarationMode use) {
    return CausalBound::replay_log(window.get_log(), window.get_settings(), use)
        .value()
        .get_snapshot();
  };
  EXPECT_TRUE(estimator.get_snapshot() == replay_log(DeclarationMode::kApplied));
  if (const std::optional<Bound> undeclared = estimator.find_undeclared_bound()) {
    EXPECT_TRUE((TimeInterval{undeclared->earliest, undeclared->latest} ==
                 replay_log(DeclarationMode::kIgnored).value().time));
  }
}

// Two servers lie, and the network has detours and outages.
TEST_P(ReplayInvariantTest, BoundEqualsAReplayAfterAnySequenceOfChanges) {
  EstimatorSettings settings{.server_count = paths.size(), .tolerated_liars = 2};
  BoundEstimator estimator(settings);
  const std::vector<ScriptedPath> healthy_paths = paths;
  int bound_count = 0;
  for (int step = 0; step < 60 && !HasFailure(); ++step) {
    const std::size_t index = draw_index(paths.size());
    StateIndexes state_indexes = make_state_indexes(paths.size());
    switch (draw_index(10)) {
      case 0:
        state_indexes[index].reset();
        estimator.reconfigure(settings, state_indexes);
        break;
      case 1:
        settings.tolerated_liars = 2 + draw_index(2);
        settings.envelope.rate_change_limit_ppb_per_s = draw_index(2) == 0 ? 100 : 400;
        estimator.reconfigure(settings, state_indexes);
        break;
      case 2:
        declarations[index].max_error = draw_duration(1us, 300us);
        estimator.apply_correction(declarations);
        break;
      case 3:
        declarations[index].min_delays = {draw_duration(0us, 100us), draw_duration(0us, 100us)};
        break;
      case 4:
        estimator.retract_exchanges(index, counter - draw_duration(0s, 5s));
        break;
      case 5:
        restart_estimator(estimator, settings);
        break;
      case 6:
        paths[index % 2].server_error = draw_duration(-400us, 400us);
        break;
      case 7:
        add_delay_to_all_paths(draw_duration(0us, 2ms), 0us);
        break;
      case 8:
        for (ScriptedPath& path : paths) {
          path.is_reachable = draw_index(3) == 0;
        }
        break;
      default:
        paths = healthy_paths;
    }
    for (std::size_t remaining_s = draw_index(30); remaining_s > 0; --remaining_s) {
      run_second(
          [&](const Exchange& exchange) {
            add_exchange(estimator, exchange, declarations[exchange.server_index]);
          },
          [&] {
            const std::optional<Bound> bound = estimator.update_bound(counter);
            bound_count += bound ? 1 : 0;
            expect_coverage(bound);
            expect_coverage(estimator.find_undeclared_bound());
            if (remaining_s % 4 == 1) {
              expect_result_of_replay(estimator);
            }
          });
    }
  }
  EXPECT_GT(bound_count, 300);
}

// The false settings make answers wrong, but the servers agree with each other.
TEST_P(ReplayInvariantTest, CorrectedBoundEqualsThatOfAHostThatWasNeverMisconfigured) {
  const EstimatorSettings settings{.server_count = 6, .vote_indexes = {0, 0, 1, 2, 3, 4}};
  BoundEstimator expected(settings);
  BoundEstimator corrected({.server_count = 7, .tolerated_liars = draw_index(3)});
  std::vector<Declarations> false_declarations = declarations;
  for (Declarations& declared : false_declarations) {
    declared.min_delays.forward += 80us;
    declared.max_error = 1us;
  }
  paths[6].server_error = 10us;
  declarations.pop_back();
  bool is_corrected = false;
  const auto add_to_both = [&](const Exchange& exchange) {
    const std::size_t index = exchange.server_index;
    if (index < declarations.size()) {
      add_exchange(expected, exchange, declarations[index]);
    }
    if (!is_corrected || index < declarations.size()) {
      add_exchange(corrected, exchange, (is_corrected ? declarations : false_declarations)[index]);
    }
  };
  const auto update_both = [&] {
    expect_coverage(expected.update_bound(counter));
    const std::optional<Bound> bound = corrected.update_bound(counter);
    expect_coverage(corrected.find_undeclared_bound());
    ASSERT_TRUE(bound);
    if (is_corrected) {
      ASSERT_TRUE(corrected.get_snapshot() == expected.get_snapshot()) << elapsed.count();
    } else if (elapsed > 10s) {
      ASSERT_LT(bound->latest, true_time);
    }
  };
  for (std::size_t remaining_s = 1 + draw_index(600); remaining_s > 0; --remaining_s) {
    run_second(add_to_both, update_both);
  }
  corrected.reconfigure(settings, make_state_indexes(6));
  corrected.apply_correction(declarations);
  is_corrected = true;
  ASSERT_TRUE(corrected.get_snapshot() == expected.get_snapshot());
  for (int second = 0; second < 200 && !HasFailure(); ++second) {
    // A duplicate reply shows that this transmit timestamp was too late.
    Exchange late = make_exchange(draw_index(6)).value();
    late.counter_send += 15us;
    if (second % 20 == 0) {
      add_exchange(corrected, late, declarations[late.server_index]);
      corrected.retract_exchanges(late.server_index, late.counter_send);
    }
    run_second(add_to_both, update_both);
  }
}

TEST_P(ReplayInvariantTest, RestartChangesTheBoundByAtMostTwoPercent) {
  const EstimatorSettings settings{.server_count = paths.size()};
  BoundEstimator estimator(settings);
  for (std::size_t remaining_s = 60 + draw_index(600); remaining_s > 0; --remaining_s) {
    run_second(
        [&](const Exchange& exchange) {
          add_exchange(estimator, exchange, declarations[exchange.server_index]);
        },
        [&] { std::ignore = estimator.update_bound(counter); });
  }
  BoundEstimator restarted = estimator;
  restart_estimator(restarted, settings);
  for (const auto get_bound :
       {+[](BoundEstimator&subject, CounterTime now) { return subject.update_bound(now); },
        +[](BoundEstimator&subject, CounterTime) { return subject.find_undeclared_bound(); }}) {
    const Bound expected = get_bound(estimator, counter).value();
    const Bound bound = get_bound(restarted, counter).value();
    expect_coverage(bound);
    EXPECT_LT(bound.latest - bound.earliest, (expected.latest - expected.earliest) * 102 / 100);
  }
}

// During an outage, the rate changes by 18 ppm within the envelope that is in force.
TEST_P(ReplayInvariantTest, NarrowerEnvelopeAppliesOnlyToLaterTime) {
  const EstimatorSettings settings{.server_count = paths.size()};
  EstimatorSettings wider_settings = settings;
  wider_settings.envelope.rate_change_limit_ppb_per_s = 1000;
  wider_settings.envelope.max_baseline_deviation.ppb = 100'000;
  BoundEstimator estimator(wider_settings);
  const auto run_seconds = [&](int second_count, double rate_change_ppb_per_s) {
    for (int second = 0; second < second_count && !HasFailure(); ++second) {
      rate.ppb += rate_change_ppb_per_s;
      run_second([&](const Exchange& exchange) { estimator.add_exchange(exchange); },
                 [&] { expect_coverage(estimator.update_bound(counter).value()); });
    }
  };
  run_seconds(200, 0);
  set_on_all_paths(&ScriptedPath::is_reachable, false);
  run_seconds(20, 900);
  if (GetParam() % 2 == 0) {
    estimator.reconfigure(settings, make_state_indexes(paths.size()));
  } else {
    restart_estimator(estimator, settings);
  }
  run_seconds(20, 0);
  restart_estimator(estimator, settings);
  run_seconds(20, 0);
  expect_result_of_replay(estimator);

  set_on_all_paths(&ScriptedPath::is_reachable, true);
  run_seconds(200, 0);
  EXPECT_LT(estimator.get_snapshot()->drift.get_width(), 30'000);
}

TEST(BoundWindowTest, LogStaysSmallInALongHoldover) {
  ScriptedNetwork network;
  BoundEstimator estimator({.server_count = 6});
  for (; network.elapsed < 6h;) {
    for (ScriptedPath& path : std::span(network.paths).subspan(2)) {
      path.is_reachable = network.elapsed < 5min;
    }
    network.run_second(
        [&](const Exchange& exchange) { estimator.add_exchange(exchange); },
        [&] {
          const Bound bound = estimator.update_bound(network.counter).value();
          ASSERT_TRUE((TimeInterval{bound.earliest, bound.latest}.contains(network.true_time)));
        });
  }
  // The rate limits are those of the last quorum, widened by the envelope.
  EXPECT_LT(estimator.get_snapshot()->drift.get_width(), 80'000);
  Bytes state;
  ByteWriter writer(state);
  estimator.save_state(writer);
  EXPECT_LT(state.size(), 20'000);
}

}  // namespace
}  // namespace curlew
