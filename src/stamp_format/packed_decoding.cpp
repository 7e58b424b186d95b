#include <algorithm>

#include "stamp_format/columns.h"
#include "stamp_format/payload.h"
#include "stamp_format/simd_lanes.h"

// The differences of the time and of both distances share a word, in the layout of PackedEvents, so
// one addition decodes an event. A field that overflowed would corrupt its neighbor. None did if
// every difference is under a quarter of the field's range, and no sum comes that close to its
// ends.

namespace curlew::stamp_format {
namespace {

/// The extremes of each 16-bit field of some words: the time's two halves, and the distances.
struct FieldRanges {
  std::array<std::uint16_t, 4> minima;
  std::array<std::uint16_t, 4> maxima;
};

constexpr std::int64_t kQuarterRange = 0x4000;

/// Overwrites up to kLaneCount - 1 words after the `count` ones, of which there is at least one.
CURLEW_SIMD_CLONES FieldRanges measure_fields(std::uint64_t* words, std::size_t count) {
  using Fields [[gnu::vector_size(sizeof(Lanes))]] = std::uint16_t;
  std::fill_n(words + count, kLaneCount - 1, words[0]);
  Fields minima = ~Fields{};
  Fields maxima{};
  for (std::size_t index = 0; index < count; index += kLaneCount) {
    Lanes lanes;
    load_lanes(words + index, lanes);
    const auto fields = reinterpret_cast<Fields>(lanes);
    minima = fields < minima ? fields : minima;
    maxima = fields > maxima ? fields : maxima;
  }
  FieldRanges ranges{{UINT16_MAX, UINT16_MAX, UINT16_MAX, UINT16_MAX}, {}};
  for (std::size_t index = 0; index < 4 * kLaneCount; ++index) {
    ranges.minima[index % 4] = std::min<std::uint16_t>(ranges.minima[index % 4], minima[index]);
    ranges.maxima[index % 4] = std::max<std::uint16_t>(ranges.maxima[index % 4], maxima[index]);
  }
  return ranges;
}

/// Replaces each word by the sum of `first` and the words up to it, each increased by `step`.
void accumulate_words(std::uint64_t first, std::uint64_t step, std::span<std::uint64_t> words) {
#pragma GCC unroll 4
  for (std::uint64_t& word : words) {
    word = first += word + step;
  }
}

/// Returns the largest distance, or std::nullopt if the field overflowed or a distance is negative.
std::optional<std::uint64_t> check_distances(const ColumnHeader& header, std::size_t field,
                                             const FieldRanges& deltas, const FieldRanges& sums) {
  const auto min_delta = static_cast<std::int64_t>(header.min_delta);
  const bool is_valid =
      min_delta > -kQuarterRange && min_delta < kQuarterRange - deltas.maxima[field] &&
      sums.minima[field] >= kQuarterRange && sums.maxima[field] < 3 * kQuarterRange &&
      header.first_value <= kMaxSynchronizedDistanceNs &&
      header.first_value + sums.minima[field] >= PackedEvents::kInitialOffset;
  return is_valid
             ? std::optional{header.first_value + sums.maxima[field] - PackedEvents::kInitialOffset}
             : std::nullopt;
}

}  // namespace

std::optional<DecodedSummary> PayloadDecoder::decode_packed(OpenBlock& block,
                                                            std::int64_t min_time_ns,
                                                            PackedEvents& events) {
  constexpr std::int64_t kMaxTimeNs = std::int64_t{1} << 62;  // No end of an interval overflows.
  const BlockHeader& header = block.header_;
  const std::size_t count = header.event_count;
  const std::optional<Columns> columns =
      count > 0 && block.read_count_ == 0 ? parse_columns(block.columns_, count) : std::nullopt;
  if (!columns) {
    return std::nullopt;
  }
  const auto& [kinds, times, earliest, latest, event_ids] = *columns;
  const auto first_ns = static_cast<std::int64_t>(times.header.first_value);
  if ((kinds.header.first_value | kinds.header.min_delta | kinds.header.bit_count) != 0 ||
      times.header.bit_count > 32 || times.header.min_delta >= kQuarterRange << 16 ||
      earliest.header.bit_count > 16 || latest.header.bit_count > 16 ||
      first_ns != header.min_time_ns || first_ns < std::max(min_time_ns, -kMaxTimeNs) ||
      first_ns > kMaxTimeNs) {
    return std::nullopt;
  }

  std::array<PlaneBuffer, 3> buffers;
  const Planes time_planes = times.list_planes(0, count - 1, buffers[0]);
  const Planes earliest_planes = earliest.list_planes(0, count - 1, buffers[1]);
  const Planes latest_planes = latest.list_planes(0, count - 1, buffers[2]);
  std::uint64_t* const words = values_.data();
  words[0] = 0;
  interleave_planes({time_planes[0], time_planes[1], time_planes[2], time_planes[3],
                     earliest_planes[0], earliest_planes[1], latest_planes[0], latest_planes[1]},
                    count - 1, words + 1);
  const FieldRanges deltas = measure_fields(words, count);
  words[0] = PackedEvents::kInitialOffset << PackedEvents::kEarliestShift |
             PackedEvents::kInitialOffset << PackedEvents::kLatestShift;
  accumulate_words(words[0],
                   times.header.min_delta +
                       (earliest.header.min_delta << PackedEvents::kEarliestShift) +
                       (latest.header.min_delta << PackedEvents::kLatestShift),
                   {words + 1, count - 1});
  const FieldRanges sums = measure_fields(words, count);
  const auto max_earliest_ns = check_distances(earliest.header, 2, deltas, sums);
  const auto max_latest_ns = check_distances(latest.header, 3, deltas, sums);
  events.base = {times.header.first_value,
                 earliest.header.first_value - PackedEvents::kInitialOffset,
                 latest.header.first_value - PackedEvents::kInitialOffset};
  if (deltas.maxima[1] >= kQuarterRange || sums.maxima[1] >= 2 * kQuarterRange ||
      !max_earliest_ns || !max_latest_ns ||
      std::max(*max_earliest_ns, *max_latest_ns) > header.totals.max_distance_ns ||
      events.base.get_time_ns(words[count - 1]) > header.totals.max_time_ns) {
    return std::nullopt;
  }

  events.first_id = event_ids.header.first_value;
  events.id_step = event_ids.header.min_delta;
  events.has_id_words = event_ids.header.bit_count != 0;
  if (events.has_id_words) {
    std::uint64_t* const id_deltas = words + count;
    id_deltas[0] = 0 - events.id_step;
    interleave_planes(event_ids.list_planes(0, count - 1, buffers[0]), count - 1, id_deltas + 1);
    std::uint64_t* const pairs = id_deltas + count;
    std::uint64_t event_id = events.first_id;
    const std::uint64_t id_step = events.id_step;
    for (std::size_t index = 0; index < count; ++index) {
      pairs[2 * index] = words[index];
      pairs[2 * index + 1] = event_id += id_deltas[index] + id_step;
    }
    events.words.assign(pairs, pairs + 2 * count);
  } else {
    events.words.assign(words, words + count);
  }
  block = {};  // The next block, of any file, reuses the memory while it is in the cache.
  return DecodedSummary{true, *max_earliest_ns, *max_latest_ns};
}

}  // namespace curlew::stamp_format
