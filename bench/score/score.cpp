#include "bench/score/score.h"

#include <algorithm>
#include <tuple>

#include "bench/score/promises.h"
#include "bench/score/queue_summary.h"
#include "bench/score/score_limits.h"
#include "bench/score/statistics.h"

namespace curlew {
namespace {

using accumulators::HostCell;
using accumulators::kNanosecondsPerMicrosecond;
using accumulators::kNanosecondsPerSecond;
using accumulators::kPptPerPpb;

constexpr std::size_t kWorstHostCount = 10;
constexpr std::size_t kSecondsPerMinute = 60;

void keep_lower_share(Share& lowest, Share candidate) {
  if (candidate && (!lowest || *candidate < *lowest)) {
    lowest = candidate;
  }
}

ProbeSummary summarize_probes(const HostCell& hosts, const TallyData::SiteHistograms& histograms,
                              const accumulators::ProofCell& proofs,
                              const accumulators::RecordCell& records,
                              const accumulators::RefinementCell& refinements) {
  const accumulators::Sum probe_count = hosts.probes.request_count;
  return {
      .probe_count = probe_count.value,
      .within_target = compute_ratio(hosts.within_target_count, probe_count),
      .recorded_within_target = compute_ratio(records.within_target_count, records.probe_count),
      .bound_within_target = compute_ratio(hosts.bound_within_target_count, probe_count),
      .bound_within_100us = compute_ratio(proofs.bound_within_100us_count, proofs.probe_count),
      .proved_within_target = compute_ratio(proofs.proved_within_target_count, proofs.probe_count),
      .refined_within_target =
          compute_ratio(refinements.within_target_count, refinements.probe_count),
      .route_compensated_share = compute_ratio(proofs.route_compensated_count, proofs.probe_count),
      .availability = compute_ratio(hosts.probes.answer_count, probe_count),
      .coverage = compute_coverage(hosts.probes),
      .rate_coverage = compute_coverage(hosts.rate_uncovered_count, hosts.rate_bound_count),
      .wide_interval_count = records.wide_interval_count.value,
      .wide_coverage = compute_coverage(records),
      .refined_interval_count = refinements.interval_count.value,
      .refined_coverage = compute_coverage(refinements.uncovered_count, refinements.interval_count),
      .error_us = compute_quantiles(histograms.error_ns, kNanosecondsPerMicrosecond),
      .bound_us = compute_quantiles(histograms.bound_ns, kNanosecondsPerMicrosecond),
      .rate_error_ppb = compute_quantiles(histograms.rate_error_ppt, kPptPerPpb),
      .rate_bound_ppb = compute_quantiles(proofs.rate_bound_ppt, kPptPerPpb)};
}

void summarize_fleet_and_sites(const TallyData& data, Score& score) {
  const HostCell fleet = merge_all_cells(data.hosts);
  score.fleet =
      summarize_probes(fleet, merge_all_cells(data.sites), merge_all_cells(data.site_proofs),
                       merge_all_cells(data.host_records), merge_all_cells(data.host_refinements));
  score.backward_step_count = fleet.backward_step_count.value;
  score.oversized_bound_count = fleet.probes.oversized_count.value;
  score.checked_stamp_count = fleet.stamps.answer_count.value;

  std::size_t first_host_index = 0;
  for (const SiteDescription& site : score.run.sites) {
    score.sites.push_back(summarize_probes(
        merge_cells(data.hosts, first_host_index, site.host_count),
        data.sites.read_cell(score.sites.size()), data.site_proofs.read_cell(score.sites.size()),
        merge_cells(data.host_records, first_host_index, site.host_count),
        merge_cells(data.host_refinements, first_host_index, site.host_count)));
    first_host_index += site.host_count;
  }
}

void find_worst_hosts(const Tally& tally, Score& score) {
  std::vector<HostSummary> hosts = summarize_hosts(tally);
  for (const HostSummary& host : hosts) {
    keep_lower_share(score.worst_host_within_target, host.within_target);
    keep_lower_share(score.worst_host_coverage, host.coverage);
    keep_lower_share(score.worst_host_rate_coverage, host.rate_coverage);
    keep_lower_share(score.worst_host_wide_coverage, host.wide_coverage);
    keep_lower_share(score.worst_host_refined_coverage, host.refined_coverage);
  }
  for (const HostCell& host : tally.get_data().hosts.get_stored_cells()) {
    keep_lower_share(score.worst_host_stamp_coverage, compute_coverage(host.stamps));
  }
  // Broken promises rank before missed targets.
  std::ranges::sort(hosts, {}, [](const HostSummary& host) {
    return std::tuple(host.backward_step_count == 0, host.broken_promises.empty(),
                      host.coverage.value_or(1), host.within_target, -host.max_error_us.value_or(0),
                      host.host_index);
  });
  const std::array cited_hosts{
      std::ranges::max_element(hosts, {}, &HostSummary::max_error_us),
      std::ranges::find(hosts, score.worst_host_within_target, &HostSummary::within_target),
      std::ranges::find(hosts, score.worst_host_coverage, &HostSummary::coverage),
      std::ranges::find(hosts, score.worst_host_rate_coverage, &HostSummary::rate_coverage),
      std::ranges::find(hosts, score.worst_host_wide_coverage, &HostSummary::wide_coverage),
      std::ranges::find(hosts, score.worst_host_refined_coverage, &HostSummary::refined_coverage),
      std::ranges::find(hosts, score.worst_host_stamp_coverage, [&](const HostSummary& host) {
        return compute_coverage(tally.get_data().hosts.read_cell(host.host_index).stamps);
      })};
  for (auto host = hosts.begin(); host != hosts.end(); ++host) {
    if (score.worst_hosts.size() < kWorstHostCount || std::ranges::count(cited_hosts, host) > 0) {
      score.worst_hosts.push_back(*host);
    }
  }
}

void summarize_seconds(const TallyData& data, Score& score) {
  accumulators::Histogram<accumulators::kScorePrecisionBits> spreads;
  for (const accumulators::SpanCell& second : data.seconds.get_stored_cells()) {
    if (const auto spread_ns = compute_spread_ns(second)) {
      spreads.add_value(*spread_ns);
    }
  }
  score.fleet_spread_us = compute_quantiles(spreads, kNanosecondsPerMicrosecond);

  for (std::size_t index = 0; index < data.seconds.get_index_limit(); index += kSecondsPerMinute) {
    const accumulators::SpanCell minute = merge_cells(data.seconds, index, kSecondsPerMinute);
    keep_lower_share(score.worst_minute_within_target,
                     compute_ratio(minute.within_target_count, minute.probe_count));
  }
}

RestartSummary summarize_restarts(const accumulators::RestartTotals& totals) {
  RestartSummary summary{
      .crash_count = totals.crash_count.value,
      .reboot_count = totals.reboot_count.value,
      .unanswered_restart_count =
          totals.crash_count.value + totals.reboot_count.value - totals.resync_ns.count_values(),
      .inaccurate_reboot_count =
          totals.reboot_count.value - totals.reboot_to_target_ns.count_values(),
      .crash_missed_probe_count = totals.crash_missed_probe_count.value,
      .calibration_check_count = totals.calibration_check_count.value,
      .lost_calibration_count = totals.lost_calibration_count.value,
      .unused_rate_count = totals.unused_rate_count.value,
      .reboot_to_target_s = compute_quantiles(totals.reboot_to_target_ns, kNanosecondsPerSecond),
      .reboot_rate_error_ppb = compute_quantiles(totals.reboot_rate_error_ppt, kPptPerPpb)};
  if (summary.calibration_check_count > 0) {
    summary.min_baseline_span_s =
        static_cast<double>(totals.min_baseline_span_ns.value) / kNanosecondsPerSecond;
  }
  return summary;
}

void summarize_traffic(const TallyData& data, Score& score) {
  constexpr double kSecondsPerMillisecond = 1e-3;
  score.request_count = data.traffic.request_count.value;
  score.exchange_count = data.traffic.exchange_count.value;
  score.requests_per_path_second = compute_ratio(
      data.traffic.request_count, data.traffic.path_milliseconds, kSecondsPerMillisecond);
  for (const ServerDescription& server : score.run.servers) {
    score.server_queues.push_back(
        summarize_queue(data, score.server_queues.size(), server.service_time));
    score.server_queue_swell = std::max(score.server_queue_swell, score.server_queues.back().swell);
  }
}

void copy_named_values(const auto& source, std::map<std::string, std::int64_t>& target) {
  for (const auto& [name, scalar] : source) {
    target[name] = scalar.value;
  }
}

RunVerdict decide_verdict(const Score& score) {
  if (std::ranges::count(score.promises, PromiseStatus::kBroken, &PromiseVerdict::status) > 0) {
    return RunVerdict::kFailed;
  }
  if (!is_complete(score.storage)) {
    return RunVerdict::kIncomplete;
  }
  if (!score.invalid_reasons.empty()) {
    return RunVerdict::kInvalid;
  }
  return score.fleet.availability > 0 ? RunVerdict::kPassed : RunVerdict::kInconclusive;
}

}  // namespace

std::vector<Score> list_scores(std::span<const ScoredRun> runs) {
  std::vector<Score> scores(runs.size());
  std::ranges::transform(runs, scores.begin(), &ScoredRun::score);
  return scores;
}

bool is_complete(const StorageSummary& storage) {
  return storage.missing.empty() && storage.lost_batches.empty();
}

std::vector<HostSummary> summarize_hosts(const Tally& tally) {
  const TallyData& data = tally.get_data();
  std::vector<HostSummary> hosts;
  for (std::uint32_t host_index = 0; host_index < data.layout.host_count; ++host_index) {
    const HostCell& host = data.hosts.read_cell(host_index);
    if (const ProbeSummary probes =
            summarize_probes(host, {}, {}, data.host_records.read_cell(host_index),
                             data.host_refinements.read_cell(host_index));
        probes.probe_count > 0) {
      hosts.push_back({.host_index = host_index,
                       .within_target = probes.within_target,
                       .availability = probes.availability,
                       .coverage = probes.coverage,
                       .rate_coverage = probes.rate_coverage,
                       .recorded_within_target = probes.recorded_within_target,
                       .wide_coverage = probes.wide_coverage,
                       .refined_within_target = probes.refined_within_target,
                       .refined_coverage = probes.refined_coverage,
                       .max_error_us = convert_to_microseconds(host.max_error_ns),
                       .backward_step_count = host.backward_step_count.value});
      accumulators::TimeRange times;
      for (const BrokenPromise& promise : list_broken_promises(data, host_index)) {
        hosts.back().broken_promises.push_back(promise.name);
        merge_into(times, promise.times);
      }
      if (!times.is_empty()) {
        hosts.back().first_violation_time = Duration{times.first_ns.value};
      }
    }
  }
  return hosts;
}

Score compute_score(const RunDescription& run, const Tally& tally, const StorageSummary& storage) {
  const TallyData& data = tally.get_data();
  Score score{.run = run, .storage = storage};
  summarize_fleet_and_sites(data, score);
  find_worst_hosts(tally, score);
  summarize_seconds(data, score);
  summarize_traffic(data, score);
  score.resync_s = compute_quantiles(data.restarts.resync_ns, kNanosecondsPerSecond);
  score.restarts = summarize_restarts(data.restarts);
  copy_named_values(data.alarms, score.alarms);
  copy_named_values(data.sum_metrics, score.metrics);
  copy_named_values(data.max_metrics, score.metrics);
  copy_named_values(data.min_metrics, score.metrics);
  score.bound_terms_us = extract_bound_terms(score.metrics);
  for (const auto& [reason, report_count] : data.invalid_reasons) {
    score.invalid_reasons.push_back(reason);
  }
  score.promises = evaluate_promises(data, storage);
  score.verdict = decide_verdict(score);
  return score;
}

std::optional<bool> is_goal_met(const Score& score) {
  if (!is_complete(score.storage) || !score.invalid_reasons.empty()) {
    return std::nullopt;
  }
  if (score.verdict == RunVerdict::kFailed) {
    return false;
  }
  const ProbeSummary& probes = score.fleet;
  if (probes.proved_within_target) {
    return *probes.proved_within_target >= score_limits::kGoalShare;
  }
  // A tally of version 1 has only this upper limit of the proved share.
  if (probes.bound_within_target.value_or(1) < score_limits::kGoalShare) {
    return false;
  }
  return std::nullopt;
}

int get_exit_code(const Score& score) { return score.verdict == RunVerdict::kPassed ? 0 : 1; }

std::string_view get_status_name(PromiseStatus status) {
  constexpr std::array kNames{"held", "broken", "not_exercised"};
  return kNames.at(static_cast<std::size_t>(status));
}

std::string_view get_verdict_name(RunVerdict verdict) {
  constexpr std::array kNames{"passed", "failed", "incomplete", "invalid", "inconclusive"};
  return kNames.at(static_cast<std::size_t>(verdict));
}

}  // namespace curlew
