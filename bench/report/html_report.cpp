#include "bench/report/html_report.h"

#include "bench/score/score_format.h"
#include "bench/score/time_series.h"
#include "common/json.h"
#include "common/number_text.h"

namespace curlew {
namespace {

using Row = std::vector<std::string>;

constexpr const char* kPageTemplate =
#include "page_template.inc"
    ;

constexpr std::string_view kDataPlaceholder = "{{REPORT_DATA}}";

std::string format_quantile(const Quantiles& quantiles, double Quantiles::*quantile,
                            const char* unit_suffix = "") {
  return quantiles.sample_count == 0 ? "-" : format_figure(quantiles.*quantile) + unit_suffix;
}

Json make_table(const Row& headings, const std::vector<Row>& rows) {
  return {{"headings", headings}, {"rows", rows}};
}

std::vector<Row> list_headlines(const Score& score) {
  const ProbeSummary& fleet = score.fleet;
  return {{"Answered within 50 us", format_share(fleet.within_target)},
          {"Error p99.9", format_quantile(fleet.error_us, &Quantiles::p999, " us")},
          {"Bound p99", format_quantile(fleet.bound_us, &Quantiles::p99, " us")},
          {"Rate error p99", format_quantile(fleet.rate_error_ppb, &Quantiles::p99, " ppb")},
          {"Coverage, worst host", format_share(score.worst_host_coverage)}};
}

Json tabulate_sites(const Score& score) {
  std::vector<Row> rows;
  for (const SiteDescription& site : score.run.sites) {
    const ProbeSummary& probes = score.sites[rows.size()];
    rows.push_back({site.name, format_count(site.host_count), format_share(probes.within_target),
                    format_share(probes.availability), format_share(probes.coverage),
                    format_quantile(probes.error_us, &Quantiles::p999),
                    format_quantile(probes.error_us, &Quantiles::max),
                    format_quantile(probes.bound_us, &Quantiles::p99),
                    format_quantile(probes.rate_error_ppb, &Quantiles::p99)});
  }
  return make_table({"Site", "Hosts", "Within 50 us", "Answered", "Coverage", "Error p99.9, us",
                     "Largest error, us", "Bound p99, us", "Rate error p99, ppb"},
                    rows);
}

Json tabulate_worst_hosts(const Score& score) {
  std::vector<Row> rows;
  for (const HostSummary& host : score.worst_hosts) {
    const SiteDescription& site = score.run.sites[find_site_index(score.run, host.host_index)];
    rows.push_back({std::to_string(host.host_index), site.name, format_share(host.within_target),
                    format_share(host.availability), format_share(host.coverage),
                    format_share(host.rate_coverage),
                    host.max_error_us ? format_figure(*host.max_error_us) : "-",
                    format_count(host.backward_step_count)});
  }
  return make_table({"Host", "Site", "Within 50 us", "Answered", "Coverage", "Rate coverage",
                     "Largest error, us", "Backward steps"},
                    rows);
}

Json tabulate_servers(const Score& score) {
  std::vector<Row> rows;
  for (const ServerDescription& server : score.run.servers) {
    const QueueSummary& queue = score.server_queues[rows.size()];
    rows.push_back({server.name, format_count(queue.request_count),
                    format_figure(queue.quiet_mean_wait_us), format_figure(queue.peak_mean_wait_us),
                    format_figure(queue.max_wait_us),
                    queue.swell ? format_figure(*queue.swell) + "x" : "-"});
  }
  return make_table({"Server", "Requests", "Quiet mean wait, us", "Peak mean wait, us",
                     "Longest wait, us", "Swell of wait plus service"},
                    rows);
}

Json convert_run(const ScoredRun& scored_run) {
  const Score& score = scored_run.score;
  Json run{{"id", score.storage.run_id},
           {"scenario", score.run.scenario_name},
           {"scenario_text", score.run.scenario_text},
           {"mode", score.run.mode},
           {"estimator", score.run.estimator},
           {"settings", format_run_settings(score.run)},
           {"verdict", get_verdict_name(score.verdict)},
           {"defects", list_run_defects(score)},
           {"headlines", list_headlines(score)},
           {"figures", tabulate_figures({&score, 1})},
           {"sites", tabulate_sites(score)},
           {"hosts", tabulate_worst_hosts(score)},
           {"servers", tabulate_servers(score)},
           {"faults", Json::array()}};
  for (const PromiseVerdict& promise : score.promises) {
    run["promises"].push_back({{"name", promise.name},
                               {"status", format_status_label(promise.status)},
                               {"evidence", promise.evidence}});
  }
  for (const FaultDescription& fault : score.run.faults) {
    run["faults"].push_back({{"kind", fault.kind},
                             {"details", fault.details},
                             {"start_s", to_seconds(fault.start_time)},
                             {"end_s", to_seconds(std::min(fault.end_time, score.run.duration))}});
  }
  for (const SeriesColumn& column : compute_time_series(score.run, scored_run.tally)) {
    run["series"][column.name] = column.values;
  }
  return run;
}

/// Without a "<", no text can close the script element or open a comment in it.
std::string serialize_for_script(const Json& data) {
  std::string text;
  for (const char character : format_json(data)) {
    text += character == '<' ? "\\u003c" : std::string_view(&character, 1);
  }
  return text;
}

}  // namespace

std::string format_html_report(std::span<const ScoredRun> runs) {
  Json data{{"figures", tabulate_figures(list_scores(runs))}};
  for (const ScoredRun& run : runs) {
    data["runs"].push_back(convert_run(run));
  }
  std::string page = kPageTemplate;
  return page.replace(page.find(kDataPlaceholder), kDataPlaceholder.size(),
                      serialize_for_script(data));
}

}  // namespace curlew
