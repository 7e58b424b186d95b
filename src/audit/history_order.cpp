#include "audit/history_order.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <set>
#include <utility>

#include "audit/span_dater.h"
#include "platform/file_descriptor.h"

namespace curlew {
namespace {

/// The part of a file that is read for its last block.
constexpr std::uint64_t kEndSize = std::uint64_t{64} << 10;
/// The part of a file that is read for one of its first blocks.
constexpr std::uint64_t kHeadSize = std::uint64_t{32} << 10;

/// Returns the last intact block in a range of `file`.
std::optional<HistoryBlock> read_block(const HistoryFile& file, std::uint64_t offset,
                                       std::uint64_t size) {
  return decode_last_history_block(read_file_range(file.path, offset, size).value_or(Bytes()));
}

bool has_estimate(const std::optional<HistoryBlock>& block) {
  return block && std::ranges::any_of(block->spans, [](const ServedSpan& span) {
           return span.segment.span_ticks != 0;
         });
}

/// Prefers a block with an estimate, because the system clock may be wrong by any amount.
std::optional<HistoryBlock> read_early_block(const HistoryFile& file) {
  std::optional<HistoryBlock> early_block = read_block(file, 0, std::min(kHeadSize, file.size));
  if (!has_estimate(early_block)) {
    std::ignore = decode_history_blocks(read_file_range(file.path, 0, file.size).value_or(Bytes()),
                                        [&early_block](const HistoryBlock& block) {
                                          if (!has_estimate(early_block)) {
                                            early_block = block;
                                          }
                                        });
  }
  return early_block;
}

bool is_same_counter_run(const HistoryBlock& left, const HistoryBlock& right) {
  return left.get_run_key() == right.get_run_key();
}

/// Returns whether all three clocks of the last samples, none of which is served time, are lower in
/// `left`.
bool is_sampled_earlier(const HistoryBlock& left, const HistoryBlock& right) {
  if (!is_same_counter_run(left, right) || left.clock_samples.empty() ||
      right.clock_samples.empty()) {
    return false;
  }
  const ClockSample& left_sample = left.clock_samples.back();
  const ClockSample& right_sample = right.clock_samples.back();
  return left_sample.counter.latest < right_sample.counter.earliest &&
         left_sample.monotonic_time_ns < right_sample.monotonic_time_ns &&
         left_sample.system_time_ns < right_sample.system_time_ns;
}

UnixTime estimate_time(const HistoryBlock& block, CounterTicks counter) {
  SpanDater dater;
  std::ignore = dater.start_block(block, {});
  return dater.estimate_time(counter);
}

bool has_lower_counter(const std::optional<HistoryBlock>& left,
                       const std::optional<HistoryBlock>& right) {
  return left && right && is_same_counter_run(*left, *right) &&
         left->end_counter < right->end_counter;
}

/// Returns false if either block is missing.
bool is_older(const std::optional<HistoryBlock>& left, const std::optional<HistoryBlock>& right) {
  // A new page file reuses the run ID after a restart of the counter, so the times must agree.
  return left && right &&
         (estimate_time(*left, left->end_counter) < estimate_time(*right, right->end_counter) ||
          is_sampled_earlier(*left, *right)) &&
         (!is_same_counter_run(*left, *right) || left->end_counter < right->end_counter);
}

/// A `block` with a lower counter and a later time than `first_block` is from a backup before a
/// step back, or from a resumed memory snapshot. Only after a backup does `newest_block` continue
/// the estimate of `first_block`.
bool precedes_step_back(const std::optional<HistoryBlock>& block,
                        const std::optional<HistoryBlock>& first_block,
                        const std::optional<HistoryBlock>& newest_block) {
  if (!has_estimate(block) || !has_lower_counter(block, first_block) ||
      !has_lower_counter(first_block, newest_block)) {
    return false;
  }
  constexpr int kMinStepToDriftRatio = 16;
  const CounterTicks counter = newest_block->end_counter;
  const UnixTime newest_time = estimate_time(*newest_block, counter);
  return std::chrono::abs(newest_time - estimate_time(*first_block, counter)) <
         (estimate_time(*block, counter) - newest_time) / kMinStepToDriftRatio;
}

/// Returns an early block of each file. One without an estimate gets the spans of another in its
/// run of the counter, which date it.
std::vector<std::optional<HistoryBlock>> read_early_blocks(std::span<const HistoryFile> files) {
  std::vector<std::optional<HistoryBlock>> blocks(files.size());
  std::ranges::transform(files, blocks.begin(), read_early_block);
  for (std::optional<HistoryBlock>& block : blocks) {
    for (auto other = blocks.begin(); block && !has_estimate(block) && other != blocks.end();
         ++other) {
      if (has_estimate(*other) && is_same_counter_run(*block, **other)) {
        block->spans = (*other)->spans;
      }
    }
  }
  return blocks;
}

/// A daemon that has lost its state numbers its files from 1, and a backup that is restored later
/// follows them. Moves such a backup to the front, and returns whether there was one.
///
/// A step back of the servers also gives later files earlier times. So the backup must end before
/// the first file, and either the counter shows that, or the first files are continued after it:
/// by another file, or by `next_block`. A date from the system clock alone shows no backup.
bool move_backup_to_front(std::span<HistoryFile> files,
                          const std::optional<HistoryBlock>& next_block) {
  const std::vector<std::optional<HistoryBlock>> early_blocks = read_early_blocks(files);
  std::optional<HistoryBlock> first_block;
  std::optional<HistoryBlock> newest_block;
  const auto precedes_first_block = [&](const std::optional<HistoryBlock>& block) {
    return is_older(block, first_block) || precedes_step_back(block, first_block, newest_block);
  };
  auto backup_begin = files.end();
  auto backup_end = files.end();
  std::optional<HistoryBlock> following_block;
  std::set<std::uint64_t> backup_numbers;
  // Files without an estimate next to a backup move with it, or they would split the daemon's run.
  std::set<std::uint64_t> undated_numbers;
  for (auto file = files.begin(); file != files.end(); ++file) {
    const std::optional<HistoryBlock>& block = early_blocks[file - files.begin()];
    if (!has_estimate(block)) {
      undated_numbers.insert(file->number);
      continue;
    }
    if (!first_block) {
      first_block = block;
      const auto is_in_first_run = [&first_block](const std::optional<HistoryBlock>& other) {
        return has_estimate(other) && is_same_counter_run(*other, *first_block);
      };
      newest_block =
          is_in_first_run(next_block)
              ? next_block
              : *std::find_if(early_blocks.rbegin(), early_blocks.rend(), is_in_first_run);
    } else if (precedes_first_block(block)) {
      backup_begin = std::min(backup_begin, file);
      backup_end = file + 1;
      backup_numbers.insert(file->number);
      backup_numbers.merge(undated_numbers);
      following_block.reset();
    } else if (!following_block && !backup_numbers.empty()) {
      backup_numbers.merge(undated_numbers);
      following_block = block;
    }
    undated_numbers.clear();
  }
  if (backup_begin == files.end()) {
    return false;
  }
  std::optional<HistoryBlock> preceding_block;
  for (auto file = backup_begin; !preceding_block && file != files.begin();) {
    preceding_block = read_last_block(*--file);
  }
  const std::optional<HistoryBlock> last_block = read_last_block(backup_end[-1]);
  if (!precedes_first_block(last_block) ||
      !(is_same_counter_run(*last_block, *first_block) ||
        is_older(preceding_block, following_block ? following_block : next_block))) {
    return false;
  }
  // The daemon's files are among those of the backup if it wrote during the copy.
  std::ranges::stable_partition(
      files, [&](const HistoryFile& file) { return backup_numbers.contains(file.number); });
  return true;
}

}  // namespace

std::string format_file_name(std::uint64_t number) { return fmt::format("{:010}.history", number); }

Result<std::vector<HistoryFile>> list_history_files(const std::filesystem::path& directory) {
  std::vector<HistoryFile> files;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    std::error_code size_error;
    HistoryFile file{.path = entry->path(), .size = entry->file_size(size_error)};
    std::from_chars(name.data(), name.data() + name.size(), file.number);
    if (!size_error && name == format_file_name(file.number)) {
      files.push_back(std::move(file));
    }
  }
  if (error) {
    return make_input_error("{}: cannot list the history directory: {}", directory.string(),
                            error.message());
  }
  std::ranges::sort(files, {}, &HistoryFile::number);
  return files;
}

