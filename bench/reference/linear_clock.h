#pragma once

#include <algorithm>

#include "estimator/exchange.h"

namespace curlew::reference {

/// MAXFREQ of RFC 5905.
inline constexpr double kMaxDrift = 500e-6;
/// PHI of RFC 5905: the assumed error of a learned rate.
inline constexpr double kDriftTolerance = 15e-6;

/// The midpoint of an exchange, which is exact if the two one-way delays are equal.
struct Sample {
  CounterTime counter;
  UnixTime time;
  double round_trip_ns = 0;
};

[[nodiscard]] inline Sample make_sample(const Exchange& exchange) {
  const Duration elapsed = exchange.counter_receive - exchange.counter_send;
  const Duration residence_time = exchange.server_transmit - exchange.server_receive;
  return {exchange.counter_send + elapsed / 2, exchange.server_receive + residence_time / 2,
          std::max(to_nanoseconds(exchange.get_round_trip()), 0.0)};
}

/// A line from counter to time.
struct LinearClock {
  CounterTime counter;
  UnixTime time;
  /// True seconds per counter second, minus 1. Negative when the counter runs fast.
  double drift = 0;

  [[nodiscard]] UnixTime get_time(CounterTime at_counter) const {
    const Duration elapsed = at_counter - counter;
    return time + elapsed + round_to_duration(drift * to_nanoseconds(elapsed));
  }

  /// Positive when the sample is ahead of this clock.
  [[nodiscard]] double get_offset_ns(const Sample& sample) const {
    return to_nanoseconds(sample.time - get_time(sample.counter));
  }

  /// Adds `offset_ns` to the time at `now`, and continues from there at `new_drift`.
  void apply_correction(CounterTime now, double offset_ns, double new_drift) {
    *this = {now, get_time(now) + round_to_duration(offset_ns),
             std::clamp(new_drift, -kMaxDrift, kMaxDrift)};
  }
};

/// A clock with the error limits that its algorithm claims.
struct Solution {
  LinearClock clock;
  /// Limits on true time minus `clock.time`.
  double min_offset_ns = 0;
  double max_offset_ns = 0;
  double max_drift_error = kMaxDrift;
};

}  // namespace curlew::reference
