#pragma once

#include <algorithm>
#include <cstddef>
#include <memory>
#include <span>
#include <stdexcept>
#include <type_traits>
#include <vector>

#include "platform/scratch_file.h"

namespace curlew {

/// An append-only sequence that keeps its newest MiB in memory and the rest in a ScratchFile. An
/// I/O error throws std::runtime_error.
template <typename Element>
class SpillVector {
  static_assert(std::is_trivially_copyable_v<Element>);

 public:
  void append_elements(std::span<const Element> elements) {
    if (!elements.empty() && tail_.size() + elements.size() > kMaxTailSize / sizeof(Element)) {
      if (!file_) {
        file_ = std::make_unique<ScratchFile>(1);
      }
      throw_on_error(file_->append_bytes(std::as_bytes(std::span(tail_))));
      spilled_count_ += tail_.size();
      tail_.clear();
    }
    tail_.insert(tail_.end(), elements.begin(), elements.end());
  }

  void push_back(const Element& element) {
    tail_.size() < kMaxTailSize / sizeof(Element) ? tail_.push_back(element)
                                                  : append_elements({&element, 1});
  }
  [[nodiscard]] Element& back() { return tail_.back(); }
  [[nodiscard]] std::size_t size() const { return spilled_count_ + tail_.size(); }
  [[nodiscard]] bool empty() const { return tail_.empty(); }

  /// Returns up to `max_count` elements from `first_index`, which must not exceed size().
  [[nodiscard]] std::vector<Element> read_elements(std::size_t first_index,
                                                   std::size_t max_count) const {
    std::vector<Element> elements(std::min(max_count, size() - first_index));
    const std::size_t tail_index = std::max(first_index, spilled_count_);
    const std::size_t file_count = std::min(elements.size(), tail_index - first_index);
    if (file_count > 0) {
      throw_on_error(
          file_->read_bytes(first_index * sizeof(Element),
                            std::as_writable_bytes(std::span(elements).first(file_count))));
    }
    std::ranges::copy(
        std::span(tail_).subspan(tail_index - spilled_count_, elements.size() - file_count),
        std::span(elements).subspan(file_count).begin());
    return elements;
  }

  /// Calls `handle_element` for each element, in order.
  void visit_elements(const auto& handle_element) const {
    constexpr std::size_t kChunkLength = 1024;
    for (std::size_t index = 0; index < size(); index += kChunkLength) {
      std::ranges::for_each(read_elements(index, kChunkLength), handle_element);
    }
  }

 private:
  static constexpr std::size_t kMaxTailSize = std::size_t{1} << 20;

  static void throw_on_error(const auto& result) {
    if (!result) {
      throw std::runtime_error(result.error().message);
    }
  }

  std::unique_ptr<ScratchFile> file_;
  std::size_t spilled_count_ = 0;
  std::vector<Element> tail_;
};

}  // namespace curlew
