#include "bench/simulate/honest_bound.h"

#include <gmock/gmock.h>

#include "bench/simulate/simulation.h"
#include "support/test_scenario.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kTwoLiarsEvent =
    "{at = '5m', kind = 'server_error', servers = ['a1', 'a2'], step = '200ms'}";

/// Server i of the first `server_count` has one-way delays of 100 us x (i + 1), and the counter is
/// exact. Returns the honest width after `end_time`.
std::optional<Duration> compute_honest_width(std::string_view events, std::size_t server_count,
                                             sim::ScenarioTime end_time) {
  constexpr EstimatorSettings kSettings{.server_count = 6};
  sim::ScenarioTime time = 1s;
  HonestBound bound(make_test_scenario(events), 0, time);
  const auto estimator = bound.observe_estimator(make_feed_forward_estimator(kSettings), kSettings);
  std::optional<Duration> width;
  for (; time < end_time; time += 1s) {
    Duration delay{};
    for (std::size_t index = 0; index < server_count; ++index) {
      delay += 100us;
      estimator->add_exchange({.server_index = index,
                               .counter_send = CounterTime{time},
                               .server_receive = UnixTime{time + delay},
                               .server_transmit = UnixTime{time + delay},
                               .counter_receive = CounterTime{time + 2 * delay}});
    }
    const CounterTime now{time + 2ms};
    EXPECT_TRUE(estimator->update_estimate(now));
    bound.handle_publication(now);
    width = bound.compute_width(now);
  }
  return width;
}

TEST(HonestBoundTest, IsATenthAboveTheThirdShortestHonestRoundTrip) {
  EXPECT_NEAR(to_microseconds(compute_honest_width(kTwoLiarsEvent, 6, 6min).value()), 1101, 1);
}

TEST(HonestBoundTest, IsUnknownWithoutAnHonestQuorum) {
  EXPECT_FALSE(compute_honest_width(kTwoLiarsEvent, 5, 6min));
}

TEST(HonestBoundTest, ExistsOnlyFromFourMinutesBeforeALieUntilItsEnd) {
  constexpr std::string_view kEvent =
      "{at = '5m', duration = '1m', kind = 'server_error', servers = ['a1']}";
  EXPECT_FALSE(compute_honest_width(kEvent, 6, 59s));
  EXPECT_NEAR(to_microseconds(compute_honest_width(kEvent, 6, 359s).value()), 881, 1);
  EXPECT_FALSE(compute_honest_width(kEvent, 6, 362s));
}

TEST(HonestBoundTest, HostWithoutLiarsKeepsItsOwnEstimator) {
  const sim::ScenarioTime time{};
  HonestBound bound(make_test_scenario(), 0, time);
  std::unique_ptr<Estimator> estimator = make_feed_forward_estimator({.server_count = 6});
  const Estimator* const expected_address = estimator.get();
  EXPECT_EQ(bound.observe_estimator(std::move(estimator), {}).get(), expected_address);
}

TEST(HonestBoundTest, HostWithLiarsResumesFromASavedRate) {
  constexpr EstimatorSettings kSettings{.server_count = 6};
  // The second estimator exists only at the later time.
  for (const sim::ScenarioTime time : {sim::ScenarioTime{1s}, sim::ScenarioTime{6min}}) {
    HonestBound bound(make_test_scenario(kTwoLiarsEvent), 0, time);
    EXPECT_TRUE(bound.observe_estimator(make_feed_forward_estimator(kSettings), kSettings)
                    ->restore_rate({40'000}));
  }
}

/// A planted fault: the bound grows by a quarter while a server is a falseticker.
class LiarSensitiveEstimator final : public Estimator {
 public:
  explicit LiarSensitiveEstimator(const EstimatorSettings& settings)
      : estimator_(make_feed_forward_estimator(settings)) {}

  void add_exchange(const Exchange& exchange) override { estimator_->add_exchange(exchange); }
  std::optional<Estimate> update_estimate(CounterTime now) override {
    std::optional<Estimate> estimate = estimator_->update_estimate(now);
    if (estimate && get_diagnostics(now).sources[0].verdict == SourceVerdict::kFalseticker) {
      estimate->bound.latest += (estimate->bound.latest - estimate->bound.earliest) / 4;
    }
    return estimate;
  }
  void handle_counter_discontinuity() override { estimator_->handle_counter_discontinuity(); }
  void save_state(ByteWriter& writer) const override { estimator_->save_state(writer); }
  bool restore_state(ByteReader& reader, const RestoreContext& context) override {
    return estimator_->restore_state(reader, context);
  }
  EstimatorDiagnostics get_diagnostics(CounterTime now) const override {
    return estimator_->get_diagnostics(now);
  }

 private:
  std::unique_ptr<Estimator> estimator_;
};

TEST(HonestBoundTest, EstimatorThatLiarsWidenBreaksThePromise) {
  const sim::Scenario scenario = make_test_scenario(kTwoLiarsEvent, "duration = '7m'");
  EXPECT_EQ(score_simulation(scenario).promises[1].status, PromiseStatus::kHeld);
  const auto plant_fault = [](std::size_t, std::size_t, HostSettings& settings) {
    settings.estimator_factory = [](const EstimatorSettings& estimator_settings) {
      return std::make_unique<LiarSensitiveEstimator>(estimator_settings);
    };
  };
  EXPECT_THAT(score_simulation(scenario, {.configure_host = plant_fault}).promises[1].evidence,
              testing::HasSubstr("wider than with the liars silent"));
}

// The lie starts too late to change a packet, but the second estimator runs from minute 1 on.
TEST(HonestBoundTest, SecondEstimatorChangesNoAnswer) {
  constexpr std::string_view kFaults =
      "{at = '2m', duration = '5s', kind = 'restart', mode = 'crash'},"
      "{at = '3m', duration = '1m', kind = 'route_change', forward = '1ms'},";
  const auto score_events = [&](std::string_view lie) {
    return score_simulation(
        make_test_scenario(fmt::format("{}{}", kFaults, lie), "duration = '5m'"));
  };
  const Score expected = score_events("");
  const Score score = score_events("{at = '299.9999s', kind = 'server_error', servers = ['a1']}");
  EXPECT_EQ(score.request_count, expected.request_count);
  EXPECT_EQ(score.fleet.bound_us.p50, expected.fleet.bound_us.p50);
  EXPECT_EQ(score.fleet.error_us.max, expected.fleet.error_us.max);
}

}  // namespace
}  // namespace curlew
