#pragma once

// std::min and std::max return references, which GCC often selects with a branch. Comparisons of
// network delays are unpredictable, so the code that runs for each exchange uses these functions.
// Their results are the same, for NaN too.
namespace curlew {

template <typename Value>
[[nodiscard]] constexpr Value select_min(Value left, Value right) {
  return right < left ? right : left;
}

template <typename Value>
[[nodiscard]] constexpr Value select_max(Value left, Value right) {
  return left < right ? right : left;
}

}  // namespace curlew
