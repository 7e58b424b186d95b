#include "common/text_table.h"

#include <algorithm>
#include <span>

#include "common/text.h"

namespace curlew {
namespace {

constexpr std::size_t kColumnGap = 2;

std::size_t count_code_points(const std::string& text) {
  return std::ranges::count_if(text, [](unsigned char byte) { return (byte & 0xc0) != 0x80; });
}

}  // namespace

std::string format_table(const std::vector<std::vector<std::string>>& rows) {
  std::vector<std::size_t> widths;
  for (const auto& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (std::size_t index = 0; index < row.size(); ++index) {
      widths[index] = std::max(widths[index], count_code_points(row[index]));
    }
  }
  std::string text;
  for (const auto& row : rows) {
    for (std::size_t index = 0; index < row.size(); ++index) {
      text += row[index];
      for (char& character : std::span(text).last(row[index].size())) {
        character = is_control_character(character) ? '?' : character;
      }
      if (index + 1 < row.size()) {
        text.append(widths[index] - count_code_points(row[index]) + kColumnGap, ' ');
      }
    }
    text += '\n';
  }
  return text;
}

}  // namespace curlew
