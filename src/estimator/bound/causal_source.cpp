#include "estimator/bound/causal_source.h"

#include <algorithm>

#include "estimator/bound/fault_model.h"

namespace curlew {

// Limits that are closer together than any round trip cannot both be current. If the exchange is
// unqueued, the older one is no better evidence, and may be a lie that has ended or precede a
// freeze of the counter.
bool CausalSource::is_retraction(const TimeInterval& measured, const TimeInterval& earlier,
                                 Duration floor) const {
  const Duration excess_shift =
      floor - kMinRetractedShift - floor / 8 - earlier.intersect_with(measured).get_width();
  return excess_shift > Duration::zero() &&
         (widths_.is_last_unqueued(floor) || widths_.exceeds_queueing(excess_shift, floor));
}

bool CausalSource::compare_limits(const TimeInterval& normalized, CounterTime counter,
                                  const DriftIntegrator& integrator) {
  // Interleaved mode completes an exchange late. The stored limits hold from the integrator's
  // counter value on; moved back to `counter`, they would narrow and could exclude true time.
  const CounterTime now = std::max(counter, integrator.get_counter());
  const Interval<Duration> integral =
      now == counter ? integrator.get_integral(now) : integrator.get_integral();
  const std::optional<TimeInterval> stored = get_interval(now, integral);
  if (!stored) {
    return false;
  }
  const TimeInterval measured = normalized.advance_by(integral);
  const Duration route_floor = widths_.get_floor();
  const auto measure_shift = [&](const TimeInterval& earlier) {
    return (measured.low - earlier.low) / 2 + (measured.high - earlier.high) / 2;
  };
  if (!stored->overlaps_with(measured)) {
    // The lie may be the older exchange, so the mark expires together with that exchange.
    mark_expiry_ =
        std::max(mark_expiry_, (measured.high < stored->low ? limits_.low : limits_.high).expiry);
    is_mark_explained_ = false;
    shifts_.add_shift(measure_shift(*stored), route_floor, counter);
    return false;
  }
  // A stored limit can be from a shorter route, beside which a shift of the current one is small.
  const Duration floor = std::min({route_floor, limits_.low.min_width, limits_.high.min_width});
  const TimeInterval last_fast = limits_.last_fast.advance_by(integral);
  Duration shift{};
  if (is_retraction(measured, *stored, floor)) {
    shift = measure_shift(*stored);
  } else if (widths_.is_steady(route_floor) &&
             is_retraction(measured, last_fast, std::min(route_floor, limits_.last_fast_width))) {
    shift = measure_shift(last_fast);
  } else {
    return true;
  }
  if (widths_.is_steady(route_floor)) {
    shifts_.add_shift(shift, route_floor, counter);
  }
  retracted_shifts_ =
      get_retracted_shifts(counter).extend_to(widths_.is_detour_swap(shift) ? Duration{} : shift);
  retraction_expiry_ = counter + kRetractionWindow;
  return false;
}

void CausalSource::add_exchange(const Exchange& exchange, const DriftIntegrator& integrator) {
  const CounterTime counter = exchange.counter_receive;
  // Without a schedule, the upper clamp keeps one outage from being read as a long poll interval,
  // and the lower one a pair of requests from being read as a short one.
  poll_interval_ =
      exchange.poll_interval > Duration::zero()
          ? exchange.poll_interval
          : std::clamp(counter - last_counter_,
                       std::max(kMinPollInterval, poll_interval_ - poll_interval_ / 16),
                       std::max(kMinPollInterval, 2 * poll_interval_));
  last_counter_ = counter;

  const Interval<Duration> integral = integrator.get_integral(counter);
  const LimitOrigin origin{get_max_honest_error(exchange), integral.get_width()};
  const TimeInterval normalized =
      integrator.normalize_exchange(exchange)
          .advance_by(Interval<Duration>{exchange.min_delays.reverse, -exchange.min_delays.forward})
          .widen_by(origin.root_distance);
  const TimeInterval received = normalized.advance_by(integral);
  const CounterTime expiry = exchange.counter_send + kLiarWindow;
  if (received.is_empty()) {
    mark_expiry_ = expiry;
    is_mark_explained_ = false;
    discard_limits();
    return;
  }

  const Duration width = received.get_width();
  widths_.add_width(width);
  shifts_.add_width(width);
  const bool is_consistent = compare_limits(normalized, counter, integrator);
  if (!is_consistent) {
    limits_ = {};
  }
  const auto update_record = [&](LimitRecord& record, bool is_tighter) {
    const bool is_replaced = is_tighter || expiry - record.expiry > kLimitReplacementAge;
    record = is_replaced
                 ? LimitRecord{origin, expiry, width}
                 : LimitRecord{record.origin, record.expiry, std::min(record.min_width, width)};
    return is_replaced;
  };
  if (update_record(limits_.low, normalized.low >= limits_.normalized.low)) {
    limits_.normalized.low = normalized.low;
  }
  if (update_record(limits_.high, normalized.high <= limits_.normalized.high)) {
    limits_.normalized.high = normalized.high;
  }
  if (!is_consistent || widths_.is_last_fast(widths_.get_floor())) {
    limits_.last_fast = normalized;
    limits_.last_fast_width = width;
  }
}

}  // namespace curlew
