#pragma once

#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

namespace curlew {

/// Returns `left == right`. Each block repeats about 25 names and IDs, which a reader compares with
/// the previous block's. They are so short that a call of memcmp() costs more than the comparison.
[[nodiscard, gnu::always_inline]] inline bool is_same_text(std::string_view left,
                                                           std::string_view right) {
  const std::size_t size = left.size();
  if (size != right.size()) {
    return false;
  }
  // Compares the text in words, of which the last may overlap its predecessor.
  const auto compare_words = [&](std::size_t word_size) __attribute__((always_inline)) {
    for (std::size_t offset = 0; offset + word_size < size; offset += word_size) {
      if (std::memcmp(&left[offset], &right[offset], word_size) != 0) {
        return false;
      }
    }
    return std::memcmp(&left[size - word_size], &right[size - word_size], word_size) == 0;
  };
  return size >= 8   ? compare_words(8)
         : size >= 4 ? compare_words(4)
                     : size == 0 || compare_words(1);
}

/// Assigns `value`, which `text` usually has already.
[[gnu::always_inline]] inline void update_text(std::string& text, std::string_view value) {
  if (!is_same_text(text, value)) [[unlikely]] {
    text = value;
  }
}

}  // namespace curlew
