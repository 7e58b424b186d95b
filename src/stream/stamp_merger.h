#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/result.h"
#include "common/units.h"
#include "stream/block_range.h"
#include "stream/huge_page_pool.h"
#include "stream/input_formats.h"
#include "stream/merge_round.h"
#include "stream/overlap_marker.h"

namespace curlew {

/// Merges stamp files and captures into one stream, ordered by time, then source name, then input
/// order. StampedEvent::source_index is an index into get_sources(), which has one element for each
/// file. An input with a defect contributes the events before the defect: check list_errors().
class StampMerger {
 public:
  [[nodiscard]] static Result<StampMerger> open_files(std::span<const std::string> paths,
                                                      const MergeOptions& options = {});

  /// The order of `ranges` is that of events with equal times.
  [[nodiscard]] static StampMerger open_ranges(std::span<const BlockRange> ranges,
                                               const MergeOptions& options);

  StampMerger(StampMerger&&) = default;
  /// It would destroy the shared state before the sources.
  StampMerger& operator=(StampMerger&&) = delete;

  /// Returns the next events, or std::nullopt at the end. Fails if an interval wider than
  /// `options.max_bound` overlaps an event that was already returned as certain.
  [[nodiscard]] Result<std::optional<EventBatch>> read_batch();

  /// Returns about the latest of the inputs' first times. Precedes read_batch().
  [[nodiscard]] Result<std::int64_t> sample_time_ns();

  /// Complete once read_batch() has returned std::nullopt.
  [[nodiscard]] MergeSummary get_summary() const;

  [[nodiscard]] const CarriedColumns& get_carried_columns() const { return shared_->columns; }
  [[nodiscard]] const CaptureCatalog& get_capture_catalog() const {
    return shared_->capture_catalog;
  }
  [[nodiscard]] std::span<const MergeSource> get_sources() const { return sources_; }
  /// For a caller that merges the sources itself, and does not call read_batch().
  [[nodiscard]] std::span<MergeSource> get_sources() { return sources_; }
  [[nodiscard]] std::pmr::memory_resource& get_pool() { return *shared_->packed_pool; }
  [[nodiscard]] std::vector<OverlapMarker::SourceOrder> list_source_orders() const {
    return marker_.get_source_orders();
  }

 private:
  /// What the sources refer to.
  struct SharedState : ReaderContext {
    ScratchFile scratch_file;
    std::unique_ptr<std::pmr::memory_resource> packed_pool = make_huge_page_pool();
  };

  StampMerger(std::unique_ptr<SharedState> shared, std::vector<MergeSource> sources,
              const MergeOptions& options);

  Result<> start_round();
  Result<> merge_next_batches();
  [[nodiscard]] Result<> check_consistency() const;

  std::size_t buffer_byte_count_;
  std::unique_ptr<SharedState> shared_;
  std::vector<MergeSource> sources_;
  MergeRound round_;
  OverlapMarker marker_;
  std::optional<std::uint64_t> lookahead_ns_;  ///< Empty once every source has ended.
};

}  // namespace curlew
