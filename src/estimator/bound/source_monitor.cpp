#include "estimator/bound/source_monitor.h"

#include <algorithm>

#include "estimator/bound/fault_model.h"

namespace curlew {
namespace {

Duration measure_shift(const TimeInterval& earlier, const TimeInterval& later) {
  return (later.low - earlier.low) / 2 + (later.high - earlier.high) / 2;
}

/// Returns whether the limit from `origin` is so recent that its drift cannot hide a detour.
bool is_current(const SourceLimits::Origin& origin, Duration direct_width,
                const Interval<Duration>& integral) {
  constexpr Duration kMaxGrowth = std::chrono::microseconds{100};
  return origin.expiry != CounterTime{} &&
         integral.get_width() - origin.integral_width < kMaxGrowth + direct_width / 4;
}

}  // namespace

// Limits that are closer together than any round trip cannot both be current. If the exchange is
// unqueued, the older one is no better evidence, and may be a lie that has ended or precede a
// freeze of the counter.
SourceMonitor::Retraction SourceMonitor::find_retraction(const TimeInterval& measured,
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

// True time is within a direct width of its limit. An opposite limit at that distance therefore
// excludes no true time, even if it is a lie.
std::optional<Duration> SourceMonitor::find_detour_swap(const SourceLimits& limits,
                                                        const TimeInterval& normalized,
                                                        const Interval<Duration>& integral) const {
  const bool is_low_kept = normalized.low < limits.normalized.low;
  const bool is_high_kept = normalized.high > limits.normalized.high;
  const Duration direct_width = is_low_kept ? direct_widths_.low : direct_widths_.high;
  if (is_low_kept == is_high_kept ||
      !is_current(is_low_kept ? limits.low : limits.high, direct_width, integral)) {
    return std::nullopt;
  }
  const Duration detour = normalized.advance_by(integral).get_width() - direct_width;
  const Duration unmoved_delay =
      limits.normalized.intersect_with(normalized).advance_by(integral).get_width() - direct_width;
  const Interval<Duration> tolerance =
      Interval<Duration>{-direct_width / 8, detour / 8}.widen_by(kMinRetractedShift);
  return detour > direct_width && tolerance.contains(unmoved_delay) ? std::optional(direct_width)
                                                                    : std::nullopt;
}

bool SourceMonitor::compare_limits(const SourceLimits& limits, const TimeInterval& normalized,
                                   CounterTime counter, const DriftIntegrator& integrator) {
  // Interleaved mode completes an exchange late. The stored limits hold from the integrator's
  // counter value on; moved back to `counter`, they would narrow and could exclude true time.
  const CounterTime now = std::max(counter, integrator.get_counter());
  const Interval<Duration> integral =
      now == counter ? integrator.get_integral(now) : integrator.get_integral();
  const std::optional<TimeInterval> stored = limits.get_interval(now, integral);
  if (!stored) {
    return false;
  }
  const TimeInterval measured = normalized.advance_by(integral);
  const TimeInterval confirmed =
      widen_by_offsets(*stored, shifts_.get_unconfirmed_offsets(counter));
  const Duration route_floor = widths_.get_floor();
  const auto add_shift = [&](const TimeInterval& earlier) {
    shifts_.add_shift(measure_shift(earlier, measured), measured.get_width() - route_floor,
                      counter);
  };
  if (!stored->overlaps_with(measured)) {
    // The lie may be the older exchange, so the mark expires together with that exchange.
    mark_expiry_ =
        std::max(mark_expiry_, (measured.high < stored->low ? limits.low : limits.high).expiry);
    is_mark_explained_ = false;
    add_shift(confirmed);
    return false;
  }
  // A stored limit can be from a shorter route, beside which a shift of the current one is small.
  const Duration floor = std::min({route_floor, limits.low.min_width, limits.high.min_width});
  const Retraction retraction = find_retraction(measured, *stored, floor);
  if (retraction == Retraction::kShift) {
    add_shift(confirmed);
  } else if (retraction == Retraction::kQueue) {
    // Otherwise the shifts of a route that alternates add up.
    shifts_.correct_last_shift(measure_shift(*stored, measured));
  } else {
    std::optional<TimeInterval> last_fast;
    if (last_fast_ && widths_.is_steady(route_floor)) {
      const Interval<Duration> earlier = integrator.get_integral(last_fast_->counter);
      last_fast = last_fast_->limits.advance_by(
          Interval<Duration>{integral.low - earlier.low, integral.high - earlier.high});
    }
    if (!last_fast ||
        find_retraction(measured, *last_fast, std::min(route_floor, last_fast_->width)) !=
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
    add_shift(*last_fast);
  }
  retraction_expiry_ = counter + kRetractionWindow;
  return false;
}

void SourceMonitor::update_direct_widths(const SourceLimits& limits, const SourceLimits& measured,
                                         Duration width, const Interval<Duration>& integral) {
  const auto update_width = [&](const SourceLimits::Origin& origin, Duration& direct_width,
                                bool is_tighter) {
    direct_width = origin.is_replaced(is_tighter, measured.low.expiry) == is_tighter &&
                           is_current(origin, direct_width, integral)
                       ? std::min(direct_width, width)
                       : width;
  };
  update_width(limits.low, direct_widths_.low, measured.normalized.low >= limits.normalized.low);
  update_width(limits.high, direct_widths_.high,
               measured.normalized.high <= limits.normalized.high);
}

void SourceMonitor::refine_shift(SourceLimits limits, const SourceLimits& measured,
                                 CounterTime counter, const Interval<Duration>& integral) {
  const SourceLimits previous = limits;
  limits.add_limits(measured);
  if (previous.get_interval(counter, integral)) {
    shifts_.refine_last_shift(measure_shift(previous.normalized, limits.normalized));
  }
  if (limits.normalized.advance_by(integral).get_width() - widths_.get_floor() <
      kMinRetractedShift) {
    shifts_.finalize_last_shift();
  }
}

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
                                                     const SourceLimits& limits,
                                                     const DriftIntegrator& integrator) {
  update_poll_interval(exchange);
  const CounterTime counter = exchange.counter_receive;
  const Interval<Duration> integral = integrator.get_integral(counter);
  const SourceLimits measured = SourceLimits::from_exchange(exchange, {}, integrator);
  const TimeInterval received = measured.normalized.advance_by(integral);
  if (received.is_empty()) {
    mark_expiry_ = measured.low.expiry;
    is_mark_explained_ = false;
    return {};
  }

  widths_.add_width(received.get_width());
  const std::optional<Duration> swap_width =
      limits.get_interval(counter, integral)
          ? find_detour_swap(limits, measured.normalized, integral)
          : std::nullopt;
  const bool is_consistent =
      swap_width || compare_limits(limits, measured.normalized, counter, integrator);
  static constexpr SourceLimits kNoLimits;
  const SourceLimits& kept_limits = is_consistent ? limits : kNoLimits;
  // The two sides of a swap together give the limits of one exchange without the detour.
  const Duration width = swap_width.value_or(received.get_width());
  update_direct_widths(kept_limits, measured, width, integral);
  if (!is_consistent || swap_width || widths_.is_last_fast(widths_.get_floor())) {
    last_fast_ = {counter, received, width};
  }
  if (shifts_.is_provisional()) [[unlikely]] {
    refine_shift(kept_limits, measured, counter, integral);
  }
  return {is_consistent, width};
}

}  // namespace curlew
