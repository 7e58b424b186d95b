#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "common/result.h"
#include "stamp_format/payload.h"
#include "stamp_format/writer_record.h"
#include "stream/event_batch.h"
#include "stream/event_refiner.h"
#include "stream/input_file.h"
#include "stream/merge_options.h"
#include "stream/merge_summary.h"

namespace curlew {

/// How the merge finds copies of an input that has no identifier.
struct ContentKey {
  std::string host_key;       ///< Inputs of different hosts are not copies.
  std::uint64_t offset = 0;   ///< The bytes before it change while a file grows.
  bool refuses_copy = false;  ///< A copy is an error, and not a warning.
};

/// What an input tells about its origin.
struct InputOrigin {
  std::string source;                        ///< The name of its writer in the output.
  std::optional<std::uint64_t> file_number;  ///< In a rotated series.
  std::string writer_key;     ///< Equal exactly for the files of one StampWriter. May be empty.
  std::string fingerprint;    ///< Equal exactly for copies. Empty without a `writer_key`.
  std::string successor_key;  ///< The `writer_key` of a rotating writer after one restart.
  /// As `writer_key` within one series, but independent of the host name, which can change.
  std::string series_writer_key;
  bool is_series_continued = false;  ///< The writer was not closed when it finished the file.
  stamp_format::ReferencePoint first_estimate;  ///< Of the writer, if it had one by the file's end.
  stamp_format::Placement placement;            ///< From the publisher of the file's directory.
  /// The file's last watermark. No later event of its writer is expected before it.
  std::int64_t watermark_ns = stamp_format::kNoTimeNs;
  std::optional<std::uint64_t> file_index;  ///< Among its writer's files.
  std::uint64_t series_id = 0;
  bool is_series_closed = false;  ///< The file has its writer's last block.
  /// Of a capture: the time of its first packet.
  std::optional<std::int64_t> capture_start_ns;
  ByteRange
      last_packet;  ///< Of a capture: contains its last packet's record, and ends with the file.
  std::optional<ContentKey> content_key;  ///< Empty if the contents need no comparison.
};

enum class FileEnd : std::uint8_t { kFirst, kLast };

/// Decodes and validates the events of one input.
class StampReader {
 public:
  /// `options` must outlive the reader.
  StampReader(InputFile file, const MergeOptions& options)
      : file_(std::move(file)), options_(options) {
    summary_.name = file_.get_path();
  }
  StampReader(const StampReader&) = delete;
  StampReader& operator=(const StampReader&) = delete;
  virtual ~StampReader() = default;

  /// Precedes every other call. Readers may run it in parallel.
  [[nodiscard]] virtual Result<InputOrigin> read_origin() { return InputOrigin{summary_.name}; }

  /// Returns whether any event has a time. Without one, different writers' files can be equal.
  [[nodiscard]] virtual bool contains_time() const { return true; }

  /// Gives an estimate to the events that have only a counter value. Precedes the calls below.
  virtual void set_first_estimate(const stamp_format::ReferencePoint& /*reference*/) {}

  /// Returns whether a StampWriter wrote the first event before it knew any time.
  [[nodiscard]] virtual bool starts_without_time() const { return false; }
  /// Returns the first time in a stamp file, or the sort key of its last event.
  [[nodiscard]] virtual Result<std::optional<std::int64_t>> read_end_time_ns(
      FileEnd /*end*/) const {
    return std::nullopt;
  }
  /// Returns the most by which a watermark is below the latest event before it.
  [[nodiscard]] virtual std::uint64_t read_max_watermark_lag_ns() const { return 0; }
  /// Sets the sort key of the events before a StampWriter's first time. Precedes any seek or read.
  void set_initial_time_ns(std::int64_t time_ns) { initial_time_ns_ = time_ns; }

  /// Skips, if the format allows it, events that do not affect the slice. No input has a bound
  /// above `max_bound_ns`. Precedes any read.
  [[nodiscard]] virtual Result<> seek_slice(std::uint64_t /*max_bound_ns*/) { return {}; }

