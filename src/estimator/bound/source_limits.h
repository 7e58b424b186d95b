#pragma once

#include <algorithm>
#include <optional>

#include "estimator/bound/drift_integrator.h"
#include "estimator/bound/fault_model.h"

namespace curlew {

/// Returns the limits that causality and the declarations of `exchange` give: `low` holds at its
/// counter_receive, and `high` at its counter_send.
[[nodiscard]] inline TimeInterval get_causal_limits(const Exchange& exchange) {
  return TimeInterval{exchange.server_transmit + exchange.min_delays.reverse,
                      exchange.server_receive - exchange.min_delays.forward}
      .widen_by(get_max_honest_error(exchange));
}

/// A DriftIntegrator's increments up to the two counter values of an exchange.
struct ExchangeIncrements {
  ExchangeIncrements(const Exchange& exchange, const DriftIntegrator& integrator)
      : send(integrator.get_increment(exchange.counter_send)),
        receive(integrator.get_increment(exchange.counter_receive)) {}

  Interval<Duration> send;
  Interval<Duration> receive;
};

/// The tightest limits on true time from one server's recent exchanges. They are normalized by one
/// DriftIntegrator.
struct SourceLimits {
  /// The exchange behind one limit.
  struct Origin {
    /// Whether the limit of an exchange that expires at `new_expiry` takes this one's place.
    [[nodiscard]] bool is_replaced(bool is_tighter, CounterTime new_expiry) const {
      return is_tighter || new_expiry - expiry > kLimitReplacementAge;
    }

    Duration server_error{};
    /// Width of the integrals at that exchange.
    Duration integral_width{};
    CounterTime expiry;
  };

  /// Returns the limits of `exchange` alone.
  [[nodiscard]] static SourceLimits from_exchange(const Exchange& exchange,
                                                  const DriftIntegrator& integrator,
                                                  const ExchangeIncrements& increments) {
    const Interval<Duration> integral = integrator.get_integral().advance_by(increments.receive);
    const TimeInterval limits = get_causal_limits(exchange);
    const Origin origin{get_max_honest_error(exchange), integral.get_width(),
                        exchange.counter_send + kLiarWindow};
    return {{limits.low - integral.low,
             limits.high - (integrator.get_integral().high + increments.send.high)},
            origin,
            origin};
  }

  /// `later` is a result of from_exchange().
  void add_limits(const SourceLimits& later) {
    if (low.is_replaced(later.normalized.low >= normalized.low, later.low.expiry)) {
      normalized.low = later.normalized.low;
      low = later.low;
    }
    if (high.is_replaced(later.normalized.high <= normalized.high, later.high.expiry)) {
      normalized.high = later.normalized.high;
      high = later.high;
    }
  }

  /// Returns the limits at `counter`, where the integrals are `integral`, or std::nullopt if the
  /// server is silent. `counter` does not precede any added exchange.
  [[nodiscard]] std::optional<TimeInterval> get_interval(CounterTime counter,
                                                         const Interval<Duration>& integral) const {
    if (counter >= std::min(low.expiry, high.expiry)) {
      return std::nullopt;
    }
    return normalized.advance_by(integral);
  }

  /// Returns the earlier counter_send of the exchanges behind the two limits.
  [[nodiscard]] CounterTime get_oldest_send() const {
    return std::min(low.expiry, high.expiry) - kLiarWindow;
  }

  TimeInterval normalized;
  Origin low;
  Origin high;
};

}  // namespace curlew
