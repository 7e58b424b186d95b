#include "stamp_format/payload.h"

#include <zstd.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <new>
#include <utility>

#include "stamp_format/columns.h"
#include "stamp_format/simd_lanes.h"

namespace curlew::stamp_format {
namespace {

constexpr std::size_t kMaxColumnsSize =
    kColumnCount * (sizeof(ColumnHeader) + kMaxPlaneCount * kMaxBlockEventCount);

/// A plane of this size repays a Zstandard block with its own Huffman table.
constexpr std::size_t kMinSeparatePlaneSize = 256;

/// Calls `visit` with the function that returns an event's value, for each column in order.
void visit_columns(const auto& visit) {
  using Event = const RecordedEvent&;
  visit([](Event event) { return static_cast<std::uint64_t>(event.kind); });
  visit([](Event event) { return static_cast<std::uint64_t>(event.stamp.time_ns); });
  visit([](Event event) { return get_distance_ns(event.stamp.earliest_ns, event.stamp.time_ns); });
  visit([](Event event) { return get_distance_ns(event.stamp.time_ns, event.stamp.latest_ns); });
  visit([](Event event) { return event.event_id; });
}

/// Writes the column to `output`, and returns its header.
ColumnHeader encode_column(std::span<const RecordedEvent> events, const auto& get_value,
                           std::byte* output) {
  const std::size_t delta_count = events.size() - 1;
  std::array<std::uint64_t, kMaxBlockEventCount> deltas;
  std::int64_t min_delta = delta_count > 0 ? std::numeric_limits<std::int64_t>::max() : 0;
  std::int64_t max_delta = delta_count > 0 ? std::numeric_limits<std::int64_t>::min() : 0;
  for (std::size_t index = 0; index < delta_count; ++index) {
    deltas[index] = get_value(events[index + 1]) - get_value(events[index]);
    min_delta = std::min(min_delta, static_cast<std::int64_t>(deltas[index]));
    max_delta = std::max(max_delta, static_cast<std::int64_t>(deltas[index]));
  }
  const std::size_t width = std::bit_width(get_distance_ns(min_delta, max_delta));
  const std::size_t bit_count =
      width > 0 && width <= kPackedBitCount ? kPackedBitCount : (width + 7) / 8 * 8;
  const ColumnHeader header{get_value(events.front()), static_cast<std::uint64_t>(min_delta),
                            static_cast<std::uint8_t>(bit_count)};
  std::memcpy(output, &header, sizeof header);
  if (bit_count == kPackedBitCount) {
    std::byte* const bytes = output + sizeof header;
    std::fill_n(bytes, header.get_plane_size(delta_count), std::byte{});
    for (std::size_t index = 0; index < delta_count; ++index) {
      bytes[index / kValuesPerPackedByte] |= static_cast<std::byte>(
          (deltas[index] - min_delta) << (index % kValuesPerPackedByte * kPackedBitCount));
    }
    return header;
  }
  for (std::size_t plane = 0; plane < header.get_plane_count(); ++plane) {
    std::byte* const bytes = output + sizeof header + plane * delta_count;
    for (std::size_t index = 0; index < delta_count; ++index) {
      bytes[index] = static_cast<std::byte>((deltas[index] - min_delta) >> (8 * plane));
    }
  }
  return header;
}

/// Stores, for `count` values of `column` from `first_index` on, how much each exceeds its
/// predecessor, which is 0 for the block's first.
CURLEW_SIMD_CLONES void decode_deltas(const Column& column, std::size_t first_index,
                                      std::size_t count, std::uint64_t* deltas) {
  if (first_index == 0) {
    *deltas++ = column.header.first_value;
    --count;
    ++first_index;
  }
  const std::uint64_t min_delta = column.header.min_delta;
  if (column.header.bit_count == 0) {
    std::fill_n(deltas, count, min_delta);
    return;
  }
  PlaneBuffer buffer;
  interleave_planes(column.list_planes(first_index - 1, count, buffer), count, deltas);
  for (std::size_t index = 0; index < count; ++index) {
    deltas[index] += min_delta;
  }
}

using ColumnDeltas = std::array<std::uint64_t*, kColumnCount>;

/// Adds up the differences, from `last_values` on, and writes every member of `events` but the
/// kind. The summary assumes that all are synchronized, and is false if that needs a closer look.
CURLEW_SIMD_CLONES DecodedSummary
assemble_events(const ColumnDeltas& deltas, std::array<std::uint64_t, kColumnCount>& last_values,
                std::span<RecordedEvent> events) {
  static_assert(offsetof(RecordedEvent, event_id) == 3 * sizeof(std::uint64_t));
  using Halves [[gnu::vector_size(sizeof(Lanes))]] = std::uint32_t;
  // The lanes are the time, the two distances and the identifier.
  Lanes values;
  load_lanes(&last_values[1], values);
  Halves maxima{};
  const auto [kinds, times, earliest_distances, latest_distances, event_ids] = deltas;
  const std::size_t count = events.size();
  visit_rows(
      {times, earliest_distances, latest_distances, event_ids},
      count, [&](const Lanes& differences, std::size_t index) __attribute__((always_inline)) {
        values += differences;
        const auto halves = reinterpret_cast<Halves>(values);
        maxima = halves > maxima ? halves : maxima;
        store_stamp(__builtin_shufflevector(values, values, 0, 0, 0, 0), values, &events[index]);
        events[index].kind = EventKind::kSynchronized;
      });
  store_lanes(values, &last_values[1]);
  std::uint64_t kind_bits = last_values[0] | kinds[0];
  std::uint64_t gap_bits = 0;
  for (std::size_t index = 1; index < count; ++index) {
    kind_bits |= kinds[index];
    gap_bits |= times[index];
  }
  // With these limits, no sum overflows.
  constexpr unsigned kMaxGapBitCount = 48;
  constexpr std::int64_t kMaxTimeNs = std::int64_t{1} << 62;
  const std::int64_t first_ns = events[0].stamp.time_ns;
  return {(kind_bits | gap_bits >> kMaxGapBitCount | maxima[3] | maxima[5]) == 0 &&
              -kMaxTimeNs < first_ns && first_ns < kMaxTimeNs,
          maxima[2], maxima[4]};
}

/// Sets the kind of each event, from `kind` on. Returns false if one is invalid or outside the
/// limits of `totals`. Extends `time_range_ns` by the events' times.
bool check_events(const FileTotals totals, const std::uint64_t* kind_deltas,
                  std::uint64_t& last_kind, std::span<RecordedEvent> events,
                  std::pair<std::int64_t&, std::int64_t&> time_range_ns) {
  std::int64_t min_time_ns = time_range_ns.first;
  std::int64_t max_time_ns = time_range_ns.second;
  std::uint64_t kind = last_kind;
  for (RecordedEvent& event : events) {
    kind += *kind_deltas++;
    const auto [time_ns, earliest_ns, latest_ns] = event.stamp;
    std::uint64_t max_distance_ns = totals.max_distance_ns;
    if (kind != 0) [[unlikely]] {
      if (kind > static_cast<std::uint64_t>(EventKind::kAppendCounter)) {
        return false;
      }
      event.kind = static_cast<EventKind>(kind);
      max_distance_ns = has_interval(event.kind) ? UINT64_MAX : 0;
    }
    if (earliest_ns > time_ns || latest_ns < time_ns ||
        get_distance_ns(earliest_ns, time_ns) > max_distance_ns ||
        get_distance_ns(time_ns, latest_ns) > max_distance_ns) [[unlikely]] {
      return false;
    }
    if (has_estimate(static_cast<EventKind>(kind))) [[likely]] {
      if (time_ns < max_time_ns && get_distance_ns(time_ns, max_time_ns) > totals.max_disorder_ns)
          [[unlikely]] {
        return false;
      }
      min_time_ns = std::min(min_time_ns, time_ns);
      max_time_ns = std::max(max_time_ns, time_ns);
    } else if (totals.counter_event_count == 0) {
      return false;
    }
  }
  last_kind = kind;
  time_range_ns = std::pair{min_time_ns, max_time_ns};
  return true;
}

}  // namespace

PayloadEncoder::PayloadEncoder()
    : context_(ZSTD_createCCtx(), ZSTD_freeCCtx),
      columns_(sizeof(ColumnHeader) + kMaxPlaneCount * kMaxBlockEventCount),
      payload_(kMaxPayloadSize) {
  if (!context_) {
    throw std::bad_alloc();
  }
  ZSTD_CCtx_setParameter(context_.get(), ZSTD_c_compressionLevel, 1);
  ZSTD_CCtx_setParameter(context_.get(), ZSTD_c_windowLog, 15);
  // A short match in a plane of few distinct values takes longer to decode than its literals.
  ZSTD_CCtx_setParameter(context_.get(), ZSTD_c_minMatch, 7);
  ZSTD_CCtx_setParameter(context_.get(), ZSTD_c_hashLog, 6);
}

Bytes PayloadEncoder::encode_events(std::span<const RecordedEvent> events) {
  ZSTD_CCtx_reset(context_.get(), ZSTD_reset_session_only);
  ZSTD_outBuffer output{payload_.data(), payload_.size(), 0};
  const auto compress = [&](Bytes bytes, ZSTD_EndDirective directive) {
    ZSTD_inBuffer input{bytes.data(), bytes.size(), 0};
    // The output has space for any input, so only an allocation can fail.
    if (ZSTD_isError(ZSTD_compressStream2(context_.get(), &output, &input, directive)) != 0) {
      throw std::bad_alloc();
    }
  };
  visit_columns([&](const auto& get_value) {
    const ColumnHeader header = encode_column(events, get_value, columns_.data());
    compress(Bytes(columns_).first(sizeof header), ZSTD_e_continue);
    const std::size_t plane_size = header.get_plane_size(events.size() - 1);
    for (std::size_t plane = 0; plane < header.get_plane_count(); ++plane) {
      compress(Bytes(columns_).subspan(sizeof header + plane * plane_size, plane_size),
               plane_size >= kMinSeparatePlaneSize ? ZSTD_e_flush : ZSTD_e_continue);
    }
  });
  compress({}, ZSTD_e_end);
  return Bytes(payload_).first(output.pos);
}

PayloadDecoder::PayloadDecoder(ChecksumFunction compute_crc)
    : compute_crc_(compute_crc),
      context_(ZSTD_createDCtx(), ZSTD_freeDCtx),
      columns_(kMaxColumnsSize),
      values_(kColumnCount * kMaxBlockEventCount) {
  if (!context_) {
    throw std::bad_alloc();
  }
}

DecodeStatus PayloadDecoder::open_block(const BlockHeader& header, Bytes bytes, OpenBlock& block,
                                        Checksum checksum) {
  block.header_ = {};
  block.read_count_ = 0;
  if (bytes.size() < header.payload_size) {
    return DecodeStatus::kTruncated;
  }
  if (checksum != Checksum::kValid &&
      compute_crc_(bytes.first(header.payload_size)) != header.payload_checksum) {
    return DecodeStatus::kPayloadChecksumMismatch;
  }
  if (header.event_count == 0) {
    return DecodeStatus::kOk;
  }
  const std::size_t size = ZSTD_decompressDCtx(context_.get(), columns_.data(), columns_.size(),
                                               bytes.data(), header.payload_size);
  if (ZSTD_isError(size) != 0) {
    return DecodeStatus::kInvalidContent;
  }
  block.header_ = header;
  block.columns_.assign(columns_.begin(), columns_.begin() + static_cast<std::ptrdiff_t>(size));
  block.min_time_ns_ = BlockHeader{}.min_time_ns;
  block.max_time_ns_ = kNoTimeNs;
  block.last_values_ = {};
  return DecodeStatus::kOk;
}

DecodeStatus PayloadDecoder::decode_next(OpenBlock& block, std::span<RecordedEvent> events) {
  const std::size_t count = events.size();
  if (count == 0) {
    return DecodeStatus::kOk;
  }
  const BlockHeader& header = block.header_;
  const std::optional<Columns> columns = parse_columns(block.columns_, header.event_count);
  if (!columns) {
    return DecodeStatus::kInvalidContent;
  }
  ColumnDeltas deltas{};
  for (std::size_t column = 0; column < kColumnCount; ++column) {
    deltas[column] = &values_[column * count];
    decode_deltas((*columns)[column], block.read_count_, count, deltas[column]);
  }
  block.read_count_ += count;
  DecodedSummary& summary = block.summary_ = assemble_events(deltas, block.last_values_, events);
  summary.is_sorted_and_synchronized &=
      events[0].stamp.time_ns >= block.max_time_ns_ &&
      std::max(summary.max_earliest_distance_ns, summary.max_latest_distance_ns) <=
          header.totals.max_distance_ns;
  if (summary.is_sorted_and_synchronized) [[likely]] {
    block.min_time_ns_ = std::min(block.min_time_ns_, events.front().stamp.time_ns);
    block.max_time_ns_ = events.back().stamp.time_ns;
  } else if (!check_events(header.totals, deltas[0], block.last_values_[0], events,
                           {block.min_time_ns_, block.max_time_ns_})) {
    return DecodeStatus::kInvalidContent;
  }
  return block.min_time_ns_ >= header.min_time_ns &&
                 block.max_time_ns_ <= header.totals.max_time_ns &&
                 (block.get_unread_count() > 0 || block.min_time_ns_ == header.min_time_ns)
             ? DecodeStatus::kOk
             : DecodeStatus::kInvalidContent;
}

}  // namespace curlew::stamp_format
