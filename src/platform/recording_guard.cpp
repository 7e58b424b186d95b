#include "platform/recording_guard.h"

#include <fcntl.h>

#include <algorithm>
#include <array>
#include <optional>

#include "common/csv.h"
#include "common/text.h"
#include "platform/file_descriptor.h"

namespace curlew {
namespace {

struct RecordingFormat {
  std::string_view magic;
  std::string_view description;
};

constexpr std::string_view kPcapngMagic = "\n\r\r\n";

constexpr auto kRecordingFormats = std::to_array<RecordingFormat>({
    {"\211CURLEWS", "a stamp file"},
    {"CURLEWHB", "a history file"},
    {"CURLEWCL", "a calibration"},
    {"\xd4\xc3\xb2\xa1", "a capture"},
    {"\x4d\x3c\xb2\xa1", "a capture"},
    {"\x34\xcd\xb2\xa1", "a capture"},
    {"\xa1\xb2", "a capture"},
    {kPcapngMagic, "a capture"},
    {"\x1f\x8b", "a gzip file"},
    {"\x28\xb5\x2f\xfd", "a zstd file"},
    {"SQLite format 3", "a database"},
});

/// Each CSV input of merge, restamp and replay has one of these columns.
constexpr auto kRecordedColumns =
    std::to_array<std::string_view>({"time_ns", "system_time_ns", "counter", "counter_receive"});

bool is_recorded_csv(const std::filesystem::path& path) {
  const Result<CsvReader> reader = CsvReader::open_file(std::filesystem::path(".") / path);
  if (!reader) {
    return false;
  }
  const std::vector<std::string>& names = reader->get_column_names();
  const bool is_merged = names.size() > 2 && names.front() == "time_ns" &&
                         names.end()[-2] == "source" && names.back() == "uncertain";
  return !is_merged &&
         std::ranges::find_first_of(names, kRecordedColumns, equals_ignoring_case) != names.end();
}

std::optional<std::string_view> describe_recording(std::string_view prefix,
                                                   const std::filesystem::path& path) {
  if (prefix.starts_with(kPcapngMagic) && prefix.find(kMergeApplicationName) != prefix.npos) {
    return std::nullopt;
  }
  for (const auto& [magic, description] : kRecordingFormats) {
    if (prefix.starts_with(magic)) {
      return description;
    }
  }
  return is_recorded_csv(path) ? std::optional{"a CSV file of recorded times"} : std::nullopt;
}

}  // namespace

Result<> check_not_recording(const std::filesystem::path& path) {
  constexpr std::size_t kPrefixSize = 48;
  if (std::error_code error; !std::filesystem::is_regular_file(path, error)) {
    return {};
  }
  CURLEW_ASSIGN_OR_RETURN(const FileDescriptor file, open_file(path, O_RDONLY));
  CURLEW_ASSIGN_OR_RETURN(const Bytes prefix, read_prefix(file, kPrefixSize, path));
  if (const auto description = describe_recording(view_as_text(prefix), path)) {
    return make_input_error(
        "{} is {}, which the output would overwrite; choose another output name", path.string(),
        *description);
  }
  return {};
}

}  // namespace curlew
