// The members of Timekeeper that check each exchange and pass it to the estimator.

#include "estimator/bound/interval.h"
#include "host/timekeeper.h"

namespace curlew {
namespace {

/// An end at such a distance from the time is published as soon as it narrows by kMinNarrowing,
/// because that can decide whether answers meet a limit of 50 or 100 us.
constexpr Interval<Duration> kNarrowedDistances{std::chrono::microseconds{35},
                                                std::chrono::microseconds{150}};
constexpr Duration kMinNarrowing = std::chrono::microseconds{4};
constexpr Duration kIgnoredNarrowing = std::chrono::seconds{1};

}  // namespace

void Timekeeper::add_leap_vote(const LeapReport& report) {
  if (report.counter_send > now_ || report.counter_send < now_ - kLiarWindow) {
    return;
  }
  const bool had_announcement = leap_tracker_.has_announcement(report.server_index);
  leap_tracker_.add_vote(report);
  if (!had_announcement && leap_tracker_.has_announcement(report.server_index) &&
      (published_estimate_ || now_ >= exchange_deadline_)) [[unlikely]] {
    // The leap second may precede the next regular update.
    schedule_update({});
  }
}

std::optional<Exchange> Timekeeper::add_exchange(const Exchange& exchange, int leap_direction) {
  // With one returned object, the exchange is copied only once.
  std::optional<Exchange> result = to_continuous_exchange(exchange, leap_direction);
  if (!result) {
    return result;
  }
  // The exchange that costs a path its declaration still has it, so that a replay does the same.
  const bool was_ignored =
      declaration_monitor_.is_ignored(exchange.server_index, exchange.min_delays);
  check_declaration(*result);
  estimator_->add_exchange(*result);
  if (was_ignored) [[unlikely]] {
    Exchange observed_exchange = exchange;
    observed_exchange.min_delays = {};
    observer_.handle_exchange(observed_exchange);
  } else {
    observer_.handle_exchange(exchange);
  }
  if (const bool is_urgent = record_disagreement(*result);
      is_urgent || now_ >= exchange_deadline_ || is_page_needlessly_wide()) {
    if (is_urgent || now_ >= pacing_end_) {
      update_page();
    } else {
      schedule_update(pacing_end_ - now_);
    }
  }
  return result;
}

std::optional<Exchange> Timekeeper::to_continuous_exchange(const Exchange& exchange,
                                                           int leap_direction) {
  std::optional<Exchange> result = exchange;
  const std::optional<Duration> offset = exchange.is_in_range() && exchange.counter_receive <= now_
                                             ? leap_tracker_.add_exchange(exchange, leap_direction)
                                             : std::nullopt;
  if (offset == Duration::zero()) [[likely]] {
    return result;
  }
  result->server_receive += offset.value_or(Duration{});
  result->server_transmit += offset.value_or(Duration{});
  if (!offset || !result->is_in_range()) {
    result.reset();
  }
  return result;
}

void Timekeeper::confirm_bound(const Exchange& exchange) {
  const Reading reading = publisher_.predict_reading(now_ticks_);
  if (!published_estimate_ || !reading.has_time() || is_disagreeing(exchange.server_index)) {
    return;
  }
  // `reading.counter` is after `now_ticks_` if the segment has not started yet.
  const auto project_to_page_ns = [&](UnixTime time, CounterTime counter, Rate rate) {
    const Duration age = scale_.to_counter_time(reading.counter) - counter;
    time += age - round_to_duration(to_seconds(age) * rate.ppb) - leap_tracker_.get_state().offset;
    return time.time_since_epoch().count();
  };
  const Bound& bound = published_estimate_->bound;
  const UnixTime earliest =
      exchange.server_transmit - exchange.root_distance + exchange.min_delays.reverse;
  const UnixTime latest =
      exchange.server_receive + exchange.root_distance - exchange.min_delays.forward;
  is_earliest_confirmed_ =
      is_earliest_confirmed_ ||
      project_to_page_ns(earliest, exchange.counter_receive, bound.max_rate) >= reading.earliest_ns;
  is_latest_confirmed_ =
      is_latest_confirmed_ ||
      project_to_page_ns(latest, exchange.counter_send, bound.min_rate) <= reading.latest_ns;
}

/// Leaves only usable minimum delays in `exchange`.
void Timekeeper::check_declaration(Exchange& exchange) {
  const MinDelays previous = declaration_monitor_.get_usable_delays(exchange.server_index);
  if (declaration_monitor_.check_exchange(exchange) == DeclarationAction::kReportContradiction) {
    ++earlier_contradiction_count_;
    handle_contradiction();
    discard_bound();
    estimator_->require_full_quorum();
    withhold_time(ServiceLimit::kContradiction);
    exchange_deadline_ = now_;
  }
  exchange.min_delays = declaration_monitor_.get_usable_delays(exchange.server_index);
  // The estimator replays its window without the declaration, and the page must follow.
  if (exchange.min_delays == MinDelays{} && previous != MinDelays{}) [[unlikely]] {
    start_withdrawal();
  }
}

void Timekeeper::review_declarations() {
  declaration_review_counter_ = now_ + kDeclarationReviewInterval;
  if (declaration_monitor_.has_suspect_path()) {
    declaration_monitor_.review_suspect_paths(get_sources());
  }
}

void Timekeeper::report_undeclared_bound() {
  if (!observer_.needs_undeclared_bound()) {
    return;
  }
  std::optional<UndeclaredBound> report;
  if (const std::optional<Bound> bound = estimator_->find_undeclared_bound()) {
    report = {.counter = now_ticks_,
              .earliest = leap_tracker_.to_utc(bound->earliest),
              .latest = leap_tracker_.to_utc(bound->earliest) + (bound->latest - bound->earliest),
              .min_rate = publisher_.to_page_rate(bound->min_rate),
              .max_rate = publisher_.to_page_rate(bound->max_rate),
              .rate_change_limit_ppb_per_s = bound->rate_change_limit_ppb_per_s};
  }
  observer_.handle_undeclared_bound(report);
}

/// Returns whether an update would narrow an end near the target enough to be worth a segment.
bool Timekeeper::is_page_needlessly_wide() const {
  if (!published_estimate_) {
    return false;
  }
  const auto get_margin = [](Duration distance) {
    return kNarrowedDistances.contains(distance) ? kMinNarrowing : kIgnoredNarrowing;
  };
  const Bound& bound = published_estimate_->proved_bound;
  const Duration earliest_margin = get_margin(published_estimate_->time - bound.earliest);
  const Duration latest_margin = get_margin(bound.latest - published_estimate_->time);
  return std::min(earliest_margin, latest_margin) == kMinNarrowing &&
         estimator_->can_narrow_bound(earliest_margin, latest_margin);
}

/// Returns whether more servers than may lie now disagree with the page. That must not wait for the
/// next periodic update, because the page may be serving a wrong time.
bool Timekeeper::record_disagreement(const Exchange& exchange) {
  if (!published_estimate_) {
    return false;
  }
  const Bound& bound = published_estimate_->bound;
  const Duration elapsed = get_elapsed_time(exchange.counter_receive);
  const Duration round_trip = exchange.counter_receive - exchange.counter_send;
  const bool disagrees =
      exchange.server_transmit - exchange.root_distance - elapsed > bound.latest ||
      exchange.server_receive + exchange.root_distance - (elapsed - round_trip) < bound.earliest;
  disagreeing_servers_[exchange.server_index] = disagrees;
  return disagrees && votes_.count_votes(disagreeing_servers_) > votes_.liar_count;
}

}  // namespace curlew
