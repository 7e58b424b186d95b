#include "history/history_file.h"

#include <algorithm>
#include <charconv>
#include <optional>
#include <tuple>

namespace curlew {
namespace {

constexpr std::string_view kEvidenceExtension = ".evidence";

std::optional<HistoryFile> parse_file_name(const std::filesystem::path& path) {
  constexpr std::size_t kSeriesLength = 16;
  // Leaves room for the numbers of any later files.
  constexpr std::uint64_t kMaxNumber = std::uint64_t{1} << 63;
  const std::string name = path.filename();
  HistoryFile file{.is_thinned = name.ends_with(kEvidenceExtension), .path = path};
  std::string_view number_text = name;
  if (name.find_first_not_of("0123456789abcdef") == kSeriesLength && name[kSeriesLength] == '-') {
    file.series = name.substr(0, kSeriesLength);
    number_text.remove_prefix(kSeriesLength + 1);
  }
  std::from_chars(number_text.data(), number_text.data() + number_text.size(), file.number);
  return name == file.format_name() && file.number <= kMaxNumber ? std::optional{file}
                                                                 : std::nullopt;
}

}  // namespace

std::string HistoryFile::format_name() const {
  const std::string_view extension = is_thinned ? kEvidenceExtension : ".history";
  return series.empty() ? fmt::format("{:010}{}", number, extension)
                        : fmt::format("{}-{:016}{}", series, number, extension);
}

Result<std::vector<HistoryFile>> list_history_files(const std::filesystem::path& directory) {
  std::vector<HistoryFile> files;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    if (std::optional<HistoryFile> file = parse_file_name(entry->path())) {
      std::error_code size_error;
      file->size = entry->file_size(size_error);
      if (!size_error) {
        files.push_back(std::move(*file));
      }
    }
  }
  if (error) {
    return make_input_error("{}: cannot list the history directory: {}", directory.string(),
                            error.message());
  }
  std::ranges::sort(files, {},
                    [](const HistoryFile& file) { return std::tie(file.number, file.path); });
  return files;
}

}  // namespace curlew
