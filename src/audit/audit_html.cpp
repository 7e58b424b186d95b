#include <fmt/format.h>
#include <kainjow/mustache.hpp>

#include "audit/audit_format.h"
#include "audit/audit_tables.h"
#include "audit/audit_timeline.h"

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
p { margin: 0.4em 0; }
h2 + p { max-width: 60em; break-after: avoid; }
.verdict { padding: 0.5em 0.8em; border: 2px solid; font-size: 1.2em; font-weight: bold;
           overflow-wrap: anywhere; }
.passed { color: #0b5a26; }
.failed { color: #9c1010; }
table { border-collapse: collapse; font-variant-numeric: tabular-nums; }
th, td { padding: 0.2em 1.2em 0.2em 0; border-bottom: 1px solid #bbb; text-align: left;
         vertical-align: top; }
.word { white-space: nowrap; }
.long { min-width: 10em; overflow-wrap: anywhere; }
thead th { border-bottom: 2px solid #111; vertical-align: bottom; }
tr, dl div { break-inside: avoid; }
nav { display: flex; flex-wrap: wrap; gap: 0.5em 1.2em; margin-top: 1em; }
dl { margin: 0; columns: 28em; }
dt { font-weight: bold; }
dd { margin: 0; padding-bottom: 0.4em; }
@media screen and (max-width: 75rem) {
  tbody th { width: 8em; padding-right: 0.5em; }
  td { padding-right: 0; }
  .records thead { display: none; }
  .records, .records tbody, .records tr { display: block; }
  .records tr { padding: 0.4em 0; border-top: 1px solid #bbb; }
  .records td { display: grid; grid-template-columns: 8.5em minmax(0, 1fr); gap: 0.5em; padding: 0;
                border: 0; }
  .records td::before { content: attr(data-label); color: #555; font-weight: normal; }
  .records td:first-child { font-weight: bold; }
  .records .word, .records .long { min-width: 0; white-space: normal; overflow-wrap: anywhere; }
}
@page { size: landscape; margin: 12mm; @bottom-right { content: counter(page) " / " counter(pages); font: 8pt sans-serif; } }
@media print {
  body { max-width: none; margin: 0; padding: 0; font-size: 8pt; }
  nav { display: none; }
})";

constexpr std::string_view kDefinitions = R"(<h2>Definitions</h2>
<dl>
<div><dt>Answer</dt><dd>A time that an application read from Curlew's clock on a host. All times on this
page are UTC. 1 us is one microsecond.</dd></div>
<div><dt>Bound</dt><dd>The largest error that an answer could have had, given the servers' replies and
the declarations at the end of this page. The actual error is usually far smaller.</dd></div>
<div><dt>Within tolerance</dt><dd>The share of time in which the host answered with a bound of at most
the tolerance. Fleet figures add up the time of all hosts. A host fails unless its share is 100%.</dd></div>
<div><dt>Proved</dt><dd>Within tolerance, assuming only the declared fault model, minimum delays and
server errors.</dd></div>
<div><dt>Proved without declarations</dt><dd>Within tolerance even if every declared minimum delay and
server error is false. Where measurements disproved the declarations, only this bound counts.</dd></div>
<div><dt>Refined</dt><dd>The share of time within tolerance once the servers' replies of the next 3
minutes are taken into account too. It concerns the same answers, and needs no further assumption.
Figures without this word use the bounds as the host served them.</dd></div>
<div><dt>Route-compensated</dt><dd>Within tolerance, under one more assumption: while a detour or a
queue delayed its packets, the host relied on what it had proved before.</dd></div>
<div><dt>Above tolerance, unsynchronized</dt><dd>The host answered with a larger bound, or gave no
answer.</dd></div>
<div><dt>Contradicted</dt><dd>The host answered, and later evidence showed that an assumption was
false, as after a frozen virtual machine. These answers may be wrong.</dd></div>
<div><dt>No record</dt><dd>The machine was off or frozen, or its history is missing.</dd></div>
<div><dt>System clock</dt><dd>The operating system's clock, which applications read unless they use
Curlew. Its error is at most its offset plus the bound, sampled once a second. It is graded against the
same tolerance, and time without a sample, as in a pause of the daemon, fails. It does not decide whether a host passes.</dd></div>
<div><dt>System clock offset</dt><dd>The range of Curlew's time minus the system clock.</dd></div>
</dl>
)";

/// A text of more bytes may wrap at any character, so that it fits the printed page.
constexpr std::size_t kLongCellSize = 24;

/// A narrow screen shows `label` beside the cell, in place of the table's header.
std::string format_cell(std::string_view tag, const std::string& text,
                        std::string_view label = {}) {
  const std::string_view word_class = text.find(' ') == std::string::npos ? " class=word" : "";
  return fmt::format("<{0}{1}{2}>{3}</{0}>", tag,
                     text.size() > kLongCellSize ? " class=long" : word_class,
                     label.empty() ? "" : fmt::format(" data-label=\"{}\"", label),
                     kainjow::mustache::html_escape(text));
}

void write_html_table(const AuditTable& table, std::size_t table_index,
                      const TextSink& write_text) {
  write_text(fmt::format("<h2 id=table{}>{}</h2>\n<p>{}</p>\n", table_index, table.title,
                         table.explanation));
  if (table.rows.empty()) {
    write_text("<p><b>None recorded.</b></p>\n");
    return;
  }
  write_text("<table class=records>\n<thead><tr>");
  for (const std::string& label : table.header) {
    write_text(format_cell("th", label));
  }
  write_text("</tr></thead>\n");
  for (const AuditRow& row : table.rows) {
    std::string html = "<tr>";
    for (std::size_t index = 0; index < row.size(); ++index) {
      html += format_cell("td", row[index], table.header[index]);
    }
    write_text(html + "</tr>\n");
  }
  write_text("</table>\n");
}

}  // namespace

void write_audit_html(const FleetReport& report, const TextSink& write_text) {
  write_text(
      fmt::format("{}{}</style>\n<h1>Curlew clock audit</h1>\n", kPageStart, get_timeline_style()));
  for (const AuditFinding& finding : make_findings(report)) {
    write_text(fmt::format("<p class=\"verdict {}\">{}</p>\n",
                           finding.is_passed ? "passed" : "failed", finding.text));
  }
  write_text("<table>\n");
  for (const AuditRow& row : make_summary_rows(report)) {
    write_text("<tr>" + format_cell("th", row[0]) + format_cell("td", row[1]) + "</tr>\n");
  }
  write_text("</table>\n");
  const std::vector<AuditTable> tables = make_fleet_tables(report);
  write_text("<nav>\n");
  for (std::size_t index = 0; index < tables.size(); ++index) {
    write_text(fmt::format("<a href=#table{}>{} ({})</a>\n", index, tables[index].title,
                           tables[index].rows.size()));
  }
  write_text("</nav>\n");
  write_text(format_timeline_html(report));
  write_text(kDefinitions);
  for (std::size_t index = 0; index < tables.size(); ++index) {
    write_html_table(tables[index], index, write_text);
  }
  write_text("</html>\n");
}

}  // namespace curlew
