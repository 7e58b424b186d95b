#include "common/text.h"

#include <algorithm>
#include <array>
#include <cerrno>
#include <fstream>
#include <system_error>

namespace curlew {
namespace {

char to_lower_character(char character) {
  return character >= 'A' && character <= 'Z' ? static_cast<char>(character - 'A' + 'a')
                                              : character;
}

}  // namespace

Result<std::string> read_text_file(const std::filesystem::path& path, std::size_t max_byte_count) {
  std::ifstream stream(path, std::ios::binary);
  std::string text;
  std::array<char, 16384> buffer{};
  while (stream.read(buffer.data(), buffer.size()) || stream.gcount() > 0) {
    text.append(buffer.data(), stream.gcount());
    if (text.size() > max_byte_count) {
      return make_input_error("{}: file exceeds the limit of {} bytes", path.string(),
                              max_byte_count);
    }
  }
  if (!stream.eof()) {
    return make_read_error(path.native());
  }
  if (const std::size_t index = text.find('\0'); index != std::string::npos) {
    return make_input_error("{}:{}: NUL byte in a text file; the encoding must be UTF-8",
                            path.string(),
                            split_lines(std::string_view(text).substr(0, index + 1)).size());
  }
  return std::string(strip_byte_order_mark(text));
}

std::string_view strip_byte_order_mark(std::string_view text) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  return text.starts_with(kByteOrderMark) ? text.substr(kByteOrderMark.size()) : text;
}

std::string_view trim_whitespace(std::string_view text) {
  constexpr std::string_view kWhitespace = " \t\r\n\f\v";
  const std::size_t first_index = text.find_first_not_of(kWhitespace);
  if (first_index == std::string_view::npos) {
    return {};
  }
  return text.substr(first_index, text.find_last_not_of(kWhitespace) - first_index + 1);
}

std::string to_lower_case(std::string_view text) {
  std::string result(text);
  std::ranges::transform(result, result.begin(), to_lower_character);
  return result;
}

bool equals_ignoring_case(std::string_view left, std::string_view right) {
  return std::ranges::equal(left, right, {}, to_lower_character, to_lower_character);
}

std::vector<std::string_view> split_lines(std::string_view text) {
  std::vector<std::string_view> lines;
  while (!text.empty()) {
    lines.push_back(text.substr(0, text.find_first_of("\r\n")));
    text.remove_prefix(lines.back().size());
    text.remove_prefix(text.starts_with("\r\n") ? 2 : std::min<std::size_t>(text.size(), 1));
  }
  return lines;
}

}  // namespace curlew
