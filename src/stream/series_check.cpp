#include <algorithm>
#include <filesystem>
#include <map>
#include <ranges>
#include <set>
#include <utility>
#include <vector>

#include "stamp_format/file_name.h"
#include "stamp_writer/file_numbers.h"
#include "stream/capture_name.h"
#include "stream/file_times.h"
#include "stream/identified_input.h"
#include "stream/input_formats.h"

namespace curlew {
namespace {

std::optional<SeriesPosition> parse_stamp_name(const std::string& path) {
  const InputOrigin origin = infer_stamp_file_origin(path);
  return origin.file_number ? std::optional{SeriesPosition{origin.source, *origin.file_number}}
                            : std::nullopt;
}

/// Finds the files of each series in the inputs' directories, which it lists only once.
class DirectoryIndex {
 public:
  /// Returns the indices of the files of `series_name`, which is a path.
  const std::set<std::uint64_t>& list_indices(const std::string& series_name, bool is_capture) {
    const std::filesystem::path directory = std::filesystem::path(series_name).parent_path();
    if (listed_directories_.emplace(directory, is_capture).second) {
      std::error_code error;
      for (std::filesystem::directory_iterator entry(directory / ".", error), end;
           !error && entry != end; entry.increment(error)) {
        const std::string entry_path = directory / entry->path().filename();
        if (const auto position =
                is_capture ? parse_capture_name(entry_path) : parse_stamp_name(entry_path)) {
          indices_[{position->series_name, is_capture}].insert(position->index);
        }
      }
    }
    return indices_[{series_name, is_capture}];
  }

  /// Returns the index after that of the last file.
  std::uint64_t find_end_index(const std::string& series_name, bool is_capture) {
    const std::set<std::uint64_t>& indices = list_indices(series_name, is_capture);
    return indices.empty() ? 0 : *indices.rbegin() + 1;
  }

 private:
  using Key = std::pair<std::filesystem::path, bool>;

