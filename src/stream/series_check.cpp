#include <algorithm>
#include <filesystem>
#include <map>
#include <regex>
#include <set>
#include <tuple>
#include <utility>
#include <vector>

#include "client/stamp_file_name.h"
#include "curlew/reading.h"
#include "stream/capture_reader.h"
#include "stream/identified_input.h"

namespace curlew {
namespace {

/// The position of a file in a rotated series, from 0.
struct SeriesPosition {
  std::string series_name;
  std::uint64_t index = 0;
  std::string date;  ///< The local time in a name from dumpcap or editcap, or else empty.
  std::string path;  ///< Set only by DirectoryIndex.
};

/// tcpdump -C writes NAME, NAME1, NAME2 and so on; with -W it starts at NAME0 and pads the numbers.
/// dumpcap and editcap write STEM_00001_DATE.EXTENSION or STEM_DATE_00001.EXTENSION.
SeriesPosition parse_capture_name(const std::string& path) {
  static const std::regex tcpdump_pattern(R"((.*\D)(\d{1,7}))");
  static const std::regex dumpcap_pattern(
      R"((.*)_(?:(\d{5})_(\d{14})|(\d{14})_(\d{5}))(\.[^.]*)?)");
  std::filesystem::path series_path = strip_compression_extension(path);
  const std::string name = series_path.filename();
  std::smatch match;
  if (std::regex_match(name, match, dumpcap_pattern)) {
    const std::uint64_t number = std::stoull(match.str(2) + match.str(5));
    return {series_path.replace_filename(match.str(1) + "_*" + match.str(6)), number,
            match.str(3) + match.str(4)};
  }
  if (std::regex_match(name, match, tcpdump_pattern)) {
    const auto first_path = std::filesystem::path(series_path).replace_filename(match.str(1));
    const std::string extension = first_path.extension();
    std::error_code error;
    // A name such as eth1 is no series unless its first file exists.
    if (extension.ends_with("cap") || extension == ".pcapng" || extension == ".dump" ||
        is_regular_file(first_path, error) ||
        std::filesystem::is_regular_file(first_path.string() + ".gz", error)) {
      return {first_path, std::stoull(match.str(2))};
    }
  }
  return {series_path, 0};
}

std::optional<SeriesPosition> parse_stamp_name(const std::string& path) {
  const InputOrigin origin = infer_stamp_file_origin(path);
  return origin.file_number ? std::optional{SeriesPosition{origin.source, *origin.file_number}}
                            : std::nullopt;
}

/// Finds the files of each series in the inputs' directories, which it lists only once.
class DirectoryIndex {
 public:
  /// Returns the index after that of the last stamp file of `series_name`, which is a path.
  std::uint64_t find_end_index(const std::string& series_name) {
    std::uint64_t end_index = 0;
    for (const SeriesPosition& position : list_files(series_name, false)) {
      end_index = std::max(end_index, position.index + 1);
    }
    return end_index;
  }

  const std::vector<SeriesPosition>& list_files(const std::string& series_name, bool is_capture) {
    const std::filesystem::path directory = std::filesystem::path(series_name).parent_path();
    if (listed_directories_.emplace(directory, is_capture).second) {
      std::error_code error;
      for (std::filesystem::directory_iterator entry(get_writer_directory(series_name), error), end;
           !error && entry != end; entry.increment(error)) {
        const std::string entry_path = directory / entry->path().filename();
        if (auto position =
                is_capture ? parse_capture_name(entry_path) : parse_stamp_name(entry_path)) {
          position->path = entry_path;
          files_[{position->series_name, is_capture}].push_back(*position);
        }
      }
    }
    return files_[{series_name, is_capture}];
  }

 private:
  using Key = std::pair<std::filesystem::path, bool>;