Result<Bytes> read_file_range(const std::filesystem::path& path, std::uint64_t offset,
                              std::size_t max_size) {
  CURLEW_ASSIGN_OR_RETURN(const FileDescriptor file, open_file(path, O_RDONLY | O_NONBLOCK));
  if (lseek(file.get(), static_cast<off_t>(offset), SEEK_SET) < 0) {
    return make_errno_failure("cannot seek in {}", path.string());
  }
  return read_prefix(file, max_size, path);
}

std::optional<HistoryBlock> read_last_block(const HistoryFile& file) {
  const std::uint64_t size = std::min(kEndSize, file.size);
  const std::optional<HistoryBlock> block = read_block(file, file.size - size, size);
  return block ? block : read_block(file, 0, file.size);
}

void sort_by_age(std::span<HistoryFile> files, const std::optional<HistoryBlock>& next_block) {
  // A backup may itself hold a restored one.
  std::size_t move_count = 0;
  while (move_count < files.size() && move_backup_to_front(files, next_block)) {
    ++move_count;
  }
}

Result<std::vector<HistoryFile>> list_files_by_age(const std::filesystem::path& directory) {
  CURLEW_ASSIGN_OR_RETURN(std::vector<HistoryFile> files, list_history_files(directory));
  sort_by_age(files);
  return files;
}

bool may_precede_file(const HistoryFile& file, const HistoryFile& first_file) {
  const std::optional<HistoryBlock> last_block = read_last_block(file);
  const std::optional<HistoryBlock> first_block = read_early_block(first_file);
  return is_older(last_block, first_block) || has_lower_counter(last_block, first_block);
}

}  // namespace curlew
