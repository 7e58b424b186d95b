#include <gtest/gtest.h>

#include <random>

#include "estimator/bound/bound_estimator.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMaxTimestamp{(1LL << 62) - 1};

/// Draws exchanges from the whole documented range, with offsets that persist long enough to vote.
class ExtremeExchangeSource {
 public:
  explicit ExtremeExchangeSource(std::uint64_t seed) : random_(seed) {}

  Exchange draw_exchange(std::size_t server_count) {
    now_ = std::min(now_ + draw_magnitude(300, 31), kMaxTimestamp);
    if (random_() % 100 == 0) {
      const Duration distance = draw_magnitude(1, 0);
      offset_ = (random_() % 2 == 0 ? distance : kMaxTimestamp - distance) - now_;
    }
    return {.server_index = random_() % server_count,
            .counter_send = CounterTime{now_ - std::min(draw_magnitude(30, 22), now_)},
            .server_receive = draw_server_time(),
            .server_transmit = draw_server_time(),
            .counter_receive = CounterTime{now_},
            .root_distance = std::min<Duration>(draw_magnitude(30, 18), 16s)};
  }

 private:
  /// Returns a log-uniform value of up to `usual_bit_count` bits, or once in `period` of up to 62.
  Duration draw_magnitude(unsigned period, unsigned usual_bit_count) {
    const unsigned max_bit_count = random_() % period == 0 ? 62 : usual_bit_count;
    const std::uint64_t limit = 1ULL << random_() % (max_bit_count + 1);
    return Duration{random_() % limit};
  }

  UnixTime draw_server_time() {
    if (random_() % 50 == 0) {
      return UnixTime{random_() % 2 == 0 ? 0ns : kMaxTimestamp};
    }
    return UnixTime{std::clamp(now_ + offset_, 0ns, kMaxTimestamp)};
  }

  std::mt19937_64 random_;
  Duration now_{};
  Duration offset_{};
};

// The sanitizer builds add the check for overflow.
TEST(ExtremeInputTest, BoundsStayOrderedAndStateStaysRestorable) {
  int bound_count = 0;
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    ExtremeExchangeSource source(seed);
    const EstimatorSettings settings{.server_count = 1 + seed % 7,
                                     .route_floors = kCarriedRouteFloors};
    BoundEstimator bound_estimator(settings);
    const auto estimator = make_feed_forward_estimator(settings);
    for (int step = 0; step < 3'000; ++step) {
      const Exchange exchange = source.draw_exchange(settings.server_count);
      const CounterTime now = exchange.counter_receive;
      bound_estimator.add_exchange(exchange);
      estimator->add_exchange(exchange);
      if (step % 97 == 0) {
        Bytes state;
        ByteWriter writer(state);
        bound_estimator.save_state(writer);
        bound_estimator = BoundEstimator(settings);
        ByteReader reader(state);
        ASSERT_TRUE(bound_estimator.restore_state(reader, {true, now, {0, 1, 2, 3, 4, 5, 6}}))
            << seed;
        state.clear();
        estimator->save_state(writer);
        reader = ByteReader(state);
        ASSERT_TRUE(make_feed_forward_estimator(settings)->restore_state(reader, {.now = now}))
            << seed << " " << step;
      }
      const std::optional<Estimate> estimate = estimator->update_estimate(now);
      for (const auto& bound : {bound_estimator.update_bound(now),
                                estimate ? std::optional(estimate->bound) : std::nullopt}) {
        if (bound) {
          ++bound_count;
          ASSERT_LE(bound->earliest, bound->latest) << seed;
          ASSERT_LE(bound->min_rate.ppb, bound->max_rate.ppb) << seed;
        }
      }
    }
  }
  EXPECT_GT(bound_count, 200'000);
}

}  // namespace
}  // namespace curlew
