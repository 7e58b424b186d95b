#include "audit/retention_marker.h"

#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <utility>

#include "audit/contradiction_finder.h"
#include "platform/file_descriptor.h"

namespace curlew {
namespace {

/// Returns the marker of `oldest_file`, or else the last one with a lower number, whose file an
/// operator or an interrupted deletion has removed. Returns an empty path if there is none.
std::filesystem::path find_retention_marker(const HistoryFile& oldest_file) {
  const std::filesystem::path expected_path = get_retention_marker_path(oldest_file);
  std::filesystem::path marker_path;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(expected_path.parent_path(), error), end;
       !error && entry != end; entry.increment(error)) {
    if (entry->path().extension() == expected_path.extension() && entry->path() <= expected_path) {
      marker_path = std::max(marker_path, entry->path());
    }
  }
  return marker_path;
}

/// Returns the checkpoint of the files before `oldest_file`, which is empty without a marker.
Result<StepCheckpoint> read_retention_marker(const HistoryFile& oldest_file) {
  constexpr std::size_t kMaxMarkerSize = std::size_t{1} << 20;
  const std::filesystem::path path = find_retention_marker(oldest_file);
  if (path.empty()) {
    return StepCheckpoint{};
  }
  CURLEW_ASSIGN_OR_RETURN(const Bytes bytes, read_file_range(path, 0, kMaxMarkerSize));
  if (std::optional<StepCheckpoint> checkpoint = decode_step_checkpoint(bytes)) {
    return std::move(*checkpoint);
  }
  return make_input_error("{}: corrupt checkpoint; time steps in the deleted files are unknown",
                          path.string());
}

bool has_marker(const HistoryFile& file) {
  std::error_code error;
  return std::filesystem::exists(get_retention_marker_path(file), error);
}

/// Returns nothing unless `file` itself has an intact marker.
std::optional<StepCheckpoint> read_own_checkpoint(const HistoryFile& file) {
  if (has_marker(file)) {
    if (Result<StepCheckpoint> checkpoint = read_retention_marker(file)) {
      return std::move(*checkpoint);
    }
  }
  return std::nullopt;
}

StepCheckpoint recover_initial_checkpoint(const HistoryFile& oldest_file) {
  const Result<StepCheckpoint> stored_checkpoint = read_retention_marker(oldest_file);
  StepCheckpoint checkpoint = stored_checkpoint.value_or(StepCheckpoint{});
  if (!stored_checkpoint || (oldest_file.number > 1 && !has_marker(oldest_file))) {
    checkpoint.steps.push_back(kUnknownSteps);
  }
  return checkpoint;
}

/// Returns the first block in `files` that has a span and is no repetition of `last_block` or of an
/// earlier one.
std::optional<HistoryBlock> find_next_block(std::span<const HistoryFile> files,
                                            const std::optional<HistoryBlock>& last_block) {
  std::optional<HistoryBlock> next_block;
  const auto select_block = [&](const HistoryBlock& block) {
    if (!next_block && !block.spans.empty() &&
        (!last_block || block.get_run_key() != last_block->get_run_key() ||
         block.end_counter > last_block->end_counter)) {
      next_block = block;
    }
  };
  for (auto file = files.begin(); !next_block && file != files.end(); ++file) {
    std::ignore = decode_history_blocks(
        read_file_range(file->path, 0, file->size).value_or(Bytes()), select_block);
  }
  return next_block;
}

/// Returns the discontinuity before `files[index]`, if that file has a marker or its predecessor is
/// missing or unreadable. `index` must be positive.
std::optional<HistoryDiscontinuity> find_discontinuity(std::span<const HistoryFile> files,
                                                       std::size_t index) {
  const HistoryFile& file = files[index];
  const std::optional<HistoryBlock> last_block = read_last_block(files[index - 1]);
  if (last_block && files[index - 1].number + 1 == file.number && !has_marker(file)) {
    return std::nullopt;
  }
  const HistoryBlock block =
      find_next_block(files.subspan(index), last_block).value_or(HistoryBlock{});
  std::optional<StepCheckpoint> checkpoint = read_own_checkpoint(file);
  // A disk fault or a restored backup makes the writer skip numbers without losing a block.
  if (!checkpoint && last_block && !block.spans.empty() &&
      block.get_run_key() == last_block->get_run_key() &&
      block.spans.front().begin_counter <= last_block->end_counter) {
    return std::nullopt;
  }
  return HistoryDiscontinuity{block.get_run_key(), block.end_counter, std::move(checkpoint)};
}

/// Extends `contents` to `file_size` with a hole.
Result<> replace_marker(const std::filesystem::path& path, ByteView contents,
                        std::size_t file_size) {
  // The next attempt replaces the file that a failed one leaves.
  const std::filesystem::path temporary_path = path.parent_path() / ".checkpoint.new";
  CURLEW_ASSIGN_OR_RETURN(const FileDescriptor file, recreate_file(temporary_path));
  CURLEW_RETURN_IF_ERROR(write_all(file, contents, temporary_path));
  if (file_size > contents.size() && ftruncate(file.get(), static_cast<off_t>(file_size)) != 0) {
    return make_errno_failure("cannot extend {}", temporary_path.string());
  }
  CURLEW_RETURN_IF_ERROR(sync_descriptor(file, temporary_path));
  if (std::rename(temporary_path.c_str(), path.c_str()) != 0) {
    return make_errno_failure("cannot replace {}", path.string());
  }
  return sync_directory(path.parent_path());
}

}  // namespace

