#include "bench/score/time_series.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "bench/score/statistics.h"

namespace curlew {
namespace {

using accumulators::kNanosecondsPerMicrosecond;
using Figure = std::optional<double>;
using SeriesRow = std::vector<std::pair<std::string, Figure>>;

Figure keep_figure_if(bool is_observed, double value) {
  return is_observed ? Figure{value} : std::nullopt;
}

void append_quantiles(std::string_view name, const Quantiles& quantiles, SeriesRow& row) {
  for (const auto& [suffix, value] :
       {std::pair{"p50", quantiles.p50}, {"p99", quantiles.p99}, {"max", quantiles.max}}) {
    row.emplace_back(fmt::format("{}.{}", name, suffix),
                     keep_figure_if(quantiles.sample_count > 0, value));
  }
}

void append_fleet_figures(const TallyData& data, std::size_t period_index, SeriesRow& row) {
  const std::size_t period_seconds = data.layout.grid.get_period_seconds();
  const auto span = merge_cells(data.seconds, period_index * period_seconds, period_seconds);
  const TallyData::PeriodHistograms& answers = data.periods.read_cell(period_index);
  row.emplace_back("probe_count", span.probe_count.value);
  row.emplace_back("within_target", compute_ratio(span.within_target_count, span.probe_count));
  row.emplace_back("availability",
                   compute_ratio({answers.error_ns.count_values()}, span.probe_count));
  append_quantiles("error_us", compute_quantiles(answers.error_ns, kNanosecondsPerMicrosecond),
                   row);
  append_quantiles("bound_us", compute_quantiles(answers.bound_ns, kNanosecondsPerMicrosecond),
                   row);
  append_quantiles("rate_error_ppb",
                   compute_quantiles(answers.rate_error_ppt, accumulators::kPptPerPpb), row);
}

void append_site_figures(std::string_view name, const accumulators::SpanCell& span,
                         SeriesRow& row) {
  const double max_error_ns = std::max(static_cast<double>(span.max_error_ns.value),
                                       -static_cast<double>(span.min_error_ns.value));
  row.emplace_back(fmt::format("site.{}.within_target", name),
                   compute_ratio(span.within_target_count, span.probe_count));
  row.emplace_back(fmt::format("site.{}.max_error_us", name),
                   keep_figure_if(max_error_ns >= 0, max_error_ns / kNanosecondsPerMicrosecond));
}

void append_server_figures(std::string_view name, const accumulators::QueueCell& queue,
                           SeriesRow& row) {
  row.emplace_back(fmt::format("server.{}.mean_wait_us", name), compute_mean_wait_us(queue));
  row.emplace_back(fmt::format("server.{}.max_wait_us", name),
                   convert_to_microseconds(queue.max_wait_ns));
}

void append_bound_figures(const accumulators::PeriodBounds& bounds, SeriesRow& row) {
  row.emplace_back("coverage", compute_coverage(bounds.probes));
  row.emplace_back("bound_within_target",
                   compute_ratio(bounds.bound_within_target_count, bounds.probes.request_count));
}

SeriesRow compute_row(const RunDescription& run, const TallyData& data, std::size_t period_index) {
  const TallyLayout& layout = data.layout;
  const std::chrono::duration<double> start_time =
      run.warmup + std::chrono::seconds(period_index * layout.grid.get_period_seconds());
  SeriesRow row{{"time_s", start_time.count()}};
  append_fleet_figures(data, period_index, row);
  for (std::size_t index = 0; index < run.sites.size(); ++index) {
    append_site_figures(run.sites[index].name,
                        data.site_periods.read_cell(layout.find_site_period(index, period_index)),
                        row);
  }
  for (std::size_t index = 0; index < run.servers.size(); ++index) {
    append_server_figures(
        run.servers[index].name,
        data.server_periods.read_cell(layout.find_server_period(index, period_index)), row);
  }
  append_bound_figures(data.period_bounds.read_cell(period_index), row);
  const accumulators::RecordCell& records = data.period_records.read_cell(period_index);
  row.emplace_back("recorded_within_target",
                   compute_ratio(records.within_target_count, records.probe_count));
  row.emplace_back("wide_coverage", compute_coverage(records));
  return row;
}

}  // namespace

std::vector<SeriesColumn> compute_time_series(const RunDescription& run, const Tally& tally) {
  const TallyData& data = tally.get_data();
  std::vector<SeriesColumn> columns;
  for (std::size_t period_index = 0; period_index < data.layout.grid.get_period_count();
       ++period_index) {
    SeriesRow row = compute_row(run, data, period_index);
    columns.resize(row.size());
    for (std::size_t column_index = 0; column_index < row.size(); ++column_index) {
      columns[column_index].name = std::move(row[column_index].first);
      columns[column_index].values.push_back(row[column_index].second);
    }
  }
  return columns;
}

}  // namespace curlew
