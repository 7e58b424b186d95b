#include "history/history_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <list>
#include <map>
#include <optional>
#include <ranges>

namespace curlew {
namespace {

HistoryExtent get_whole_extent(const HistoryFile& file) { return {&file, 0, file.size}; }

/// Returns the time of the block's first estimate.
std::optional<std::int64_t> find_estimated_time(const HistoryBlock& block) {
  const auto span = std::ranges::find_if(block.spans, &ServedSpan::has_answers);
  return span == block.spans.end() ? std::nullopt : std::optional{span->segment.target_time_ns};
}

/// Files whose blocks are known to be in order.
struct FileSequence {
  /// Sequences with equal values are ordered by their file numbers.
  std::string series;
  BlockStream stream;
  /// Of the last estimate so far, or else of the first one.
  std::optional<std::int64_t> time_ns;

  [[nodiscard]] const HistoryFile& get_file() const { return *stream.get_current().extent.file; }
  [[nodiscard]] const HistoryBlock& get_block() const { return stream.get_current().block; }

  [[nodiscard]] bool read_next_block() {
    const bool has_block = stream.read_next_block();
    if (const auto estimated_time_ns = has_block ? find_estimated_time(get_block()) : time_ns) {
      time_ns = estimated_time_ns;
    }
    return has_block;
  }

