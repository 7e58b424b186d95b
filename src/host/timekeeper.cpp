#include "host/timekeeper.h"

#include <algorithm>
#include <cmath>

#include "common/duration_text.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

/// An answer of the previous boot was at most one bound ahead of true time, and a new one is at
/// most one bound behind. The third bound covers the counter's frequency error.
constexpr Duration kCommitWait{3 * kMaxBoundNs};
/// In steady state, the first exchange after this interval updates the page: about once a second.
constexpr Duration kUpdateInterval = 900ms;
/// Without an exchange, a timer updates the page after this interval.
constexpr Duration kUpdateTimeout = 1500ms;
/// For this long after acquisition, each exchange adds enough information to update the page.
constexpr Duration kAcquisitionDuration = 20s;
/// Added to a wait for the estimate to pass some time, so that its whole interval has passed it.
constexpr Duration kWaitMargin{2 * kMaxBoundNs};
/// Between reviews of suspect declarations, and from a contradiction to the first one.
constexpr Duration kDeclarationReviewInterval = 5s;
/// A new bound from exchanges that are this much longer than usual may be too wide to serve.
constexpr Duration kMaxReacquiredExcess = 500us;
/// The limit that Exchange states.
constexpr Duration kMaxRootDistance = 16s;

bool is_in_range(const Exchange& exchange) {
  const auto get_bits = [](auto time) {
    return static_cast<std::uint64_t>(time.time_since_epoch().count());
  };
  return (get_bits(exchange.counter_send) | get_bits(exchange.server_receive) |
          get_bits(exchange.server_transmit) | get_bits(exchange.counter_receive)) <
             std::uint64_t{kTimestampLimit.count()} &&
         exchange.counter_send <= exchange.counter_receive &&
         exchange.root_distance >= Duration::zero() && exchange.root_distance <= kMaxRootDistance;
}

}  // namespace

Timekeeper::Timekeeper(const HostSettings& settings, const ResumePlan& plan, VoteTable votes,
                       const StateIndexes& state_indexes, PageWriter& page_writer,
                       HostObserver& observer, AlarmSet& alarms, CounterTicks now)
    : scale_(plan.ticks_per_second),
      now_ticks_(now),
      now_(scale_.to_counter_time(now)),
      exchange_deadline_(now_ + kCommitWait),
      timer_deadline_(exchange_deadline_),
      observer_(observer),
      votes_(std::move(votes)),
      alarms_(alarms),
      publisher_(page_writer, observer, scale_, settings.counter_identity.nominal_ticks_per_second),
      plausibility_guard_(settings.system_time, now_),
      leap_tracker_(votes_,
                    plan.calibration != nullptr ? plan.calibration->leap_state : LeapState{}) {
  create_estimator(settings);
  if (plan.calibration != nullptr && plan.is_same_oscillator) {
    ByteReader reader(plan.calibration->estimator_state);
    has_restored_estimator_ =
        estimator_->restore_state(reader, {.is_same_boot = plan.is_same_counter_run,
                                           .now = now_,
                                           .saved_server_indexes = state_indexes,
                                           .format_version = plan.calibration->format_version});
  }
  if (const std::optional<Rate> rate = estimator_->get_diagnostics(now_).local_rate;
      rate && has_restored_estimator_) {
    resumed_rate_.emplace(*rate, now_);
  }
  if (!has_restored_estimator_ || !plan.is_same_counter_run) {
    leap_tracker_.forget_month_end();
  } else if (is_saved_bound_superseded(plan.calibration->saved_counter)) {
    discard_bound();
  } else {
    has_restored_bound_ = has_bound();
  }

  if (plan.calibration != nullptr) {
    jump_guard_.restore_state(plan, now_);
    if (plan.is_same_counter_run) {
      plausibility_guard_.disable_checks();
    }
  }
  const Segment& segment = publisher_.get_segment();
  const UnixTime served_time = get_served_time();
  has_inherited_segment_ = segment.span_ticks != 0;
  if (evaluate_segment(segment, segment.start_counter).has_time()) {
    jump_guard_.record_served_time({scale_.to_counter_time(segment.start_counter), served_time});
    plausibility_guard_.disable_checks();
  } else {
    jump_guard_.record_past_time(served_time, now_);
  }
  if (settings.system_time) {
    jump_guard_.permit_time(*settings.system_time, now_);
  }
}

