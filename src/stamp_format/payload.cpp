#include "stamp_format/payload.h"

#include <zstd.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <new>
#include <utility>

namespace curlew::stamp_format {
namespace {

constexpr std::size_t kColumnCount = 5;
constexpr std::size_t kMaxPlaneCount = sizeof(std::uint64_t);

/// The ends of an interval are rounded separately, so their distances change by -1, 0 or 1. Packing
/// four such differences in a byte leaves Zstandard a quarter of the symbols and no short matches.
constexpr std::size_t kPackedBitCount = 2;
constexpr std::size_t kValuesPerPackedByte = 8 / kPackedBitCount;

/// Precedes a column's planes. Plane i has byte i of each difference less `min_delta`.
struct [[gnu::packed]] ColumnHeader {
  std::uint64_t first_value;
  std::uint64_t min_delta;
  std::uint8_t bit_count;  ///< kPackedBitCount, or a multiple of 8.

  [[nodiscard]] std::size_t get_plane_count() const { return (bit_count + std::size_t{7}) / 8; }
  [[nodiscard]] std::size_t get_plane_size(std::size_t delta_count) const {
    return bit_count == kPackedBitCount
               ? (delta_count + kValuesPerPackedByte - 1) / kValuesPerPackedByte
               : delta_count;
  }
};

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

/// Adds the differences from `first_index` on to `value`, and stores each sum.
template <std::size_t kPlaneCount>
void accumulate_deltas(std::uint64_t min_delta, Bytes planes, std::size_t first_index,
                       std::uint64_t value, std::span<std::uint64_t> values) {
  const std::size_t plane_size = planes.size() / std::max<std::size_t>(kPlaneCount, 1);
  for (std::size_t index = 0; index < values.size(); ++index) {
    std::uint64_t delta = min_delta;
    for (std::size_t plane = 0; plane != kPlaneCount; ++plane) {
      delta += static_cast<std::uint64_t>(planes[plane * plane_size + first_index + index])
               << (8 * plane);
    }
    values[index] = value += delta;
  }
}

void accumulate_packed_deltas(std::uint64_t min_delta, Bytes plane, std::size_t first_index,
                              std::uint64_t value, std::span<std::uint64_t> values) {
  for (std::size_t index = first_index; std::uint64_t & result : values) {
    const auto byte = static_cast<std::uint64_t>(plane[index / kValuesPerPackedByte]);
    result = value += min_delta + (byte >> (index++ % kValuesPerPackedByte * kPackedBitCount) & 3);
  }
}

/// Consumes one column of `bytes`, and decodes its `values` from `first_index` on. `last_value`
/// precedes them. Returns false if the column is malformed.
bool decode_column(Bytes& bytes, std::size_t event_count, std::size_t first_index,
                   std::uint64_t last_value, std::span<std::uint64_t> values) {
  static constexpr std::array kAccumulators{
      accumulate_deltas<0>, accumulate_deltas<1>, accumulate_deltas<2>,
      accumulate_deltas<3>, accumulate_deltas<4>, accumulate_deltas<5>,
      accumulate_deltas<6>, accumulate_deltas<7>, accumulate_deltas<8>};
  ColumnHeader header{};
  if (bytes.size() < sizeof header) {
    return false;
  }
  std::memcpy(&header, bytes.data(), sizeof header);
  const std::size_t size =
      sizeof header + header.get_plane_count() * header.get_plane_size(event_count - 1);
  if (bytes.size() < size) {
    return false;
  }
  const Bytes planes = bytes.first(size).subspan(sizeof header);
  if (first_index == 0) {
    last_value = values[0] = header.first_value;
    values = values.subspan(1);
    ++first_index;
  }
  if (header.bit_count == kPackedBitCount) {
    accumulate_packed_deltas(header.min_delta, planes, first_index - 1, last_value, values);
  } else if (header.bit_count % 8 == 0 && header.get_plane_count() <= kMaxPlaneCount) {
    kAccumulators[header.get_plane_count()](header.min_delta, planes, first_index - 1, last_value,
                                            values);
  } else {
    return false;
  }
  bytes = bytes.subspan(size);
  return true;
}

/// Returns false if an event is invalid or outside the limits of `header`. Extends
/// `time_range_ns` by the events' times.
bool assemble_events(const BlockHeader& header, const std::uint64_t* values,
                     std::span<RecordedEvent> events,
                     std::pair<std::int64_t&, std::int64_t&> time_range_ns) {
  const FileTotals totals = header.totals;
  const std::size_t count = events.size();
  std::int64_t min_time_ns = time_range_ns.first;
  std::int64_t max_time_ns = time_range_ns.second;
  for (std::size_t index = 0; index < count; ++index) {
    const std::uint64_t kind = values[index];
    const auto time_ns = static_cast<std::int64_t>(values[count + index]);
    const std::uint64_t below_ns = values[2 * count + index];
    const std::uint64_t above_ns = values[3 * count + index];
    const Stamp stamp{time_ns, static_cast<std::int64_t>(time_ns - below_ns),
                      static_cast<std::int64_t>(time_ns + above_ns)};
    events[index] = {stamp, values[4 * count + index], static_cast<EventKind>(kind)};
    std::uint64_t max_distance_ns = totals.max_distance_ns;
    if (kind != 0) [[unlikely]] {
      if (kind > static_cast<std::uint64_t>(EventKind::kAppendCounter)) {
        return false;
      }
      max_distance_ns = has_interval(events[index].kind) ? UINT64_MAX : 0;
    }
    if (stamp.earliest_ns > time_ns || stamp.latest_ns < time_ns || below_ns > max_distance_ns ||
        above_ns > max_distance_ns) [[unlikely]] {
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
  time_range_ns = std::pair{min_time_ns, max_time_ns};
  return min_time_ns >= header.min_time_ns && max_time_ns <= totals.max_time_ns;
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

PayloadDecoder::PayloadDecoder()
    : context_(ZSTD_createDCtx(), ZSTD_freeDCtx),
      columns_(kMaxColumnsSize),
      values_(kColumnCount * kMaxBlockEventCount) {
  if (!context_) {
    throw std::bad_alloc();
  }
}

DecodeStatus PayloadDecoder::open_block(const BlockHeader& header, Bytes bytes, OpenBlock& block) {
  block.header_ = {};
  block.read_count_ = 0;
  if (bytes.size() < header.payload_size) {
    return DecodeStatus::kTruncated;
  }
  if (compute_checksum(bytes.first(header.payload_size)) != header.payload_checksum) {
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
  return DecodeStatus::kOk;
}

DecodeStatus PayloadDecoder::decode_next(OpenBlock& block, std::span<RecordedEvent> events) {
  const std::size_t count = events.size();
  if (count == 0) {
    return DecodeStatus::kOk;
  }
  Bytes columns = block.columns_;
  for (std::size_t column = 0; column < kColumnCount; ++column) {
    const auto values = std::span(values_).subspan(column * count, count);
    if (!decode_column(columns, block.header_.event_count, block.read_count_,
                       block.last_values_[column], values)) {
      return DecodeStatus::kInvalidContent;
    }
    block.last_values_[column] = values.back();
  }
  block.read_count_ += count;
  return columns.empty() &&
                 assemble_events(block.header_, values_.data(), events,
                                 {block.min_time_ns_, block.max_time_ns_}) &&
                 (block.get_unread_count() > 0 || block.min_time_ns_ == block.header_.min_time_ns)
             ? DecodeStatus::kOk
             : DecodeStatus::kInvalidContent;
}

}  // namespace curlew::stamp_format
