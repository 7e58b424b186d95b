#pragma once

#include "stream/block_cursor.h"
#include "stream/disorder_tracker.h"
#include "stream/stamp_reader.h"

namespace curlew {

/// Reads a stamp file of version 3.
class BlockStampReader : public StampReader {
 public:
  /// `ranges` are as for BlockCursor.
  BlockStampReader(InputFile file, const MergeOptions& options,
                   const stamp_format::FileHeader& header, std::size_t event_id_column,
                   std::optional<std::vector<BlockBytes>> ranges = std::nullopt)
      : StampReader(std::move(file), options),
        ranges_(std::move(ranges)),
        cursor_(get_input(), header, get_ranges()),
        header_(header),
        event_id_column_(event_id_column) {}

  using StampReader::salvage_after;

  Result<InputOrigin> read_origin() override;
  void set_first_estimate(const stamp_format::ReferencePoint& reference) override {
    measure_backdated_events(reference, TimeSlice::kMinNs);
  }
  [[nodiscard]] bool starts_without_time() const override;
  [[nodiscard]] Result<std::optional<std::int64_t>> read_end_time_ns(FileEnd end) const override;
  [[nodiscard]] std::uint64_t read_max_watermark_lag_ns() const override;
  Result<> seek_slice(std::uint64_t max_bound_ns) override;
  [[nodiscard]] std::optional<std::int64_t> find_min_time_ns() const override;
  Result<bool> read_events(EventBatch& batch, std::size_t byte_count) override;

  [[nodiscard]] std::optional<std::size_t> get_event_id_column() const override {
    return event_id_column_;
  }
  [[nodiscard]] std::optional<std::uint64_t> get_declared_disorder_ns() const override {
    return totals_.max_disorder_ns;
  }
  [[nodiscard]] std::uint64_t get_declared_bound_ns() const override {
    return totals_.max_distance_ns;
  }
  [[nodiscard]] std::uint64_t get_end_offset() const override { return cursor_.get_offset(); }
  /// Only unchanged reads are known to be in the order of their events.
  [[nodiscard]] bool has_ordered_overlaps() const override { return get_summary().page_id != 0; }

 protected:
  [[nodiscard]] std::int64_t find_min_missing_time_ns() const override;
  [[nodiscard]] bool has_reached_truncation() const override {
    return !ranges_ && !has_end_record_ && !cursor_.is_at_damaged_header() &&
           cursor_.get_totals() == totals_;
  }
  [[nodiscard]] bool has_packed_format() const override { return true; }
  std::optional<stamp_format::DecodedSummary> decode_packed_events(
      stamp_format::PackedEvents& events) override;
  /// `totals` describe the whole file. Also puts the host and the clock in the summary.
  void set_totals(const stamp_format::FileTotals& totals);
  /// The file's totals omit the events without an estimate, so their effect on them is measured.
  /// No event before the first block is later than `max_earlier_time_ns`.
  void measure_backdated_events(const stamp_format::ReferencePoint& reference,
                                std::int64_t max_earlier_time_ns);

 private:
  [[nodiscard]] const std::vector<BlockBytes>* get_ranges() const {
    return ranges_ ? &*ranges_ : nullptr;
  }
  /// Its totals describe the whole file, finished or not.
  [[nodiscard]] stamp_format::BlockHeader read_last_header() const;
  [[nodiscard]] bool has_untimed_events() const {
    return totals_.counter_event_count > 0 && !reference_.has_value();
  }
  /// Calls `visit_block` for each block that read_events() accepts, and its events, until it
  /// returns false. Does not report defects.
  void scan_blocks(const auto& visit_block) const;
  /// Returns whether neither `block` nor a later one affects the slice.
  [[nodiscard]] bool follows_slice(const stamp_format::LocatedBlock& block) const;
  /// Returns whether `block`, which is of a range, has no event within the slice's margin.
  [[nodiscard]] bool is_outside_margin(const stamp_format::BlockHeader& block) const;
  void prefetch_blocks(std::uint64_t offset);
  Result<bool> open_next_block();
  Result<bool> append_events(EventBatch& batch, std::size_t max_count);
  void append_estimate(EventBatch& batch, const stamp_format::RecordedEvent& event);

  std::optional<std::vector<BlockBytes>> ranges_;
  BlockCursor cursor_;
  stamp_format::FileHeader header_;
  std::size_t event_id_column_;
  stamp_format::FileTotals totals_;             ///< Of the whole file.
  std::optional<Result<bool>> unreported_end_;  ///< What decode_packed_events() met.
  bool has_end_record_ = false;
  stamp_format::ReferencePoint reference_;
  std::int64_t max_backdated_ns_ = TimeSlice::kMinNs;
  bool has_unmeasured_events_ = false;  ///< A defect hides backdated events of any time.
  std::int64_t stop_time_ns_ = TimeSlice::kMaxNs;
  bool is_prefetching_ = false;
  std::uint64_t prefetch_size_ = 0;
  std::uint64_t next_prefetch_offset_ = 0;
};

}  // namespace curlew
