#include "stream/record_index.h"

#include <algorithm>
#include <vector>

#include "curlew/reading.h"

// A search for a time T ends between a key of at most T and a key above T, also in an unsorted
// file. Every earlier key is then at most T + max_disorder_ns, and every later one is above
// T - max_disorder_ns.

namespace curlew {
namespace {

/// The records among which a search for `time_ns` continues.
struct SearchRange {
  std::int64_t time_ns;
  std::uint64_t low_index = 0;
  std::uint64_t high_index;
  std::int64_t low_key_ns = TimeSlice::kMinNs;   ///< Of the record before `low_index`.
  std::int64_t high_key_ns = TimeSlice::kMaxNs;  ///< Of the record at `high_index`.

  void add_key(std::uint64_t record_index, std::int64_t key_ns) {
    if (record_index < low_index || record_index >= high_index) {
      return;
    }
    if (key_ns > time_ns) {
      high_index = record_index;
      high_key_ns = key_ns;
    } else {
      low_index = record_index + 1;
      low_key_ns = key_ns;
    }
  }

  /// Interpolation needs about three reads at a steady event rate. Later steps bisect, which limits
  /// the cost of an uneven rate.
  [[nodiscard]] std::uint64_t choose_index(int step) const {
    constexpr int kInterpolationStepCount = 10;
    const std::uint64_t count = high_index - low_index;
    if (step >= kInterpolationStepCount || count <= 2) {
      return low_index + count / 2;
    }
    if (low_key_ns == TimeSlice::kMinNs || high_key_ns == TimeSlice::kMaxNs) {
      // The last record is the end record.
      return step == 0 ? low_index : step == 1 ? high_index - 2 : low_index + count / 2;
    }
    return low_index +
           static_cast<std::uint64_t>(__uint128_t{count} * get_distance_ns(low_key_ns, time_ns) /
                                      get_distance_ns(low_key_ns, high_key_ns));
  }
};

}  // namespace

RecordIndex::RecordIndex(InputFile& file, std::uint32_t version, std::int64_t initial_time_ns)
    : file_(file),
      version_(version),
      initial_time_ns_(initial_time_ns),
      record_count_((file.get_size() - std::min(file.get_size(), get_record_offset(version, 0))) /
                    sizeof(StampRecord)) {}

std::uint64_t get_record_offset(std::uint32_t version, std::uint64_t record_index) {
  return sizeof(StampFileHeader) + (version > 1 ? sizeof(StampFileMetadata) : 0) +
         record_index * sizeof(StampRecord);
}

Result<StampRecord> RecordIndex::read_record(std::uint64_t record_index) {
  const auto [entry, is_new] = cached_blocks_.try_emplace(record_index / kBlockRecordCount);
  auto& [block_index, records] = *entry;
  if (is_new) {
    file_.seek_offset(get_record_offset(version_, block_index * kBlockRecordCount));
    CURLEW_ASSIGN_OR_RETURN(const std::size_t size, file_.read_objects<StampRecord>(records));
    std::ranges::fill(std::span(records).subspan(size / sizeof(StampRecord)), StampRecord{});
  }
  return records[record_index % kBlockRecordCount];
}

Result<std::int64_t> RecordIndex::read_sort_key(std::uint64_t record_index,
                                                std::uint64_t min_index) {
  constexpr std::uint64_t kScanRecordCount = 512;
  CURLEW_ASSIGN_OR_RETURN(const StampRecord record, read_record(record_index));
  if (record.earliest_distance_ns == StampRecord::kEnd || record == StampRecord{}) {
    return TimeSlice::kMaxNs;
  }
  if (record.is_synchronized() || version_ > 1) {
    return get_sort_key_ns(record, initial_time_ns_);
  }
  while (record_index > min_index) {
    std::vector<StampRecord> records(std::min(record_index - min_index, kScanRecordCount));
    record_index -= records.size();
    file_.seek_offset(get_record_offset(version_, record_index));
    CURLEW_RETURN_IF_ERROR(file_.read_objects(std::span(records)));
    const auto found =
        std::ranges::find_if(records.rbegin(), records.rend(), &StampRecord::is_synchronized);
    if (found != records.rend()) {
      return found->time_ns;
    }
  }
  return TimeSlice::kMinNs;
}

Result<std::uint64_t> RecordIndex::find_first_after(std::int64_t time_ns, std::uint64_t min_index) {
  SearchRange range{.time_ns = time_ns, .low_index = min_index, .high_index = record_count_};
  for (const auto& [record_index, key_ns] : probed_keys_) {
    range.add_key(record_index, key_ns);
  }
  for (int step = 0; range.low_index < range.high_index; ++step) {
    const std::uint64_t record_index = range.choose_index(step);
    CURLEW_ASSIGN_OR_RETURN(const std::int64_t key_ns,
                            read_sort_key(record_index, range.low_index));
    range.add_key(record_index, key_ns);
    if (key_ns != TimeSlice::kMinNs) {  // That value is valid only in this search.
      probed_keys_.emplace_back(record_index, key_ns);
    }
  }
  return range.low_index;
}

Result<std::uint64_t> RecordIndex::skip_unsynchronized_run(std::uint64_t record_index) {
  CURLEW_ASSIGN_OR_RETURN(const StampRecord first, read_record(record_index));
  if (first.is_synchronized() || version_ == 1) {
    return record_index;
  }
  std::uint64_t low = record_index + 1;
  for (std::uint64_t high = record_count_; low < high;) {
    const std::uint64_t middle = low + (high - low) / 2;
    CURLEW_ASSIGN_OR_RETURN(StampRecord record, read_record(middle));
    record.event_id = first.event_id;
    record != first ? high = middle : low = middle + 1;
  }
  return low;
}

Result<std::int64_t> RecordIndex::find_later_time_ns(std::int64_t time_ns) {
  // Leading unsynchronized records have the previous file's last key, so late records can follow.
  for (std::uint64_t index = 0;; ++index) {
    CURLEW_ASSIGN_OR_RETURN(index, find_first_after(time_ns, index));
    CURLEW_ASSIGN_OR_RETURN(index, skip_unsynchronized_run(index));
    CURLEW_ASSIGN_OR_RETURN(const std::int64_t key_ns, read_sort_key(index));
    if (key_ns > time_ns || key_ns == TimeSlice::kMaxNs) {
      return key_ns;
    }
  }
}

Result<std::int64_t> RecordIndex::find_first_time_ns() {
  CURLEW_ASSIGN_OR_RETURN(const std::uint64_t index, skip_unsynchronized_run(0));
  return read_sort_key(index);
}

Result<std::int64_t> RecordIndex::find_last_time_ns() {
  CURLEW_ASSIGN_OR_RETURN(const std::uint64_t end_index, find_first_after(TimeSlice::kMaxNs - 1));
  return end_index == 0 ? TimeSlice::kMinNs : read_sort_key(end_index - 1);
}

Result<std::uint64_t> RecordIndex::find_begin_index(const TimeSlice& slice, Limits limits) {
  if (slice.first_ns == TimeSlice::kMinNs) {
    return 0;
  }
  CURLEW_ASSIGN_OR_RETURN(const std::uint64_t index, find_first_after(slice.first_ns - 1));
  if (index == 0) {
    return 0;
  }
  // No interval further than max_distance_ns before an event can end later than that event's.
  CURLEW_ASSIGN_OR_RETURN(const std::int64_t previous_ns, read_sort_key(index - 1));
  const std::int64_t begin_ns = subtract_saturating(
      subtract_saturating(previous_ns, limits.max_distance_ns + 1), limits.max_disorder_ns);
  return begin_ns == TimeSlice::kMinNs ? 0 : find_first_after(begin_ns);
}

Result<std::optional<std::uint64_t>> RecordIndex::find_end_index(const TimeSlice& slice,
                                                                 Limits limits) {
  CURLEW_ASSIGN_OR_RETURN(const std::int64_t next_ns, find_later_time_ns(slice.last_ns));
  const std::int64_t end_ns =
      add_saturating(add_saturating(next_ns, limits.max_distance_ns), limits.max_disorder_ns);
  CURLEW_ASSIGN_OR_RETURN(const std::uint64_t index, find_first_after(end_ns));
  return index + 1 < record_count_ ? std::optional{index + 1} : std::nullopt;
}

}  // namespace curlew
