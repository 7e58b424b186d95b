#include "platform/recording_guard.h"

#include <fcntl.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <limits>

#include "common/csv.h"
#include "common/text.h"
#include "platform/file_descriptor.h"

namespace curlew {
namespace {

constexpr std::string_view kNpyMagic = "\x93NUMPY";
constexpr std::size_t kDefaultNpyRecordSize = 40;
constexpr std::size_t kWideNpyRecordSize = 64;
constexpr std::string_view kPcapngMagic = "\n\r\r\n";

/// These only improve the error message.
struct RecordingFormat {
  std::string_view magic;
  std::string_view description;
};

constexpr auto kRecordingFormats = std::to_array<RecordingFormat>({
    {"\211CURLEWS", "a stamp file"},
    {"CURLEWHB", "a history file"},
    {"CURLEWCL", "a calibration"},
    {"\xd4\xc3\xb2\xa1", "a capture"},
    {"\x4d\x3c\xb2\xa1", "a capture"},
    {"\xa1\xb2", "a capture"},
    {kPcapngMagic, "a capture"},
    {"SQLite format 3", "a database"},
});

bool is_merged_row(std::span<const std::string> fields) {
  const auto time_ns = parse_integer<std::int64_t>(fields[0]);
  const auto earliest_ns = parse_integer<std::int64_t>(fields[1]);
  const auto latest_ns = parse_integer<std::int64_t>(fields[2]);
  if (time_ns && earliest_ns && latest_ns) {
    return *earliest_ns <= *time_ns && *time_ns <= *latest_ns &&
           (fields.back() == "0" || fields.back() == "1");
  }
  return std::ranges::all_of(fields.first(3), &std::string::empty) && fields.back() == "1";
}

/// With --no-header, the first row is an event.
bool is_merged_csv(const std::filesystem::path& path) {
  constexpr std::size_t kMinFieldCount = 5;
  constexpr std::size_t kEstimateFieldCount = 4;
  const Result<CsvReader> reader = CsvReader::open_file(std::filesystem::path(".") / path);
  if (!reader || reader->get_column_names().size() < kMinFieldCount) {
    return false;
  }
  const auto has_merged_fields = [](std::span<const std::string> fields) {
    return is_merged_row(fields) ||
           (fields[0] == "time_ns" && fields[1] == "earliest_ns" && fields[2] == "latest_ns" &&
            fields.end()[-2] == "source" && fields.back() == "uncertain");
  };
  const std::span fields(reader->get_column_names());
  return has_merged_fields(fields) ||
         (fields.size() >= kMinFieldCount + kEstimateFieldCount &&
          has_merged_fields(fields.first(fields.size() - kEstimateFieldCount)));
}

/// Recognizes the npy output with --no-header.
bool has_merged_records(std::string_view prefix, std::size_t record_size) {
  struct Record {
    std::int64_t time_ns;
    std::int64_t earliest_ns;
    std::int64_t latest_ns;
    std::uint64_t event_id;
    std::uint32_t source;
    std::uint8_t uncertain;
    std::uint8_t synchronized;
    std::uint8_t estimate_kind;
    std::uint8_t reserved;
  } record{};
  for (; prefix.size() >= record_size; prefix.remove_prefix(record_size)) {
    std::memcpy(&record, prefix.data(), sizeof record);
    const bool has_time = record.latest_ns != std::numeric_limits<std::int64_t>::min();
    if (record.time_ns < record.earliest_ns || record.time_ns > record.latest_ns ||
        record.uncertain > 1 || record.synchronized != (has_time ? 1 : 0) || record.reserved != 0 ||
        (record.estimate_kind != 0 && (has_time || record_size != kWideNpyRecordSize))) {
      return false;
    }
  }
  return prefix.empty();
}

bool is_earlier_output(OutputKind kind, std::string_view prefix,
                       const std::filesystem::path& path) {
  const auto contains = [prefix](std::string_view text,
                                 std::size_t max_offset = std::string_view::npos - 1) {
    return prefix.find(text) <= max_offset;
  };
  constexpr std::size_t kPcapngApplicationOffset = 28;
  switch (kind) {
    case OutputKind::kMerge:
      return (prefix.starts_with(kPcapngMagic) &&
              contains(kMergeApplicationName, kPcapngApplicationOffset)) ||
             (prefix.starts_with(kNpyMagic) && contains(kMergedRecordFields)) ||
             has_merged_records(prefix, kDefaultNpyRecordSize) ||
             has_merged_records(prefix, kWideNpyRecordSize) || is_merged_csv(path);
    case OutputKind::kBenchReport:
      return prefix.starts_with("<!doctype html>") &&
             contains("<title>Curlew bench report</title>");
    case OutputKind::kAdvisedScenario:
      return prefix.starts_with(kAdvisedScenarioHeader);
    case OutputKind::kSwarmFile:
      return (prefix.starts_with("# ") && contains("\nname = \"swarm-")) ||
             prefix.starts_with("send_time_s,server_index,forward_us,reverse_us\n0.000,");
    case OutputKind::kRestampedCapture:
      break;
  }
  return false;
}

/// SQLite's companion files are empty or absent at times, and later hold committed transactions.
bool is_database_companion(const std::string& path) {
  return std::ranges::any_of(
      std::array{"-wal", "-shm", "-journal"}, [&path](std::string_view suffix) {
        std::error_code error;
        return path.ends_with(suffix) &&
               std::filesystem::is_regular_file(path.substr(0, path.size() - suffix.size()), error);
      });
}

}  // namespace

Result<> check_replaceable(const std::filesystem::path& path, OutputKind kind) {
  constexpr std::size_t kPrefixSize = 4160;  // A whole number of either npy record.
  const auto refuse = [&path](std::string_view description) {
    return make_input_error(
        "{} is {}, which the output would overwrite; choose another output name", path.string(),
        description);
  };
  if (is_database_companion(path)) {
    return refuse("part of a database");
  }
  if (std::error_code error; !std::filesystem::is_regular_file(path, error)) {
    return {};
  }
  CURLEW_ASSIGN_OR_RETURN(const FileDescriptor file, open_file(path, O_RDONLY));
  CURLEW_ASSIGN_OR_RETURN(const Bytes bytes, read_prefix(file, kPrefixSize, path));
  const std::string_view prefix = view_as_text(bytes);
  if (prefix.empty() || is_earlier_output(kind, prefix, path)) {
    return {};
  }
  for (const auto& [magic, description] : kRecordingFormats) {
    if (prefix.starts_with(magic)) {
      return refuse(description);
    }
  }
  return refuse("a file that this command did not write");
}

Result<> check_appendable(const std::filesystem::path& path) {
  if (std::error_code error; !std::filesystem::is_regular_file(path, error)) {
    return {};
  }
  const Result<Bytes> prefix = open_file(path, O_RDONLY).and_then([&](const FileDescriptor& file) {
    return read_prefix(file, kNpyMagic.size(), path);
  });
  if (prefix && view_as_text(*prefix) == kNpyMagic) {
    return make_input_error(
        "{} has an npy header, which would not count the appended events; appending needs "
        "--no-header for every slice, or else join the slices with numpy.concatenate",
        path.string());
  }
  return {};
}

}  // namespace curlew
