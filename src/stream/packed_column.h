#pragma once

#include <array>
#include <cstdint>

#include "common/byte_stream.h"

// Patched bit packing: the low bits of every value, and the high bits of the few that have any.

namespace curlew {

struct ColumnValues {
  static constexpr std::size_t kMaxCount = 1024;

  alignas(64) std::array<std::uint64_t, kMaxCount> values;
};

/// Appends the first `count` values, and may overwrite the others. `count` is not 0, and `all_bits`
/// is their bitwise OR.
void write_packed_column(ColumnValues& column, std::size_t count, std::uint64_t all_bits,
                         ByteWriter& writer);

/// Reads `count` values, and may overwrite the others. A malformed column sets the failure flag.
void read_packed_column(ByteReader& reader, std::size_t count, ColumnValues& column);

}  // namespace curlew
