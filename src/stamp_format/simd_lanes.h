#pragma once

#include <array>
#include <cstdint>

// Vectors of four 64-bit integers, in the notation that GCC and Clang share.

// Compiles a function for AVX2 and any processor, and selects one when the program starts.
// A sanitizer's runtime is not ready at that point.
#if defined(__x86_64__) && !defined(__clang__) && !defined(__SANITIZE_THREAD__) && \
    !defined(__SANITIZE_ADDRESS__)
#define CURLEW_SIMD_CLONES [[gnu::target_clones("arch=x86-64-v3", "default")]]
#else
#define CURLEW_SIMD_CLONES
#endif

namespace curlew {

inline constexpr std::size_t kLaneCount = 4;
using Lanes [[gnu::vector_size(32)]] = std::uint64_t;
/// GCC 12 compiles a std::memcpy() of a vector to two halves, even for AVX2.
typedef Lanes UnalignedLanes __attribute__((aligned(1), may_alias));  // NOLINT(modernize-use-using)

// These take references, because the calling convention for a vector depends on the processor.

[[gnu::always_inline]] inline void load_lanes(const void* input, Lanes& lanes) {
  lanes = *static_cast<const UnalignedLanes*>(input);
}

[[gnu::always_inline]] inline void store_lanes(const Lanes& lanes, void* output) {
  *static_cast<UnalignedLanes*>(output) = lanes;
}

/// Exchanges lane i of vector j with lane j of vector i.
[[gnu::always_inline]] inline void transpose_lanes(Lanes& first, Lanes& second, Lanes& third,
                                                   Lanes& fourth) {
  const Lanes low_even = __builtin_shufflevector(first, second, 0, 4, 2, 6);
  const Lanes low_odd = __builtin_shufflevector(first, second, 1, 5, 3, 7);
  const Lanes high_even = __builtin_shufflevector(third, fourth, 0, 4, 2, 6);
  const Lanes high_odd = __builtin_shufflevector(third, fourth, 1, 5, 3, 7);
  first = __builtin_shufflevector(low_even, high_even, 0, 1, 4, 5);
  second = __builtin_shufflevector(low_odd, high_odd, 0, 1, 4, 5);
  third = __builtin_shufflevector(low_even, high_even, 2, 3, 6, 7);
  fourth = __builtin_shufflevector(low_odd, high_odd, 2, 3, 6, 7);
}

/// Calls `visit_row` with element i of the four `columns`, for each i below `count`.
[[gnu::always_inline]] inline void visit_rows(
    const std::array<const std::uint64_t*, kLaneCount> columns, std::size_t count,
    auto&& visit_row) {
  std::size_t index = 0;
  for (; index + kLaneCount <= count; index += kLaneCount) {
    Lanes first;
    Lanes second;
    Lanes third;
    Lanes fourth;
    load_lanes(columns[0] + index, first);
    load_lanes(columns[1] + index, second);
    load_lanes(columns[2] + index, third);
    load_lanes(columns[3] + index, fourth);
    transpose_lanes(first, second, third, fourth);
    visit_row(first, index);
    visit_row(second, index + 1);
    visit_row(third, index + 2);
    visit_row(fourth, index + 3);
  }
  for (; index < count; ++index) {
    visit_row(Lanes{columns[0][index], columns[1][index], columns[2][index], columns[3][index]},
              index);
  }
}

/// Stores a time, its interval's two ends and an identifier. Every lane of `times` has the time,
/// and lanes 1 to 3 of `values` have the distances to the ends and the identifier.
[[gnu::always_inline]] inline void store_stamp(const Lanes& times, const Lanes& values,
                                               void* output) {
  const Lanes signs{0, UINT64_MAX, 0, 0};
  const Lanes offsets = (__builtin_shufflevector(Lanes{}, values, 0, 5, 6, 7) ^ signs) - signs;
  store_lanes(offsets + __builtin_shufflevector(times, Lanes{}, 0, 1, 2, 7), output);
}

}  // namespace curlew
