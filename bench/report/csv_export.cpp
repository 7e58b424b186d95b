#include "bench/report/csv_export.h"

#include <fmt/core.h>

#include "bench/score/time_series.h"
#include "common/csv.h"

namespace curlew {
namespace {

std::string format_number(std::optional<double> value) {
  return value ? fmt::format("{}", *value) : "";
}

/// Prefixes an apostrophe to text that a spreadsheet would evaluate as a formula.
std::string format_text_field(const std::string& text) {
  const bool is_formula = text.find_first_of("=+-@\t\r") == 0;
  std::string field;
  append_csv_field(field, fmt::format("{}{}", is_formula ? "'" : "", text));
  return field;
}

}  // namespace

std::string format_series_csv(const ScoredRun& run) {
  const std::vector<SeriesColumn> columns = compute_time_series(run.score.run, run.tally);
  std::string text;
  const auto append_row = [&](const auto& get_field) {
    for (const SeriesColumn& column : columns) {
      append_csv_field(text, get_field(column));
      text += &column == &columns.back() ? '\n' : ',';
    }
  };
  append_row([](const SeriesColumn& column) { return column.name; });
  for (std::size_t index = 0; index < columns.front().values.size(); ++index) {
    append_row([index](const SeriesColumn& column) { return format_number(column.values[index]); });
  }
  return text;
}

std::string format_hosts_csv(const ScoredRun& run) {
  const RunDescription& description = run.score.run;
  std::string text =
      "host,site,within_target,availability,coverage,rate_coverage,max_error_us,"
      "backward_step_count,recorded_within_target,wide_coverage,refined_within_target,refined_"
      "coverage\n";
  for (const HostSummary& host : summarize_hosts(run.tally)) {
    const SiteDescription& site = description.sites[find_site_index(description, host.host_index)];
    text += fmt::format(
        "{},{},{},{},{},{},{},{},{},{},{},{}\n", host.host_index, format_text_field(site.name),
        format_number(host.within_target), format_number(host.availability),
        format_number(host.coverage), format_number(host.rate_coverage),
        format_number(host.max_error_us), host.backward_step_count,
        format_number(host.recorded_within_target), format_number(host.wide_coverage),
        format_number(host.refined_within_target), format_number(host.refined_coverage));
  }
  return text;
}

}  // namespace curlew