  std::set<Key> listed_directories_;
  std::map<Key, std::vector<SeriesPosition>> files_;
};

struct NumberedInput {
  std::uint64_t index;
  const IdentifiedInput* input;  ///< Null for a capture that only lies beside the inputs.
  std::string date;              ///< As in SeriesPosition.
  std::int64_t start_ns = 0;     ///< The time of a capture's first packet, or 0 without one.
};

/// The files from one start of a capture program, by ascending index.
using CaptureRun = std::vector<NumberedInput>;

/// Returns 0 unless `path` is a regular file with a readable packet.
std::int64_t read_capture_start_ns(const std::string& path) {
  std::error_code error;
  if (!std::filesystem::is_regular_file(path, error)) {
    return 0;
  }
  Result<InputFile> file = InputFile::open_input(path);
  if (!file) {
    return 0;
  }
  file->skip_verification();  // The time only selects a warning.
  CaptureReader capture(path, [&file](std::span<char> buffer) { return file->read_bytes(buffer); });
  const auto packet = capture.read_packet().value_or(std::nullopt);
  return packet ? packet->time_ns : 0;
}

bool are_starts_interleaved(const NumberedInput& first, const NumberedInput& second) {
  return std::cmp_less(get_distance_ns(std::min(first.start_ns, second.start_ns),
                                       std::max(first.start_ns, second.start_ns)),
                       kInterleavingDisorder.count());
}

/// Prefers the times of the first packets, because local time can go backward. Within
/// kInterleavingDisorder the packets do not order the files, so the dates must agree.
bool is_created_before(const NumberedInput& file, const CaptureRun& run) {
  const auto first_nonempty =
      std::ranges::find_if(run, [](const NumberedInput& other) { return other.start_ns != 0; });
  const bool has_earlier_date = file.date < run.front().date;
  if (file.start_ns == 0 || first_nonempty == run.end()) {
    return has_earlier_date;
  }
  return file.start_ns < first_nonempty->start_ns &&
         (has_earlier_date || !are_starts_interleaved(file, *first_nonempty));
}

/// editcap counts from 0 and takes the date from the first packet, so its dates order nothing.
CaptureRun* find_editcap_run(std::vector<CaptureRun>& runs, const NumberedInput& file) {
  const auto match = std::ranges::find_if(runs, [&file](const CaptureRun& run) {
    return run.front().index == 0 && run.back().index < file.index &&
           are_starts_interleaved(file, run.front());
  });
  return match != runs.end() && file.start_ns != 0 ? &*match : nullptr;
}

/// Returns whether `file` is the only candidate among `files` for the next file of an editcap run,
/// although its first packet may be slightly earlier than the run's.
bool continues_editcap_run(const CaptureRun& run, const NumberedInput& file,
                           std::span<const NumberedInput> files) {
  return run.front().index == 0 && run.back().index + 1 == file.index && file.start_ns != 0 &&
         are_starts_interleaved(file, run.front()) &&
         std::ranges::all_of(
             std::ranges::equal_range(files, file.index, {}, &NumberedInput::index),
             [&run](const NumberedInput& other) { return is_created_before(other, run); });
}

/// Each start of dumpcap counts from 1. A file belongs to the last run that started before it
/// and has no other file with its index. Names without a date form one run.
std::vector<CaptureRun> split_into_runs(std::vector<NumberedInput> files) {
  std::ranges::stable_sort(
      files, {}, [](const NumberedInput& file) { return std::tie(file.index, file.date); });
  std::vector<CaptureRun> runs;
  for (const NumberedInput& file : files) {
    CaptureRun* selected = nullptr;
    for (CaptureRun& run : runs) {
      if (file.date.empty() || (run.back().index == file.index && run.back().date == file.date)) {
        selected = &run;
        break;
      }
      if (run.back().index < file.index &&
          (!is_created_before(file, run) || continues_editcap_run(run, file, files)) &&
          (selected == nullptr || is_created_before(selected->front(), run))) {
        selected = &run;
      }
    }
    if (selected == nullptr) {
      selected = find_editcap_run(runs, file);
    }
    (selected != nullptr ? *selected : runs.emplace_back()).push_back(file);
  }
  return runs;
}

void check_file_number(const NumberedInput& previous, const NumberedInput& current) {
  if (current.index == previous.index) {
    current.input->add_warning(
        fmt::format("the input {} has the same file number, so the output may have events twice",
                    previous.input->get_path()));
  } else if (current.index != previous.index + 1) {
    current.input->add_warning(
        fmt::format("the output lacks the events of {} rotated file(s) between {} and this file",
                    current.index - previous.index - 1, previous.input->get_path()));
  }
}

/// `series` is sorted, and its files should have the indices in [start_index, end_index).
void check_file_numbers(std::span<const NumberedInput> series, std::uint64_t start_index,
                        std::uint64_t end_index) {
  if (series.front().index > start_index) {
    series.front().input->add_warning(
        fmt::format("the output lacks the events of {} rotated file(s) before this file",
                    series.front().index - start_index));
  }
  for (std::size_t index = 1; index < series.size(); ++index) {
    check_file_number(series[index - 1], series[index]);
  }
  if (const std::uint64_t next_index = series.back().index + 1; end_index > next_index) {
    series.back().input->add_warning(
        fmt::format("the output lacks the events of {} rotated file(s) after this file",
                    end_index - next_index));
  }
}

void check_capture_series(const std::string& series_name, std::vector<NumberedInput> files,
                          DirectoryIndex& directories) {
  std::set<std::pair<std::uint64_t, std::string>> input_keys;
  for (const NumberedInput& file : files) {
    input_keys.emplace(file.index, file.date);
  }
  for (const SeriesPosition& position : directories.list_files(series_name, true)) {
    if (!input_keys.contains({position.index, position.date})) {
      files.push_back({position.index, nullptr, position.date,
                       position.date.empty() ? 0 : read_capture_start_ns(position.path)});
    }
  }
  for (CaptureRun& run : split_into_runs(std::move(files))) {
    // dumpcap counts from 1, and editcap from 0.
    const std::uint64_t start_index = run.front().date.empty() || run.front().index == 0 ? 0 : 1;
    const std::uint64_t end_index = run.back().index + 1;
    std::erase_if(run, [](const NumberedInput& file) { return file.input == nullptr; });
    if (!run.empty()) {
      check_file_numbers(run, start_index, end_index);
    }
  }
}

/// Warns of each writer that was never closed, and whose successor took its next file number.
void check_restarts(std::span<const NumberedInput> series) {
  std::set<std::string_view> later_writer_keys;
  for (std::size_t index = series.size() - 1; index > 0; --index) {
    const IdentifiedInput& input = *series[index - 1].input;
    const std::string& next_key = series[index].input->origin.series_writer_key;
    later_writer_keys.insert(next_key);
    // A gap in the numbers, and a truncated file without a key, have their own messages.
    if (input.origin.is_series_continued &&
        !later_writer_keys.contains(input.origin.series_writer_key) && !next_key.empty() &&
        series[index].index == series[index - 1].index + 1) {
      input.add_warning(fmt::format(
          "the writer was still running after this file, so the output lacks any later events from "
          "before its restart in {}",
          series[index].input->get_path()));
    }
  }
}

void check_stamp_series(std::vector<NumberedInput> series, DirectoryIndex& directories) {
  std::ranges::stable_sort(series, {}, &NumberedInput::index);
  std::uint64_t end_index = 0;
  std::set<std::string> writer_paths;
  for (const NumberedInput& numbered : series) {
    const std::string writer_path = infer_stamp_file_origin(numbered.input->get_path()).source;
    if (writer_paths.insert(writer_path).second) {
      end_index = std::max(
          {end_index, read_next_file_number(writer_path), directories.find_end_index(writer_path)});
    }
  }
  check_file_numbers(series, 0, end_index);
  check_restarts(series);
  const IdentifiedInput& last = *series.back().input;
  const std::uint64_t next_index = series.back().index + 1;
  if (end_index <= next_index && last.origin.is_series_continued) {
    last.add_warning(
        "the writer was still running after this file, so the output lacks the events of any later "
        "rotated file");
  }
}

}  // namespace

CaptureOrder get_capture_order(const IdentifiedInput& input) {
  if (!input.origin.capture_start_ns) {
    return {};
  }
  const SeriesPosition position = parse_capture_name(input.get_path());
  // The ring of tcpdump -W reuses the numbers.
  return {position.series_name, *input.origin.capture_start_ns, position.index};
}

void check_rotated_series(std::span<const IdentifiedInput> inputs) {
  std::map<std::string, std::vector<NumberedInput>> all_series;
  for (const IdentifiedInput& input : inputs) {
    if (input.origin.capture_start_ns) {
      const SeriesPosition position = parse_capture_name(input.get_path());
      all_series[position.series_name].push_back(
          {position.index, &input, position.date, *input.origin.capture_start_ns});
    } else if (input.origin.file_number) {
      all_series[input.origin.source].push_back({*input.origin.file_number, &input});
    }
  }
  DirectoryIndex directories;
  for (auto& [series_name, series] : all_series) {
    if (series.front().input->origin.capture_start_ns) {
      check_capture_series(series_name, std::move(series), directories);
    } else {
      check_stamp_series(std::move(series), directories);
    }
  }
}

}  // namespace curlew