void Timekeeper::create_estimator(const HostSettings& settings) {
  EstimatorSettings estimator_settings{.server_count = settings.servers.size(),
                                       .envelope = settings.envelope,
                                       .use_route_floors = settings.use_route_floors,
                                       .tolerated_liars = votes_.liar_count,
                                       .vote_indexes = votes_.vote_indexes};
  estimator_settings.envelope.max_nominal_error.ppb += std::abs(publisher_.to_page_rate({}).ppb);
  estimator_ = settings.estimator_factory(estimator_settings);
  declaration_monitor_ = DeclarationMonitor(std::move(estimator_settings));
}

void Timekeeper::reconfigure(const HostSettings& settings, const VoteTable& votes,
                             const StateIndexes& state_indexes) {
  check_contradictions(estimator_->get_diagnostics(now_));
  earlier_contradiction_count_ += std::exchange(contradiction_count_, 0);
  Bytes state;
  ByteWriter writer(state);
  estimator_->save_state(writer);
  votes_ = votes;
  create_estimator(settings);
  ByteReader reader(state);
  has_restored_estimator_ = estimator_->restore_state(
      reader, {.is_same_boot = true, .now = now_, .saved_server_indexes = state_indexes});
  has_restored_bound_ = has_bound();

  leap_tracker_.reset_votes(votes_);
  disagreeing_servers_.reset();
  has_inherited_segment_ = publisher_.get_segment().span_ticks != 0;
  acquisition_end_ = now_ + kAcquisitionDuration;
  if (published_estimate_) {
    exchange_deadline_ = now_;
  }
}

void Timekeeper::withdraw_bound() {
  declaration_monitor_.forget_proved_bound();
  start_withdrawal();
}

void Timekeeper::start_withdrawal() {
  discard_bound();
  has_inherited_segment_ = publisher_.get_segment().span_ticks != 0;
  withdrawal_deadline_ =
      std::min(withdrawal_deadline_.value_or(CounterTime::max()), now_ + kUpdateTimeout);
  schedule_update(*withdrawal_deadline_ - now_);
}

void Timekeeper::reacquire_bound() {
  if ((publisher_.get_segment().flags & kRouteCompensatedFlag) == 0 &&
      votes_.count_votes(slow_servers_) <= votes_.liar_count) {
    declaration_monitor_.forget_proved_bound();
    discard_bound();
    has_inherited_segment_ = publisher_.get_segment().span_ticks != 0;
    withdrawal_deadline_ = withdrawal_deadline_.value_or(CounterTime::max());
  }
}

bool Timekeeper::has_bound() const {
  return estimator_->get_diagnostics(now_).acquisition_state == AcquisitionState::kAcquired;
}

void Timekeeper::discard_bound() {
  has_restored_bound_ = false;
  estimator_->handle_counter_discontinuity();
  leap_tracker_.forget_month_end();
}

/// The page is newer than any file. It shows a contradiction or a suspend that followed the save,
/// by having no answer or another time.
bool Timekeeper::is_saved_bound_superseded(CounterTime saved_counter) {
  if (const Segment& segment = publisher_.get_segment(); segment.span_ticks == 0) {
    const bool has_served_time = segment.start_time_ns > 0;
    return has_served_time && scale_.to_counter_time(segment.start_counter) > saved_counter;
  }
  const Reading reading = publisher_.predict_reading(now_ticks_);
  const std::optional<Estimate> estimate = estimator_->update_estimate(now_);
  // The reading is for a later counter value if the segment has not started yet.
  const Duration lead = scale_.to_counter_time(reading.counter) - now_;
  return estimate && reading.has_time() &&
         (UnixTime{Duration{reading.latest_ns}} <
              leap_tracker_.to_utc(estimate->bound.earliest) + lead ||
          UnixTime{Duration{reading.earliest_ns}} >
              leap_tracker_.to_utc(estimate->bound.latest) + lead);
}

