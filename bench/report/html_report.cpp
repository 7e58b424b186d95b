#include "bench/report/html_report.h"

#include <algorithm>

#include "bench/score/figures.h"
#include "bench/score/score_format.h"
#include "bench/score/time_series.h"
#include "common/json.h"
#include "common/number_text.h"
#include "common/text.h"

namespace curlew {
namespace {

using Row = std::vector<std::string>;

constexpr const char* kPageTemplate =
#include "page_template.inc"
    ;

constexpr std::string_view kDataPlaceholder = "{{REPORT_DATA}}";

std::string format_quantile(const Quantiles& quantiles, double Quantiles::*quantile) {
  return quantiles.sample_count == 0 ? "-" : format_figure(quantiles.*quantile);
}

Json make_table(const Row& headings, const std::vector<Row>& rows) {
  return {{"headings", headings}, {"rows", rows}};
}

Json convert_figures(const Score& score) {
  Json figures = Json::array();
  for (const auto& [label, value, definition] : list_figures(score)) {
    if (value.text == kNoFigure) {
      continue;
    }
    Json figure{{"label", label},
                {"definition", definition},
                {"text", value.text},
                {"number", value.number},
                {"is_share", value.is_share}};
    if (const auto& quantiles = value.quantiles) {
      for (const double number :
           {quantiles->p50, quantiles->p99, quantiles->p999, quantiles->max}) {
        figure["quantiles"].push_back({{"text", format_figure(number)}, {"number", number}});
      }
    }
    figures.push_back(std::move(figure));
  }
  return figures;
}

Json convert_scenario_time(std::optional<Duration> time) {
  return time ? Json(to_seconds(*time)) : Json();
}

Json tabulate_sites(const Score& score) {
  std::vector<Row> rows;
  for (const SiteDescription& site : score.run.sites) {
    const ProbeSummary& probes = score.sites[rows.size()];
    rows.push_back(
        {site.name, format_count(site.host_count), format_share(probes.within_target),
         format_share(probes.recorded_within_target), format_share(probes.bound_within_target),
         format_share(probes.refined_within_target), format_share(probes.availability),
         format_share(probes.coverage), format_quantile(probes.error_us, &Quantiles::p999),
         format_quantile(probes.error_us, &Quantiles::max),
         format_quantile(probes.bound_us, &Quantiles::p99),
         format_quantile(probes.rate_error_ppb, &Quantiles::p99)});
  }
  return make_table({"Site", "Hosts", "Within 50 us", "Recorded within 50 us", "Bound within 50 us",
                     "Refined within 50 us", "Answered", "Coverage", "Error p99.9, us",
                     "Largest error, us", "Bound p99, us", "Rate error p99, ppb"},
                    rows);
}

Json convert_hosts(const RunDescription& run, std::span<const HostSummary> hosts) {
  Json list = Json::array();
  for (const HostSummary& host : hosts) {
    const Row cells{std::to_string(host.host_index),
                    run.sites[find_site_index(run, host.host_index)].name,
                    format_share(host.within_target),
                    format_share(host.availability),
                    format_share(host.coverage),
                    format_share(host.rate_coverage),
                    format_share(host.wide_coverage),
                    host.max_error_us ? format_figure(*host.max_error_us) : "-",
                    format_count(host.backward_step_count)};
    list.push_back({{"cells", cells},
                    {"broken_promises", host.broken_promises},
                    {"first_violation_s", convert_scenario_time(host.first_violation_time)}});
  }
  return {{"headings", Row{"Host", "Site", "Within 50 us", "Answered", "Coverage", "Rate coverage",
                           "Wide coverage", "Largest error, us", "Backward steps"}},
          {"hosts", list}};
}

/// Returns every host that broke a promise, in the order of their first violations.
std::vector<HostSummary> list_failing_hosts(const Tally& tally) {
  std::vector<HostSummary> hosts = summarize_hosts(tally);
  std::erase_if(hosts, [](const HostSummary& host) { return host.broken_promises.empty(); });
  std::ranges::stable_sort(hosts, {}, &HostSummary::first_violation_time);
  return hosts;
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
  return make_table({"Server", "Requests after the warmup", "Quiet mean wait, us",
                     "Peak mean wait, us", "Longest wait, us", "Swell of wait plus service"},
                    rows);
}

Json list_bound_terms(const Score& score) {
  Json terms = Json::array();
  for (std::size_t index = 0; score.bound_terms_us && index < kBoundTermCount; ++index) {
    const double size_us = score.bound_terms_us->at(index);
    terms.push_back({{"label", kBoundTermDescriptions.at(index).label},
                     {"definition", kBoundTermDescriptions.at(index).definition},
                     {"size_us", size_us},
                     {"text", format_figure(size_us)}});
  }
  return terms;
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
           {"goal", {{"status", get_goal_label(score)}, {"text", describe_goal(score)}}},
           {"bound_terms", list_bound_terms(score)},
           {"defects", list_run_defects(score)},
           {"figures", convert_figures(score)},
           {"sites", tabulate_sites(score)},
           {"worst_hosts", convert_hosts(score.run, score.worst_hosts)},
           {"failing_hosts", convert_hosts(score.run, list_failing_hosts(scored_run.tally))},
           {"servers", tabulate_servers(score)},
           {"faults", Json::array()}};
  for (const PromiseVerdict& promise : score.promises) {
    run["promises"].push_back({{"name", promise.name},
                               {"status", format_status_label(promise.status)},
                               {"evidence", promise.evidence},
                               {"start_s", convert_scenario_time(promise.first_violation_time)},
                               {"end_s", convert_scenario_time(promise.last_violation_time)}});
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

Result<> check_report_extension(const std::filesystem::path& path) {
  const std::string extension = to_lower_case(path.extension().string());
  // The suffix of "release-0.6" is no format.
  if (extension.find_first_not_of(".0123456789") == std::string::npos || extension == ".html" ||
      extension == ".htm") {
    return {};
  }
  return make_input_error(
      "the report is uncompressed HTML, but {} ends in {}; use .html, and print that page for a "
      "PDF, "
      "or use `results export` for CSV and `results show --json` for JSON",
      path.string(), extension);
}

std::string format_html_report(std::span<const ScoredRun> runs) {
  Json data;
  for (const ScoredRun& run : runs) {
    data["runs"].push_back(convert_run(run));
  }
  std::string page = kPageTemplate;
  return page.replace(page.find(kDataPlaceholder), kDataPlaceholder.size(),
                      serialize_for_script(data));
}

}  // namespace curlew
