#include "stream/packed_column.h"

#include <algorithm>

#include "stamp_format/simd_lanes.h"

namespace curlew {
namespace {

// Value i is in lane i mod 4, so every lane shifts by the same amount.
constexpr unsigned kWordBitCount = 64;
/// Exceptions would save too little to repay the time.
constexpr unsigned kMaxUnsampledWidth = 2;

std::size_t count_rows(std::size_t count) { return (count + kLaneCount - 1) / kLaneCount; }

std::size_t get_packed_size(std::size_t count, unsigned width) {
  return (count_rows(count) * width + kWordBitCount - 1) / kWordBitCount * sizeof(Lanes);
}

std::uint64_t make_low_mask(unsigned width) {
  return width == kWordBitCount ? UINT64_MAX : (std::uint64_t{1} << width) - 1;
}

/// Returns the width that takes the fewest bits for a sample of the values.
CURLEW_SIMD_CLONES unsigned choose_width(const ColumnValues& column, std::size_t count,
                                         unsigned max_width) {
  constexpr std::size_t kStride = 17;
  constexpr unsigned kExceptionBitCount =
      24;  // Its index, and a charge for the time that it takes.
  std::array<std::uint8_t, kWordBitCount + 1> counts{};
  unsigned sample_count = 0;
  for (std::size_t index = 0; index < count; index += kStride, ++sample_count) {
    ++counts[std::bit_width(column.values[index])];
  }
  unsigned best_width = max_width;
  unsigned best_cost = sample_count * max_width;
  for (unsigned width = max_width, exception_count = 0; width-- > 0;) {
    exception_count += counts[width + 1];
    // The extra half exception per sample stands for the values that the sample missed.
    const unsigned cost = sample_count * width +
                          (2 * exception_count + 1) * (kExceptionBitCount + max_width - width) / 2;
    if (cost < best_cost) {
      best_cost = cost;
      best_width = width;
    }
  }
  return best_width;
}

/// Joins `kGroupSize` rows, which fit in a word, before each step that can end a word.
template <unsigned kGroupSize>
[[gnu::always_inline]] inline void pack_rows(const ColumnValues& column, std::size_t row_count,
                                             unsigned width, std::uint8_t* output) {
  const std::uint64_t mask = make_low_mask(width);
  const unsigned group_width = kGroupSize * width;
  Lanes word{};
  unsigned shift = 0;
  for (std::size_t row = 0; row < row_count; row += kGroupSize) {
    Lanes group{};
    for (std::size_t index = 0; index < kGroupSize; ++index) {
      Lanes lanes;
      load_lanes(&column.values[(row + kGroupSize - 1 - index) * kLaneCount], lanes);
      // A vector of counts makes the shift one operation.
      group = (index > 0 ? group << (Lanes{} + width) : group) | (lanes & mask);
    }
    word |= group << shift;
    shift += group_width;
    if (shift >= kWordBitCount) {
      store_lanes(word, output);
      output += sizeof word;
      shift -= kWordBitCount;
      word = group >> (group_width - shift - 1) >> 1;
    }
  }
  if (shift > 0) {
    store_lanes(word, output);
  }
}

CURLEW_SIMD_CLONES void pack_bits(const ColumnValues& column, std::size_t count, unsigned width,
                                  std::uint8_t* output) {
  const std::size_t row_count = count_rows(count);
  const auto fits_group = [&](unsigned size) {
    return size * width <= kWordBitCount && row_count % size == 0;
  };
  if (fits_group(16)) {
    pack_rows<16>(column, row_count, width, output);
  } else if (fits_group(4)) {
    pack_rows<4>(column, row_count, width, output);
  } else {
    pack_rows<1>(column, row_count, width, output);
  }
}

CURLEW_SIMD_CLONES void unpack_bits(const std::uint8_t* input, std::size_t count, unsigned width,
                                    ColumnValues& column) {
  const std::uint64_t mask = make_low_mask(width);
  Lanes word{};
  unsigned unread_bit_count = 0;
  for (std::size_t row = 0; row < count_rows(count); ++row) {
    Lanes lanes = word;
    if (unread_bit_count < width) {
      load_lanes(input, word);
      input += sizeof word;
      lanes |= word << unread_bit_count;
      word = word >> (width - unread_bit_count - 1) >> 1;
      unread_bit_count += kWordBitCount;
    } else {
      word >>= width;
    }
    unread_bit_count -= width;
    lanes &= mask;
    store_lanes(lanes, &column.values[row * kLaneCount]);
  }
}

/// Stores the indices of the values with bits above `width`, and returns their number.
CURLEW_SIMD_CLONES std::size_t find_exceptions(const ColumnValues& column, std::size_t count,
                                               unsigned width, std::uint16_t* indices) {
  static_assert(ColumnValues::kMaxCount % kWordBitCount == 0);
  std::size_t exception_count = 0;
  for (std::size_t first = 0; first < count; first += kWordBitCount) {
    Lanes flags{};  // Bit i of a lane is set if value `first` + i is an exception.
#pragma GCC unroll 16
    for (std::size_t index = 0; index < kWordBitCount; index += kLaneCount) {
      Lanes lanes;
      load_lanes(&column.values[first + index], lanes);
      flags |= ~reinterpret_cast<Lanes>(lanes >> width == 0) & Lanes{1, 2, 4, 8} << index;
    }
    for (std::uint64_t bits = flags[0] | flags[1] | flags[2] | flags[3]; bits != 0;
         bits &= bits - 1) {
      indices[exception_count++] = static_cast<std::uint16_t>(first + std::countr_zero(bits));
    }
  }
  return exception_count;
}

}  // namespace

void write_packed_column(ColumnValues& column, std::size_t count, std::uint64_t all_bits,
                         ByteWriter& writer) {
  std::fill(column.values.begin() + static_cast<std::ptrdiff_t>(count), column.values.end(), 0);
  const auto max_width = static_cast<unsigned>(std::bit_width(all_bits));
  const unsigned width =
      max_width <= kMaxUnsampledWidth ? max_width : choose_width(column, count, max_width);
  std::array<std::uint16_t, ColumnValues::kMaxCount> indices;
  const std::size_t exception_count =
      width < max_width ? find_exceptions(column, count, width, indices.data()) : 0;
  const std::size_t high_size = (max_width - width + 7) / 8;
  writer.write_number(static_cast<std::uint8_t>(width));
  writer.write_number(static_cast<std::uint8_t>(high_size));
  writer.write_number(static_cast<std::uint16_t>(exception_count));
  if (width > 0) {
    pack_bits(column, count, width, writer.append_zeros(get_packed_size(count, width)));
  }
  std::uint8_t* output = writer.append_zeros(exception_count * (sizeof indices[0] + high_size));
  for (const std::uint16_t index : std::span(indices).first(exception_count)) {
    std::memcpy(output, &index, sizeof index);
    output += sizeof index;
    for (std::size_t byte = 0; byte < high_size; ++byte) {
      *output++ = static_cast<std::uint8_t>(column.values[index] >> width >> (8 * byte));
    }
  }
}

void read_packed_column(ByteReader& reader, std::size_t count, ColumnValues& column) {
  const unsigned width = reader.read_number<std::uint8_t>();
  const std::size_t high_size = reader.read_number<std::uint8_t>();
  const std::size_t exception_count = reader.read_number<std::uint16_t>();
  reader.require_valid(width + (exception_count > 0 ? 1 : 0) <= kWordBitCount &&
                       high_size <= sizeof(std::uint64_t));
  const ByteView packed = reader.read_bytes(get_packed_size(count, width));
  const ByteView exceptions =
      reader.read_bytes(exception_count * (sizeof(std::uint16_t) + high_size));
  if (reader.has_failed()) {
    return;
  }
  if (width == 0) {
    std::fill_n(column.values.begin(), count, 0);
  } else {
    unpack_bits(packed.data(), count, width, column);
  }
  for (auto input = exceptions.begin(); input != exceptions.end();) {
    const std::size_t index = input[0] | std::size_t{input[1]} << 8;
    input += sizeof(std::uint16_t);
    if (index >= count) {
      reader.require_valid(false);
      return;
    }
    for (std::size_t byte = 0; byte < high_size; ++byte) {
      column.values[index] |= std::uint64_t{*input++} << (8 * byte) << width;
    }
  }
}

}  // namespace curlew
