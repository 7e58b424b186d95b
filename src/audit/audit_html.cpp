#include <fmt/format.h>
#include <kainjow/mustache.hpp>

#include "audit/audit_format.h"
#include "audit/audit_tables.h"
#include "common/duration_text.h"
#include "common/number_text.h"

namespace curlew {
namespace {

constexpr std::string_view kPageStart = R"(<!DOCTYPE html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
<title>Curlew clock audit</title>
<style>
body { max-width: 80rem; margin: 1.5rem auto; padding: 0 1rem; color: #111; background: #fff;
       font: 14px/1.4 system-ui, sans-serif; }
h2 { margin: 1.5em 0 0.4em; font-size: 1.25em; break-after: avoid; }
.verdict { padding: 0.5em 0.8em; border: 2px solid; font-size: 1.2em; font-weight: bold; }
.passed { color: #0b5a26; }
.failed { color: #9c1010; }
.table { overflow-x: auto; }
table { border-collapse: collapse; font-variant-numeric: tabular-nums; }
th, td { padding: 0.2em 1.2em 0.2em 0; border-bottom: 1px solid #bbb; text-align: left;
         vertical-align: top; }
.word { white-space: nowrap; }
.long { min-width: 14em; overflow-wrap: anywhere; }
thead th { border-bottom: 2px solid #111; vertical-align: bottom; }
tr, dl div { break-inside: avoid; }
dl { margin: 0; columns: 28em; }
dt { font-weight: bold; }
dd { margin: 0; padding-bottom: 0.4em; }
@page { size: landscape; margin: 12mm; @bottom-right { content: counter(page) " / " counter(pages); font: 8pt sans-serif; } }
@media print {
  body { max-width: none; margin: 0; padding: 0; font-size: 8pt; }
  .table { overflow: visible; }
}
</style>
<h1>Curlew clock audit</h1>
)";

constexpr std::string_view kDefinitions = R"(<h2>Definitions</h2>
<dl>
<div><dt>Bound</dt><dd>The largest error from UTC that an answer of the host's clock could have had,
given its servers' replies and the declarations below. The actual error is usually far smaller.</dd></div>
<div><dt>Within tolerance</dt><dd>The share of time in which the host answered with a bound of at most
the tolerance. Fleet figures add up the time of all hosts. A host fails unless its share is 100%.</dd></div>
<div><dt>Proved</dt><dd>Within tolerance, assuming only the declared fault model, minimum delays and
server errors.</dd></div>
<div><dt>Route-compensated</dt><dd>Within tolerance, also assuming the minimum delays that the host
learned for a changed route.</dd></div>
<div><dt>Above tolerance, unsynchronized</dt><dd>The host answered with a larger bound, or gave no
answer.</dd></div>
<div><dt>Contradicted</dt><dd>The host answered, and then found its fault model violated, as after a
frozen virtual machine. These answers may be wrong.</dd></div>
<div><dt>No record (gap)</dt><dd>The machine was off or frozen, or its history is missing.</dd></div>
<div><dt>Failed period</dt><dd>One or more nearby failures of a host. The host was within tolerance at
every time outside these periods.</dd></div>
<div><dt>System clock offset</dt><dd>The range of the audited time minus the host's system clock. It
does not affect the result.</dd></div>
</dl>
)";

/// A path or a list of this length may wrap at any character, so that it fits the printed page.
constexpr std::size_t kLongCellSize = 40;

std::string format_cell(std::string_view tag, const std::string& text) {
  const std::string_view word_class = text.find(' ') == std::string::npos ? " class=word" : "";
  return fmt::format("<{0}{1}>{2}</{0}>", tag,
                     text.size() > kLongCellSize ? " class=long" : word_class,
                     kainjow::mustache::html_escape(text));
}

std::string format_row(std::string_view tag, const AuditRow& row) {
  std::string html = "<tr>";
  for (const std::string& cell : row) {
    html += format_cell(tag, cell);
  }
  return html + "</tr>\n";
}

std::string format_verdict(const FleetReport& report) {
  const auto failed_count = static_cast<std::int64_t>(report.totals.failed_host_count);
  const std::string hosts = format_count(std::ssize(report.hosts), "host");
  const std::string tolerance = format_duration(report.tolerance);
  return failed_count == 0
             ? fmt::format(
                   "<p class=\"verdict passed\">Passed: {} stayed within {} for the whole "
                   "period.</p>\n",
                   hosts, tolerance)
             : fmt::format(
                   "<p class=\"verdict failed\">Failed: {} of {} cannot show a bound within {} "
                   "for the whole period.</p>\n",
                   format_count(failed_count), hosts, tolerance);
}

}  // namespace

void write_audit_html(const FleetReport& report, const TextSink& write_text) {
  write_text(kPageStart);
  write_text(format_verdict(report) + "<div class=table><table>\n");
  for (const AuditRow& row : make_summary_rows(report)) {
    write_text("<tr>" + format_cell("th", row[0]) + format_cell("td", row[1]) + "</tr>\n");
  }
  write_text("</table></div>\n");
  write_text(kDefinitions);
  for (const AuditTable& table : make_fleet_tables(report)) {
    write_text(fmt::format("<h2>{}</h2>\n", table.title));
    if (table.rows.empty()) {
      write_text("<p>None recorded.</p>\n");
      continue;
    }
    write_text("<div class=table><table>\n<thead>" + format_row("th", table.header) + "</thead>\n");
    for (const AuditRow& row : table.rows) {
      write_text(format_row("td", row));
    }
    write_text("</table></div>\n");
  }
  write_text("</html>\n");
}

}  // namespace curlew
