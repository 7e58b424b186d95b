#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "common/text.h"

namespace curlew {

/// Returns `boot_id` in lower case, without hyphens and surrounding whitespace.
[[nodiscard]] inline std::string normalize_boot_id(std::string_view boot_id) {
  std::string normalized_id = to_lower_case(trim_whitespace(boot_id));
  std::erase(normalized_id, '-');
  return normalized_id;
}

/// Returns a nonzero value that is equal for all spellings of `boot_id`.
[[nodiscard]] inline std::size_t hash_boot_id(std::string_view boot_id) {
  return std::hash<std::string>{}(normalize_boot_id(boot_id)) | 1U;
}

}  // namespace curlew
