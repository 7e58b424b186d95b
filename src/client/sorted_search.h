#pragma once

#include <algorithm>
#include <cstddef>
#include <functional>

namespace curlew {

/// Returns the index of std::ranges::upper_bound(). It takes constant time if that index is `hint`
/// or up to 2 more, as in a series of ascending values. Any `hint` gives the same result.
[[nodiscard]] std::size_t find_upper_bound_index(const auto& elements, const auto& value,
                                                 const auto& projection, std::size_t hint) {
  constexpr std::size_t kMaxProbeCount = 3;
  if (hint > 0 && hint <= elements.size()) {
    auto element = elements.begin() + static_cast<std::ptrdiff_t>(hint - 1);
    if (!(value < std::invoke(projection, *element))) {
      for (std::size_t index = hint; index < hint + kMaxProbeCount; ++index) {
        if (++element == elements.end() || value < std::invoke(projection, *element)) {
          return index;
        }
      }
    }
  }
  return std::ranges::upper_bound(elements, value, {}, projection) - elements.begin();
}

}  // namespace curlew
