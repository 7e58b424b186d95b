#include "bench/score/host_scorer.h"

#include <algorithm>
#include <cmath>
#include <cstdlib>
#include <utility>

#include "bench/score/score_limits.h"
#include "bench/score/tally_data.h"

namespace curlew {
namespace {

using accumulators::merge_into;

/// Measurements saturate here (73 years), so that the difference of two cannot overflow.
constexpr std::int64_t kMaxMagnitude = std::int64_t{1} << 61;

/// How much further from the true rate than the saved rate a first answer may be. It allows for a
/// host that resumes from the saved baseline in place of the saved local rate. A rate learned from
/// a start-up burst alone is off by tens of ppm.
constexpr double kResumedRateTolerancePpb = 2000;

/// The tolerance grows at the oscillator envelope while the host waits for its first answer.
constexpr double kResumedRateToleranceGrowthPpbPerSecond = 100;

std::int64_t subtract_times(UnixTime left, UnixTime right) {
  std::int64_t difference = 0;
  if (__builtin_sub_overflow(left.time_since_epoch().count(), right.time_since_epoch().count(),
                             &difference)) {
    return left < right ? -kMaxMagnitude : kMaxMagnitude;
  }
  return std::clamp(difference, -kMaxMagnitude, kMaxMagnitude);
}

bool is_within_target(std::int64_t nanoseconds) {
  return std::abs(nanoseconds) <= score_limits::kTargetError.count();
}

std::int64_t measure_bound_ns(const ProbeAnswer& answer) {
  return std::max(std::abs(subtract_times(answer.time, answer.earliest)),
                  std::abs(subtract_times(answer.latest, answer.time)));
}

double measure_rate_error_ppb(const Probe& probe) {
  return std::abs(probe.answer->rate.ppb - probe.true_rate.ppb);
}

/// A NaN becomes the largest magnitude.
std::int64_t convert_to_ppt(double ppb) {
  const double rounded_up = ppb * 1000 + 0.5;
  return rounded_up < static_cast<double>(kMaxMagnitude) ? static_cast<std::int64_t>(rounded_up)
                                                         : kMaxMagnitude;
}

bool has_violation(const accumulators::BoundChecks& checks) {
  return checks.uncovered_count.value + checks.oversized_count.value > 0;
}

accumulators::RecordCell check_record(const Probe& probe) {
  accumulators::RecordCell record{.probe_count = {1}};
  if (probe.answer || probe.estimate) {
    const UnixTime time = probe.answer ? probe.answer->time : probe.estimate->time;
    record.within_target_count.add_value(is_within_target(subtract_times(time, probe.true_time)));
  }
  if (!probe.answer && probe.estimate && probe.estimate->wide_interval) {
    const auto [earliest, latest] = *probe.estimate->wide_interval;
    record.wide_interval_count.add_value(1);
    record.wide_uncovered_count.add_value(probe.true_time < earliest || probe.true_time > latest);
  }
  return record;
}

void check_liars(const Probe& probe, const accumulators::BoundChecks& checks,
                 accumulators::HostViolations& violations) {
  bool has_excess_width = false;
  if (probe.answer && probe.honest_width) {
    // The width includes the estimate, so that one outside its own interval counts.
    const auto [earliest, latest] =
        std::minmax({probe.answer->earliest, probe.answer->time, probe.answer->latest});
    has_excess_width = subtract_times(latest, earliest) > probe.honest_width->count();
    violations.width_check_count.add_value(1);
    violations.excess_width_count.add_value(has_excess_width);
  }
  if (has_excess_width || has_violation(checks)) {
    violations.liars.add_time(probe.scenario_time);
  }
}

}  // namespace

HostScorer::HostScorer(const RunDescription& run, std::uint32_t host_index)
    : host_index_(host_index), site_index_(find_site_index(run, host_index)) {}

void HostScorer::record_probe(const Probe& probe, Tally& tally) {
  TallyData& data = tally.get_data();
  const TimeGrid& grid = data.layout.grid;
  if (!grid.is_scored(probe.scenario_time)) {
    record_unscored_probe(probe, tally);
    return;
  }
  check_sequence(probe, tally);
  const std::uint32_t second_index = grid.find_second_index(probe.scenario_time);
  const std::size_t period_index = grid.find_period_index(second_index);
  accumulators::HostCell& host = data.hosts.get_cell(host_index_);
  accumulators::BoundChecks checks{.request_count = {1}};
  accumulators::SpanCell span{.probe_count = {1}};
  accumulators::ProofCell& proofs = data.site_proofs.get_cell(site_index_);
  proofs.probe_count.add_value(1);
  accumulators::PeriodBounds& period = data.period_bounds.get_cell(period_index);

  if (probe.answer) {
    const ProbeAnswer& answer = *probe.answer;
    const std::int64_t error_ns = subtract_times(answer.time, probe.true_time);
    const std::int64_t bound_ns = measure_bound_ns(answer);
    const double rate_error_ppb = measure_rate_error_ppb(probe);

    checks.answer_count.add_value(1);
    const bool is_covered = answer.earliest <= probe.true_time && probe.true_time <= answer.latest;
    checks.uncovered_count.add_value(!is_covered);
    checks.oversized_count.add_value(bound_ns > score_limits::kMaxBound.count());
    span.within_target_count.add_value(is_within_target(error_ns));
    span.min_error_ns.add_value(error_ns);
    span.max_error_ns.add_value(error_ns);
    host.within_target_count.add_value(is_within_target(error_ns));
    host.bound_within_target_count.add_value(is_within_target(bound_ns));
    period.bound_within_target_count.add_value(is_within_target(bound_ns));
    host.max_error_ns.add_value(std::abs(error_ns));
    proofs.bound_within_100us_count.add_value(bound_ns <= score_limits::kRegulatoryError.count());
    proofs.route_compensated_count.add_value(answer.route_compensated);
    proofs.proved_within_target_count.add_value(is_within_target(bound_ns) && is_covered &&
                                                !answer.route_compensated);
    if (answer.rate_bound_ppb) {
      proofs.rate_bound_ppt.add_value(convert_to_ppt(std::abs(*answer.rate_bound_ppb)));
      host.rate_bound_count.add_value(1);
      if (!(rate_error_ppb <= *answer.rate_bound_ppb)) [[unlikely]] {
        host.rate_uncovered_count.add_value(1);
        data.host_violations.get_cell(host_index_).bound.add_time(probe.scenario_time);
      }
    }
    const auto add_answer = [&](auto& histograms) {
      histograms.error_ns.add_value(std::abs(error_ns));
      histograms.bound_ns.add_value(bound_ns);
      histograms.rate_error_ppt.add_value(convert_to_ppt(rate_error_ppb));
    };
    add_answer(data.sites.get_cell(site_index_));
    add_answer(data.periods.get_cell(period_index));
  } else if (is_recovering_from_crash_) {
    data.restarts.crash_missed_probe_count.add_value(1);
  }

  merge_into(host.probes, checks);
  merge_into(period.probes, checks);
  const accumulators::RecordCell record = check_record(probe);
  merge_into(data.host_records.get_cell(host_index_), record);
  merge_into(data.period_records.get_cell(period_index), record);
  if (has_violation(checks) || record.wide_uncovered_count.value > 0) [[unlikely]] {
    data.host_violations.get_cell(host_index_).bound.add_time(probe.scenario_time);
  }
  if (probe.liar_count >= 1 && probe.liar_count <= score_limits::kMaxLiarCount) {
    merge_into(host.liar_probes, checks);
    check_liars(probe, checks, data.host_violations.get_cell(host_index_));
  }
  merge_into(data.seconds.get_cell(second_index), span);
  merge_into(data.site_periods.get_cell(data.layout.find_site_period(site_index_, period_index)),
             span);
}

void HostScorer::record_unscored_probe(const Probe& probe, Tally& tally) {
  check_sequence(probe, tally);
  if (probe.answer && measure_bound_ns(*probe.answer) > score_limits::kMaxBound.count()) {
    tally.get_data().hosts.get_cell(host_index_).probes.oversized_count.add_value(1);
    tally.get_data().host_violations.get_cell(host_index_).bound.add_time(probe.scenario_time);
  }
}

void HostScorer::check_sequence(const Probe& probe, Tally& tally) {
  if (!probe.answer) {
    return;
  }
  if (probe.answer->time < latest_answer_time_) [[unlikely]] {
    tally.get_data().hosts.get_cell(host_index_).backward_step_count.add_value(1);
    tally.get_data().host_violations.get_cell(host_index_).monotonic.add_time(probe.scenario_time);
  } else {
    latest_answer_time_ = probe.answer->time;
  }
  if (is_resynchronizing_) [[unlikely]] {
    check_resynchronization(probe, tally);
  }
  // The page survives a crash, and repeats its rate until the new daemon publishes.
  if (is_rate_unchecked_ && probe.answer->rate != page_rate_) [[unlikely]] {
    check_resumed_rate(probe, tally);
  }
  page_rate_ = probe.answer->rate;
}

void HostScorer::record_crash() {
  is_recovering_from_crash_ = true;
  is_resynchronizing_ = false;
  is_rate_unchecked_ = false;
}

void HostScorer::record_restart(const ObservedRestart& restart, Tally& tally) {
  accumulators::RestartTotals& totals = tally.get_data().restarts;
  (restart.is_reboot ? totals.reboot_count : totals.crash_count).add_value(1);
  restart_ = restart;
  if (!restart.is_disk_kept) {
    restart_.last_saved.reset();
  }
  is_recovering_from_crash_ = !restart.is_reboot;
  is_resynchronizing_ = true;
  has_answered_since_restart_ = false;
  is_rate_unchecked_ = restart_.last_saved.has_value();
  if (restart.is_reboot) {
    page_rate_.reset();
  }
}

void HostScorer::record_loaded_calibration(const std::optional<ObservedCalibration>& loaded,
                                           Tally& tally) {
  if (!restart_.last_saved) {
    return;
  }
  accumulators::RestartTotals& totals = tally.get_data().restarts;
  totals.calibration_check_count.add_value(1);
  totals.min_baseline_span_ns.add_value(loaded ? loaded->baseline_span.count() : 0);
  if (!loaded || loaded->sequence < restart_.last_saved->sequence) {
    totals.lost_calibration_count.add_value(1);
    tally.get_data()
        .host_violations.get_cell(host_index_)
        .calibration.add_time(restart_.scenario_time);
    totals.first_failing_host_index.add_value(host_index_);
  } else if (loaded->sequence > restart_.last_saved->sequence) {
    // This save became durable before the daemon could report it.
    restart_.last_saved = loaded;
  }
}

void HostScorer::check_resynchronization(const Probe& probe, Tally& tally) {
  accumulators::RestartTotals& totals = tally.get_data().restarts;
  const Duration elapsed = std::max(probe.scenario_time - restart_.scenario_time, Duration{});
  if (!std::exchange(has_answered_since_restart_, true)) {
    totals.resync_ns.add_value(elapsed.count());
    if (restart_.is_reboot) {
      totals.reboot_rate_error_ppt.add_value(convert_to_ppt(measure_rate_error_ppb(probe)));
    }
  }
  is_recovering_from_crash_ = false;
  if (is_within_target(subtract_times(probe.answer->time, probe.true_time))) {
    is_resynchronizing_ = false;
    if (restart_.is_reboot) {
      totals.reboot_to_target_ns.add_value(elapsed.count());
    }
  }
}

// New exchanges may move the rate before the first answer, so equality would be too strict. An
// answer that builds on the saved rate is not much further from the true rate than the saved one.
void HostScorer::check_resumed_rate(const Probe& first_answer, Tally& tally) {
  is_rate_unchecked_ = false;
  const std::optional<Rate>& saved_rate = restart_.last_saved->rate;
  const Duration elapsed =
      std::max(first_answer.scenario_time - restart_.scenario_time, Duration{});
  if (!saved_rate || measure_rate_error_ppb(first_answer) <=
                         std::abs(saved_rate->ppb - first_answer.true_rate.ppb) +
                             kResumedRateTolerancePpb +
                             kResumedRateToleranceGrowthPpbPerSecond * to_seconds(elapsed)) {
    return;
  }
  TallyData& data = tally.get_data();
  data.restarts.unused_rate_count.add_value(1);
  data.restarts.first_failing_host_index.add_value(host_index_);
  data.host_violations.get_cell(host_index_).calibration.add_time(first_answer.scenario_time);
}

}  // namespace curlew
