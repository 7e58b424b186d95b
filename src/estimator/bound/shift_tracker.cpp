#include "estimator/bound/shift_tracker.h"

#include <algorithm>
#include <span>
#include <utility>

namespace curlew {
namespace {

/// A smaller shift is ordinary queueing.
constexpr Duration kMinShift = std::chrono::microseconds{20};

/// A direction that gains more delay than this at once has taken a detour.
constexpr Duration kMinDetour = std::chrono::microseconds{100};

Duration clamp_offset(Duration offset) {
  return std::clamp(offset, -kMaxShiftOffset, kMaxShiftOffset);
}

/// Returns how far the server's time may jump without a shift. Only a relay's moves across its
/// whole advertised error; any other server could hide a lie of that error's size in such a jump.
Duration get_free_movement(const Exchange& exchange) {
  // One step of NTP's root distance, with the rounding tolerance.
  constexpr Duration kMaxFreeError{15'310};
  const Duration error = get_max_honest_error(exchange);
  const bool is_relay = exchange.advertised_error && exchange.advertised_error->is_relay;
  return 2 * (is_relay ? error : std::min(error, kMaxFreeError));
}

}  // namespace

ShiftTracker::ShiftTracker(const SavedShifts& saved)
    : restored_margin_(saved.margin), restored_expiry_(saved.expiry), expiry_(saved.expiry) {
  for (const Duration round_trip : saved.round_trips) {
    add_round_trip(round_trip);
  }
}

SavedShifts ShiftTracker::save_shifts(CounterTime counter) const {
  SavedShifts saved{std::max(get_offsets(counter).get_width(),
                             counter < restored_expiry_ ? restored_margin_ : Duration{}),
                    expiry_};
  for (std::size_t age = std::min(added_count_, kRoundTripCount); age > 0; --age) {
    saved.round_trips.push_back(round_trips_[(added_count_ - age) % kRoundTripCount]);
  }
  return saved;
}

void ShiftTracker::add_round_trip(Duration round_trip) {
  const Duration replaced =
      std::exchange(round_trips_[added_count_++ % kRoundTripCount], round_trip);
  min_round_trip_ = replaced == min_round_trip_ && added_count_ > kRoundTripCount
                        ? std::ranges::min(round_trips_)
                        : select_min(min_round_trip_, round_trip);
}

// Quantiles, because a few long waits say nothing about the minimum.
std::optional<Duration> ShiftTracker::find_jitter() const {
  constexpr std::size_t kQuartileCount = kRoundTripCount / 4;
  const std::size_t count = std::min(added_count_, kRoundTripCount);
  if (count < kQuartileCount) {
    return std::nullopt;
  }
  auto sorted = round_trips_;
  std::ranges::sort(std::span(sorted).first(count));
  const Duration jitter = 4 * (sorted[kQuartileCount - 1] - sorted[0]);
  return count <= 2 * kQuartileCount ? jitter
                                     : std::min(jitter, sorted[2 * kQuartileCount] - sorted[0]);
}

// The result rises from zero to the whole deficit four times as fast as `width` falls. Other
// servers affect the drift limits and so `width`, and a step here would let them switch a margin
// on.
Duration ShiftTracker::measure_shift(Duration width, Duration expected_width, Duration min_width,
                                     Duration aging) const {
  if (width >= std::max(std::min(min_width, expected_width - kMinShift), Duration{})) [[likely]] {
    return {};
  }
  const std::optional<Duration> jitter = find_jitter();
  const Duration threshold = jitter
                                 ? std::max(std::min({min_width - *jitter, expected_width - *jitter,
                                                      expected_width - kMinShift - *jitter / 2}),
                                            Duration{})
                                 : Duration{};
  const Duration excess = std::max(threshold - width, Duration{});
  // The queues and the opposite limit's age each hide a part of the shift.
  const Duration max_hidden_shift =
      expected_width - threshold + jitter.value_or(Duration{}) + aging;
  return excess + std::min(3 * std::min(excess, kLiarWindow), max_hidden_shift);
}

void ShiftTracker::advance_limits(CounterTime counter, const Interval<Duration>& increment,
                                  const TimeInterval& measured, const DriftIntegrator& integrator) {
  const CounterTime last = std::exchange(counter_, std::max(counter, counter_));
  if (!limits_ || counter_ - last > kLiarWindow) [[unlikely]] {
    limits_ = measured;
    ends_ = {};
    return;
  }
  const Interval<Duration> elapsed =
      counter_ == counter ? DriftIntegrator::get_elapsed(integrator.get_increment(last), increment)
                          : integrator.get_elapsed(last, counter_);
  limits_ = limits_->advance_by(elapsed);
  ends_.low.growth += elapsed.get_width();
  ends_.high.growth += elapsed.get_width();
}

bool ShiftTracker::add_exchange(const Exchange& exchange, const ExchangeIncrements& increments,
                                const CausalBound& bound) {
  const Duration error = get_max_honest_error(exchange);
  const TimeInterval measured{
      exchange.server_transmit - error,
      exchange.server_receive + error +
          DriftIntegrator::get_elapsed(increments.send, increments.receive).high};
  add_round_trip(std::clamp<Duration>(measured.get_width() - 2 * error, {}, kLiarWindow));
  advance_limits(exchange.counter_receive, increments.receive, measured, bound.get_integrator());
  const TimeInterval previous = std::exchange(*limits_, limits_->intersect_with(measured));
  const Duration width = limits_->get_width();
  const Duration path_width = min_round_trip_ + 2 * error;
  const bool is_low_set = measured.low >= previous.low;
  const bool is_high_set = measured.high <= previous.high;
  Duration shift{};
  Duration max_direct_width = std::max(path_width, width);
  if (is_low_set != is_high_set) {
    const End& kept_end = is_low_set ? ends_.high : ends_.low;
    const Duration kept_width = kept_end.get_direct_width();
    const bool is_long_detour = path_width / 2 > kept_width;
    // A long detour that moves to the other direction only in part may be a freeze of the counter.
    const bool is_partial_swap = is_long_detour && width - kept_width > path_width / 8;
    // A limit that only makes up for its own age shows no shift, however long the route has become.
    const Duration earlier_width =
        previous.get_width() - (is_low_set ? ends_.low : ends_.high).growth / 2;
    const Duration max_width = is_partial_swap ? path_width : std::min(path_width, kept_width);
    const Duration expected_width =
        width < Duration::zero() ? path_width : std::clamp(earlier_width, {}, max_width);
    shift = measure_shift(width, expected_width, path_width - get_free_movement(exchange),
                          std::clamp(earlier_width - expected_width, {}, kept_end.growth / 2));
    if (shift > Duration::zero()) [[unlikely]] {
      apply_shift(is_low_set ? shift : -shift, previous, measured, path_width, bound);
    }
    if (is_long_detour && !is_partial_swap && width >= Duration::zero()) {
      max_direct_width = std::max(kept_width, width + shift);
    }
  }
  if (is_low_set) {
    ends_.low.set_limit(measured.low - previous.low, path_width, max_direct_width);
  }
  if (is_high_set) {
    ends_.high.set_limit(previous.high - measured.high, path_width, max_direct_width);
  }
  return shift > Duration::zero();
}

void ShiftTracker::apply_shift(Duration shift, const TimeInterval& previous,
                               const TimeInterval& measured, Duration path_width,
                               const CausalBound& bound) {
  const bool is_forward = shift > Duration::zero();
  Duration& retraction = (is_forward ? ends_.high : ends_.low).retraction;
  retraction = clamp_offset(retraction + clamp_offset(std::chrono::abs(shift)));
  (is_forward ? limits_->high : limits_->low) += shift;
  Interval<Duration> shifts{shift, shift};
  expiry_ = counter_ + kLiarWindow;
  if (!bound.excludes_interval(previous, counter_)) {
    if (counter_ >= current_range_.start + kLiarWindow || counter_ >= current_range_.expiry) {
      previous_range_ = std::exchange(current_range_, {.start = counter_});
    }
    current_range_.offsets = current_range_.offsets.extend_to(Duration{});
    current_range_.expiry = expiry_;
  } else if (!bound.excludes_interval(measured, counter_)) {
    // The server has returned. A queue in this exchange counts now, and not as a further shift.
    const Duration wait = std::min(measured.get_width() - path_width, kLiarWindow);
    shifts = shifts.extend_to(shift + (is_forward ? wait : -wait));
    limits_ = measured;
  }
  for (OffsetRange* range : {&current_range_, &previous_range_}) {
    range->offsets = {clamp_offset(range->offsets.low - shifts.high),
                      clamp_offset(range->offsets.high - shifts.low)};
  }
}

Duration ShiftTracker::End::get_direct_width() const {
  return direct_width + (growth > kMinDetour ? growth : Duration{});
}

void ShiftTracker::End::set_limit(Duration movement, Duration path_width, Duration max_width) {
  direct_width = get_direct_width();
  // A small rise of the round trip may be delay that this direction has gained.
  if (path_width - direct_width <= kMinDetour) {
    direct_width = std::max(direct_width, path_width);
  }
  direct_width = std::min(direct_width, max_width);
  retraction = std::max(retraction - movement, Duration{});
  growth = {};
}

Interval<Duration> ShiftTracker::get_offsets(CounterTime counter) const {
  Interval<Duration> offsets;
  for (const OffsetRange* range : {&current_range_, &previous_range_}) {
    offsets = counter < range->expiry ? offsets.extend_to(range->offsets) : offsets;
  }
  return offsets;
}

Interval<Duration> ShiftTracker::get_margin(CounterTime counter) const {
  if (!has_margin(counter)) {
    return {};
  }
  const Interval<Duration> offsets = get_offsets(counter).extend_to(
      Interval<Duration>{}.widen_by(counter < restored_expiry_ ? restored_margin_ : Duration{}));
  return {clamp_offset(offsets.low - ends_.low.retraction),
          clamp_offset(offsets.high + ends_.high.retraction)};
}

}  // namespace curlew
