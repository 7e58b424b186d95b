#include "audit/batch_restamper.h"

#include <tbb/parallel_for.h>

#include <algorithm>
#include <utility>

namespace curlew {
namespace {

/// Their product limits the extents in memory.
constexpr std::size_t kExtentsPerPart = 10;
constexpr std::size_t kMaxConcurrentPartCount = 12;

}  // namespace

BatchRestamper::BatchRestamper(IndexedHistory history) : history_(std::move(history)) {
  std::vector<std::int64_t> ends;
  for (const IndexedHistory::Extent& extent : history_.get_extents()) {
    ends.push_back(extent.values.max_value);
  }
  std::ranges::sort(ends);
  for (std::size_t index = kExtentsPerPart; index < ends.size(); index += kExtentsPerPart) {
    boundaries_.push_back(ends[index]);
  }
}

Result<std::span<const Reading>> BatchRestamper::convert_values(
    std::span<const RestampValue> values) {
  readings_.resize(values.size());
  estimates_.resize(values.size());
  std::vector<Part> parts = divide_batch(values);
  for (std::size_t first = 0; first < parts.size(); first += kMaxConcurrentPartCount) {
    tbb::parallel_for(
        first, std::min(first + kMaxConcurrentPartCount, parts.size()),
        [&](std::size_t index) { parts[index].result = convert_part(values, parts[index]); });
  }
  for (const Part& part : parts) {
    CURLEW_RETURN_IF_ERROR(part.result);
    slew_warning_ = slew_warning_ ? slew_warning_ : part.slew_warning;
  }
  return readings_;
}

std::vector<BatchRestamper::Part> BatchRestamper::divide_batch(
    std::span<const RestampValue> values) const {
  std::vector<Part> parts(boundaries_.size() + 1);
  for (std::uint32_t index = 0; index < values.size(); ++index) {
    const std::int64_t value = values[index].value;
    Part& part = parts[std::ranges::upper_bound(boundaries_, value) - boundaries_.begin()];
    part.range.add_value(value);
    part.indexes.push_back(index);
  }
  std::erase_if(parts, [](const Part& part) { return part.indexes.empty(); });
  return parts;
}

Result<> BatchRestamper::convert_part(std::span<const RestampValue> values, Part& part) {
  const ContradictionFinder& finder = history_.get_contradiction_finder();
  // Each thread gets a copy of `cursor`.
  const auto convert_all = [&](const auto& cursor, const auto& convert_value,
                               const auto& estimate_value) {
    constexpr std::size_t kMinChunkLength = 4096;
    using Chunk = tbb::blocked_range<std::vector<std::uint32_t>::const_iterator>;
    const auto convert_chunk = [&](const Chunk& chunk) {
      auto chunk_cursor = cursor;
      for (const std::uint32_t index : chunk) {
        const Reading reading = convert_value(values[index], chunk_cursor);
        readings_[index] = finder.filter_reading(reading);
        if (!readings_[index].has_time()) {
          estimates_[index] =
              reading.status == ClockStatus::kUnknown
                  ? RecordedTime{}
                  : finder.filter_recorded_time(estimate_value(values[index], chunk_cursor));
        }
      }
    };
    tbb::parallel_for(Chunk(part.indexes.begin(), part.indexes.end(), kMinChunkLength),
                      convert_chunk);
  };
  if (history_.get_value_kind() == ValueKind::kCounter) {
    CURLEW_ASSIGN_OR_RETURN(const Restamper restamper, history_.load_counters(part.range));
    const auto convert_counter = [&](RestampValue counter, Restamper::Cursor& cursor) {
      if (history_.get_counter_jumps().may_repeat_value(counter.value)) {
        return Reading{.counter = static_cast<CounterTicks>(counter.value),
                       .status = ClockStatus::kUnknown};
      }
      return restamper.convert_counter(counter.value, cursor);
    };
    convert_all(Restamper::Cursor{}, convert_counter,
                [&](RestampValue counter, Restamper::Cursor& cursor) {
                  return restamper.estimate_counter(counter.value, cursor);
                });
    return {};
  }
  CURLEW_ASSIGN_OR_RETURN(const SystemTimeRestamper restamper,
                          history_.load_system_times(part.range));
  const auto convert_time = [&](RestampValue time, SystemTimeRestamper::Cursor& cursor) {
    if (history_.get_clock_steps().may_hide_step(time.preceding_ns, time.value,
                                                 time.following_ns)) {
      return Reading{.status = ClockStatus::kUnknown};
    }
    const Reading reading =
        restamper.convert_system_time(UnixTime{Duration{time.value}}, time.resolution_ns, cursor);
    return time.boot_id_hash == 0 || time.boot_id_hash == cursor.boot_id_hash
               ? reading
               : Reading{.status = ClockStatus::kUnknown};
  };
  convert_all(SystemTimeRestamper::Cursor{}, convert_time,
              [&](RestampValue time, SystemTimeRestamper::Cursor& cursor) {
                return restamper.estimate_system_time(UnixTime{Duration{time.value}},
                                                      time.resolution_ns, cursor);
              });
  part.slew_warning = restamper.get_slew_warning();
  return {};
}

}  // namespace curlew
