#pragma once

#include <algorithm>
#include <cstddef>
#include <numeric>
#include <vector>

namespace curlew {

/// Returns, for each index, the lowest index of its connected component.
std::vector<std::size_t> find_components(std::size_t count, const auto& is_related) {
  std::vector<std::size_t> roots(count);
  std::iota(roots.begin(), roots.end(), std::size_t{0});
  for (std::size_t second = 1; second < count; ++second) {
    for (std::size_t first = 0; first < second; ++first) {
      if (is_related(first, second)) {
        const auto [low, high] = std::minmax({roots[first], roots[second]});
        std::ranges::replace(roots, high, low);
      }
    }
  }
  return roots;
}

}  // namespace curlew
