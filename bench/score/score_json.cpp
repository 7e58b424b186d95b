
#include "bench/score/bound_terms_json.h"
#include "bench/score/score_format.h"
#include "common/json.h"
#include "common/time_text.h"

namespace curlew {
namespace {

Json convert_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

Json convert_quantiles(const Quantiles& quantiles) {
  const auto convert = [&](double value) {
    return quantiles.sample_count > 0 ? Json(value) : Json();
  };
  return {{"p50", convert(quantiles.p50)},
          {"p99", convert(quantiles.p99)},
          {"p999", convert(quantiles.p999)},
          {"max", convert(quantiles.max)}};
}

Json convert_probes(const ProbeSummary& probes) {
  return {{"probe_count", probes.probe_count},
          {"within_target", probes.within_target},
          {"recorded_within_target", probes.recorded_within_target},
          {"bound_within_target", probes.bound_within_target},
          {"bound_within_100us", probes.bound_within_100us},
          {"proved_within_target", probes.proved_within_target},
          {"refined_within_target", probes.refined_within_target},
          {"route_compensated_share", probes.route_compensated_share},
          {"availability", probes.availability},
          {"coverage", probes.coverage},
          {"rate_coverage", probes.rate_coverage},
          {"wide_interval_count", probes.wide_interval_count},
          {"wide_coverage", probes.wide_coverage},
          {"refined_interval_count", probes.refined_interval_count},
          {"refined_coverage", probes.refined_coverage},
          {"error_us", convert_quantiles(probes.error_us)},
          {"bound_us", convert_quantiles(probes.bound_us)},
          {"rate_error_ppb", convert_quantiles(probes.rate_error_ppb)},
          {"rate_bound_ppb", convert_quantiles(probes.rate_bound_ppb)}};
}

Json convert_restarts(const RestartSummary& restarts) {
  return {{"crash_count", restarts.crash_count},
          {"reboot_count", restarts.reboot_count},
          {"unanswered_restart_count", restarts.unanswered_restart_count},
          {"inaccurate_reboot_count", restarts.inaccurate_reboot_count},
          {"crash_missed_probe_count", restarts.crash_missed_probe_count},
          {"calibration_check_count", restarts.calibration_check_count},
          {"lost_calibration_count", restarts.lost_calibration_count},
          {"unused_rate_count", restarts.unused_rate_count},
          {"reboot_to_target_s", convert_quantiles(restarts.reboot_to_target_s)},
          {"reboot_rate_error_ppb", convert_quantiles(restarts.reboot_rate_error_ppb)},
          {"min_baseline_span_s", restarts.min_baseline_span_s}};
}

Json convert_sites(const Score& score) {
  Json sites = Json::array();
  for (const SiteDescription& description : score.run.sites) {
    Json site{{"name", description.name}, {"host_count", description.host_count}};
    site.update(convert_probes(score.sites[sites.size()]));
    sites.push_back(std::move(site));
  }
  return sites;
}

Json convert_server_queues(const Score& score) {
  Json queues = Json::array();
  for (const ServerDescription& server : score.run.servers) {
    const QueueSummary& queue = score.server_queues[queues.size()];
    queues.push_back({{"name", server.name},
                      {"request_count", queue.request_count},
                      {"quiet_mean_wait_us", queue.quiet_mean_wait_us},
                      {"peak_mean_wait_us", queue.peak_mean_wait_us},
                      {"max_wait_us", queue.max_wait_us},
                      {"swell", queue.swell}});
  }
  return queues;
}

Json convert_worst_hosts(const Score& score) {
  Json hosts = Json::array();
  for (const HostSummary& host : score.worst_hosts) {
    hosts.push_back({{"host", host.host_index},
                     {"site", score.run.sites[find_site_index(score.run, host.host_index)].name},
                     {"within_target", host.within_target},
                     {"recorded_within_target", host.recorded_within_target},
                     {"availability", host.availability},
                     {"coverage", host.coverage},
                     {"rate_coverage", host.rate_coverage},
                     {"wide_coverage", host.wide_coverage},
                     {"refined_within_target", host.refined_within_target},
                     {"refined_coverage", host.refined_coverage},
                     {"max_error_us", host.max_error_us},
                     {"backward_step_count", host.backward_step_count},
                     {"broken_promises", host.broken_promises}});
  }
  return hosts;
}

Json convert_promises(const Score& score, const auto& get_text) {
  Json promises = Json::object();
  for (const PromiseVerdict& promise : score.promises) {
    promises[std::string(promise.name)] = get_text(promise);
  }
  return promises;
}

Json convert_score(const Score& score) {
  Json object{
      {"run_id", score.storage.run_id},
      {"start_time", format_time(score.storage.start_time)},
      {"scenario", score.run.scenario_name},
      {"mode", score.run.mode},
      {"estimator", score.run.estimator},
      {"seed", score.run.seed},
      {"host_count", count_hosts(score.run)},
      {"shard_count", list_shards(score.run).size()},
      {"duration_s", convert_seconds(score.run.duration)},
      {"warmup_s", convert_seconds(score.run.warmup)},
      {"verdict", get_verdict_name(score.verdict)},
      {"goal_met", is_goal_met(score)},
      {"promises", convert_promises(
                       score, [](const auto& promise) { return get_status_name(promise.status); })},
      {"promise_evidence",
       convert_promises(score, [](const auto& promise) { return promise.evidence; })},
      {"complete", is_complete(score.storage)},
      {"missing", score.storage.missing},
      {"lost_batches", score.storage.lost_batches},
      {"invalid_reasons", score.invalid_reasons}};
  object.update(convert_probes(score.fleet));
  object.update(Json{{"worst_host_within_target", score.worst_host_within_target},
                     {"worst_minute_within_target", score.worst_minute_within_target},
                     {"worst_host_coverage", score.worst_host_coverage},
                     {"worst_host_rate_coverage", score.worst_host_rate_coverage},
                     {"worst_host_wide_coverage", score.worst_host_wide_coverage},
                     {"worst_host_refined_coverage", score.worst_host_refined_coverage},
                     {"bound_terms_us", convert_bound_terms(score.bound_terms_us)},
                     {"fleet_spread_us", convert_quantiles(score.fleet_spread_us)},
                     {"backward_step_count", score.backward_step_count},
                     {"oversized_bound_count", score.oversized_bound_count},
                     {"checked_stamp_count", score.checked_stamp_count},
                     {"worst_host_stamp_coverage", score.worst_host_stamp_coverage},
                     {"resync_s", convert_quantiles(score.resync_s)},
                     {"restarts", convert_restarts(score.restarts)},
                     {"requests_per_path_second", score.requests_per_path_second},
                     {"request_count", score.request_count},
                     {"exchange_count", score.exchange_count},
                     {"batch_count", score.storage.batch_count},
                     {"wall_time_s", convert_seconds(score.storage.wall_time)},
                     {"server_queue_swell", score.server_queue_swell},
                     {"server_queues", convert_server_queues(score)},
                     {"sites", convert_sites(score)},
                     {"worst_hosts", convert_worst_hosts(score)},
                     {"alarms", score.alarms},
                     {"metrics", score.metrics}});
  return object;
}

}  // namespace

std::string format_score_json(const Score& score) {
  return format_json(convert_score(score), JsonLayout::kIndented);
}

std::string format_score_list_json(std::span<const Score> scores) {
  Json list = Json::array();
  for (const Score& score : scores) {
    list.push_back(convert_score(score));
  }
  return format_json(list, JsonLayout::kIndented);
}

}  // namespace curlew
