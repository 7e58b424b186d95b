#include "estimator/bound/shift_tracker.h"

#include <algorithm>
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

/// In wider drift limits, the true drift can be far from the middle, and one end then has all of
/// the growth.
constexpr double kMinUnknownDriftPpb = 200'000;

/// No ramp that passes for drift adds up to this in kLiarWindow, at a nominal error of up to 0.5%.
constexpr Duration kMaxRampOffset = std::chrono::seconds{2};

constexpr Duration kLeapSecond = std::chrono::seconds{1};

/// So many shifts in one direction, each at the next exchange or within kMaxShiftSeriesGap, may
/// show wrong drift limits.
constexpr int kMaxConsecutiveShiftCount = 6;
constexpr Duration kMaxShiftSeriesGap = std::chrono::seconds{10};

/// A queue in the first exchange of a lie hides a part of it, which these next ones show.
constexpr std::size_t kShiftExchangeCount = 4;

/// From this poll interval on, the proved drift of a distant server can hide a lie that the bound's
/// rate limits show. Its route is then assumed to be constant between shifts.
constexpr Duration kMinSlowPollInterval = std::chrono::seconds{2};

/// Returns how far the server's time may jump without a shift. A server could hide a lie in a jump
/// across a larger advertised error. A relay's interval grows gradually and narrows at once, so it
/// may also use `slack`, by which its opposite end was already outside the tracked one.
Duration get_free_movement(const Exchange& exchange, Duration slack = {}) {
  // One step of NTP's root distance, with the rounding tolerance.
  constexpr Duration kMaxFreeError{15'310};
  const bool is_relay = exchange.advertised_error && exchange.advertised_error->is_relay;
  return std::min(2 * get_max_honest_error(exchange),
                  2 * kMaxFreeError + (is_relay ? slack : Duration{}));
}

}  // namespace

ShiftTracker::ShiftTracker(const SavedShifts& saved)
    : restored_margin_(saved.margin), restored_expiry_(saved.expiry), expiry_(saved.expiry) {
  for (const Duration round_trip : saved.round_trips) {
    round_trips_.add_round_trip(round_trip);
  }
  if (saved.tracked) {
    limits_ = saved.tracked->time;
    counter_ = saved.tracked->counter;
    drift_ = {counter_, saved.tracked->drift};
  }
}

SavedShifts ShiftTracker::save_shifts(const DriftIntegrator& integrator) const {
  const CounterTime counter = integrator.get_counter();
  SavedShifts saved{clamp_offset(std::min(get_offsets(counter).get_width(), kMaxShiftOffset) +
                                 get_symmetric_margin(counter)),
                    expiry_};
  if (limits_ && !may_step_) {
    saved.tracked = {counter_, *limits_, drift_.get_drift(counter_, integrator)};
  }
  saved.round_trips = round_trips_.copy_recent();
  return saved;
}

void ShiftTracker::permit_time_scale_step() {
  may_step_ = true;
  // An exchange may have shown the leap second already.
  if (get_offsets(counter_).get_width() > kLeapSecond / 2) {
    current_range_ = previous_range_ = {};
    handle_reset();
  }
}

Duration ShiftTracker::measure_shift(Duration width, Duration expected_width, Duration min_width,
                                     Duration aging) const {
  if (width >= std::max(std::min(min_width, expected_width - kMinShift), Duration{})) [[likely]] {
    return {};
  }
  const std::optional<Duration> jitter = round_trips_.find_jitter();
  const Duration threshold = jitter
                                 ? std::max(std::min({min_width - *jitter, expected_width - *jitter,
                                                      expected_width - kMinShift - *jitter / 2}),
                                            Duration{})
                                 : Duration{};
  // The queues and the opposite limit's age each hide a part of the shift.
  return width < threshold ? expected_width - width + jitter.value_or(Duration{}) + aging
                           : Duration{};
}

