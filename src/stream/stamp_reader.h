#pragma once

#include <cstdint>
#include <functional>
#include <limits>
#include <memory>
#include <string>

#include "common/result.h"
#include "stream/capture_catalog.h"
#include "stream/carried_columns.h"
#include "stream/event_batch.h"
#include "stream/input_file.h"
#include "stream/merge_options.h"
#include "stream/merge_summary.h"

namespace curlew {

/// The start of an input's decoded bytes, by which the merge finds copies.
struct ContentSample {
  /// Fills a prefix of its argument and returns the size, which is 0 only at the end.
  using ReadFunction = std::function<Result<std::size_t>(std::span<char>)>;

  static constexpr std::size_t kMaxSize = 1024;

  /// Reads the sample of `file`, which is at `offset`, without consuming it.
  [[nodiscard]] static ContentSample peek_file(InputFile& file, std::size_t offset = 0);

  /// Sets `contains_time` to `predicate`, and `has_time` to its result for `bytes`.
  void set_time_predicate(std::function<bool(const ReadFunction&)> predicate);

  std::string bytes;
  std::size_t offset = 0;  ///< The bytes before the sample change while a file grows.
  bool is_reopenable = false;
  InputFile::Opener reopen_input;  ///< Empty after the copy check.
  std::string host_key;            ///< Inputs of different hosts are not copies.
  /// The sample has the time of an event. Without one, it can be equal for different writers.
  bool has_time = false;
  /// Returns whether contents that start at `offset` have the time of an event.
  std::function<bool(const ReadFunction&)> contains_time;
  /// A copy is an error, and not a warning.
  bool refuses_copy = false;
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
  std::uint64_t event_count = 0;  ///< Set with `fingerprint`. A child can continue a finished file.
  bool is_provisional = false;    ///< The end record is still unread in a pipe, or unwritten.
  /// Of a capture: the time of its first packet.
  std::optional<std::int64_t> capture_start_ns;
  ContentSample sample;
};

/// Decodes and validates the events of one input.
class StampReader {
 public:
  StampReader() = default;
  StampReader(const StampReader&) = delete;
  StampReader& operator=(const StampReader&) = delete;
  virtual ~StampReader() = default;

  /// Precedes any seek or read. Readers may run it in parallel.
  [[nodiscard]] virtual Result<InputOrigin> read_origin() { return InputOrigin{summary_.name}; }

  /// Returns what the end record told, if read_origin() gave a provisional result.
  [[nodiscard]] virtual std::optional<InputOrigin> get_final_origin() const { return {}; }

  /// Returns the size of the record that ends and identifies a finished input, or 0 without one.
  [[nodiscard]] virtual std::size_t get_end_record_size() const { return 0; }

  /// Returns what the last get_end_record_size() bytes of the input tell. Follows read_origin().
  [[nodiscard]] virtual InputOrigin identify_by_suffix(std::string_view /*suffix*/) const {
    return {};
  }

  /// Sets the sort key of the unsynchronized events before a StampWriter's first time. Precedes any
  /// seek or read.
  virtual void set_initial_time_ns(std::int64_t /*time_ns*/) {}

  /// Skips, if the format allows it, events that do not affect `options.slice`. Precedes any read.
  [[nodiscard]] virtual Result<> seek_slice(const MergeOptions& /*options*/) { return {}; }

  /// Appends events until `batch` has `byte_count` bytes, and returns false if the input ended
  /// first. On an error, `batch` has the events before the defect.
  [[nodiscard]] virtual Result<bool> read_events(EventBatch& batch, std::size_t byte_count) = 0;

  /// Returns the carried column that holds StampedEvent::payload, if that is an event identifier.
  [[nodiscard]] virtual std::optional<std::size_t> get_event_id_column() const { return {}; }

  /// Returns the input's own limit on SourceSummary::max_disorder_ns.
  [[nodiscard]] virtual std::optional<std::uint64_t> get_declared_disorder_ns() const { return {}; }

  /// Raises get_declared_disorder_ns() to the disorder of the unread events, up to `max_disorder`,
  /// if they can be read twice. Precedes read_events().
  virtual void measure_disorder(Duration /*max_disorder*/) {}

