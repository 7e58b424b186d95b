#include "stream/merge_summary.h"

#include <fmt/format.h>

#include "common/json.h"

namespace curlew {
namespace {

std::vector<std::string> list_warnings(const SourceSummary& source) {
  std::vector<std::string> warnings = source.warnings;
  if (source.reordered_count > 0) {
    warnings.push_back(fmt::format("{}: {} events were out of order, by up to {} ns", source.name,
                                   source.reordered_count, source.max_disorder_ns));
  }
  if (source.refused_event_count > 0) {
    warnings.push_back(fmt::format("{}: the writer refused {} events because its buffer was full",
                                   source.name, source.refused_event_count));
  }
  return warnings;
}

Json convert_to_nullable(const std::string& text) { return text.empty() ? Json() : Json(text); }

Json join_messages(const std::vector<std::string>& messages) {
  return convert_to_nullable(fmt::to_string(fmt::join(messages, "; ")));
}

}  // namespace

std::vector<std::string> list_errors(const SourceSummary& source) {
  std::vector<std::string> errors;
  if (!source.defect.empty()) {
    errors.push_back(source.defect + "; the output lacks the rest of this file");
  }
  if (source.required_max_bound_ns) {
    errors.push_back(fmt::format(
        "{0}: a bound of {1} ns is wider than a slice assumes, so uncertain may be wrong here and "
        "in adjacent slices; merge again with --max-bound {1}ns or more",
        source.name, *source.required_max_bound_ns));
  }
  if (source.requires_max_disorder) {
    errors.push_back(fmt::format(
        "{0}: events are {1} ns out of order, further than the merge looked ahead, so the output "
        "may be wrong; merge again with --max-disorder {1}ns or more",
        source.name, source.max_disorder_ns));
  }
  return errors;
}

std::string format_summary_json(const MergeSummary& summary) {
  Json json{{"event_count", summary.event_count},
            {"uncertain_count", summary.uncertain_count},
            {"unsynchronized_count", summary.unsynchronized_count},
            {"certain_separation_ns", summary.certain_separation_ns}};
  for (const SourceSummary& source : summary.sources) {
    json["sources"].push_back({{"source", source.name},
                               {"host", convert_to_nullable(source.host_name)},
                               {"boot_id", convert_to_nullable(source.boot_id)},
                               {"event_count", source.event_count},
                               {"unsynchronized_count", source.unsynchronized_count},
                               {"reordered_count", source.reordered_count},
                               {"refused_event_count", source.refused_event_count},
                               {"defect", join_messages(list_errors(source))},
                               {"warning", join_messages(list_warnings(source))}});
  }
  return format_json(json);
}

std::string format_summary_text(const MergeSummary& summary) {
  std::string text = fmt::format(
      "Merged {} events from {} sources: {} uncertain, {} unsynchronized.\n", summary.event_count,
      summary.sources.size(), summary.uncertain_count, summary.unsynchronized_count);
  if (summary.event_count > summary.unsynchronized_count) {
    text += fmt::format("Events with a separation of more than {} ns are certainly ordered.\n",
                        summary.certain_separation_ns);
  }
  std::string error_text;
  for (const SourceSummary& source : summary.sources) {
    if (source.unsynchronized_count > 0) {
      text += fmt::format("{}: {} of {} events are unsynchronized\n", source.name,
                          source.unsynchronized_count, source.event_count);
    }
    for (const std::string& warning : list_warnings(source)) {
      text += fmt::format("warning: {}\n", warning);
    }
    for (const std::string& error : list_errors(source)) {
      error_text += fmt::format("error: {}\n", error);
    }
  }
  return text + error_text;
}

}  // namespace curlew
