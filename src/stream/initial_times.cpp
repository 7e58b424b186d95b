#include <tbb/parallel_for.h>

#include <algorithm>
#include <map>

#include "stream/identified_input.h"

namespace curlew {
namespace {

bool starts_without_time(const IdentifiedInput& input) {
  return input.origin.file_number && input.reader->starts_without_time();
}

/// Returns std::nullopt if `input` has no time before its end or a defect, which its reader
/// reports.
Result<std::optional<std::int64_t>> read_end_time_ns(const IdentifiedInput& input, FileEnd end) {
  const auto time_ns = input.reader->read_end_time_ns(end);
  return time_ns || time_ns.error().kind == ErrorKind::kFailure ? time_ns : std::nullopt;
}

void assign_first_estimates(std::span<const IdentifiedInput> inputs) {
  // Clones of a running virtual machine share a boot identifier.
  const auto list_keys = [](const IdentifiedInput& input) {
    const SourceSummary& summary = input.reader->get_summary();
    return std::array{
        input.origin.series_writer_key,
        summary.boot_id.empty() ? "" : summary.boot_id + " host " + summary.host_name};
  };
  std::map<std::string, stamp_format::ReferencePoint> estimates;
  std::map<std::string, stamp_format::ReferencePoint> placements;
  for (const IdentifiedInput& input : inputs) {
    if (input.origin.placement.has_value()) {
      placements.emplace(input.origin.series_writer_key, input.origin.placement.reference);
    }
    const stamp_format::ReferencePoint& estimate = input.origin.first_estimate;
    for (const std::string& key : list_keys(input)) {
      if (estimate.has_value() && !key.empty()) {
        auto& first = estimates.try_emplace(key, estimate).first->second;
        first = estimate.counter_ns < first.counter_ns ? estimate : first;
      }
    }
  }
  tbb::parallel_for(std::size_t{0}, inputs.size(), [&](std::size_t index) {
    if (const auto entry = placements.find(inputs[index].origin.series_writer_key);
        entry != placements.end()) {
      if (entry->second.has_value()) {
        inputs[index].reader->set_first_estimate(entry->second);
      }
      return;
    }
    for (const std::string& key : list_keys(inputs[index])) {
      if (const auto entry = estimates.find(key); entry != estimates.end()) {
        inputs[index].reader->set_first_estimate(entry->second);
        return;
      }
    }
  });
}

}  // namespace

Result<> assign_initial_times(std::span<const IdentifiedInput> inputs) {
  assign_first_estimates(inputs);
  for (std::size_t begin_index = 0, end_index = 0; begin_index < inputs.size();
       begin_index = std::max(begin_index + 1, end_index)) {
    if (!starts_without_time(inputs[begin_index])) {
      continue;
    }
    const auto is_in_series = [&](std::size_t index) {
      return index < inputs.size() &&
             inputs[index].origin.source == inputs[begin_index].origin.source;
    };
    std::optional<std::int64_t> previous_ns;
    for (std::size_t index = begin_index; !previous_ns && index > 0 && is_in_series(index - 1);
         --index) {
      CURLEW_ASSIGN_OR_RETURN(previous_ns, read_end_time_ns(inputs[index - 1], FileEnd::kLast));
    }
    // The old writer may have outlived the new one's first time, which these events must precede.
    std::optional<std::int64_t> next_ns;
    for (end_index = begin_index;
         !next_ns && is_in_series(end_index) && starts_without_time(inputs[end_index]);
         ++end_index) {
      if (previous_ns || is_in_series(end_index + 1)) {
        CURLEW_ASSIGN_OR_RETURN(next_ns, read_end_time_ns(inputs[end_index], FileEnd::kFirst));
      }
    }
    for (const IdentifiedInput& input : inputs.subspan(begin_index, end_index - begin_index)) {
      input.reader->set_initial_time_ns(
          std::min(previous_ns.value_or(TimeSlice::kMinNs), next_ns.value_or(TimeSlice::kMaxNs)));
    }
  }
  for (const IdentifiedInput& input : inputs) {
    if (const std::int64_t time_ns = input.origin.placement.initial_time_ns;
        time_ns != stamp_format::kNoTimeNs) {
      input.reader->set_initial_time_ns(time_ns);
    }
  }
  return {};
}

}  // namespace curlew
