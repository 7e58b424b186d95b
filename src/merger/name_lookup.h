#pragma once

#include <algorithm>
#include <span>
#include <string_view>

namespace curlew {

/// Finds elements of a span that is sorted by `name`. Ascending names cost one comparison each,
/// instead of a binary search.
template <typename Element>
class NameLookup {
 public:
  explicit NameLookup(std::span<Element> elements) : elements_(elements) {}

  /// Returns null if no element has `name`.
  [[nodiscard]] Element* find_element(std::string_view name) {
    if (next_index_ >= elements_.size() || elements_[next_index_].name != name) {
      next_index_ = std::ranges::lower_bound(elements_, name, std::less{}, &Element::name) -
                    elements_.begin();
      if (next_index_ == elements_.size() || elements_[next_index_].name != name) {
        return nullptr;
      }
    }
    return &elements_[next_index_++];
  }

 private:
  std::span<Element> elements_;
  std::size_t next_index_ = 0;
};

}  // namespace curlew
