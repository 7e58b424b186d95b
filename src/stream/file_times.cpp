#include "stream/file_times.h"

#include <filesystem>

namespace curlew {
namespace {

/// Covers the disorder of a writer's events.
constexpr std::uint64_t kNeighborMarginNs = 1'000'000'000;

/// At the root of an ext4 volume, the lower half of a series identifier covers the volume. In
/// release 0.6.0, it is the checksum of the writer's name, as in any other directory.
bool lacks_volume_checksum(const InputOrigin& origin) {
  const std::string name = std::filesystem::path(origin.source).filename();
  return static_cast<std::uint32_t>(origin.series_id) ==
         stamp_format::compute_checksum(std::as_bytes(std::span(name)));
}

}  // namespace

bool is_series_of_other_release(const InputOrigin& left, const InputOrigin& right) {
  return left.series_id >> 32 == right.series_id >> 32 &&
         lacks_volume_checksum(left) != lacks_volume_checksum(right);
}

std::optional<std::int64_t> find_end_time_ns(const IdentifiedInput& input, FileEnd end) {
  return input.reader->read_end_time_ns(end).value_or(std::nullopt);
}

std::int64_t find_successor_begin_ns(const IdentifiedInput& input) {
  if (input.origin.watermark_ns != stamp_format::kNoTimeNs) {
    return input.origin.watermark_ns;
  }
  return subtract_saturating(find_end_time_ns(input, FileEnd::kLast).value_or(TimeSlice::kMinNs),
                             kNeighborMarginNs);
}

std::optional<std::int64_t> find_predecessor_end_ns(const IdentifiedInput& input) {
  const std::optional<std::int64_t> first_ns = find_end_time_ns(input, FileEnd::kFirst);
  if (!first_ns) {
    return std::nullopt;
  }
  // The first event can be late by the writer's delay, by which its watermark lags its events.
  const std::uint64_t delay_ns = input.reader->read_max_watermark_lag_ns();
  return add_saturating(add_saturating(*first_ns, delay_ns), kNeighborMarginNs);
}

bool is_continuation(const IdentifiedInput& previous, const IdentifiedInput& next) {
  const std::string& host_name = previous.reader->get_summary().host_name;
  const bool is_related =
      previous.origin.series_id != 0
          ? previous.origin.series_id == next.origin.series_id ||
                is_series_of_other_release(previous.origin, next.origin)
          : !host_name.empty() && host_name == next.reader->get_summary().host_name;
  return is_related &&
         std::filesystem::path(previous.origin.source).filename() ==
             std::filesystem::path(next.origin.source).filename() &&
         find_end_time_ns(previous, FileEnd::kLast).value_or(previous.origin.watermark_ns) <=
             find_end_time_ns(next, FileEnd::kFirst).value_or(TimeSlice::kMaxNs);
}

}  // namespace curlew
