// The members of ContradictionFinder that measure and record steps of the time.

#include <algorithm>
#include <cmath>
#include <utility>

#include "audit/contradiction_finder.h"
#include "history/wide_proof.h"

namespace curlew {
namespace {

/// Returns whether `period` is near enough to the end of a month to hold a leap second.
bool may_hold_leap_second(const Period& period) {
  constexpr Duration kMargin = std::chrono::seconds{2};
  const auto get_month = [](UnixTime time) {
    const std::chrono::year_month_day date{std::chrono::floor<std::chrono::days>(time)};
    return date.year() / date.month();
  };
  return get_month(period.begin - kMargin) != get_month(period.end + kMargin);
}

}  // namespace

void ContradictionFinder::add_step(ServerStep step, StepLog& log) {
  tenure_tracker_.describe_step(step);
  log.add_step(std::move(step));
  // The deleted step may be the one that this step undoes.
  if (std::ranges::any_of(checkpoints_, &LegacyCheckpoint::has_open_step)) {
    log.end_pairing();
  }
}

void ContradictionFinder::commit_unanswered_steps(bool is_superseded) {
  // The sum of steps in both directions does not show the time between them.
  const auto has_unpaired_step = [this](bool is_forward) {
    return std::ranges::any_of(unanswered_steps_.get_steps(), [is_forward](const ServerStep& step) {
      return !step.partner_index && (step.size_ns > 0) == is_forward;
    });
  };
  const bool includes_unpaired =
      !is_superseded || (has_unpaired_step(true) && has_unpaired_step(false));
  steps_.append_steps(std::exchange(unanswered_steps_, StepLog(kUnlimitedUncertaintyNs)),
                      includes_unpaired);
}

void ContradictionFinder::end_unanswered_steps() {
  for (ServerStep step : unanswered_steps_.get_steps()) {
    step.partner_index.reset();
    steps_.add_step(std::move(step));
  }
  unanswered_steps_ = StepLog(kUnlimitedUncertaintyNs);
}

void ContradictionFinder::mark_stepped_periods() {
  const std::vector<ServerStep>& steps = steps_.get_steps();
  for (std::size_t index = 0; index < steps.size(); ++index) {
    if (const std::optional<std::size_t> partner_index = steps[index].partner_index;
        partner_index < index) {
      periods_by_cause_[FailureCause::kServerStep].add_period(
          {partner_index ? steps[*partner_index].next_time : kAllTime.begin,
           steps[index].previous_end});
    }
  }
}

void ContradictionFinder::add_refused_jump(CounterTicks counter, Duration jump) {
  // JumpGuard permits this drift since the last answer.
  constexpr double kPermittedDrift = 500e-6;
  const Segment& answer = last_answering_segment_;
  if (answer.span_ticks == 0 || counter <= answer.start_counter) {
    return;
  }
  Segment proof = answer;
  proof.start_counter = counter;
  const auto anchor_ticks =
      static_cast<double>(counter - anchor_counter_.value_or(answer.start_counter));
  const double change_ns = get_elapsed_ns(answer, proof) + to_nanoseconds(jump) +
                           anchor_ticks * get_ns_per_tick(answer) * kPermittedDrift;
  proof.target_time_ns = add_to_time(answer.target_time_ns, change_ns).time_since_epoch().count();
  proof.earliest_ns = proof.target_time_ns - kMaxBoundNs;
  proof.latest_ns = proof.target_time_ns + kMaxBoundNs;
  refusal_counter_ = counter;
  check_wide_step(proof);
  refused_servers_ = tenure_tracker_.get_tenures().back().servers;
}

void ContradictionFinder::check_wide_step(const Segment& proof) {
  const Segment reference = reference_proof_.value_or(last_answering_segment_);
  if (reference.span_ticks != 0 && proof.start_counter <= reference.start_counter) {
    return;
  }
  if (reference.span_ticks != 0) {
    check_interval({reference, get_elapsed_ns(reference, proof)}, proof, false, unanswered_steps_);
  }
  reference_proof_ = replaces_reference(reference, proof) ? proof : reference;
}

/// Nothing shows since when the servers were wrong before a step, unless it undoes the previous
/// one. A freeze of the machine looks like a step forward, and counts as one without other
/// evidence.
bool ContradictionFinder::check_interval(const SegmentInterval& interval, const Segment& segment,
                                         bool has_alarm, StepLog& log) {
  const Segment& previous = interval.first_segment;
  TimeChange change = measure_time_change(previous, segment, interval.elapsed_ns, has_alarm);
  change.uncertainty_ns += interval.uncertainty_ns;
  if (!change.is_step() || (interval.is_lower_limit && change.size_ns > 0)) [[likely]] {
    return false;
  }
  const UnixTime next_time = add_to_time(segment.target_time_ns, 0);
  if (!has_alarm && is_leap_second(interval, change, next_time)) {
    return false;
  }
  mark_contradiction(FailureCause::kFaultModel);
  // The host refuses no jump that a reported freeze explains.
  const bool is_reported_freeze =
      segment.start_counter != refusal_counter_ && discontinuity_counter_ >= previous.start_counter;
  if (external_evidence_.freeze_times.contains(next_time)) {
    if (&log == &steps_) {
      commit_unanswered_steps(true);
    }
    return true;
  }
  if (change.size_ns > 0 && is_reported_freeze) {
    return true;
  }
  const Period period{add_to_time(previous.target_time_ns, 0),
                      add_to_time(previous.target_time_ns, interval.elapsed_ns)};
  // The host served no interval on a time scale that it refused.
  const bool is_refused_time = previous.start_counter == refusal_counter_;
  add_step({.size_ns = change.size_ns,
            .uncertainty_ns = change.uncertainty_ns,
            .interval = period,
            .previous_end = is_refused_time ? last_span_end_ : period.end,
            .next_time = next_time,
            .servers = is_refused_time ? refused_servers_ : PolledServers{}},
           log);
  return true;
}

bool ContradictionFinder::is_leap_second(const SegmentInterval& interval, const TimeChange& change,
                                         UnixTime next_time) const {
  // Servers announce a leap second for hours, and a host that applies one goes on at once.
  constexpr Duration kMinAnnouncementDuration = std::chrono::minutes{10};
  constexpr Duration kMaxLeapPause = std::chrono::seconds{5};
  const UnixTime previous_time = add_to_time(interval.first_segment.target_time_ns, 0);
  const bool has_skipped_month_end =
      withheld_time_ && may_hold_leap_second({*withheld_time_, *withheld_time_}) &&
      last_fresh_time_ > *withheld_time_ - kMinAnnouncementDuration &&
      extrapolate_segment(last_limited_segment_, last_end_counter_) >
          *withheld_time_ + kMaxLeapPause &&
      add_to_time(last_limited_segment_.target_time_ns, 0) <= *withheld_time_;
  return std::abs(std::abs(change.size_ns) - 1e9) <=
             change.uncertainty_ns + interval.elapsed_ns * kMaxOscillatorError &&
         may_hold_leap_second({previous_time, next_time}) && !has_contradiction_alarm_ &&
         !has_skipped_month_end;
}

void ContradictionFinder::check_step_across_runs(const Segment& proof, StepLog& log) {
  if (const auto interval = counter_change_tracker_.find_interval(proof);
      interval && last_answer_period_) {
    // Without a calibration, the new counter's answers can start below the last of the old one.
    last_span_end_ = std::max(last_span_end_, last_answer_period_->end);
    if (check_interval(*interval, proof, false, log)) {
      periods_by_cause_[FailureCause::kFaultModel].add_period(last_run_unconfirmed_period_);
      return;
    }
  }
  if (boot_counter_) {
    const CounterTicks ticks = proof.start_counter - std::min(*boot_counter_, proof.start_counter);
    check_step_across_reboot(std::max(proof.latest_ns, proof.target_time_ns),
                             static_cast<double>(ticks) * get_ns_per_tick(proof), log);
  }
}

/// The downtime is unknown, so a step shows only if the boot began before the last one ended.
void ContradictionFinder::check_step_across_reboot(std::int64_t latest_time_ns, double elapsed_ns,
                                                   StepLog& log) {
  constexpr double kMaxRateError = 1e-3;
  const UnixTime next_time = add_to_time(latest_time_ns, 0);
  UnixTime latest_boot_time =
      add_to_time(latest_time_ns, 2 * kMaxBoundNs - elapsed_ns * (1 - kMaxRateError));
  if (may_hold_leap_second({latest_boot_time, next_time})) {
    latest_boot_time += std::chrono::seconds{1};
  }
  // A restored backup can put earlier boots after the first files of a later one.
  if (last_answer_period_ && latest_boot_time < last_answer_period_->begin &&
      (was_behind_served_time_ || latest_boot_time >= first_answer_time_)) {
    const Period& answer = *last_answer_period_;
    add_step(
        {.size_ns = subtract_times(latest_boot_time.time_since_epoch().count(),
                                   answer.begin.time_since_epoch().count()),
         .interval = {answer.begin, add_to_time(answer.end.time_since_epoch().count(), elapsed_ns)},
         .previous_end = answer.end,
         .next_time = next_time},
        log);
  }
}

}  // namespace curlew
