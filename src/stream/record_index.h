#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <vector>

#include "stream/input_file.h"
#include "stream/merge_options.h"
#include "stream/record_stamp_format.h"

namespace curlew {

[[nodiscard]] std::uint64_t get_record_offset(std::uint32_t version, std::uint64_t record_index);

/// Returns the time by which the merge orders an event of a file from version 2. `initial_time_ns`
/// is as for StampReader::set_initial_time_ns().
[[nodiscard]] inline std::int64_t get_sort_key_ns(const StampRecord& record,
                                                  std::int64_t initial_time_ns) {
  return record.is_synchronized() || record.time_ns != TimeSlice::kMinNs ? record.time_ns
                                                                         : initial_time_ns;
}

/// Finds times in a seekable binary stamp file by interpolation search and bisection.
class RecordIndex {
 public:
  /// What the file's records are known or assumed to satisfy.
  struct Limits {
    std::uint64_t max_distance_ns;
    std::uint64_t max_disorder_ns;
  };

  /// `file` must outlive the index, which caches what it reads and so should be short-lived.
  RecordIndex(InputFile& file, std::uint32_t version,
              std::int64_t initial_time_ns = TimeSlice::kMinNs);

  /// Returns the time of the first synchronized event, or TimeSlice::kMaxNs. Requires version 2.
  [[nodiscard]] Result<std::int64_t> find_first_time_ns();
  /// Returns the sort key of the last event, or TimeSlice::kMinNs.
  [[nodiscard]] Result<std::int64_t> find_last_time_ns();

  // The records between these two indices include every event of the slice, the highest
  // `latest_ns` before it and the lowest `earliest_ns` after it.

  [[nodiscard]] Result<std::uint64_t> find_begin_index(const TimeSlice& slice, Limits limits);
  /// Returns std::nullopt if the slice needs the rest of the file.
  [[nodiscard]] Result<std::optional<std::uint64_t>> find_end_index(const TimeSlice& slice,
                                                                    Limits limits);

  /// Returns the index after the run of unsynchronized records at `record_index`. Returns
  /// `record_index` if there is no such run, or in version 1, whose runs cannot be bisected.
  [[nodiscard]] Result<std::uint64_t> skip_unsynchronized_run(std::uint64_t record_index);

 private:
  static constexpr std::size_t kBlockRecordCount = 32;

  Result<StampRecord> read_record(std::uint64_t record_index);
  /// Returns the time by which the merge orders a record: TimeSlice::kMaxNs if it is no event, and
  /// TimeSlice::kMinNs if the time is that of a record before `min_index`.
  Result<std::int64_t> read_sort_key(std::uint64_t record_index, std::uint64_t min_index = 0);
  Result<std::uint64_t> find_first_after(std::int64_t time_ns, std::uint64_t min_index = 0);
  /// Returns the time of a synchronized event soon after `time_ns`, or TimeSlice::kMaxNs.
  Result<std::int64_t> find_later_time_ns(std::int64_t time_ns);

  InputFile& file_;
  std::uint32_t version_;
  std::int64_t initial_time_ns_;
  std::uint64_t record_count_;
  /// Record indices and sort keys, which narrow later searches.
  std::vector<std::pair<std::uint64_t, std::int64_t>> probed_keys_;
  /// By block index. A block serves the last steps of a search.
  std::map<std::uint64_t, std::array<StampRecord, kBlockRecordCount>> cached_blocks_;
};

}  // namespace curlew