std::optional<Exchange> Timekeeper::add_exchange(const Exchange& exchange, int leap_direction) {
  if (!is_in_range(exchange) || exchange.counter_receive > now_) {
    return std::nullopt;
  }
  const std::optional<Duration> offset = leap_tracker_.add_exchange(exchange, leap_direction);
  if (!offset) {
    return std::nullopt;
  }
  Exchange continuous_exchange = exchange;
  continuous_exchange.server_receive += *offset;
  continuous_exchange.server_transmit += *offset;
  if (*offset != Duration::zero() && !is_in_range(continuous_exchange)) {
    return std::nullopt;
  }
  // The exchange that costs a path its declaration still has it, so that a replay does the same.
  Exchange observed_exchange = exchange;
  if (declaration_monitor_.is_ignored(exchange.server_index, exchange.min_delays)) {
    observed_exchange.min_delays = {};
  }
  check_declaration(continuous_exchange);
  estimator_->add_exchange(continuous_exchange);
  if (const BlockSummary summary = estimator_->get_path_summary(exchange.server_index);
      summary.block_count > 0) {
    slow_servers_[exchange.server_index] =
        exchange.get_round_trip() > summary.shortest_round_trip + kMaxReacquiredExcess;
  }
  observer_.handle_exchange(observed_exchange);
  if (record_disagreement(continuous_exchange) || now_ >= exchange_deadline_) {
    update_page();
  }
  return continuous_exchange;
}

void Timekeeper::handle_counter_discontinuity(Duration suspended_duration, CounterTicks now) {
  const CounterTime last_counter = std::exchange(now_, scale_.to_counter_time(now));
  now_ticks_ = now;
  withhold_time(ServiceLimit::kCommitWait);
  estimator_->handle_counter_discontinuity();
  declaration_monitor_.forget_proved_bound();
  declaration_review_counter_ = {};
  resumed_rate_.reset();
  leap_tracker_.handle_counter_discontinuity();
  jump_guard_.handle_counter_discontinuity(last_counter, now_, suspended_duration);
  plausibility_guard_.handle_counter_discontinuity(last_counter, now_, suspended_duration);
  exchange_deadline_ = timer_deadline_ = now_ + kCommitWait;
  alarms_.raise_alarm(
      AlarmKind::kCounterDiscontinuity,
      fmt::format("the counter moved by {} and the machine was suspended for {}",
                  format_duration(now_ - last_counter), format_duration(suspended_duration)));
}

bool Timekeeper::accept_time_jump(std::string_view operator_name) {
  const ServiceLimit limit = find_limit(now_ticks_);
  if (!needs_consent(limit)) {
    return false;
  }
  alarms_.raise_alarm(
      AlarmKind::kOperatorConsent,
      limit == ServiceLimit::kImplausibleTime
          ? fmt::format("{} accepted an implausible time", operator_name)
          : fmt::format("{} accepted a {} time jump", operator_name,
                        limit == ServiceLimit::kForwardJump ? "forward" : "backward"));
  alarms_.clear_alarm(AlarmKind::kOperatorConsent);
  if (limit == ServiceLimit::kBehindServedTime) {
    jump_guard_ = {};
    publisher_.forget_served_time();
  }
  plausibility_guard_.disable_checks();
  // The consent covers the time that the operator saw, not a later jump.
  jump_guard_.permit_time(last_estimate_.time + (now_ - last_estimate_.counter), now_);
  update_page();
  return true;
}

void Timekeeper::save_state(Calibration& calibration, Bytes& output) {
  const EstimatorDiagnostics diagnostics = estimator_->get_diagnostics(now_);
  // Finds a contradiction from which the estimator recovered within one update.
  check_contradictions(diagnostics);
  calibration.saved_counter = now_;
  calibration.rate.reset();
  // The decoder rejects a rate that is not finite, and the ceiling would be lost with it.
  if (diagnostics.local_rate &&
      std::isfinite(publisher_.to_page_rate(*diagnostics.local_rate).ppb)) {
    calibration.rate = publisher_.to_page_rate(*diagnostics.local_rate);
  }
  jump_guard_.save_state(calibration);
  calibration.leap_state = leap_tracker_.get_state();
  encode_calibration(calibration, output, estimator_.get());
}

