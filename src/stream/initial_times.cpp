#include <algorithm>
#include <cstring>
#include <vector>

#include "stream/identified_input.h"
#include "stream/stamp_file_index.h"

namespace curlew {
namespace {

enum class FileEnd : std::uint8_t { kFirst, kLast };

/// Only stamp files from version 2 store a sort key in their unsynchronized records.
bool has_sort_keys(const IdentifiedInput& input) {
  return input.origin.file_number && input.reader->get_end_record_size() > 0;
}

bool starts_without_time(const IdentifiedInput& input) {
  StampRecord record;
  if (has_sort_keys(input) && input.origin.sample.bytes.size() >= sizeof record) {
    std::memcpy(&record, input.origin.sample.bytes.data(), sizeof record);
  }
  return !record.is_synchronized() && record.time_ns == TimeSlice::kMinNs;
}

/// Sets `time_ns` as StampFileIndex::find_first_time_ns() or find_last_time_ns() would.
Result<> scan_for_time(const ContentSample& sample, FileEnd end, std::int64_t& time_ns) {
  CURLEW_ASSIGN_OR_RETURN(InputFile file, sample.reopen_input());
  if (file.is_seekable()) {
    StampFileIndex index(file, StampFileHeader{}.version);
    CURLEW_ASSIGN_OR_RETURN(
        time_ns, end == FileEnd::kFirst ? index.find_first_time_ns() : index.find_last_time_ns());
    return {};
  }
  std::string header(sample.offset, '\0');
  CURLEW_RETURN_IF_ERROR(file.read_bytes(header));
  constexpr std::size_t kChunkRecordCount = 2048;
  for (std::vector<StampRecord> records(kChunkRecordCount); records.size() == kChunkRecordCount;) {
    CURLEW_ASSIGN_OR_RETURN(const std::size_t size, file.read_objects(std::span(records)));
    records.resize(size / sizeof(StampRecord));
    for (const StampRecord& record : records) {
      if (record.earliest_distance_ns == StampRecord::kEnd || record == StampRecord{}) {
        return {};
      }
      if (end == FileEnd::kLast) {
        time_ns = record.time_ns;
      } else if (record.is_synchronized()) {
        time_ns = record.time_ns;
        return {};
      }
    }
  }
  return {};
}

/// Returns std::nullopt if `input` has no time before its end or a defect, which its reader
/// reports.
Result<std::optional<std::int64_t>> read_end_time_ns(const IdentifiedInput& input, FileEnd end) {
  std::int64_t time_ns = TimeSlice::kMinNs;
  if (has_sort_keys(input)) {
    if (const Result<> result = scan_for_time(input.origin.sample, end, time_ns);
        !result && result.error().kind == ErrorKind::kFailure) {
      return tl::unexpected(result.error());
    }
  }
  const bool has_time = time_ns != TimeSlice::kMinNs && time_ns != TimeSlice::kMaxNs;
  return has_time ? std::optional{time_ns} : std::nullopt;
}

}  // namespace

Result<> assign_initial_times(std::span<const IdentifiedInput> inputs) {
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
  return {};
}

}  // namespace curlew
