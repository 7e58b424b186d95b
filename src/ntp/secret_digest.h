#pragma once

#include <string>
#include <string_view>

namespace curlew {

/// Returns the SHA-256 of `text` in hexadecimal. It identifies a key or certificates in a file that
/// must not contain them.
[[nodiscard]] std::string format_digest(std::string_view text);

}  // namespace curlew
