#include "stream/capture_name.h"

#include <algorithm>
#include <filesystem>
#include <regex>

#include "common/output_extension.h"

namespace curlew {
namespace {

/// `path` has no extension of a compression format, and the file may have one.
bool has_capture_file(const std::string& path) {
  std::error_code error;
  return std::filesystem::is_regular_file(path, error) ||
         std::ranges::any_of(kCompressionExtensions, [&](std::string_view extension) {
           return std::filesystem::is_regular_file(path + std::string(extension), error);
         });
}

/// Returns whether `number` after `stem` names a file of a series. A name such as eth1 does not,
/// unless the series' first file exists.
bool is_tcpdump_number(const std::string& stem, const std::string& number) {
  const std::string extension = std::filesystem::path(stem).extension();
  return extension.ends_with("cap") || extension == ".pcapng" || extension == ".dump" ||
         (!number.starts_with('0') && has_capture_file(stem));
}

}  // namespace

SeriesPosition parse_capture_name(const std::string& path) {
  constexpr std::size_t kMaxDigitCount = 7;
  static const std::regex dumpcap_pattern(R"((.*)_(?:(\d{5})_\d{14}|\d{14}_(\d{5}))(\.[^.]*)?)");
  std::filesystem::path series_path = strip_compression_extension(path);
  const std::string name = series_path.filename();
  if (std::smatch match; std::regex_match(name, match, dumpcap_pattern)) {
    const std::uint64_t number = std::stoull(match.str(2) + match.str(3));
    return {series_path.replace_filename(match.str(1) + "_*" + match.str(4)), number, true};
  }
  const std::string& text = series_path.native();
  const std::size_t max_digit_count =
      std::min({name.size() - (name.find_last_not_of("0123456789") + 1), kMaxDigitCount,
                std::max<std::size_t>(name.size(), 1) - 1});
  for (std::size_t digit_count = max_digit_count; digit_count > 0; --digit_count) {
    const std::string stem = text.substr(0, text.size() - digit_count);
    const std::string number = text.substr(stem.size());
    // With one digit, the first file of -W looks like an interface's name.
    if (is_tcpdump_number(stem, number) ||
        (digit_count > 1 && has_capture_file(stem + std::string(digit_count, '0')))) {
      return {stem, std::stoull(number)};
    }
  }
  return {series_path, 0};
}

}  // namespace curlew
