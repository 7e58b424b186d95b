#pragma once

#include <array>
#include <optional>

#include "stamp_format/headers.h"

// The columns of a decompressed payload.

namespace curlew::stamp_format {

inline constexpr std::size_t kColumnCount = 5;
inline constexpr std::size_t kMaxPlaneCount = sizeof(std::uint64_t);

/// The ends of an interval are rounded separately, so their distances change by -1, 0 or 1. Packing
/// four such differences in a byte leaves Zstandard a quarter of the symbols and no short matches.
inline constexpr std::size_t kPackedBitCount = 2;
inline constexpr std::size_t kValuesPerPackedByte = 8 / kPackedBitCount;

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

/// Each points to the first of some differences' bytes, from the lowest to the highest.
using Planes = std::array<const std::uint8_t*, kMaxPlaneCount>;
using PlaneBuffer = std::array<std::uint8_t, kMaxBlockEventCount + 2 * kValuesPerPackedByte>;

struct Column {
  /// Returns the bytes of `count` differences from `first_index` on. A plane that the column lacks
  /// has zeros. The result can refer to `buffer`.
  [[nodiscard]] Planes list_planes(std::size_t first_index, std::size_t count,
                                   PlaneBuffer& buffer) const;

  ColumnHeader header;
  const std::uint8_t* bytes;
  std::size_t plane_size;
};

using Columns = std::array<Column, kColumnCount>;

/// Returns std::nullopt unless `bytes` are exactly the columns of `event_count` events.
[[nodiscard]] std::optional<Columns> parse_columns(Bytes bytes, std::size_t event_count);

/// Makes byte i of each of `count` words from plane i.
void interleave_planes(const Planes& planes, std::size_t count, std::uint64_t* words);

}  // namespace curlew::stamp_format