void ShiftTracker::advance_limits(CounterTime counter, const TimeInterval& measured,
                                  const DriftIntegrator& integrator) {
  const CounterTime last = std::exchange(counter_, std::max(counter, counter_));
  const bool may_step = std::exchange(may_step_, false);
  if (!limits_ || counter_ - last > kLiarWindow) [[unlikely]] {
    limits_ = measured;
    ends_ = {};
    drift_.discard_samples();
    return;
  }
  const Interval<Duration> elapsed = drift_.get_elapsed(last, counter_, integrator);
  limits_ = limits_->advance_by(elapsed);
  if (may_step) [[unlikely]] {
    const Duration step =
        std::clamp<Duration>(std::chrono::round<std::chrono::seconds>(measured.low - limits_->low),
                             -kLeapSecond, kLeapSecond);
    limits_ = limits_->advance_by(Interval<Duration>{step, step});
    drift_.discard_samples();
  }
  ends_.low.growth += elapsed.get_width();
  ends_.high.growth += elapsed.get_width();
  // In the vote, the server's tightest limits age at the bound's drift limits. Wider ones do not
  // count, because a replay of a young window narrows them.
  const Interval<Duration> voted = integrator.get_elapsed(last, counter_);
  ends_.low.retraction =
      clamp_offset(ends_.low.retraction + std::max(voted.low - elapsed.low, Duration{}));
  ends_.high.retraction =
      clamp_offset(ends_.high.retraction + std::max(elapsed.high - voted.high, Duration{}));
}

bool ShiftTracker::add_exchange(const Exchange& exchange, Duration poll_interval,
                                const DriftIntegrator& integrator,
                                const ExclusionTest& is_excluded) {
  const Duration error = get_max_honest_error(exchange);
  const TimeInterval measured{
      exchange.server_transmit - error,
      exchange.server_receive + error +
          drift_.get_elapsed(exchange.counter_send, exchange.counter_receive, integrator).high};
  round_trips_.add_round_trip(
      std::clamp<Duration>(measured.get_width() - 2 * error, {}, kLiarWindow));
  advance_limits(exchange.counter_receive, measured, integrator);
  const TimeInterval previous = std::exchange(*limits_, limits_->intersect_with(measured));
  const Duration width = limits_->get_width();
  const Duration path_width = round_trips_.get_minimum() + 2 * error;
  const bool is_low_set = measured.low >= previous.low;
  const bool is_high_set = measured.high <= previous.high;
  Duration shift{};
  Duration max_direct_width = std::max(path_width, width);
  if (is_low_set != is_high_set) {
    const End& kept_end = is_low_set ? ends_.high : ends_.low;
    const Duration kept_width = kept_end.get_direct_width() + 2 * error;
    const bool is_long_detour = path_width / 2 > kept_width;
    // A long detour that moves to the other direction only in part may be a freeze of the counter.
    const bool is_partial_swap = is_long_detour && width - kept_width > path_width / 8;
    // A limit that only makes up for its own age shows no shift, however long the route has become.
    const Duration growth = (is_low_set ? ends_.low : ends_.high).growth;
    const bool is_drift_unknown =
        drift_.get_drift(counter_, integrator).get_width() > kMinUnknownDriftPpb;
    const Duration earlier_width = previous.get_width() - (is_drift_unknown ? growth : growth / 2);
    const Duration max_width = is_partial_swap ? path_width : std::min(path_width, kept_width);
    const Duration expected_width =
        width < Duration::zero() ? path_width : std::clamp(earlier_width, {}, max_width);
    shift = measure_shift(width, expected_width,
                          path_width - get_free_movement(exchange, kept_end.slack),
                          std::clamp(earlier_width - expected_width, {}, kept_end.growth / 2));
    if (shift > Duration::zero()) [[unlikely]] {
      apply_shift(is_low_set ? shift : -shift, previous, measured, path_width, is_excluded);
    }
    if (is_long_detour && !is_partial_swap && width >= Duration::zero()) {
      max_direct_width = std::max(kept_width, width + shift);
    }
  }
  const Duration signed_shift = is_low_set ? shift : -shift;
  const Interval<Duration> movements{measured.low - previous.low, previous.high - measured.high};
  complete_shift(signed_shift,
                 {movements.low - ends_.low.growth / 2, movements.high - ends_.high.growth / 2});
  ends_.low.slack = std::clamp(limits_->low - measured.low, {}, kRootDistanceLimit);
  ends_.high.slack = std::clamp(measured.high - limits_->high, {}, kRootDistanceLimit);
  if (is_low_set) {
    ends_.low.set_limit(movements.low, round_trips_.get_minimum(), max_direct_width - 2 * error);
  }
  if (is_high_set) {
    ends_.high.set_limit(movements.high, round_trips_.get_minimum(), max_direct_width - 2 * error);
  }
  // The lowest round trip may include a wait in either direction.
  const std::optional<Duration> jitter =
      poll_interval >= kMinSlowPollInterval ? round_trips_.find_jitter() : std::nullopt;
  const Duration constant_width =
      jitter ? path_width - get_free_movement(exchange) - *jitter - kMinShift / 2 : Duration{};
  update_drift({counter_, measured, std::max(constant_width, Duration{})}, signed_shift,
               integrator);
  return shift > Duration::zero();
}

