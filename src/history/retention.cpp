#include "history/retention.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdio>
#include <functional>
#include <map>

#include "history/evidence_filter.h"
#include "history/history_reader.h"
#include "history/quiet_period.h"
#include "platform/file_descriptor.h"

namespace curlew {
namespace {

/// Limits the time for which one call keeps its thread from other writes, such as the
/// calibration's.
constexpr std::uint64_t kMaxExpiredSize = std::uint64_t{16} << 20;

std::filesystem::path get_quiet_path(std::filesystem::path evidence_path) {
  return evidence_path.replace_extension(kQuietFileExtension);
}

/// Syncs `file`, which is at `temporary_path`, and renames it.
Result<> commit_file(const FileDescriptor& file, const std::filesystem::path& temporary_path,
                     const std::filesystem::path& path) {
  CURLEW_RETURN_IF_ERROR(sync_descriptor(file, temporary_path));
  if (std::rename(temporary_path.c_str(), path.c_str()) != 0) {
    return make_errno_failure("cannot replace {}", path.string());
  }
  return {};
}

/// Returns those of the newest thinned file among `files`. Without them, the audit only fails more.
std::vector<QuietPeriod> read_earlier_quiet_periods(std::span<const HistoryFile> files) {
  const auto thinned = std::ranges::find_if(files.rbegin(), files.rend(), &HistoryFile::is_thinned);
  return thinned == files.rend()
             ? std::vector<QuietPeriod>{}
             : read_quiet_periods(thinned->path).value_or(std::vector<QuietPeriod>{});
}

Result<> write_quiet_periods(std::span<const QuietPeriod> periods,
                             const std::filesystem::path& path) {
  const std::filesystem::path temporary_path = path.parent_path() / ".quiet.new";
  CURLEW_ASSIGN_OR_RETURN(const FileDescriptor file, recreate_file(temporary_path));
  CURLEW_RETURN_IF_ERROR(write_all(file, encode_quiet_periods(periods), temporary_path));
  return commit_file(file, temporary_path, path);
}

/// Replaces `files`, which are of one series and in order, by one thinned file. Keeps those that
/// cannot be read, and returns their size.
Result<std::uint64_t> thin_files(std::span<const HistoryFile> files) {
  const std::filesystem::path directory = files.back().path.parent_path();
  // The next attempt replaces the file that a failed one leaves.
  const std::filesystem::path temporary_path = directory / ".evidence.new";
  CURLEW_ASSIGN_OR_RETURN(const FileDescriptor output, recreate_file(temporary_path));
  Result<> result;
  EvidenceFilter filter([&](ByteView bytes) {
    result = result.and_then([&] { return write_all(output, bytes, temporary_path); });
  });
  QuietPeriodFinder quiet_finder(read_earlier_quiet_periods(files));
  const HistoryDefects defects = merge_history_files(files, [&](const StoredBlock& stored) {
    quiet_finder.add_block(stored.block);
    filter.add_block(stored.block, stored.bytes);
  });
  filter.flush_references();
  CURLEW_RETURN_IF_ERROR(result);
  if (std::ranges::any_of(defects.unreadable_files, &HistoryFile::is_thinned)) {
    return make_failure("cannot thin the history: {}", fmt::join(defects.messages, "; "));
  }
  const std::filesystem::path path =
      directory / HistoryFile{files.back().series, files.back().number, true}.format_name();
  if (!quiet_finder.get_periods().empty()) {
    CURLEW_RETURN_IF_ERROR(write_quiet_periods(quiet_finder.get_periods(), get_quiet_path(path)));
  }
  CURLEW_RETURN_IF_ERROR(commit_file(output, temporary_path, path));
  CURLEW_RETURN_IF_ERROR(sync_directory(directory));
  std::uint64_t unreadable_size = 0;
  for (const HistoryFile& file : files) {
    unreadable_size += defects.unreadable_files.contains(&file) ? file.size : 0;
    // A failed attempt can have left one with the number of a complete file.
    if (std::error_code error; file.number != files.back().number) {
      std::filesystem::remove(get_quiet_path(file.path), error);
    }
    if (std::error_code error; file.path != path && !defects.unreadable_files.contains(&file) &&
                               !std::filesystem::remove(file.path, error) && error) {
      return make_failure("cannot delete {}: {}", file.path.string(), error.message());
    }
  }
  return unreadable_size;
}

/// Orders `files`, which are in the order of their numbers, as a reader orders their first blocks.
/// A rollback interleaves two series, whose numbers are not comparable.
void sort_files_by_age(std::vector<HistoryFile>& files) {
  // Includes the first estimate of a daemon that starts normally.
  constexpr std::uint64_t kPrefixSize = 64 << 10;
  std::vector<HistoryFile> prefixes = files;
  std::erase_if(prefixes, std::mem_fn(&HistoryFile::is_thinned));
  if (std::ranges::adjacent_find(prefixes, std::not_equal_to(), &HistoryFile::series) ==
      prefixes.end()) {
    return;
  }
  for (HistoryFile& prefix : prefixes) {
    prefix.size = std::min(prefix.size, kPrefixSize);
  }
  std::map<std::filesystem::path, std::size_t> ranks;
  std::ignore = merge_history_files(prefixes, [&ranks](const StoredBlock& stored) {
    ranks.try_emplace(stored.extent.file->path, ranks.size());
  });
  // A file without a block follows its predecessor, and no file precedes that.
  std::map<std::string, std::size_t> last_ranks_by_series;
  for (const HistoryFile& file : files) {
    std::size_t& last_rank = last_ranks_by_series[file.series];
    last_rank = ranks[file.path] = std::max(last_rank, ranks[file.path]);
  }
  std::ranges::stable_sort(files, {},
                           [&ranks](const HistoryFile& file) { return ranks[file.path]; });
}

struct ExpiryProgress {
  /// Whether no further file needs to expire.
  bool is_finished = false;
  /// Of the files that should have expired, and could not be read.
  std::uint64_t unreadable_size = 0;
};

/// As expire_history_files(), for the oldest files that have about `max_expired_size` bytes.
Result<ExpiryProgress> expire_oldest_files(const HistoryFile& open_file,
                                           std::uint64_t max_byte_count,
                                           std::uint64_t max_expired_size) {
  CURLEW_ASSIGN_OR_RETURN(std::vector<HistoryFile> files,
                          list_history_files(open_file.path.parent_path()));
  std::erase_if(files, [&](const HistoryFile& file) { return file.path == open_file.path; });
  std::uint64_t evidence_size = 0;
  std::uint64_t complete_size = 0;
  for (const HistoryFile& file : files) {
    (file.is_thinned ? evidence_size : complete_size) += file.size;
  }
  const std::uint64_t max_complete_size =
      max_byte_count - std::min(evidence_size, max_byte_count / 2);
  if (complete_size > max_complete_size) {
    sort_files_by_age(files);
  }
  const std::uint64_t target_size =
      std::max(max_complete_size, complete_size - std::min(complete_size, max_expired_size));
  std::map<std::string, std::vector<HistoryFile>> inputs_by_series;
  for (const HistoryFile& file : files) {
    if (file.is_thinned || complete_size > target_size) {
      inputs_by_series[file.series].push_back(file);
      complete_size -= file.is_thinned ? 0 : file.size;
    }
  }
  ExpiryProgress progress{.is_finished = complete_size <= max_complete_size};
  for (const auto& [series, inputs] : inputs_by_series) {
    if (inputs.size() > 1 || !inputs.front().is_thinned) {
      CURLEW_ASSIGN_OR_RETURN(const std::uint64_t unreadable_size, thin_files(inputs));
      progress.unreadable_size += unreadable_size;
    }
  }
  return progress;
}

}  // namespace

Result<bool> expire_history_files(const HistoryFile& open_file, std::uint64_t max_byte_count) {
  // An unreadable file stays the oldest, so it must not use up the limit.
  for (std::uint64_t unreadable_size = 0;;) {
    CURLEW_ASSIGN_OR_RETURN(
        const ExpiryProgress progress,
        expire_oldest_files(open_file, max_byte_count, kMaxExpiredSize + unreadable_size));
    if (progress.is_finished || progress.unreadable_size <= unreadable_size) {
      return progress.is_finished;
    }
    unreadable_size = progress.unreadable_size;
  }
}

}  // namespace curlew