  std::set<Key> listed_directories_;
  std::map<Key, std::set<std::uint64_t>> indices_;
};

struct NumberedInput {
  std::uint64_t index;
  const IdentifiedInput* input;
};

/// Returns whether every number from `first` to `last` is a file of one writer.
bool has_one_writer(const NumberedInput& first, const NumberedInput& last) {
  const InputOrigin& origin = first.input->origin;
  return origin.series_writer_key == last.input->origin.series_writer_key &&
         (!origin.file_index || !last.input->origin.file_index ||
          *last.input->origin.file_index - *origin.file_index == last.index - first.index);
}

/// Returns whether two writers took numbers in turns, so that the numbers are not in time order.
bool is_interleaved(std::span<const NumberedInput> series) {
  std::map<std::string_view, const NumberedInput*> last_inputs;
  for (std::size_t index = 0; index < series.size(); ++index) {
    const NumberedInput& current = series[index];
    const NumberedInput*& last = last_inputs[current.input->origin.series_writer_key];
    if ((last != nullptr && !has_one_writer(*last, current)) ||
        (index > 0 && series[index - 1].input->origin.is_series_continued &&
         series[index - 1].index + 1 == current.index &&
         !has_one_writer(series[index - 1], current))) {
      return true;
    }
    last = &current;
  }
  return false;
}

/// The inputs whose times limit those of some missing files.
struct GapNeighbors {
  /// The files follow it. May be null.
  const IdentifiedInput* previous = nullptr;
  /// The files precede the first event in each of these lists. Is empty without such a limit.
  std::vector<std::span<const NumberedInput>> later_lists;
};

/// Returns the neighbors of the files that are missing before `series[index]`, or after the series
/// if `index` is its size. A writer that overlaps another can keep a file open past later numbers,
/// so only its own files limit that one.
GapNeighbors find_gap_neighbors(std::span<const NumberedInput> series, std::size_t index,
                                bool has_overlap) {
  const bool has_previous = index > 0;
  const bool has_next = index < series.size();
  GapNeighbors neighbors{has_previous ? series[index - 1].input : nullptr};
  if (has_next) {
    neighbors.later_lists.push_back(series.subspan(index, has_overlap ? 1 : std::dynamic_extent));
  }
  if (!has_overlap ||
      (has_previous && has_next && has_one_writer(series[index - 1], series[index]))) {
    return neighbors;
  }
  // The indexes of each writer's last file before the gap, and of its first after it.
  std::map<std::string_view, std::pair<std::optional<std::size_t>, std::optional<std::size_t>>>
      ends;
  for (std::size_t other = 0; other < series.size(); ++other) {
    auto& [before, after] = ends[series[other].input->origin.series_writer_key];
    (other < index ? before : after) = other < index ? other : after.value_or(other);
  }
  bool has_end = has_next;
  for (const auto& [before, after] : std::views::values(ends)) {
    const bool is_open = before ? after || series[*before].input->origin.is_series_continued
                                : series[after.value_or(0)].input->origin.file_index != 0;
    if (!is_open) {
      continue;
    }
    if (!before || *before + 1 != index) {
      neighbors.previous = nullptr;
    }
    if (after) {
      neighbors.later_lists.push_back(series.subspan(*after, 1));
    }
    has_end = has_end && after;
  }
  if (!has_end) {
    neighbors.later_lists.clear();
  }
  return neighbors;
}

/// Reports `cause` for `input`. Only the names of captures show a missing file, so they give a
/// warning.
void report_missing_files(const IdentifiedInput& input, const GapNeighbors& neighbors,
                          std::string_view cause) {
  const TimeSlice& slice = input.reader->get_options().slice;
  const auto precedes_slice = [&slice](std::span<const NumberedInput> later) {
    for (const NumberedInput& next : later) {
      if (const auto end_ns = find_predecessor_end_ns(*next.input)) {
        return slice.first_ns > *end_ns;
      }
    }
    return false;
  };
  if (input.origin.capture_start_ns ||
      (neighbors.previous != nullptr && slice.last_ns != TimeSlice::kMaxNs &&
       slice.last_ns < find_successor_begin_ns(*neighbors.previous)) ||
      (!neighbors.later_lists.empty() && slice.first_ns != TimeSlice::kMinNs &&
       std::ranges::all_of(neighbors.later_lists, precedes_slice))) {
    input.add_warning(cause);
  } else {
    input.reader->report_problem(MergeProblem::kMissingFile,
                                 fmt::format("{}: {}", input.get_path(), cause));
  }
}

/// `series` is sorted, and its files should have the indices in [start_index, end_index).
void check_file_numbers(std::span<const NumberedInput> series, std::uint64_t start_index,
                        std::uint64_t end_index) {
  const bool has_overlap = is_interleaved(series);
  if (const NumberedInput& first = series.front(); first.index > start_index) {
    report_missing_files(
        *first.input, find_gap_neighbors(series, 0, has_overlap),
        fmt::format("the output lacks the events of {} rotated file(s) before this file",
                    first.index - start_index));
  }
  for (std::size_t index = 1; index < series.size(); ++index) {
    const NumberedInput& previous = series[index - 1];
    const NumberedInput& current = series[index];
    if (current.index == previous.index) {
      current.input->add_warning(
          fmt::format("the input {} has the same file number, so the output may have events twice",
                      previous.input->get_path()));
    } else if (current.index != previous.index + 1) {
      report_missing_files(
          *current.input, find_gap_neighbors(series, index, has_overlap),
          fmt::format("the output lacks the events of {} rotated file(s) between {} and this file",
                      current.index - previous.index - 1, previous.input->get_path()));
    }
  }
  if (const NumberedInput& last = series.back(); end_index > last.index + 1) {
    report_missing_files(
        *last.input, find_gap_neighbors(series, series.size(), has_overlap),
        fmt::format("the output lacks the events of {} rotated file(s) after this file",
                    end_index - last.index - 1));
  }
}

/// Each start of dumpcap reuses the numbers, so another run can have the number of a missing file.
/// `series` is sorted by number.
void check_capture_runs(const std::vector<NumberedInput>& series) {
  if (std::ranges::adjacent_find(series, {}, &NumberedInput::index) == series.end() ||
      std::ranges::any_of(series, [](const NumberedInput& numbered) {
        return numbered.input->origin.last_packet.end_offset == 0;  // It has no time.
      })) {
    return;
  }
  std::vector<NumberedInput> by_time = series;
  std::ranges::stable_sort(by_time, {}, [](const NumberedInput& numbered) {
    return numbered.input->origin.capture_start_ns;
  });
  std::multiset<std::uint64_t> next_numbers;  // Of each run so far.
  for (const auto& [number, input] : by_time) {
    if (const auto run = next_numbers.find(number); run != next_numbers.end()) {
      next_numbers.erase(run);
    } else if (number > 1 &&
               std::ranges::binary_search(series, number - 1, {}, &NumberedInput::index)) {
      input->add_warning("the output lacks the events of this run's previous rotated file");
    }
    next_numbers.insert(number + 1);
  }
}

/// tcpdump -C and dumpcap -b filesize start a file once a packet has crossed their limit, so such a
/// file nearly always has a successor. The limit lies in the last packet of `previous`. Without
/// one, it is a multiple of tcpdump's unit.
bool has_reached_size_limit(const ByteRange& last, const std::optional<ByteRange>& previous) {
  constexpr std::uint64_t kLimitUnit = 1'000'000;
  return previous ? last.end_offset >= kLimitUnit && last.end_offset > previous->begin_offset &&
                        last.begin_offset < previous->end_offset
                  : last.begin_offset / kLimitUnit != last.end_offset / kLimitUnit;
}

void check_last_capture(std::vector<NumberedInput> series) {
  // The ring of tcpdump -W reuses the numbers.
  std::ranges::stable_sort(series, {}, [](const NumberedInput& numbered) {
    return numbered.input->origin.capture_start_ns;
  });
  const IdentifiedInput& last = *series.back().input;
  if (has_reached_size_limit(last.origin.last_packet,
                             series.size() > 1
                                 ? std::optional{series.end()[-2].input->origin.last_packet}
                                 : std::nullopt)) {
    last.add_warning(
        "the file ends at a size limit for rotation, so the output probably lacks the packets of a "
        "later file");
  }
}

void check_capture_series(const std::string& series_name, std::vector<NumberedInput> series,
                          DirectoryIndex& directories) {
  std::uint64_t start_index = 0;
  if (parse_capture_name(series.front().input->get_path()).is_dated) {
    check_capture_runs(series);
    const auto repeated = std::ranges::unique(series, {}, &NumberedInput::index);
    series.erase(repeated.begin(), repeated.end());
    start_index = directories.list_indices(series_name, true).contains(0) ? 0 : 1;
  }
  const std::uint64_t end_index = directories.find_end_index(series_name, true);
  check_file_numbers(series, start_index, end_index);
  if (end_index <= series.back().index + 1) {
    check_last_capture(std::move(series));
  }
}

/// Reports each writer that was never closed, and whose successor took its next file number.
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
      report_missing_files(input, {&input},
                           fmt::format("the writer was still running after this file, so the "
                                       "output lacks any later events from "
                                       "before its restart in {}",
                                       series[index].input->get_path()));
    }
  }
}