void Timekeeper::update_page() {
  // Unless the page ends up with a lasting answer, each exchange is a chance to get one.
  exchange_deadline_ = now_;
  timer_deadline_ = CounterTime::max();
  std::optional<Estimate> estimate = estimator_->update_estimate(now_);
  if (!estimate) {
    handle_missing_estimate();
    return;
  }
  declaration_monitor_.record_proved_bound(estimate->proved_bound);
  if (now_ >= declaration_review_counter_) {
    review_declarations();
  }
  if (resumed_rate_ && !resumed_rate_->has_expired(now_)) {
    estimate->rate = resumed_rate_->limit_rate(*estimate);
  }
  alarms_.clear_alarm(AlarmKind::kContradiction);
  alarms_.clear_alarm(AlarmKind::kCounterDiscontinuity);
  if (!apply_guards(estimate->time)) {
    return;
  }
  if (!leap_tracker_.update_state(*estimate, now_)) {
    // The host's own bound would side with the servers that ignore a leap second.
    estimator_->handle_counter_discontinuity();
    declaration_monitor_.forget_proved_bound();
    withhold_time(ServiceLimit::kLeapSecond);
    return;
  }
  if (has_inherited_segment_ && !withdrawal_deadline_ &&
      is_inherited_segment_better(estimate->bound)) {
    schedule_update(kUpdateTimeout);
  } else {
    publish_estimate(*estimate);
  }
}

void Timekeeper::handle_missing_estimate() {
  check_contradictions(estimator_->get_diagnostics(now_));
  if (alarms_.is_active(AlarmKind::kContradiction)) {
    leap_tracker_.forget_month_end();
    withhold_time(ServiceLimit::kContradiction);
  } else if (const CounterTime deadline = withdrawal_deadline_.value_or(CounterTime::max());
             has_inherited_segment_ && now_ < deadline) {
    withholding_limit_ = ServiceLimit::kNoQuorum;
    timer_deadline_ = deadline;
  } else {
    if (published_estimate_) {
      alarms_.raise_alarm(AlarmKind::kQuorumLost, get_description(ServiceLimit::kNoQuorum));
    }
    withhold_time(ServiceLimit::kNoQuorum);
  }
}

/// Returns whether `time` may be served, and otherwise withholds it.
bool Timekeeper::apply_guards(UnixTime time) {
  last_estimate_ = {now_, time};
  if (const std::optional<Duration> jump = jump_guard_.find_refused_jump(time, now_)) {
    withhold_time(ServiceLimit::kForwardJump);
    alarms_.raise_alarm(AlarmKind::kForwardJump,
                        fmt::format("refused a forward jump of {}", format_duration(*jump)));
    return false;
  }
  alarms_.clear_alarm(AlarmKind::kForwardJump);
  if (const std::optional<Duration> wait = jump_guard_.find_ceiling_wait(time)) {
    withhold_time(ServiceLimit::kBehindServedTime);
    // A short wait is the normal result of a fast reboot.
    if (*wait <= kCeilingLead) {
      schedule_update(*wait + kWaitMargin);
    } else {
      alarms_.raise_alarm(
          AlarmKind::kBehindServedTime,
          fmt::format("the servers are {} behind the saved ceiling", format_duration(*wait)));
    }
    return false;
  }
  if (const auto reason =
          plausibility_guard_.find_refusal_reason(time, now_, *estimator_, votes_)) {
    withhold_time(ServiceLimit::kImplausibleTime);
    alarms_.raise_alarm(AlarmKind::kImplausibleTime, *reason);
    return false;
  }
  alarms_.clear_alarm(AlarmKind::kImplausibleTime);
  return true;
}

void Timekeeper::publish_estimate(const Estimate& estimate) {
  if (!published_estimate_) {
    acquisition_end_ = now_ + kAcquisitionDuration;
  }
  published_estimate_ = estimate;
  has_inherited_segment_ = false;
  withdrawal_deadline_.reset();
  publisher_.publish_estimate(estimate, leap_tracker_.get_state(), now_ticks_);

  if (estimate.bound.fresh_until >= now_) {
    alarms_.clear_alarm(AlarmKind::kQuorumLost);
  } else if (now_ >= acquisition_end_) {
    alarms_.raise_alarm(AlarmKind::kQuorumLost, get_description(ServiceLimit::kNoQuorum));
  }
  if (publisher_.get_segment().span_ticks == 0) {
    return;
  }
  jump_guard_.record_served_time({now_, estimate.time});
  plausibility_guard_.disable_checks();
  // After a forward jump of the counter, the page is ahead of the estimate.
  jump_guard_.raise_ceiling(get_served_time());
  if (!first_published_rate_) {
    first_published_rate_ = publisher_.to_page_rate(estimate.rate);
  }
  schedule_update(kUpdateTimeout);
  // A segment ends at a leap second, and its successor must be published after that.
  if (const std::optional<UnixTime> leap_start = leap_tracker_.get_leap_start();
      leap_start && estimate.bound.earliest <= *leap_start) {
    schedule_update(*leap_start - estimate.bound.earliest + kWaitMargin);
  }

  const bool has_lasting_answer =
      publisher_.predict_reading(now_ticks_, 2 * kUpdateTimeout).has_time();
  if (has_lasting_answer && resumed_rate_) {
    resumed_rate_->record_lasting_answer(now_);
  }
  if (has_lasting_answer && now_ >= acquisition_end_ &&
      estimate.bound.fresh_until >= now_ + kUpdateTimeout) {
    exchange_deadline_ = now_ + kUpdateInterval;
  }
  if (!has_lasting_answer && find_limit(now_ticks_) == ServiceLimit::kBehindServedTime) {
    alarms_.raise_alarm(AlarmKind::kBehindServedTime,
                        get_description(ServiceLimit::kBehindServedTime));
  } else {
    alarms_.clear_alarm(AlarmKind::kBehindServedTime);
  }
}

