#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <random>

#include "host/polling/request_limiter.h"

namespace curlew {

using namespace std::chrono_literals;

class RequestLimiterTest : public testing::Test {
 protected:
  [[nodiscard]] double get_rate() const { return limiter.get_limit().rate; }

  /// Sends the next request as early as the limit and the demand permit.
  void add_reply(Duration round_trip, bool follows_loss = false) {
    now += round_to_duration(1e9 / std::min(get_rate(), demand));
    limiter.record_reply(
        {now, now + round_trip, residence_time, follows_loss, server_load, delay_match}, demand,
        1s);
  }

  void add_replies(int count, Duration round_trip) {
    for (int index = 0; index < count; ++index) {
      add_reply(round_trip);
    }
  }

  /// Returns the mean rate of replies during ten hours.
  double measure_reply_rate(const std::function<Duration()>& draw_round_trip) {
    int reply_count = 0;
    for (const CounterTime end_time = now + 10h; now < end_time; ++reply_count) {
      add_reply(draw_round_trip());
    }
    return reply_count / to_seconds(10h);
  }

  Duration draw_delay(Duration mean) {
    return round_to_duration(std::exponential_distribution<>()(random_engine) *
                             to_nanoseconds(mean));
  }

  RequestLimiter limiter;
  CounterTime now{1h};
  double demand = 1;
  ServerLoad server_load = ServerLoad::kBusy;
  Duration residence_time = 5us;
  std::optional<DelayMatch> delay_match;
  std::mt19937 random_engine{1};
};

}  // namespace curlew
