#include "audit/audit_timeline.h"

#include <fmt/format.h>
#include <kainjow/mustache.hpp>

#include <array>
#include <numeric>

#include "common/number_text.h"
#include "common/time_text.h"

namespace curlew {

namespace {

constexpr std::string_view kTimelineStyle = R"(
.timeline { print-color-adjust: exact; -webkit-print-color-adjust: exact; }
.timeline > div { display: grid; grid-template-columns: 28em minmax(0, 1fr); gap: 0 1em; padding: 0.2em 0;
                  align-items: center; break-inside: avoid; overflow-wrap: anywhere; }
.track { position: relative; height: 1.1em; background: #eee; }
.track > * { position: absolute; bottom: 0; }
.track i { height: 100%; min-width: 2px; background: #35618f; }
.track i.failed { background: #9c1010; }
.track.chart { height: 5em; }
.track.chart i { min-width: 0; min-height: 1px; }
.track.axis { height: 1.4em; background: none; }
.axis span { padding-left: 0.2em; border-left: 1px solid; font-size: 0.85em; white-space: nowrap; }
@media screen and (max-width: 75rem) { .timeline > div { grid-template-columns: minmax(0, 1fr); } }
@media screen and (max-width: 40rem) { .axis span:nth-child(even) { display: none; } }
)";

constexpr std::size_t kChartColumnCount = 200;
constexpr std::size_t kMaxTimelineIncidentCount = 40;
constexpr int kMaxTickCount = 8;

/// Returns the position of `time` in `period`, from 0 to 100.
double get_position_percent(const Period& period, UnixTime time) {
  return 100 * to_seconds(std::clamp(time, period.begin, period.end) - period.begin) /
         to_seconds(period.get_duration());
}

std::string format_track(std::string_view label, std::string_view track_class,
                         std::string_view contents) {
  return fmt::format("<div><div>{}</div><div class=\"track {}\">{}</div></div>\n", label,
                     track_class, contents);
}

/// A host counts in each column that one of its failed periods overlaps.
std::string format_failure_chart(const FleetReport& report) {
  std::array<std::int64_t, kChartColumnCount> counts{};
  const auto get_column = [&report](UnixTime time) {
    const double column =
        get_position_percent(report.totals.period, time) * kChartColumnCount / 100;
    return std::min(static_cast<std::size_t>(column), kChartColumnCount - 1);
  };
  for (const AuditedHost& host : report.hosts) {
    std::size_t column = 0;
    for (const FailedPeriod& failed : host.failed_periods) {
      column = std::max(column, get_column(failed.period.begin));
      for (; column <= get_column(failed.period.end - Duration{1}); ++column) {
        ++counts[column];
      }
    }
  }
  const std::int64_t max_count = std::ranges::max(counts);
  std::string bars;
  for (std::size_t column = 0, end_column = 0; column < counts.size(); column = end_column) {
    while (end_column < counts.size() && counts[end_column] == counts[column]) {
      ++end_column;
    }
    if (counts[column] != 0) {
      bars += fmt::format(
          R"(<i class=failed style="left:{:.1f}%;width:{:.1f}%;height:{:.1f}%" title="{}"></i>)",
          100.0 * static_cast<double>(column) / kChartColumnCount,
          100.0 * static_cast<double>(end_column - column) / kChartColumnCount,
          100.0 * static_cast<double>(counts[column]) / static_cast<double>(max_count),
          format_count(counts[column], "host"));
    }
  }
  return format_track(fmt::format("Hosts in a failed period: up to {} of {}",
                                  format_count(max_count), format_count(std::ssize(report.hosts))),
                      "chart", bars);
}

std::string format_time_axis(const Period& period) {
  using namespace std::chrono_literals;
  constexpr auto kSteps = std::to_array<Duration>(
      {1s, 2s, 5s, 10s, 30s, 1min, 2min, 5min, 10min, 30min, 1h, 2h, 6h, 12h, 24h});
  const Duration min_step = period.get_duration() / kMaxTickCount;
  const auto* const round_step = std::ranges::lower_bound(kSteps, min_step);
  const Duration step =
      round_step != kSteps.end() ? *round_step : ceil<std::chrono::days>(min_step);
  // Into "2027-01-15T07:00:00".
  const auto [offset, size] = step >= 24h   ? std::pair(0, 10)
                              : step >= 6h  ? std::pair(5, 11)
                              : step >= 60s ? std::pair(11, 5)
                                            : std::pair(11, 8);
  std::string ticks;
  // The label of a later tick would extend past the chart.
  for (UnixTime time = period.begin + (step - period.begin.time_since_epoch() % step) % step;
       get_position_percent(period, time) < 90; time += step) {
    std::string label = format_time(time).substr(offset, size);
    std::ranges::replace(label, 'T', ' ');
    ticks += fmt::format(R"(<span style="left:{:.2f}%">{}</span>)",
                         get_position_percent(period, time), label);
  }
  return format_track("", "axis", ticks);
}

}  // namespace

std::string_view get_timeline_style() { return kTimelineStyle; }

std::string format_timeline_html(const FleetReport& report) {
  const std::vector<AuditIncident>& incidents = report.incidents;
  std::vector<std::size_t> indexes(incidents.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::stable_sort(indexes, std::greater(), [&](std::size_t index) {
    return std::pair(incidents[index].failed_host_count, incidents[index].host_indexes.size());
  });
  indexes.resize(std::min(indexes.size(), kMaxTimelineIncidentCount));
  std::ranges::sort(indexes);
  const Period& period = report.totals.period;
  std::string html = fmt::format(
      "<h2>Timeline</h2>\n<p>When hosts failed, and the {}incidents that they shared. An incident "
      "is "
      "red if any of its hosts failed meanwhile, and blue otherwise.</p>\n<div class=timeline>\n{}",
      indexes.size() < incidents.size() ? fmt::format("{} largest ", indexes.size()) : "",
      format_failure_chart(report));
  for (const std::size_t index : indexes) {
    const AuditIncident& incident = incidents[index];
    const double left = get_position_percent(period, incident.period.begin);
    html += format_track(fmt::format("<b>{}</b> {}; {}", index + 1,
                                     kainjow::mustache::html_escape(describe_incident(incident)),
                                     format_count(std::ssize(incident.host_indexes), "host")),
                         "",
                         fmt::format(R"(<i{} style="left:{:.2f}%;width:{:.2f}%"></i>)",
                                     incident.failed_host_count != 0 ? " class=failed" : "", left,
                                     get_position_percent(period, incident.period.end) - left));
  }
  return html + format_time_axis(period) + "</div>\n";
}

}  // namespace curlew
