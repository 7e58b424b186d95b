#include "estimator/bound/source_monitor.h"

#include <algorithm>
#include <optional>

namespace curlew {

void SourceMonitor::update_poll_interval(const Exchange& exchange) {
  // Without a schedule, the upper clamp keeps one outage from being read as a long poll interval,
  // and the lower one a pair of requests from being read as a short one.
  poll_interval_ =
      exchange.poll_interval > Duration::zero()
          ? exchange.poll_interval
          : std::clamp(exchange.counter_receive - last_counter_,
                       std::max(kMinPollInterval, poll_interval_ - poll_interval_ / 16),
                       std::max(kMinPollInterval, 2 * poll_interval_));
  last_counter_ = exchange.counter_receive;
}

SourceMonitor::Finding SourceMonitor::check_exchange(const Exchange& exchange,
                                                     const ExchangeIncrements& increments,
                                                     const SourceLimits& limits,
                                                     const CausalBound& bound,
                                                     const ExclusionTest& is_excluded) {
  update_poll_interval(exchange);
  const DriftIntegrator& integrator = bound.get_integrator();
  const CounterTime counter = exchange.counter_receive;
  const Interval<Duration> received_integral =
      integrator.get_integral().advance_by(increments.receive);
  if (limits.normalized.advance_by(received_integral).is_empty()) [[unlikely]] {
    mark_expiry_ = std::max(mark_expiry_, limits.low.expiry);
    return Finding::kContradictsItself;
  }
  if (shifts_.add_exchange(exchange, poll_interval_, integrator, is_excluded)) [[unlikely]] {
    recent_shift_expiry_ = counter + kRecentShiftAge;
    steady_since_ = counter;
  }
  // Interleaved mode completes an exchange late. The stored limits hold from the integrator's
  // counter value on; moved back to `counter`, they would narrow and could exclude true time.
  const CounterTime now = std::max(counter, integrator.get_counter());
  const Interval<Duration> integral =
      now == counter ? received_integral : integrator.get_integral();
  const SourceLimits& earlier = bound.get_limits(exchange.server_index);
  const std::optional<TimeInterval> stored = earlier.get_interval(now, integral);
  const TimeInterval measured = limits.normalized.advance_by(integral);
  if (stored && stored->overlaps_with(measured)) [[likely]] {
    return Finding::kConsistent;
  }
  if (stored) {
    // The lie may be the older exchange, so the mark expires together with that exchange.
    const CounterTime expiry = (measured.high < stored->low ? earlier.low : earlier.high).expiry;
    mark_expiry_ = std::max(mark_expiry_, expiry);
    if (!shifts_.has_margin(counter)) {
      unexplained_mark_expiry_ = std::max(unexplained_mark_expiry_, expiry);
    }
  }
  shifts_.handle_reset();
  steady_since_ = counter;
  return Finding::kContradictsEarlier;
}

}  // namespace curlew
