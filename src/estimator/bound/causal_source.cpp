#include "estimator/bound/causal_source.h"

#include <algorithm>

#include "estimator/bound/fault_model.h"

namespace curlew {
namespace {

Duration measure_shift(const TimeInterval& earlier, const TimeInterval& later) {
  return (later.low - earlier.low) / 2 + (later.high - earlier.high) / 2;
}

}  // namespace

// Limits that are closer together than any round trip cannot both be current. If the exchange is
// unqueued, the older one is no better evidence, and may be a lie that has ended or precede a
// freeze of the counter.
CausalSource::Retraction CausalSource::find_retraction(const TimeInterval& measured,
                                                       const TimeInterval& earlier,
                                                       Duration floor) const {
  const Duration excess_shift =
      floor - kMinRetractedShift - floor / 8 - earlier.intersect_with(measured).get_width();
  if (excess_shift <= Duration::zero()) {
    return Retraction::kNone;
  }
  const bool exceeds_hidden_queue = widths_.exceeds_hidden_queue(excess_shift, floor);
  if (exceeds_hidden_queue && measured.get_width() - floor < excess_shift) {
    return Retraction::kShift;
  }
  if (!widths_.is_last_unqueued(floor) && !widths_.exceeds_mean_wait(excess_shift, floor)) {
    return exceeds_hidden_queue ? Retraction::kUnconfirmed : Retraction::kNone;
  }
  return exceeds_hidden_queue || widths_.is_steady(widths_.get_floor()) ? Retraction::kShift
                                                                        : Retraction::kQueue;
}

bool CausalSource::is_current(const LimitRecord& record, Duration direct_width,
                              const Interval<Duration>& integral) {
  constexpr Duration kMaxGrowth = std::chrono::microseconds{100};
  return record.expiry != CounterTime{} &&
         integral.get_width() - record.origin.integral_width < kMaxGrowth + direct_width / 4;
}

// True time is within a direct width of its limit. An opposite limit at that distance therefore
// excludes no true time, even if it is a lie.
std::optional<Duration> CausalSource::find_detour_swap(const TimeInterval& normalized,
                                                       const Interval<Duration>& integral) const {
  const bool is_low_kept = normalized.low < limits_.normalized.low;
  const bool is_high_kept = normalized.high > limits_.normalized.high;
  const Duration direct_width = is_low_kept ? direct_widths_.low : direct_widths_.high;
  if (is_low_kept == is_high_kept ||
      !is_current(is_low_kept ? limits_.low : limits_.high, direct_width, integral)) {
    return std::nullopt;
  }
  const Duration detour = normalized.advance_by(integral).get_width() - direct_width;
  const Duration unmoved_delay =
      limits_.normalized.intersect_with(normalized).advance_by(integral).get_width() - direct_width;
  const Interval<Duration> tolerance =
      Interval<Duration>{-direct_width / 8, detour / 8}.widen_by(kMinRetractedShift);
  return detour > direct_width && tolerance.contains(unmoved_delay) ? std::optional(direct_width)
                                                                    : std::nullopt;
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
  const TimeInterval confirmed =
      widen_by_offsets(*stored, shifts_.get_unconfirmed_offsets(counter));
  const Duration route_floor = widths_.get_floor();
  const auto add_shift = [&](const TimeInterval& earlier) {
    const Duration shift = measure_shift(earlier, measured);
    const Duration direct_width =
        shift > Duration::zero() ? direct_widths_.low : direct_widths_.high;
    shifts_.add_shift(shift, measured.get_width() - route_floor,
                      std::min(route_floor, direct_width), counter);
  };
  if (!stored->overlaps_with(measured)) {
    // The lie may be the older exchange, so the mark expires together with that exchange.
    mark_expiry_ =
        std::max(mark_expiry_, (measured.high < stored->low ? limits_.low : limits_.high).expiry);
    is_mark_explained_ = false;
    add_shift(confirmed);
    return false;
  }
  // A stored limit can be from a shorter route, beside which a shift of the current one is small.
  const Duration floor = std::min({route_floor, limits_.low.min_width, limits_.high.min_width});
  const Retraction retraction = find_retraction(measured, *stored, floor);
  if (retraction == Retraction::kShift) {
    add_shift(confirmed);
  } else if (retraction == Retraction::kQueue) {
    // Otherwise the shifts of a route that alternates add up.
    shifts_.correct_last_shift(measure_shift(*stored, measured));
  } else {
    const TimeInterval last_fast = limits_.last_fast.advance_by(integral);
    if (!widths_.is_steady(route_floor) ||
        find_retraction(measured, last_fast, std::min(route_floor, limits_.last_fast_width)) !=
            Retraction::kShift) {
      if (retraction == Retraction::kUnconfirmed) {
        // The rest of a limit's movement is delay that its direction has lost.
        const Duration max_shift =
            2 * std::min(floor - stored->intersect_with(measured).get_width(), kMaxShiftOffset);
        shifts_.add_unconfirmed_offsets({std::clamp(confirmed.low - measured.low, -max_shift, {}),
                                         std::clamp(confirmed.high - measured.high, {}, max_shift)},
                                        counter);
      }
      return true;
    }
    add_shift(last_fast);
  }
  retraction_expiry_ = counter + kRetractionWindow;
  return false;
}

void CausalSource::refine_shift(const std::optional<TimeInterval>& previous,
                                const Interval<Duration>& integral) {
  if (previous) {
    shifts_.refine_last_shift(measure_shift(*previous, limits_.normalized));
  }
  if (limits_.normalized.advance_by(integral).get_width() - widths_.get_floor() <
      kMinRetractedShift) {
    shifts_.finalize_last_shift();
  }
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

  widths_.add_width(received.get_width());
  std::optional<Duration> swap_width;
  std::optional<TimeInterval> previous;
  if (get_interval(counter, integral)) {
    previous = limits_.normalized;
    swap_width = find_detour_swap(normalized, integral);
    shifts_.add_width(received.get_width(), {normalized.low - limits_.last_fast.low,
                                             limits_.last_fast.high - normalized.high});
  }
  const bool is_consistent = swap_width || compare_limits(normalized, counter, integrator);
  if (!is_consistent) {
    limits_ = {};
  }
  // The two sides of a swap together give the limits of one exchange without the detour.
  const Duration width = swap_width.value_or(received.get_width());
  const auto update_record = [&](LimitRecord& record, Duration& direct_width, bool is_tighter) {
    const bool is_replaced = is_tighter || expiry - record.expiry > kLimitReplacementAge;
    direct_width = is_replaced == is_tighter && is_current(record, direct_width, integral)
                       ? std::min(direct_width, width)
                       : width;
    record = is_replaced
                 ? LimitRecord{origin, expiry, width}
                 : LimitRecord{record.origin, record.expiry, std::min(record.min_width, width)};
    return is_replaced;
  };
  if (update_record(limits_.low, direct_widths_.low, normalized.low >= limits_.normalized.low)) {
    limits_.normalized.low = normalized.low;
  }
  if (update_record(limits_.high, direct_widths_.high,
                    normalized.high <= limits_.normalized.high)) {
    limits_.normalized.high = normalized.high;
  }
  if (!is_consistent || swap_width || widths_.is_last_fast(widths_.get_floor())) {
    limits_.last_fast = normalized;
    limits_.last_fast_width = width;
  }
  if (shifts_.is_provisional()) [[unlikely]] {
    refine_shift(is_consistent ? previous : std::nullopt, integral);
  }
}

}  // namespace curlew
