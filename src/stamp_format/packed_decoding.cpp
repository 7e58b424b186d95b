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

class FieldMeter {
 public:
  /// `words` has room for kLaneCount - 1 further ones, and `count` is not 0.
  [[gnu::always_inline]] void add_words(std::uint64_t* words, std::size_t count) {
    std::fill_n(words + count, kLaneCount - 1, words[0]);
    Fields minima = minima_;
    Fields maxima = maxima_;
#pragma GCC unroll 4
    for (std::size_t index = 0; index < count; index += kLaneCount) {
      Lanes lanes;
      load_lanes(words + index, lanes);
      const auto fields = reinterpret_cast<Fields>(lanes);
      minima = fields < minima ? fields : minima;
      maxima = fields > maxima ? fields : maxima;
    }
    minima_ = minima;
    maxima_ = maxima;
  }

  [[nodiscard, gnu::always_inline]] FieldRanges get_ranges() const {
    FieldRanges ranges{{UINT16_MAX, UINT16_MAX, UINT16_MAX, UINT16_MAX}, {}};
    for (std::size_t index = 0; index < 4 * kLaneCount; ++index) {
      ranges.minima[index % 4] = std::min<std::uint16_t>(ranges.minima[index % 4], minima_[index]);
      ranges.maxima[index % 4] = std::max<std::uint16_t>(ranges.maxima[index % 4], maxima_[index]);
    }
    return ranges;
  }

 private:
  using Fields [[gnu::vector_size(sizeof(Lanes))]] = std::uint16_t;

  Fields minima_ = ~Fields{};
  Fields maxima_{};
};

/// The differences of one word of each event.
struct WordDeltas {
  Planes planes;
  std::uint64_t first_word;
  std::uint64_t step;  ///< What each difference lacks.
};

/// Stores `count` words at every `stride`-th of `output`. Returns the ranges of the differences and
/// of the words. The output misses the cache, so it is prefetched a tile at a time.
CURLEW_SIMD_CLONES std::pair<FieldRanges, FieldRanges> decode_words(WordDeltas deltas,
                                                                    std::size_t count,
                                                                    std::size_t stride,
                                                                    std::uint64_t* output) {
  constexpr std::size_t kTileSize = 256;
  constexpr std::size_t kLineSize = 8;
  alignas(64) std::array<std::uint64_t, kTileSize + kLineSize> tile;
  FieldMeter delta_meter;
  FieldMeter word_meter;
  std::uint64_t word = tile[0] = output[0] = deltas.first_word;
  word_meter.add_words(tile.data(), 1);
  for (std::size_t first = 1; first < count; first += kTileSize) {
    const std::size_t size = std::min(kTileSize, count - first);
    interleave_planes(deltas.planes, size, tile.data());
    for (const std::uint8_t*& plane : deltas.planes) {
      plane += size;
    }
    std::fill_n(tile.begin() + size, kLineSize, 0);
    delta_meter.add_words(tile.data(), size);
    for (std::size_t line = 0; line < size; line += kLineSize) {
      __builtin_prefetch(output + (first + line) * stride, 1);
#pragma GCC unroll 8
      for (std::size_t index = 0; index < kLineSize; ++index) {
        tile[line + index] = word += tile[line + index] + deltas.step;
      }
    }
    word_meter.add_words(tile.data(), size);
    if (stride == 1) {
      std::copy_n(tile.data(), size, output + first);
    } else {
      for (std::size_t index = 0; index < size; ++index) {
        output[(first + index) * stride] = tile[index];
      }
    }
  }
  return {delta_meter.get_ranges(), word_meter.get_ranges()};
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
  events.has_id_words = event_ids.header.bit_count != 0;
  const std::size_t stride = events.has_id_words ? 2 : 1;
  events.words.clear();
  events.words.resize(stride * count);
  const auto [deltas, sums] = decode_words(
      {{time_planes[0], time_planes[1], time_planes[2], time_planes[3], earliest_planes[0],
        earliest_planes[1], latest_planes[0], latest_planes[1]},
       PackedEvents::kInitialOffset << PackedEvents::kEarliestShift |
           PackedEvents::kInitialOffset << PackedEvents::kLatestShift,
       times.header.min_delta + (earliest.header.min_delta << PackedEvents::kEarliestShift) +
           (latest.header.min_delta << PackedEvents::kLatestShift)},
      count, stride, events.words.data());
  const auto max_earliest_ns = check_distances(earliest.header, 2, deltas, sums);
  const auto max_latest_ns = check_distances(latest.header, 3, deltas, sums);
  events.base = {times.header.first_value,
                 earliest.header.first_value - PackedEvents::kInitialOffset,
                 latest.header.first_value - PackedEvents::kInitialOffset};
  if (deltas.maxima[1] >= kQuarterRange || sums.maxima[1] >= 2 * kQuarterRange ||
      !max_earliest_ns || !max_latest_ns ||
      std::max(*max_earliest_ns, *max_latest_ns) > header.totals.max_distance_ns ||
      events.get_time_ns(count - 1) > header.totals.max_time_ns) {
    events.words = PackedEvents::Words(events.words.get_allocator());
    return std::nullopt;
  }

  events.first_id = event_ids.header.first_value;
  events.id_step = event_ids.header.min_delta;
  if (events.has_id_words) {
    decode_words({event_ids.list_planes(0, count - 1, buffers[0]), events.first_id, events.id_step},
                 count, stride, events.words.data() + 1);
  }
  block = {};  // The next block, of any file, reuses the memory while it is in the cache.
  return DecodedSummary{true, *max_earliest_ns, *max_latest_ns};
}

}  // namespace curlew::stamp_format