void Timekeeper::withhold_time(ServiceLimit limit) {
  withholding_limit_ = limit;
  published_estimate_.reset();
  has_inherited_segment_ = false;
  withdrawal_deadline_.reset();
  disagreeing_servers_.reset();
  publisher_.publish_unsynchronized();
}

void Timekeeper::schedule_update(Duration delay) {
  timer_deadline_ = std::min(timer_deadline_, now_ + delay);
}

void Timekeeper::check_contradictions(const EstimatorDiagnostics& diagnostics) {
  if (diagnostics.contradiction_count != contradiction_count_) {
    contradiction_count_ = diagnostics.contradiction_count;
    handle_contradiction();
  }
}

void Timekeeper::handle_contradiction() {
  declaration_monitor_.handle_contradiction(now_);
  declaration_review_counter_ = now_ + kDeclarationReviewInterval;
  alarms_.raise_alarm(AlarmKind::kContradiction, get_description(ServiceLimit::kContradiction));
}

/// Leaves only usable minimum delays in `exchange`.
void Timekeeper::check_declaration(Exchange& exchange) {
  switch (declaration_monitor_.check_exchange(exchange)) {
    case DeclarationAction::kNone:
      break;
    case DeclarationAction::kWithdrawBound:
      // The monitor keeps the old bound, to date the disproofs that follow.
      start_withdrawal();
      exchange_deadline_ = now_;
      break;
    case DeclarationAction::kReportContradiction:
      ++earlier_contradiction_count_;
      handle_contradiction();
      discard_bound();
      withhold_time(ServiceLimit::kContradiction);
      exchange_deadline_ = now_;
      break;
  }
  exchange.min_delays = declaration_monitor_.get_usable_delays(exchange.server_index);
}

void Timekeeper::review_declarations() {
  declaration_review_counter_ = now_ + kDeclarationReviewInterval;
  if (declaration_monitor_.has_suspect_path()) {
    declaration_monitor_.review_suspect_paths(get_sources());
  }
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

/// After a restart without a saved bound, the old segment knows the rate better than the first
/// estimates do. It stays while it agrees with `bound` and would be the narrower of the two, or has
/// the only fresh quorum.
bool Timekeeper::is_inherited_segment_better(const Bound& bound) const {
  const Reading current = publisher_.predict_reading(now_ticks_);
  const Reading future = publisher_.predict_reading(now_ticks_, kUpdateTimeout);
  const double rate_width_ppb = bound.max_rate.ppb - bound.min_rate.ppb;
  const double future_width_ns =
      to_nanoseconds(bound.latest - bound.earliest) + rate_width_ppb * to_seconds(kUpdateTimeout);
  const bool is_calibrated_and_fresh =
      has_restored_bound_ && bound.fresh_until >= now_ && future_width_ns < kMaxBoundNs;
  return !is_calibrated_and_fresh && current.has_time() && future.has_time() &&
         UnixTime{Duration{current.time_ns}} >= leap_tracker_.to_utc(bound.earliest) &&
         UnixTime{Duration{current.time_ns}} <= leap_tracker_.to_utc(bound.latest) &&
         (static_cast<double>(future.latest_ns - future.earliest_ns) < future_width_ns ||
          (current.status == ClockStatus::kSynchronized && bound.fresh_until < now_));
}

}  // namespace curlew
