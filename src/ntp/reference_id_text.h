#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace curlew {

/// Returns the characters of an ID such as "GPS", or else the form of an IPv4 address.
[[nodiscard]] std::string format_reference_id(std::uint32_t reference_id);

/// Accepts both forms of format_reference_id().
[[nodiscard]] std::optional<std::uint32_t> parse_reference_id(std::string_view text);

}  // namespace curlew