std::filesystem::path get_retention_marker_path(const HistoryFile& file) {
  return std::filesystem::path(file.path).replace_extension(".oldest");
}

bool has_complete_marker(const HistoryFile& file) {
  const std::optional<StepCheckpoint> checkpoint = read_own_checkpoint(file);
  return checkpoint && checkpoint->end_counter != 0 && !has_unknown_steps(checkpoint->steps);
}

HistoryCheckpoints recover_checkpoints(std::span<const HistoryFile> files) {
  HistoryCheckpoints checkpoints{recover_initial_checkpoint(files.front())};
  for (std::size_t index = 1; index < files.size(); ++index) {
    if (std::optional<HistoryDiscontinuity> discontinuity = find_discontinuity(files, index)) {
      checkpoints.discontinuities.push_back(std::move(*discontinuity));
    }
  }
  return checkpoints;
}

std::vector<std::string> list_marker_defects(std::span<const HistoryFile> files) {
  std::vector<std::string> defects;
  for (const HistoryFile& file : files) {
    if (&file != &files.front() && !has_marker(file)) {
      continue;
    }
    if (const Result<StepCheckpoint> checkpoint = read_retention_marker(file); !checkpoint) {
      defects.push_back(checkpoint.error().message);
    }
  }
  return defects;
}

Bytes summarize_expired_files(std::span<const HistoryFile> files, std::size_t expired_count) {
  ContradictionFinder finder;
  finder.restore_checkpoints({recover_initial_checkpoint(files.front())});
  const auto add_file = [&](std::size_t index) {
    if (const Result<Bytes> bytes = read_file_range(files[index].path, 0, files[index].size)) {
      std::ignore = decode_history_blocks(
          *bytes, [&finder](const HistoryBlock& block) { finder.add_block(block, {}); });
    } else {
      finder.skip_missing_blocks(std::nullopt);
    }
  };
  for (std::size_t index = 0; index < expired_count; ++index) {
    add_file(index);
    if (const auto discontinuity = find_discontinuity(files, index + 1)) {
      finder.skip_missing_blocks(discontinuity->checkpoint);
    }
  }
  StepCheckpoint checkpoint = finder.make_checkpoint();
  // A restart in the next file can disprove declarations that its own summary will not see.
  if (finder.has_declaration_use()) {
    add_file(expired_count);
    checkpoint.disproofs = finder.make_checkpoint().disproofs;
  }
  return encode_step_checkpoint(std::move(checkpoint));
}

Result<> write_retention_marker(const std::filesystem::path& path, ByteView contents) {
  return replace_marker(path, contents, contents.size());
}

Result<> write_placeholder_marker(const std::filesystem::path& path) {
  return replace_marker(path, {}, 1);
}

}  // namespace curlew
