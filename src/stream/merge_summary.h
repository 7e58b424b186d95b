#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

namespace curlew {

/// Whether the last event before a slice has a time or an estimate. If it has neither, it may
/// have happened at any time up to the next event that has one.
enum class SlicePredecessor : std::uint8_t { kNone, kTimed, kUntimed };

/// Describes one input file.
struct SourceSummary {
  std::uint64_t event_count = 0;  ///< In the slice, like the next two.
  std::uint64_t unsynchronized_count = 0;
  std::uint64_t estimated_count = 0;  ///< The unsynchronized events that have an estimate.
  // These four cover every event that was read.
  std::uint64_t max_earliest_distance_ns = 0;
  std::uint64_t max_latest_distance_ns = 0;
  std::uint64_t reordered_count = 0;  ///< Events whose time is below that of an earlier event.
  std::uint64_t max_disorder_ns = 0;
  bool is_salvaged = false;  ///< Events were read after `defect`.
  SlicePredecessor slice_predecessor = SlicePredecessor::kNone;

  std::string name;  ///< The file's path.
  /// The writer, which all its files share, and the index of its name among the sorted ones.
  std::string source;
  std::uint32_t source_index = 0;
  std::string host_name;  ///< Empty if the file does not record it, like `boot_id`.
  std::string boot_id;
  std::uint32_t page_id = 0;  ///< Nonzero if the stamps are monotonic reads of one clock page.
  /// This or `page_id` identifies the page; see StampFileMetadata::mask_page_id().
  std::uint32_t unmasked_page_id = 0;
  std::uint64_t refused_event_count = 0;
  /// Of the last file of a source, if its writer closed it: the last time that it covers.
  std::optional<std::int64_t> closed_ns;

  /// The first defect, with its position. Empty if none.
  std::string defect;
  std::vector<std::string> warnings;
  std::vector<std::string> errors;  ///< Other causes of a wrong or incomplete output.
  // If one of these is set, the output may be wrong, and the merge needs that option.
  std::optional<std::uint64_t> required_max_bound_ns;
  bool requires_max_disorder = false;
};

struct MergeSummary {
  std::uint64_t event_count = 0;
  std::uint64_t uncertain_count = 0;  ///< Includes the unsynchronized events.
  std::uint64_t unsynchronized_count = 0;
  std::uint64_t estimated_count = 0;
  /// Any two synchronized events whose times differ by more than this are in true order.
  std::uint64_t certain_separation_ns = 0;
  std::vector<SourceSummary> sources;  ///< Sorted by `source_index`.
};

/// Adds a warning to each source whose last event before the slice may belong in it. `files` are
/// sorted as their writers created them.
void warn_of_omitted_events(std::span<SourceSummary> files);

/// Returns the ways in which `source` makes the output incomplete or wrong.
[[nodiscard]] std::vector<std::string> list_errors(const SourceSummary& source);

[[nodiscard]] std::string format_summary_text(const MergeSummary& summary);
[[nodiscard]] std::string format_summary_json(const MergeSummary& summary);

}  // namespace curlew
