#pragma once

#include <memory>
#include <span>

#include "stream/extreme_ends.h"
#include "stream/packed_queue.h"
#include "stream/spilled_runs.h"
#include "stream/stamp_reader.h"

namespace curlew {

/// One input, with the events of the slice that are decoded and sorted but not yet merged.
/// They are those of `packed_`, and then those of `buffer_`.
class MergeSource {
 public:
  /// Past `max_reorder_byte_count`, events that wait for late ones move to `scratch_file`. It,
  /// `options` and `pool` must outlive the source.
  MergeSource(std::unique_ptr<StampReader> reader, const MergeOptions& options,
              std::size_t max_reorder_byte_count, ScratchFile& scratch_file,
              std::pmr::memory_resource& pool);

  /// As StampReader::seek_slice(). A defect ends the input.
  [[nodiscard]] Result<> seek_slice(std::uint64_t max_bound_ns);

  /// Lets refill_sources() leave the input unread until the merge reaches its first time, if that
  /// is known. Precedes any read.
  void defer_reading();
  /// Returns that time, until the first read.
  [[nodiscard]] std::optional<std::int64_t> get_deferred_time_ns() const {
    return deferred_time_ns_;
  }

  /// Decodes about `byte_count` further bytes of events, and more until one is settled. A defect
  /// ends the input. Fails only if the scratch file does.
  [[nodiscard]] Result<> extend_buffer(std::size_t byte_count);

  /// As extend_buffer() for about a block, and holds back no decoded event that is settled.
  [[nodiscard]] Result<> settle_more_events();

  /// Removes the first `event_count` settled events. The others are not below `merged_time_ns`, and
  /// an unread one that is has come too late to be merged in order.
  void consume_events(std::size_t event_count, std::int64_t merged_time_ns);

  /// Counts the settled events: those that no unread event is expected to precede. The next
  /// functions access them by index.
  [[nodiscard]] std::size_t get_settled_count() const { return settled_count_; }
  [[nodiscard]] std::int64_t get_time_ns(std::size_t index) const;
  /// Returns at most get_time_ns(0), without a cache miss on the events.
  [[nodiscard]] std::int64_t get_min_time_ns() const { return min_time_ns_; }
  /// Returns the longest run that starts at `begin_index`, and ends by `end_index`.
  [[nodiscard]] EventRun get_run(std::size_t begin_index, std::size_t end_index) const;
  /// Returns what the offsets of events with text refer to.
  [[nodiscard]] const std::string& get_text() const { return buffer_.text; }

  /// Returns the time of the last event that was settled.
  [[nodiscard]] std::int64_t get_settled_time_ns() const { return settled_time_ns_; }
  /// Returns the approximate size of the settled events.
  [[nodiscard]] std::size_t get_settled_byte_count() const;
  /// Returns the approximate size in bytes of all events decoded so far.
  [[nodiscard]] std::size_t get_total_size() const {
    return get_summary().event_count * mean_event_size_;
  }
  /// Returns the argument of the last consume_events().
  [[nodiscard]] std::size_t get_last_consumed_count() const { return last_consumed_count_; }
  /// Returns the widest bound that the input declares or has shown, without a cache miss on the
  /// reader.
  [[nodiscard]] std::uint64_t get_lookahead_ns() const { return lookahead_ns_; }
  [[nodiscard]] bool has_unread_input() const {
    return has_unread_input_ || settled_count_ < packed_.get_count();
  }
  [[nodiscard]] const OutsideEnds& get_outside_ends() const { return outside_ends_; }
  [[nodiscard]] const SourceSummary& get_summary() const { return reader_->get_summary(); }
  [[nodiscard]] const StampReader& get_reader() const { return *reader_; }

 private:
  /// Appends about `byte_count` bytes of events to `batch`, which stays sorted. A defect of the
  /// input goes to the summary, and any other error is returned.
  Result<> read_events(EventBatch& batch, std::size_t byte_count);
  /// Updates SourceSummary::slice_predecessor with `events`, which are in the input's order.
  void find_slice_predecessor(std::span<const StampedEvent> events);
  /// Ends the input, unless `has_more` is true. Returns an error that is no defect of the input.
  Result<> check_end(const Result<bool>& has_more);
  Result<> read_through_spilled_runs(std::size_t byte_count);
  Result<> spill_unsettled_events();
  /// Returns the time up to which the disorder permits no unread event.
  [[nodiscard]] std::int64_t get_complete_time_ns() const;
  /// Returns whether an event followed the slice.
  bool remove_events_outside_slice();
  /// Returns the number of settled events in `buffer_`.
  [[nodiscard]] std::size_t count_settled_events() const;
  /// Appends the reader's next block to `packed_`, less its events outside the slice. Returns false
  /// if that block needs read_events().
  [[nodiscard]] bool read_packed_events();
  /// Reads about `byte_count` bytes into `buffer_`, and packs what it can. Returns whether an event
  /// followed the slice.
  [[nodiscard]] Result<bool> read_buffered_events(std::size_t byte_count);
  /// Moves the events of `packed_` back, if one of `buffer_` precedes them.
  void unpack_overtaken_events(std::int64_t min_time_ns);
  void compact_buffer(std::size_t additional_byte_count);

  std::unique_ptr<StampReader> reader_;
  PackedQueue packed_;  ///< No unread event is expected to precede these.
  EventBatch buffer_;
  SpilledRuns spilled_runs_;  ///< Unless it is empty, it has every unsettled event.
  std::size_t max_reorder_byte_count_;
  std::size_t consumed_count_ = 0;  ///< Of `buffer_`, like the next one.
  std::size_t buffered_settled_count_ = 0;
  /// Can omit the end of `packed_`, because whole blocks would make a round too large.
  std::size_t settled_count_ = 0;
  std::size_t last_consumed_count_ = 1;
  std::size_t mean_event_size_ = sizeof(StampedEvent);
  std::int64_t settled_time_ns_ = TimeSlice::kMinNs;
  std::int64_t min_time_ns_ = TimeSlice::kMinNs;
  std::int64_t merged_time_ns_ = TimeSlice::kMinNs;
  /// The sort key of the last event before the slice that has no time of its own.
  std::int64_t untimed_key_ns_ = TimeSlice::kMinNs;
  std::optional<std::int64_t> deferred_time_ns_;
  std::uint64_t lookahead_ns_ = 0;
  bool has_unread_input_ = true;  ///< In the reader or in `spilled_runs_`.
  bool has_reader_ended_ = false;
  bool was_packed_ = false;  ///< All settled events of the last read_buffered_events().
  bool has_measured_disorder_ = false;
  OutsideEnds outside_ends_;
  const MergeOptions& options_;
};

/// Refills `sources` in parallel, so that each has a settled event, has ended, or is deferred to
/// after the round. They share about `byte_count` bytes in proportion to their recent event rates.
[[nodiscard]] Result<> refill_sources(std::span<MergeSource> sources, std::size_t byte_count);

}  // namespace curlew
