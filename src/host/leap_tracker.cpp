#include "host/leap_tracker.h"

#include <algorithm>
#include <chrono>

namespace curlew {
namespace {

constexpr Duration kSecond = std::chrono::seconds{1};
/// An earlier flag is ignored: servers that clear it late would announce the next month's end.
constexpr Duration kAnnouncementPeriod = std::chrono::days{1};
/// An earlier denial decides nothing: a server with an IRIG-B reference learns of a leap second 59
/// s before it, and an outage may hide that announcement.
constexpr Duration kDenialPeriod = std::chrono::seconds{40};
/// Against an announcement, only *final* denials count: those from this period, or from a slowly
/// polled server's last poll. A server that fell silent earlier may have learned of the leap since.
constexpr Duration kFinalDenialPeriod = std::chrono::seconds{5};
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

void LeapTracker::reset_votes(const VoteTable& vote_table) {
  for (std::size_t index = 0; index < votes_.size(); ++index) {
    if (announcing_servers_[index]) {
      std::erase_if(discarded_announcements_, [&](const Vote& announcement) {
        return votes_[index].counter - announcement.counter > kLiarWindow;
      });
      discarded_announcements_.push_back(votes_[index]);
    }
  }
  vote_table_ = vote_table;
  voting_servers_.reset();
  announcing_servers_.reset();
}

void LeapTracker::add_vote(const LeapReport& report) {
  const std::optional<UnixTime> leap_time =
      find_announced_time(report.server_receive, report.direction);
  announcing_servers_[report.server_index] = leap_time.has_value();
  voting_servers_[report.server_index] = true;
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
  return state_.offset +
         (exchange.server_receive >= state_.leap_time ? state_.direction : 0) * kSecond;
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

bool LeapTracker::has_final_denial() const {
  return state_.direction == 0 && finally_denied_month_end_ != UnixTime{} &&
         state_.leap_time == find_month_end(finally_denied_month_end_);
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
  const bool is_unconfirmed =
      is_denial ? saved_time < midnight + kDriftMargin && page_period.high <= midnight
                : page_period.low < midnight && midnight < page_period.high;
  if (is_unconfirmed) {
    state_ = {.offset = state_.offset, .leap_time = month_end};
  } else if (is_final_denial) {
    finally_denied_month_end_ = month_end;
  }
}

void LeapTracker::restore_dispute(Interval<UnixTime> page_period, CounterTime now) {
  const UnixTime month_end = find_month_end(page_period.low - state_.offset);
  const UnixTime midnight = month_end + state_.offset;
  if (page_period.low >= midnight - kDenialPeriod && page_period.high <= midnight) {
    discarded_announcements_.push_back({.counter = now, .leap_time = month_end});
  }
}

void LeapTracker::forget_month_end() {
  if (state_.direction == 0) {
    state_.leap_time = {};
  }
  finally_denied_month_end_ = {};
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
  const Duration denial_age = kDenialPeriod - (month_end - utc_before_leap);
  const bool is_denial_period = denial_age >= Duration::zero();
  if (is_denial_period && count_votes({}, now, denial_age) >= quorum) {
    state_ = {.offset = state_.offset, .leap_time = find_month_end(month_end)};
  } else if (state_.direction != 0 && count_votes({}, now) >= quorum) {
    state_ = {.offset = state_.offset, .leap_time = month_end};
  } else if (state_.direction == 0 && (state_.leap_time == UnixTime{} || !is_denial_period)) {
    // A denial stands through a restart or a reload, which lose the votes.
    state_.leap_time = month_end;
  }
  if (state_.direction == 0 && state_.leap_time > month_end) {
    const CounterTime month_end_counter = now + (month_end - utc_before_leap);
    if (count_final_denials(month_end_counter) >= quorum) {
      needs_save_ = needs_save_ || finally_denied_month_end_ != month_end;
      finally_denied_month_end_ = month_end;
    } else if (find_disputed_time(estimate.time, now)) {
      state_.leap_time = month_end;
    }
  }
}

std::optional<UnixTime> LeapTracker::find_disputed_time(UnixTime time, CounterTime now) const {
  if (state_.direction != 0 || (announcing_servers_.none() && discarded_announcements_.empty())) {
    return std::nullopt;
  }
  const UnixTime month_end = find_month_end(time - state_.offset);
  const auto is_announced = [&](int direction) {
    return count_votes({.leap_time = month_end, .direction = direction}, now) > 0;
  };
  const bool was_announced = std::ranges::any_of(discarded_announcements_, [&](const Vote& vote) {
    return vote.leap_time == month_end && std::chrono::abs(now - vote.counter) <= kLiarWindow;
  });
  if (month_end == finally_denied_month_end_ ||
      !(was_announced || is_announced(1) || is_announced(-1))) {
    return std::nullopt;
  }
  return LeapState{.offset = state_.offset, .leap_time = month_end}.get_expiry_time();
}

UnixTime LeapTracker::to_utc(UnixTime time) const {
  const std::optional<UnixTime> leap_start = get_leap_start();
  return time - state_.offset -
         (leap_start && time >= *leap_start ? state_.direction : 0) * kSecond;
}

std::optional<UnixTime> LeapTracker::get_leap_start() const {
  if (state_.direction == 0) {
    return std::nullopt;
  }
  return state_.leap_time + state_.offset - (state_.direction < 0 ? kSecond : Duration::zero());
}

std::size_t LeapTracker::count_votes(const Vote& candidate, CounterTime now,
                                     Duration max_age) const {
  ServerMask supporters;
  for (std::size_t index = 0; index < votes_.size(); ++index) {
    const Vote& vote = votes_[index];
    supporters[index] = voting_servers_[index] && std::chrono::abs(now - vote.counter) <= max_age &&
                        vote.leap_time == candidate.leap_time &&
                        vote.direction == candidate.direction;
  }
  return vote_table_.count_votes(supporters);
}

std::size_t LeapTracker::count_final_denials(CounterTime month_end_counter) const {
  ServerMask deniers = voting_servers_ & ~announcing_servers_;
  for (std::size_t index = 0; index < votes_.size(); ++index) {
    const Vote& vote = votes_[index];
    if (month_end_counter - vote.counter >
        std::clamp(kDecisionLead + vote.poll_interval * 3 / 2, kFinalDenialPeriod, kDenialPeriod)) {
      deniers.reset(index);
    }
  }
  return vote_table_.count_votes(deniers);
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