  /// Uses the system clock, which may be wrong by any amount, only without any estimate.
  [[nodiscard]] std::int64_t find_time() {
    if (!time_ns) {
      HistoryDefects defects;
      for (BlockStream lookahead(stream.get_extents(), defects);
           !time_ns && lookahead.read_next_block();) {
        time_ns = find_estimated_time(lookahead.get_current().block);
      }
      time_ns = time_ns.value_or(get_block().system_time.time_since_epoch().count());
    }
    return *time_ns;
  }
};

/// Without a series, a backup that was restored into a live directory follows newer files.
bool is_restored_backup(const HistoryFile& file, const HistoryFile& previous_file) {
  HistoryDefects defects;
  BlockStream stream({get_whole_extent(file)}, defects);
  BlockStream previous_stream({get_whole_extent(previous_file)}, defects);
  if (!stream.read_next_block() || !previous_stream.read_next_block()) {
    return false;
  }
  const HistoryBlock& block = stream.get_current().block;
  const HistoryBlock& previous = previous_stream.get_current().block;
  return !block.spans.empty() && block.is_in_run_of(previous) &&
         block.end_counter < previous.end_counter;
}

/// Returns the sequences that have a block, each at its first.
std::list<FileSequence> open_sequences(std::span<const HistoryFile> files,
                                       HistoryDefects& defects) {
  std::list<FileSequence> sequences;
  const auto add_sequence = [&](const std::string& series, std::vector<HistoryExtent> extents) {
    sequences.push_back({series, BlockStream(std::move(extents), defects)});
    if (!sequences.back().read_next_block()) {
      sequences.pop_back();
    }
  };
  std::map<std::pair<std::string, std::string>, std::vector<HistoryExtent>> extents_by_origin;
  for (const HistoryFile& file : files) {
    const std::string directory = file.path.parent_path();
    const std::string& series = file.series.empty() ? directory : file.series;
    if (file.is_thinned) {
      add_sequence(series, {get_whole_extent(file)});
      continue;
    }
    std::vector<HistoryExtent>& extents = extents_by_origin[{directory, series}];
    if (file.series.empty() && !extents.empty()) {
      if (const HistoryFile& previous_file = *extents.back().file; previous_file.size == 0) {
        defects.messages.push_back(
            fmt::format("{}: the file is empty", previous_file.path.string()));
      } else if (is_restored_backup(file, previous_file)) {
        add_sequence(file.path, std::exchange(extents, {}));
      }
    }
    extents.push_back(get_whole_extent(file));
  }
  for (auto& [origin, extents] : extents_by_origin) {
    add_sequence(origin.second, std::move(extents));
  }
  return sequences;
}

/// Returns the sequence with the next block. A run is finished before another starts, so that a
/// step of the served time cannot interleave two runs. `run_key` is that of the previous block.
FileSequence& select_sequence(std::list<FileSequence>& sequences, const CounterRunKey& run_key) {
  std::vector<FileSequence*> candidates;
  for (FileSequence& sequence : sequences) {
    const auto is_earlier_file = [&sequence](const FileSequence& other) {
      return other.series == sequence.series &&
             other.get_file().number < sequence.get_file().number;
    };
    if (sequence.get_file().is_thinned || std::ranges::none_of(sequences, is_earlier_file)) {
      candidates.push_back(&sequence);
    }
  }
  auto first = std::ranges::find_if(candidates, [&run_key](const FileSequence* sequence) {
    return sequence->get_block().has_run_key(run_key);
  });
  if (first == candidates.end()) {
    first = std::ranges::min_element(candidates, {}, &FileSequence::find_time);
  }
  return **std::ranges::min_element(candidates, {}, [&first](const FileSequence* sequence) {
    const HistoryBlock& block = sequence->get_block();
    return std::tuple(!block.is_in_run_of((*first)->get_block()), block.end_counter,
                      sequence->get_file().is_thinned);
  });
}

}  // namespace

HistoryDefects merge_history_files(std::span<const HistoryFile> files,
                                   const StoredBlockHandler& handle_block,
                                   const std::stop_token& stop_token,
                                   const StoredBlockHandler& handle_duplicate) {
  HistoryDefects defects;
  std::list<FileSequence> sequences = open_sequences(files, defects);
  CounterRunKey run_key;
  while (sequences.size() > 1 && !stop_token.stop_requested()) {
    FileSequence& selected = select_sequence(sequences, run_key);
    const StoredBlock& stored = selected.stream.get_current();
    handle_block(stored);
    defects.record_intact_block(stored);
    run_key = stored.block.get_run_key();
    sequences.remove_if([&](FileSequence& other) {
      if (&other == &selected ||
          !std::ranges::equal(other.stream.get_current().bytes, stored.bytes)) {
        return false;
      }
      if (handle_duplicate) {
        handle_duplicate(other.stream.get_current());
      }
      return !other.read_next_block();
    });
    sequences.remove_if(
        [&](FileSequence& other) { return &other == &selected && !other.read_next_block(); });
  }
  for (bool has_block = !sequences.empty(); has_block && !stop_token.stop_requested();
       has_block = sequences.front().stream.read_next_block()) {
    handle_block(sequences.front().stream.get_current());
    defects.record_intact_block(sequences.front().stream.get_current());
  }
  defects.remove_restored_damage(files);
  return defects;
}

Result<HistoryDefects> read_history(std::span<const HistoryFile> files,
                                    const StoredBlockHandler& handle_block,
                                    const std::stop_token& stop_token,
                                    const StoredBlockHandler& handle_duplicate) {
  bool has_block = false;
  const auto forward_block = [&](const StoredBlock& stored) {
    has_block = true;
    handle_block(stored);
  };
  HistoryDefects defects = merge_history_files(files, forward_block, stop_token, handle_duplicate);
  const std::string directory = files.empty() ? "" : files.front().path.parent_path();
  if (stop_token.stop_requested()) {
    return make_failure("{}: reading was cancelled", directory);
  }
  if (!has_block) {
    return make_input_error(
        "{}: no readable history: {}", directory,
        defects.messages.empty() ? "curlewd has not written any yet" : defects.messages.front());
  }
  return defects;
}

Result<> read_history_extent(const HistoryExtent& extent, const BlockHandler& handle_block) {
  HistoryDefects defects;
  for (BlockStream stream({extent}, defects); stream.read_next_block();) {
    handle_block(stream.get_current().block);
  }
  if (!defects.unreadable_files.empty()) {
    return make_failure("{}", fmt::join(defects.messages, "; "));
  }
  return {};
}

Result<std::vector<HistoryFile>> list_host_files(
    std::span<const std::filesystem::path> state_directories) {
  std::vector<HistoryFile> files;
  for (const std::filesystem::path& state_directory : state_directories) {
    const std::filesystem::path directory = state_directory / kHistoryDirectoryName;
    CURLEW_ASSIGN_OR_RETURN(const auto directory_files, list_history_files(directory));
    if (directory_files.empty()) {
      return make_input_error("{}: no readable history: curlewd has not written any yet",
                              directory.string());
    }
    files.insert(files.end(), directory_files.begin(), directory_files.end());
  }
  std::ranges::stable_sort(files, {}, &HistoryFile::number);
  return files;
}

bool has_expired_file(std::span<const HistoryFile> files,
                      std::span<const std::filesystem::path> state_directories) {
  std::set<std::filesystem::path> paths;
  std::ranges::transform(files, std::inserter(paths, paths.end()), &HistoryFile::path);
  for (const HistoryFile& file :
       list_host_files(state_directories).value_or(std::vector<HistoryFile>())) {
    if (paths.erase(file.path) == 0 && file.is_thinned) {
      return true;
    }
  }
  return !paths.empty();
}

std::string find_newest_machine_id(std::span<const HistoryFile> files) {
  constexpr std::size_t kTailSize = std::size_t{64} << 10;
  std::optional<std::string> machine_id;
  const auto read_machine_id = [&machine_id](const HistoryBlock& block) {
    machine_id = block.counter_identity.machine_id;
  };
  for (auto file = files.rbegin(); !machine_id && file != files.rend(); ++file) {
    const std::size_t tail_offset = file->size - std::min(file->size, kTailSize);
    std::ignore = read_history_extent({&*file, tail_offset, file->size}, read_machine_id);
    if (!machine_id) {
      std::ignore = read_history_extent(get_whole_extent(*file), read_machine_id);
    }
  }
  return machine_id.value_or("");
}

}  // namespace curlew