  /// Returns a time that no event's sort key is below, if the format tells one without decoding.
  /// Precedes any read.
  [[nodiscard]] virtual std::optional<std::int64_t> find_min_time_ns() const { return {}; }

  /// Appends events until `batch` has `byte_count` bytes or a block ends, and returns false if the
  /// input ended first. On an error, `batch` has the events before the defect.
  [[nodiscard]] virtual Result<bool> read_events(EventBatch& batch, std::size_t byte_count) = 0;

  /// Makes read_refined_events() narrow the intervals. Keeps the references.
  void set_history(HostHistory& history, const CaptureCatalog& catalog) {
    refiner_ = std::make_unique<EventRefiner>(history, catalog);
  }
  /// As read_events(), with the intervals that the history proves, if there is one.
  [[nodiscard]] Result<bool> read_refined_events(EventBatch& batch, std::size_t byte_count);

  /// Decodes the next block into `events`, if it has a packed form and no event of the input is out
  /// of order. Otherwise, and at the end, returns false, and read_refined_events() continues.
  [[nodiscard]] bool read_packed_events(stamp_format::PackedEvents& events);
  [[nodiscard]] bool can_read_packed_events() const;

  /// Returns the carried column that holds StampedEvent::payload, if that is an event identifier.
  [[nodiscard]] virtual std::optional<std::size_t> get_event_id_column() const { return {}; }

  /// Returns the input's own limit on SourceSummary::max_disorder_ns.
  [[nodiscard]] virtual std::optional<std::uint64_t> get_declared_disorder_ns() const { return {}; }

  /// Raises get_declared_disorder_ns() to the disorder of the unread events, up to `max_disorder`.
  /// Precedes read_events().
  virtual void measure_disorder(Duration /*max_disorder*/) {}

  /// Returns the input's own limit on the distance from a time to an end of its interval, or 0.
  [[nodiscard]] virtual std::uint64_t get_declared_bound_ns() const { return 0; }

  /// Returns the offset after the last accepted block of a stamp file of version 3.
  [[nodiscard]] virtual std::uint64_t get_end_offset() const { return 0; }

  /// Returns the default of MergeOptions::max_disorder for an input that declares none.
  [[nodiscard]] virtual Duration get_expected_disorder() const { return {}; }

  /// Returns whether the input has events with equal times in their true order.
  [[nodiscard]] virtual bool has_ordered_ties() const { return true; }
  /// The same for events of one interface whose intervals overlap.
  [[nodiscard]] virtual bool has_ordered_overlaps() const { return true; }
  /// Returns whether an event can have StampedEvent::get_interface_bits().
  [[nodiscard]] virtual bool has_interfaces() const { return false; }

  /// Adds an error to the summary, or a warning if the options accept `problem`.
  void report_problem(MergeProblem problem, const std::string& message);

  /// Puts the cause of the input's end in the summary. `defect` is empty if the reader found none.
  void record_end(const std::string& defect);

  [[nodiscard]] const InputFile& get_file() const { return file_; }
  [[nodiscard]] const MergeOptions& get_options() const { return options_; }
  [[nodiscard]] SourceSummary& get_summary() { return summary_; }
  [[nodiscard]] const SourceSummary& get_summary() const { return summary_; }
  /// These return the last and the largest sort key of the decoded events.
  [[nodiscard]] std::int64_t get_last_time_ns() const { return last_time_ns_; }
  [[nodiscard]] std::int64_t get_max_time_ns() const { return max_time_ns_; }

 protected:
  /// Returns the earliest time of an event that may follow the end of a file without its last
  /// block.
  [[nodiscard]] virtual std::int64_t find_min_missing_time_ns() const { return TimeSlice::kMinNs; }
  /// Returns whether every whole record or block of a file without its last one has been read.
  [[nodiscard]] virtual bool has_reached_truncation() const { return false; }
  [[nodiscard]] virtual bool has_packed_format() const { return false; }
  /// As read_packed_events(). No event may precede get_max_time_ns().
  [[nodiscard]] virtual std::optional<stamp_format::DecodedSummary> decode_packed_events(
      stamp_format::PackedEvents& /*events*/) {
    return std::nullopt;
  }

