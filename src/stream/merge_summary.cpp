#include "stream/merge_summary.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "common/json.h"

namespace curlew {
namespace {

std::vector<std::string> list_warnings(const SourceSummary& source) {
  std::vector<std::string> warnings = source.warnings;
  if (source.reordered_count > 0) {
    warnings.push_back(fmt::format("{}: {} events were out of order, by up to {} ns", source.name,
                                   source.reordered_count, source.max_disorder_ns));
  }
  return warnings;
}

Json convert_to_nullable(const std::string& text) { return text.empty() ? Json() : Json(text); }

Json join_messages(const std::vector<std::string>& messages) {
  return convert_to_nullable(fmt::to_string(fmt::join(messages, "; ")));
}

/// The sums over the files of one source.
struct SourceTotals {
  SourceSummary sums;  ///< Its texts are those of the last file that has them.
  std::vector<std::string> paths;
  std::vector<std::string> errors;
  std::vector<std::string> warnings;
};

std::vector<SourceTotals> sum_by_source(const MergeSummary& summary) {
  std::vector<SourceTotals> sources;
  for (const SourceSummary& file : summary.sources) {
    sources.resize(file.source_index + 1);
    auto& [sums, paths, errors, warnings] = sources.back();
    sums.source = file.source;
    sums.host_name = file.host_name.empty() ? sums.host_name : file.host_name;
    sums.boot_id = file.boot_id.empty() ? sums.boot_id : file.boot_id;
    sums.closed_ns = file.closed_ns;
    sums.event_count += file.event_count;
    sums.unsynchronized_count += file.unsynchronized_count;
    sums.estimated_count += file.estimated_count;
    sums.reordered_count += file.reordered_count;
    sums.refused_event_count += file.refused_event_count;
    paths.push_back(file.name);
    std::ranges::move(list_errors(file), std::back_inserter(errors));
    std::ranges::move(list_warnings(file), std::back_inserter(warnings));
  }
  return sources;
}

}  // namespace

void warn_of_omitted_events(std::span<SourceSummary> files) {
  std::optional<std::uint32_t> checked_source_index;
  for (std::size_t index = files.size(); index-- > 0;) {
    SourceSummary& file = files[index];
    if (file.slice_predecessor != SlicePredecessor::kNone &&
        std::exchange(checked_source_index, file.source_index) != file.source_index &&
        file.slice_predecessor == SlicePredecessor::kUntimed) {
      file.warnings.push_back(fmt::format(
          "{}: the slice omits unsynchronized events that may belong in it: they have no estimate, "
          "so they are sorted with the source's last time before --from",
          file.name));
    }
  }
}

std::vector<std::string> list_errors(const SourceSummary& source) {
  std::vector<std::string> errors = source.errors;
  if (!source.defect.empty()) {
    errors.push_back(source.defect +
                     (source.is_salvaged
                          ? "; the rest of this file is uncertain, and may be wrong or incomplete"
                          : "; the output lacks the rest of this file"));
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
            {"estimated_count", summary.estimated_count},
            {"certain_separation_ns", summary.certain_separation_ns}};
  for (const auto& [source, paths, errors, warnings] : sum_by_source(summary)) {
    json["sources"].push_back({{"source", source.source},
                               {"files", paths},
                               {"host", convert_to_nullable(source.host_name)},
                               {"boot_id", convert_to_nullable(source.boot_id)},
                               {"event_count", source.event_count},
                               {"unsynchronized_count", source.unsynchronized_count},
                               {"estimated_count", source.estimated_count},
                               {"reordered_count", source.reordered_count},
                               {"refused_event_count", source.refused_event_count},
                               {"closed_ns", source.closed_ns ? Json(*source.closed_ns) : Json()},
                               {"defect", join_messages(errors)},
                               {"warning", join_messages(warnings)}});
  }
  return format_json(json);
}

std::string format_summary_text(const MergeSummary& summary) {
  const std::vector<SourceTotals> sources = sum_by_source(summary);
  std::string text = fmt::format(
      "Merged {} event{} from {} source{}: {} uncertain, {} unsynchronized.\n", summary.event_count,
      summary.event_count == 1 ? "" : "s", sources.size(), sources.size() == 1 ? "" : "s",
      summary.uncertain_count, summary.unsynchronized_count);
  if (summary.event_count > summary.unsynchronized_count) {
    text += fmt::format("Events with a separation of more than {} ns are certainly ordered.\n",
                        summary.certain_separation_ns);
  }
  std::string error_text;
  for (const auto& [source, paths, errors, warnings] : sources) {
    if (source.unsynchronized_count > 0) {
      text += fmt::format("{}: {} of {} events are unsynchronized{}\n", source.source,
                          source.unsynchronized_count, source.event_count,
                          source.estimated_count > 0
                              ? fmt::format(", and {} of those are ordered by their estimates",
                                            source.estimated_count)
                              : "");
    }
    for (const std::string& warning : warnings) {
      text += fmt::format("warning: {}\n", warning);
    }
    for (const std::string& error : errors) {
      error_text += fmt::format("error: {}\n", error);
    }
  }
  return text + error_text;
}

}  // namespace curlew
