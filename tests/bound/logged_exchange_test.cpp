#include "estimator/bound/logged_exchange.h"

#include <gtest/gtest.h>

#include <random>
#include <tuple>

#include "estimator/bound/fault_model.h"

namespace curlew {
namespace {

auto tie_logged_fields(const Exchange& exchange) {
  return std::tie(exchange.server_index, exchange.counter_send, exchange.server_receive,
                  exchange.server_transmit, exchange.counter_receive, exchange.root_distance,
                  exchange.min_delays, exchange.advertised_error, exchange.declared_send_latency);
}

TEST(LoggedExchangeTest, KeepsEveryFieldOverItsWholeRange) {
  std::mt19937_64 random(1);
  const auto draw_flag = [&] { return random() % 2 == 0; };
  const auto draw_duration = [&](Duration max) {
    return draw_flag() ? max : Duration{random() % max.count()};
  };
  // The root delay and root dispersion of an NTP packet give at most 28 hours.
  constexpr Duration kMaxAdvertisedDistance = std::chrono::hours{28};
  constexpr Duration kMaxDelay = std::chrono::seconds{1};
  for (int index = 0; index < 10'000; ++index) {
    Exchange exchange{.server_index = random() % kMaxServerCount,
                      .counter_send = CounterTime{draw_duration(kTimestampLimit)},
                      .server_receive = UnixTime{draw_duration(kTimestampLimit)},
                      .server_transmit = UnixTime{draw_duration(kTimestampLimit)},
                      .counter_receive = CounterTime{draw_duration(kTimestampLimit)},
                      .root_distance = draw_duration(kRootDistanceLimit),
                      .min_delays = {draw_duration(kMaxDelay), draw_duration(kMaxDelay)},
                      .declared_send_latency = draw_duration(kLiarWindow)};
    if (draw_flag()) {
      exchange.advertised_error = {
          .root_distance = draw_duration(kMaxAdvertisedDistance),
          .reference_age_s =
              draw_flag() ? std::optional(static_cast<std::int32_t>(random())) : std::nullopt,
          .reference_id = static_cast<std::uint32_t>(random()),
          .stratum = static_cast<std::uint8_t>(random()),
          .is_local_reference = draw_flag(),
          .is_fed_by_curlew = draw_flag(),
          .is_relay = draw_flag(),
          .rests_on_declaration = draw_flag()};
    }
    const Exchange restored = LoggedExchange(exchange).to_exchange();
    ASSERT_TRUE(tie_logged_fields(restored) == tie_logged_fields(exchange)) << index;
  }
}

}  // namespace
}  // namespace curlew