  [[nodiscard]] InputFile& get_input() { return file_; }
  [[nodiscard]] std::int64_t get_initial_time_ns() const { return initial_time_ns_; }

  [[nodiscard]] static bool is_valid_stamp(const Stamp& stamp) {
    return stamp.earliest_ns <= stamp.time_ns && stamp.time_ns <= stamp.latest_ns;
  }

  /// Returns false if `stamp` is invalid; describe_rejection() gives the cause. Without the
  /// attribute, a unity build calls it for each event.
  [[nodiscard, gnu::always_inline]] bool append_synchronized(EventBatch& batch, const Stamp& stamp,
                                                             std::uint64_t payload) {
    if (!is_valid_stamp(stamp)) {
      return false;
    }
    count_event(stamp.time_ns);
    count_distances(stamp);
    StampedEvent& event = batch.events.emplace_back();
    event.stamp = stamp;
    event.payload = payload;
    event.is_uncertain = summary_.is_salvaged;
    event.is_synchronized = true;
    return true;
  }

  /// `estimate` is as StampedEvent::stamp.
  void append_unsynchronized(EventBatch& batch, const Stamp& estimate, std::uint64_t payload,
                             EstimateKind kind = EstimateKind::kNone);

  /// Appends `events`, for which `summary` is_sorted_and_synchronized, if none of them precedes an
  /// earlier event. Otherwise returns false.
  [[nodiscard]] bool append_sorted(EventBatch& batch,
                                   std::span<const stamp_format::RecordedEvent> events,
                                   const stamp_format::DecodedSummary& summary);

  /// Appends an event that an earlier merge decoded, with its flag.
  void append_decoded(EventBatch& batch, const StampedEvent& event);

  /// Returns `defect` unless MergeOptions::salvages is set. In that case the summary gets the
  /// defect, the later events are uncertain, and the caller continues after the damage.
  [[nodiscard]] Result<> salvage_after(const Error& defect);
  /// Call if a slice ends before the point at which the input is truncated. The lost end can have
  /// an event that is later than any before it, and so belongs in the slice.
  void report_unread_truncation();
  /// Call before appending an event whose last byte was just read.
  void check_salvaged_bytes() { summary_.is_salvaged |= file_.is_salvaging(); }

  [[nodiscard]] static std::string describe_rejection(Stamp stamp);

 private:
  void count_sorted_events(std::size_t count, std::int64_t last_time_ns,
                           const stamp_format::DecodedSummary& summary);

  void count_distances(const Stamp& stamp) {
    summary_.max_earliest_distance_ns = std::max(summary_.max_earliest_distance_ns,
                                                 get_distance_ns(stamp.earliest_ns, stamp.time_ns));
    summary_.max_latest_distance_ns =
        std::max(summary_.max_latest_distance_ns, get_distance_ns(stamp.time_ns, stamp.latest_ns));
  }

  void count_event(std::int64_t time_ns) {
    ++summary_.event_count;
    last_time_ns_ = time_ns;
    if (time_ns >= max_time_ns_) [[likely]] {
      max_time_ns_ = time_ns;
    } else {
      ++summary_.reordered_count;
      summary_.max_disorder_ns =
          std::max(summary_.max_disorder_ns, get_distance_ns(time_ns, max_time_ns_));
    }
  }

  std::int64_t last_time_ns_ = TimeSlice::kMinNs;
  std::int64_t max_time_ns_ = TimeSlice::kMinNs;
  SourceSummary summary_;
  InputFile file_;
  std::unique_ptr<EventRefiner> refiner_;
  const MergeOptions& options_;
  std::int64_t initial_time_ns_ = TimeSlice::kMinNs;
};

}  // namespace curlew