void check_stamp_series(std::span<const NumberedInput> series, std::uint64_t start_index,
                        DirectoryIndex& directories) {
  std::uint64_t end_index = 0;
  std::set<std::string> writer_paths;
  for (const NumberedInput& numbered : series) {
    const std::string writer_path = infer_stamp_file_origin(numbered.input->get_path()).source;
    if (writer_paths.insert(writer_path).second) {
      end_index = std::max({end_index, read_next_file_number(writer_path),
                            directories.find_end_index(writer_path, false)});
    }
  }
  check_file_numbers(series, start_index, end_index);
  check_restarts(series);
  const IdentifiedInput& last = *series.back().input;
  const std::uint64_t next_index = series.back().index + 1;
  if (end_index <= next_index && last.origin.is_series_continued) {
    report_missing_files(
        last, {&last},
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
      all_series[position.series_name].push_back({position.index, &input});
    } else if (input.origin.file_number) {
      all_series[input.origin.source].push_back({*input.origin.file_number, &input});
    }
  }
  for (std::size_t index = 0; index < inputs.size(); ++index) {
    const IdentifiedInput& input = inputs[index];
    if (input.origin.is_series_closed &&
        (index + 1 == inputs.size() || inputs[index + 1].origin.source != input.origin.source)) {
      const std::int64_t time_ns =
          std::max(input.origin.watermark_ns,
                   find_end_time_ns(input, FileEnd::kLast).value_or(stamp_format::kNoTimeNs));
      if (time_ns != stamp_format::kNoTimeNs) {
        input.reader->get_summary().closed_ns = time_ns;
      }
    }
  }
  std::multimap<std::uint64_t, const IdentifiedInput*> last_inputs;  // By the next number.
  for (auto& [series_name, series] : all_series) {
    std::ranges::stable_sort(series, {}, &NumberedInput::index);
    last_inputs.emplace(series.back().index + 1, series.back().input);
  }
  DirectoryIndex directories;
  for (auto& [series_name, series] : all_series) {
    if (series.front().input->origin.capture_start_ns) {
      check_capture_series(series_name, std::move(series), directories);
    } else {
      const NumberedInput& first = series.front();
      const auto [begin, end] = last_inputs.equal_range(first.index);
      const bool has_predecessor = std::any_of(begin, end, [&first](const auto& entry) {
        return is_continuation(*entry.second, *first.input);
      });
      check_stamp_series(series, has_predecessor ? first.index : 0, directories);
    }
  }
}

}  // namespace curlew