  /// Returns the input's own limit on the distance from a time to an end of its interval, or 0.
  [[nodiscard]] virtual std::uint64_t get_declared_bound_ns() const { return 0; }

  /// Returns the default of MergeOptions::max_disorder for an input that declares none.
  [[nodiscard]] virtual Duration get_expected_disorder() const { return {}; }

  /// Returns whether the input has events with equal times in their true order.
  [[nodiscard]] virtual bool has_ordered_ties() const { return true; }
  /// The same for events of one interface whose intervals overlap.
  [[nodiscard]] virtual bool has_ordered_overlaps() const { return true; }

  void set_pipe(std::weak_ptr<SharedPipe> pipe) { pipe_ = std::move(pipe); }
  /// Keeps a piped input from storing the bytes after a defect. No read may follow.
  void discard_input() {
    if (const auto pipe = pipe_.lock()) {
      pipe->discard_input();
    }
  }

  [[nodiscard]] SourceSummary& get_summary() { return summary_; }
  [[nodiscard]] const SourceSummary& get_summary() const { return summary_; }
  /// These return the last and the largest time of the decoded events.
  [[nodiscard]] std::int64_t get_last_time_ns() const { return last_time_ns_; }
  [[nodiscard]] std::int64_t get_max_time_ns() const { return max_time_ns_; }

 protected:
  /// Returns false if `stamp` is invalid; describe_rejection() gives the cause. Without the
  /// attribute, a unity build calls it for each event.
  [[nodiscard, gnu::always_inline]] bool append_synchronized(EventBatch& batch, const Stamp& stamp,
                                                             std::uint64_t payload) {
    if (stamp.time_ns < stamp.earliest_ns || stamp.time_ns > stamp.latest_ns) {
      return false;
    }
    count_event(stamp.time_ns);
    summary_.max_earliest_distance_ns = std::max(summary_.max_earliest_distance_ns,
                                                 get_distance_ns(stamp.earliest_ns, stamp.time_ns));
    summary_.max_latest_distance_ns =
        std::max(summary_.max_latest_distance_ns, get_distance_ns(stamp.time_ns, stamp.latest_ns));
    StampedEvent& event = batch.events.emplace_back();
    event.stamp = stamp;
    event.payload = payload;
    event.is_synchronized = true;
    return true;
  }

  void append_unsynchronized(EventBatch& batch, std::int64_t sort_key_ns, std::uint64_t payload);

  [[nodiscard]] static std::string describe_rejection(Stamp stamp);

 private:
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
  std::weak_ptr<SharedPipe> pipe_;
};

/// Returns `path` without the extension that a compression program adds.
[[nodiscard]] std::string strip_compression_extension(const std::string& path);

/// Returns what the name of a stamp file without a StampFileId tells.
[[nodiscard]] InputOrigin infer_stamp_file_origin(const std::string& path);

/// Returns a reader whose first read fails with `defect`.
[[nodiscard]] std::unique_ptr<StampReader> make_defective_reader(std::string defect);
/// As above, but returns `error` itself unless it is a defect of the input.
[[nodiscard]] Result<std::unique_ptr<StampReader>> make_defective_reader(const Error& error);

// Each of these functions reads the header of `file` and adds its columns to `columns`, which must
// outlive the reader, like `catalog`. A file that ends inside its header gives a defective reader,
// not an error.

[[nodiscard]] Result<std::unique_ptr<StampReader>> open_binary_stamps(InputFile file,
                                                                      CarriedColumns& columns);
[[nodiscard]] Result<std::unique_ptr<StampReader>> open_csv_stamps(InputFile file,
                                                                   CarriedColumns& columns,
                                                                   const MergeOptions& options);
[[nodiscard]] Result<std::unique_ptr<StampReader>> open_capture_stamps(InputFile file,
                                                                       CarriedColumns& columns,
                                                                       CaptureCatalog& catalog,
                                                                       const MergeOptions& options);
/// Selects the format by the first bytes.
[[nodiscard]] Result<std::unique_ptr<StampReader>> open_stamps(InputFile file,
                                                               CarriedColumns& columns,
                                                               CaptureCatalog& catalog,
                                                               const MergeOptions& options);

}  // namespace curlew
