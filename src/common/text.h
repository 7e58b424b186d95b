#pragma once

#include <cstddef>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include <charconv>
#include <concepts>
#include <optional>
#include "common/result.h"

namespace curlew {

/// Returns the contents of a UTF-8 file or pipe without its byte order mark. A file that is
/// unreadable, is longer than `max_byte_count` or contains a NUL byte is an input error.
[[nodiscard]] Result<std::string> read_text_file(const std::filesystem::path& path,
                                                 std::size_t max_byte_count);

/// Removes a leading UTF-8 byte order mark.
[[nodiscard]] std::string_view strip_byte_order_mark(std::string_view text);

/// Removes leading and trailing ASCII whitespace.
[[nodiscard]] std::string_view trim_whitespace(std::string_view text);

/// Returns whether `character` is an ASCII control character.
[[nodiscard]] constexpr bool is_control_character(char character) {
  return static_cast<unsigned char>(character) < ' ' || character == '\x7f';
}

/// Converts ASCII letters only.
[[nodiscard]] std::string to_lower_case(std::string_view text);

/// Ignores the case of ASCII letters only.
[[nodiscard]] bool equals_ignoring_case(std::string_view left, std::string_view right);

/// Splits at LF, CRLF and CR, without the terminators. Element i is line i + 1.
[[nodiscard]] std::vector<std::string_view> split_lines(std::string_view text);

/// Returns std::nullopt unless all of `text` is a number in the range of `Integer`.
template <std::integral Integer>
[[nodiscard]] inline std::optional<Integer> parse_integer(std::string_view text, int base = 10) {
  Integer value{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value, base);
  return error == std::errc{} && end == text.end() ? std::optional{value} : std::nullopt;
}

}  // namespace curlew
