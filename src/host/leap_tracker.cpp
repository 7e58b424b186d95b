#include "host/leap_tracker.h"

#include <algorithm>
#include <chrono>

namespace curlew {
namespace {

constexpr Duration kSecond = std::chrono::seconds{1};
/// An earlier flag is ignored: servers that clear it late would announce the next month's end.
constexpr Duration kAnnouncementPeriod = std::chrono::days{1};
/// Only *final* denials count: those from this period, or from a slowly polled server's last poll.
/// A server that fell silent earlier may have learned of the leap second since.
constexpr Duration kFinalDenialPeriod = std::chrono::seconds{5};
/// Even a last poll is not final if it is earlier: a server with an IRIG-B reference learns of a
/// leap second 59 s before it.
constexpr Duration kMaxDenialPeriod = std::chrono::seconds{40};
/// Answers end 1 s before midnight, and the page must be updated before that.
constexpr Duration kDecisionLead = std::chrono::seconds{3};
/// Longer than the age of any exchange that can still arrive from before the leap second.
constexpr Duration kCompletionDelay = std::chrono::minutes{10};
/// From the start of a deleted second until every server has repeated an inserted one.
constexpr Duration kMaxLeapDuration = 3 * kSecond;
/// Covers the counter's drift, and is shorter than the dropped first second of a month.
constexpr Duration kDriftMargin = kSecond / 2;

UnixTime find_month_end(UnixTime time) {
  const std::chrono::year_month_day date{std::chrono::floor<std::chrono::days>(time)};
  return std::chrono::sys_days{(date.year() / date.month() + std::chrono::months{1}) / 1};
}

UnixTime find_previous_month_end(UnixTime month_end) {
  // This interval is longer than one month and shorter than two.
  return find_month_end(month_end - std::chrono::days{32});
}

/// Returns the midnight for which a flag at `server_time` announces a leap second.
std::optional<UnixTime> find_announced_time(UnixTime server_time, int direction) {
  if (direction == 0) {
    return std::nullopt;
  }
  const UnixTime month_end = find_month_end(server_time);
  return month_end - server_time <= kAnnouncementPeriod ? std::optional{month_end} : std::nullopt;
}

Duration get_final_denial_period(Duration poll_interval) {
  return std::clamp(kDecisionLead + poll_interval * 3 / 2, kFinalDenialPeriod, kMaxDenialPeriod);
}

/// Liars can put the estimate of a wide bound in any month.
bool has_known_date(const Estimate& estimate) {
  return estimate.bound.latest - estimate.bound.earliest <= kSecond;
}

/// Servers repeat either the second before midnight or the one after it.
bool is_ambiguous(const Exchange& exchange, UnixTime leap_time) {
  return exchange.server_transmit >= leap_time - kSecond &&
         exchange.server_receive < leap_time + kSecond;
}

/// Returns the start of the month if `time` is in its first second.
std::optional<UnixTime> find_recent_month_start(UnixTime time) {
  const UnixTime midnight = std::chrono::floor<std::chrono::days>(time);
  if (time - midnight >= kSecond || find_month_end(midnight - kSecond) != midnight) {
    return std::nullopt;
  }
  return midnight;
}

}  // namespace

bool LeapTracker::has_denying_quorum(CounterTime counter, const auto& get_max_age) const {
  ServerMask deniers = voting_servers_ & ~announcing_servers_;
  for (std::size_t index = 0; index < votes_.size(); ++index) {
    if (std::chrono::abs(counter - votes_[index].counter) >
        get_max_age(votes_[index].poll_interval)) {
      deniers.reset(index);
    }
  }
  return vote_table_.count_votes(deniers) > vote_table_.liar_count;
}

void LeapTracker::reset_votes(const VoteTable& vote_table) {
  vote_table_ = vote_table;
  voting_servers_.reset();
  announcing_servers_.reset();
}

void LeapTracker::add_vote(const LeapReport& report) {
  const std::optional<UnixTime> leap_time =
      find_announced_time(report.server_receive, report.direction);
  announcing_servers_[report.server_index] = leap_time.has_value();
  voting_servers_[report.server_index] = leap_time || report.can_deny;
  votes_[report.server_index] = {.counter = report.counter_send,
                                 .leap_time = leap_time.value_or(UnixTime{}),
                                 .direction = leap_time ? report.direction : 0,
                                 .poll_interval = report.poll_interval};
}

std::optional<Duration> LeapTracker::add_exchange(const Exchange& exchange, int leap_direction) {
  const std::optional<UnixTime> announced_time =
      find_announced_time(exchange.server_receive, leap_direction);
  // A server may be about to repeat this second, with or without a flag, unless a quorum denied it.
  const std::optional<UnixTime> month_start = state_.leap_time <= exchange.server_receive
                                                  ? find_recent_month_start(exchange.server_receive)
                                                  : std::nullopt;
  if (exchange.counter_send < min_counter_send_ ||
      (month_start && state_.leap_time <= *month_start) ||
      (announced_time && is_ambiguous(exchange, *announced_time)) ||
      (state_.direction != 0 && is_ambiguous(exchange, state_.leap_time))) {
    return std::nullopt;
  }
  if (state_.leap_time != UnixTime{}) {
    first_undated_counter_.reset();
  } else if (!first_undated_counter_) {
    first_undated_counter_ = exchange.counter_send;
  }
  return to_continuous(exchange.server_receive) - exchange.server_receive;
}

bool LeapTracker::update_state(const Estimate& estimate, CounterTime now) {
  if (first_undated_counter_ && state_.leap_time == UnixTime{} && has_known_date(estimate)) {
    // The limits that gave the first date may be from before a month end that has passed since.
    state_.leap_time = find_month_end(estimate.bound.earliest - state_.offset -
                                      (now - *first_undated_counter_) - kDriftMargin);
  }
  // Replies from after a month end say nothing about its leap second.
  if (!has_expired(estimate.bound)) {
    const int previous_direction = state_.direction;
    apply_votes(estimate, now);
    needs_save_ = needs_save_ || state_.direction != previous_direction;
  }
  if (!has_expired(estimate.bound)) {
    return true;
  }
  const Duration elapsed = estimate.bound.earliest - state_.get_expiry_time().value_or(UnixTime{});
  handle_counter_discontinuity();
  min_counter_send_ = now + kMaxLeapDuration - std::clamp(elapsed, {}, kMaxLeapDuration);
  return false;
}

void LeapTracker::restore_decision(UnixTime saved_time, Interval<UnixTime> page_period,
                                   bool is_final_denial) {
  if (state_.leap_time == UnixTime{}) {
    return;
  }
  const bool is_denial = state_.direction == 0;
  const UnixTime month_end =
      is_denial ? find_previous_month_end(state_.leap_time) : state_.leap_time;
  const UnixTime midnight = month_end + state_.offset;
  // Only a denial lets a segment cross midnight.
  const bool is_unconfirmed = is_denial ? saved_time < midnight + kDriftMargin &&
                                              (!is_final_denial || page_period.high <= midnight)
                                        : page_period.low < midnight && midnight < page_period.high;
  if (is_unconfirmed) {
    state_ = {.offset = state_.offset, .leap_time = month_end};
  }
}

void LeapTracker::restore_cancellation(const LeapState& later_state) {
  if (later_state.direction == 0 && later_state.offset == state_.offset &&
      later_state.leap_time >= state_.leap_time) {
    state_.direction = 0;
  }
}

void LeapTracker::revoke_decision(const std::optional<Estimate>& estimate,
                                  CounterTime quorum_agreement, CounterTime now) {
  reset_votes(vote_table_);
  const int previous_direction = state_.direction;
  if (!estimate) {
    state_ = {.offset = state_.offset};
  } else if (state_.leap_time != UnixTime{}) {
    const UnixTime month_end =
        state_.direction != 0 ? state_.leap_time : find_previous_month_end(state_.leap_time);
    // After midnight, a quorum's replies would have contradicted a wrong decision.
    const Duration elapsed = estimate->time - state_.offset - month_end;
    const bool is_confirmed =
        estimate->bound.fresh_until >= now ||
        (quorum_agreement != CounterTime{} && now - quorum_agreement < elapsed - kMaxLeapDuration);
    if (elapsed < kMaxLeapDuration || (elapsed < kLiarWindow && !is_confirmed)) {
      state_ = {.offset = state_.offset, .leap_time = month_end};
      // Until update_state() has ended the bound, a reply would be 1 s from its time scale.
      if (previous_direction != 0 && has_expired(estimate->bound)) {
        min_counter_send_ = now + kMaxLeapDuration;
      }
    }
  }
  needs_save_ = needs_save_ || state_.direction != previous_direction;
}

void LeapTracker::forget_month_end() {
  if (state_.direction == 0) {
    state_.leap_time = {};
  }
}

void LeapTracker::handle_counter_discontinuity() {
  forget_month_end();
  min_counter_send_ = {};
  first_undated_counter_.reset();
}

bool LeapTracker::has_expired(const Bound& bound) const {
  return bound.latest >= state_.get_expiry_time().value_or(UnixTime::max());
}

void LeapTracker::apply_votes(const Estimate& estimate, CounterTime now) {
  const std::size_t quorum = vote_table_.liar_count + 1;
  const UnixTime utc_before_leap = estimate.time - state_.offset;
  // Servers clear their flags at the leap second, so the vote closes shortly before it.
  if (state_.direction != 0 && utc_before_leap >= state_.leap_time - 2 * kSecond) {
    if (estimate.bound.earliest - state_.offset >= state_.leap_time + kCompletionDelay) {
      state_ = {.offset = state_.offset + state_.direction * kSecond};
    }
    return;
  }
  if (const Vote* announcement = find_announcement(quorum, now);
      announcement != nullptr && utc_before_leap < announcement->leap_time) {
    state_.leap_time = announcement->leap_time;
    state_.direction = announcement->direction;
    return;
  }
  if (!has_known_date(estimate)) {
    return;
  }
  const UnixTime month_end = find_month_end(utc_before_leap);
  const Duration remaining_time = month_end - utc_before_leap;
  const bool is_denial_period = remaining_time <= kMaxDenialPeriod;
  if (is_denial_period && has_denying_quorum(now + remaining_time, get_final_denial_period)) {
    const LeapState denial{.offset = state_.offset, .leap_time = find_month_end(month_end)};
    needs_save_ = std::exchange(state_, denial) != denial || needs_save_;
  } else if (state_.direction != 0 ? count_votes({}, now) >= quorum
                                   : state_.leap_time == UnixTime{} || !is_denial_period) {
    // A denial stands through a restart or a reload, which lose the votes.
    state_ = {.offset = state_.offset, .leap_time = month_end};
  }
}

bool LeapTracker::has_provisional_denial(UnixTime time, CounterTime now) const {
  static constexpr int kFreshPollCount = 4;
  const std::optional<UnixTime> expiry_time = state_.get_expiry_time();
  return expiry_time && *expiry_time - time < std::chrono::minutes{1} &&
         has_denying_quorum(now, [](Duration interval) { return kFreshPollCount * interval; });
}

UnixTime LeapTracker::to_utc(UnixTime time) const {
  const std::optional<UnixTime> leap_start = get_leap_start();
  return time - state_.offset -
         (leap_start && time >= *leap_start ? state_.direction : 0) * kSecond;
}

UnixTime LeapTracker::to_continuous(UnixTime utc) const {
  return utc + state_.offset + (utc >= state_.leap_time ? state_.direction : 0) * kSecond;
}

std::optional<UnixTime> LeapTracker::get_leap_start() const {
  if (state_.direction == 0) {
    return std::nullopt;
  }
  return state_.leap_time + state_.offset - (state_.direction < 0 ? kSecond : Duration::zero());
}

std::size_t LeapTracker::count_votes(const Vote& candidate, CounterTime now) const {
  ServerMask supporters;
  for (std::size_t index = 0; index < votes_.size(); ++index) {
    const Vote& vote = votes_[index];
    supporters[index] =
        voting_servers_[index] && std::chrono::abs(now - vote.counter) <= kLiarWindow &&
        vote.leap_time == candidate.leap_time && vote.direction == candidate.direction;
  }
  return vote_table_.count_votes(supporters);
}

const LeapTracker::Vote* LeapTracker::find_announcement(std::size_t min_vote_count,
                                                        CounterTime now) const {
  for (std::size_t index = 0; announcing_servers_.any() && index < votes_.size(); ++index) {
    if (announcing_servers_[index] && count_votes(votes_[index], now) >= min_vote_count) {
      return &votes_[index];
    }
  }
  return nullptr;
}

}  // namespace curlew