void ShiftTracker::complete_shift(Duration shift, const Interval<Duration>& movements) {
  if (shift != Duration::zero()) [[unlikely]] {
    const bool is_forward = shift > Duration::zero();
    const bool is_repeated = std::exchange(was_shift_forward_, is_forward) == is_forward;
    repeated_shift_count_ =
        is_repeated ? std::min(repeated_shift_count_, kMaxConsecutiveShiftCount) + 1 : 0;
    if (!is_repeated || round_trips_.get_added_count() > shift_end_count_) {
      shift_surplus_ = {};
    }
    shift_surplus_ = clamp_offset(shift_surplus_ + clamp_offset(abs(shift)));
    shift_end_count_ = round_trips_.get_added_count() + kShiftExchangeCount;
  } else if (round_trips_.get_added_count() > shift_end_count_) [[likely]] {
    return;
  }
  shift_surplus_ -=
      std::clamp(was_shift_forward_ ? movements.low : movements.high, {}, kMaxShiftOffset);
  if (shift_surplus_ < Duration::zero()) {
    const Duration rest = std::exchange(shift_surplus_, {});
    move_ranges(Interval<Duration>{}.extend_to(was_shift_forward_ ? -rest : rest));
  }
}

void ShiftTracker::update_drift(const ServerDriftTracker::Sample& sample, Duration shift,
                                const DriftIntegrator& integrator) {
  if (shift == Duration::zero()) [[likely]] {
    if (counter_ >= consecutive_shifts_.expiry) {
      consecutive_shifts_ = {};
    }
  } else {
    const ShiftSeries series = repeated_shift_count_ > 0 ? consecutive_shifts_ : ShiftSeries{};
    consecutive_shifts_ = {series.count + 1, clamp_offset(series.sum + clamp_offset(abs(shift))),
                           counter_ + kMaxShiftSeriesGap};
    drift_.handle_shift(counter_, repeated_shift_count_, integrator);
  }
  // No change of an honest server's delays moves it by more than its round trip.
  if (consecutive_shifts_.count >= kMaxConsecutiveShiftCount &&
      consecutive_shifts_.sum / 2 > sample.limits.get_width()) [[unlikely]] {
    consecutive_shifts_ = {};
    // Further steps will pass for drift, so the server must not vote until the earlier lies expire.
    drift_ = {};
    restored_margin_ = std::max(get_symmetric_margin(counter_), kMaxRampOffset);
    restored_expiry_ = expiry_;
  }
  drift_.add_sample(sample, integrator);
}

void ShiftTracker::apply_shift(Duration shift, const TimeInterval& previous,
                               const TimeInterval& measured, Duration path_width,
                               const ExclusionTest& is_excluded) {
  const bool is_forward = shift > Duration::zero();
  Duration& retraction = (is_forward ? ends_.high : ends_.low).retraction;
  retraction = clamp_offset(retraction + clamp_offset(std::chrono::abs(shift)));
  (is_forward ? limits_->high : limits_->low) += shift;
  Interval<Duration> shifts{shift, shift};
  expiry_ = counter_ + kLiarWindow;
  if (!is_excluded(previous, counter_)) {
    if (counter_ >= current_range_.start + kLiarWindow || counter_ >= current_range_.expiry) {
      previous_range_ = std::exchange(current_range_, {.start = counter_});
    }
    current_range_.offsets = current_range_.offsets.extend_to(Duration{});
    current_range_.expiry = expiry_;
  } else if (!is_excluded(measured, counter_)) {
    // The server has returned. A queue in this exchange counts now, and not as a further shift.
    const Duration wait = std::min(measured.get_width() - path_width, kLiarWindow);
    shifts = shifts.extend_to(shift + (is_forward ? wait : -wait));
    limits_ = measured;
  }
  move_ranges(shifts);
}

void ShiftTracker::move_ranges(const Interval<Duration>& shifts) {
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
  const Interval<Duration> offsets = get_offsets(counter).widen_by(get_symmetric_margin(counter));
  return {clamp_offset(clamp_offset(offsets.low) - ends_.low.retraction),
          clamp_offset(clamp_offset(offsets.high) + ends_.high.retraction)};
}

}  // namespace curlew
