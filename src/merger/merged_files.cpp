#include "merger/merged_files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <set>

#include "common/time_text.h"
#include "merger/slice_store.h"
#include "merger/stream_follower.h"
#include "platform/posix_file_system.h"
#include "stamp_source/counter_placement.h"
#include "stamp_source/index_codec.h"
#include "stamp_source/source_set.h"
#include "stamp_source/stamp_directory.h"
#include "stream/slice_merge.h"

namespace curlew {
namespace {

/// What the stream must have of one file.
struct FileExtent {
  std::uint64_t size = 0;
  std::uint64_t event_count = 0;
  StreamInterval interval{kStreamLimit, 0};  ///< Its slices are the ones that read the file.

  void add_time(std::int64_t time_ns, std::int64_t margin_ns) {
    time_ns = std::clamp<std::int64_t>(time_ns, 0, kStreamLimit);
    interval = {std::min(interval.begin_ns, time_ns - margin_ns),
                std::max(interval.end_ns, time_ns + margin_ns + 1)};
  }
};

/// Fails unless the stream can have every event that the file's writer confirmed.
Result<> check_condition(const stamp_format::FileEvidence& evidence, std::uint64_t valid_size) {
  using enum stamp_format::FileCondition;
  switch (classify_file(evidence, valid_size)) {
    case kLacksConfirmedBytes:
      return make_failure("it is damaged or truncated at offset {}", valid_size);
    case kWriterFailed:
      return make_failure("its writer has failed");
    case kHasRefusedEvents:
      return make_failure("its writer has refused events");
    case kWhole:
    case kUnfinished:
      break;
  }
  return {};
}

/// Adds the times at which the publisher has placed the counter events in `input.ranges`.
Result<> add_counter_events(const StampDirectory& directory, LocalStampFile& file, SliceInput input,
                            FileExtent& extent) {
  CURLEW_ASSIGN_OR_RETURN(const auto placement,
                          load_placement(directory.get_path(), input.header.writer_id));
  if (!placement.has_value()) {
    return make_failure("curlewctl publish has not placed its events without an estimate");
  }
  input.reference = placement.reference;
  input.initial_time_ns = placement.initial_time_ns;
  input.read_range = [&file](std::uint64_t begin, std::span<std::byte> target) -> Result<> {
    CURLEW_ASSIGN_OR_RETURN(const auto bytes, file.read_bytes(begin, target.size()));
    std::ranges::copy(bytes, target.begin());
    return {};
  };
  CURLEW_ASSIGN_OR_RETURN(const auto range, measure_counter_events(input));
  if (range) {
    const auto margin_ns = static_cast<std::int64_t>(get_slice_margin_ns(input.last_header.totals));
    extent.add_time(range->first_ns, margin_ns);
    extent.add_time(range->last_ns, margin_ns);
  }
  return {};
}

/// An error says why the file cannot be deleted.
Result<FileExtent> measure_file(const StampDirectory& directory, LocalStampFile& file) {
  if (file.is_writer_alive()) {
    return make_failure("its writer has it open");
  }
  FileExtent extent;
  CURLEW_ASSIGN_OR_RETURN(extent.size, file.read_size());
  CURLEW_ASSIGN_OR_RETURN(const auto evidence, directory.read_evidence(file, read_boot_key()));
  SliceInput input{.path = file.get_file().name, .header = file.get_file().header};
  std::uint64_t valid_size = sizeof(stamp_format::FileHeader);
  std::int64_t min_time_ns = kStreamLimit;
  for (std::uint64_t offset = valid_size; offset < extent.size;) {
    CURLEW_ASSIGN_OR_RETURN(const auto block, file.find_next_block(offset, extent.size));
    if (!block || block->get_end_offset() > extent.size) {
      break;
    }
    offset = block->get_end_offset();
    // A power loss leaves any part of the unconfirmed bytes. The mergers check the other payloads.
    if (block->offset >= evidence.get_confirmed_size()) {
      CURLEW_ASSIGN_OR_RETURN(const auto valid, file.read_block(block->offset));
      if (!valid) {
        continue;
      }
    }
    valid_size = block->offset == valid_size ? offset : valid_size;
    if (input.ranges.empty() || input.ranges.back().end_offset != block->offset) {
      input.ranges.push_back({block->offset, offset});
    }
    input.ranges.back().end_offset = offset;
    input.last_header = block->header;
    extent.event_count += block->header.event_count;
    min_time_ns = std::min(min_time_ns, block->header.min_time_ns);
  }
  CURLEW_RETURN_IF_ERROR(check_condition(evidence, valid_size));
  const stamp_format::FileTotals& totals = input.last_header.totals;
  if (totals.event_count > totals.counter_event_count) {
    const auto margin_ns = static_cast<std::int64_t>(get_slice_margin_ns(totals));
    extent.add_time(min_time_ns, margin_ns);
    extent.add_time(totals.max_time_ns, margin_ns);
  }
  if (totals.counter_event_count != 0) {
    CURLEW_RETURN_IF_ERROR(add_counter_events(directory, file, input, extent));
  }
  return extent;
}

/// The host's index, as the publisher has saved it.
class LocalIndex {
 public:
  static Result<LocalIndex> open_index(const std::filesystem::path& directory) {
    constexpr std::size_t kMaxCheckpointSize = std::size_t{1} << 28;
    LocalIndex index;
    CURLEW_ASSIGN_OR_RETURN(index.source_, SourceSet::create({absolute(directory)}, {}));
    CURLEW_ASSIGN_OR_RETURN(const auto bytes, PosixFileSystem(directory / kIndexDirectoryName)
                                                  .read_file("checkpoint", kMaxCheckpointSize));
    index.checkpoint_ = decode_checkpoint(bytes.value_or(Bytes{})).value_or(IndexCheckpoint{});
    return index;
  }

  /// The publisher reports a gap for a file that disappears before it has left that file.
  [[nodiscard]] bool has_left_file(const StampFileId& id) const {
    using enum WriterPosition::State;
    const auto writer = checkpoint_.writers.find(id.writer_id);
    return writer != checkpoint_.writers.end() &&
           (writer->second.file_index > id.file_index ||
            (writer->second.file_index == id.file_index &&
             (writer->second.state == kClosed || writer->second.state == kDead)));
  }

  /// Returns the end of the file's last block that the slice reads, or 0.
  Result<std::uint64_t> find_end_offset(const StampFileId& id, const StreamInterval& slice) {
    constexpr std::chrono::minutes kTimeout{1};
    CURLEW_ASSIGN_OR_RETURN(
        const SourceListing listing,
        std::move(source_->list_sources(std::array{std::size_t{0}}, slice, kTimeout,
                                        std::chrono::steady_clock::now() + kTimeout)[0]));
    if (listing.version.index_id != checkpoint_.index_id) {
      return make_failure("the publisher is rebuilding its index");
    }
    std::uint64_t end_offset = 0;
    for (const ListedRange& range : listing.ranges) {
      end_offset = range.file.get_id() == id ? range.end_offset : end_offset;
    }
    return end_offset;
  }

 private:
  IndexCheckpoint checkpoint_;  ///< It precedes every listing that `source_` reads.
  std::unique_ptr<SourceSet> source_;
};

/// Two locations of one merger are not two copies.
Result<> check_distinct_mergers(const std::vector<MergerSet::Status>& statuses) {
  std::set<std::uint64_t> run_ids;
  for (const MergerSet::Status& status : statuses) {
    if (status && !run_ids.insert(status->run_id).second) {
      return make_input_error("two --merger options lead to merger {}", status->merger_index);
    }
  }
  return {};
}

/// Counts the copies of the files of one source.
class CopyCheck {
 public:
  CopyCheck(const MergedFileOptions& options, MergerSet& mergers, StreamStart start,
            LocalIndex& local_index)
      : options_(options), mergers_(mergers), start_(start), local_index_(local_index) {}

  /// An error says why the file cannot be deleted. Sets `has_failure` if it may be a merger's.
  Result<> check_slices(const StampFileId& id, const FileExtent& extent, bool& has_failure) {
    const auto [grid, first_slice] = start_;
    // The publisher lists a block for whole intervals of its index.
    const SliceGrid index_grid{kIndexIntervalNs};
    const SliceRange cells = index_grid.get_slices(extent.interval);
    const SliceRange slices =
        grid.get_slices({cells.begin * kIndexIntervalNs, cells.end * kIndexIntervalNs});
    std::uint64_t event_count = 0;
    for (auto index = slices.end - 1; index >= std::max(slices.begin, first_slice); --index) {
      CURLEW_ASSIGN_OR_RETURN(SliceCopies copies, find_copies(id, index));
      if (copies.event_counts.size() < options_.copy_count) {
        has_failure = !copies.errors.empty();
        return make_failure(
            "{} of {} mergers have merged it as source {} into the slice from {}{}{}",
            copies.event_counts.size(), options_.copy_count, options_.source_name,
            format_time(UnixTime{Duration{grid.get_interval(index).begin_ns}}),
            has_failure ? "; " : "", fmt::join(copies.errors, "; "));
      }
      std::ranges::sort(copies.event_counts, std::greater{});
      event_count += copies.event_counts[options_.copy_count - 1];
    }
    if (event_count != extent.event_count) {
      return make_failure("the stream has {} of its {} events", event_count, extent.event_count);
    }
    return {};
  }

 private:
  struct SliceCopies {
    std::vector<std::uint64_t> event_counts;  ///< Of the file, in each copy with all its blocks.
    std::vector<std::string> errors;          ///< Of the mergers that could not be read.
  };

  /// A merger removes a revision's data when it stores the next one, so a failure is tried again.
  Result<SliceCopies> find_copies(const StampFileId& id, std::int64_t slice_index) {
    // A slice also needs the blocks of events next to it, which can make its own uncertain.
    CURLEW_ASSIGN_OR_RETURN(
        const std::uint64_t end_offset,
        local_index_.find_end_offset(id, start_.grid.get_interval(slice_index)));
    SliceCopies copies = read_copies(id, slice_index, end_offset);
    if (copies.event_counts.size() < options_.copy_count && !copies.errors.empty()) {
      copies = read_copies(id, slice_index, end_offset);
    }
    return copies;
  }

  SliceCopies read_copies(const StampFileId& id, std::int64_t slice_index,
                          std::uint64_t end_offset) {
    RevisionList list = mergers_.fetch_revisions(slice_index, start_.grid);
    SliceCopies copies{.errors = std::move(list.warnings)};
    for (const MergerSet::Status& status : mergers_.get_statuses(start_.grid)) {
      if (!status) {
        copies.errors.push_back(status.error().message);
      }
    }
    for (const StoredRevision& revision : list.revisions) {
      const MergedSource* source = revision.manifest.find_source(options_.source_name);
      if (source == nullptr || source->get_state() == SourceState::kMissing) {
        continue;
      }
      const MergedFile* file = source->find_file(id);
      // A host that writes past its `to` is not awaited, although its watermark has not passed.
      if (file != nullptr && source->coverage == SourceState::kMissing) {
        continue;
      }
      if (file != nullptr ? file->end_offset < end_offset || file->has_gap() : end_offset != 0) {
        continue;
      }
      if (const Result<> result = mergers_.check_data_sizes(slice_index, revision); result) {
        copies.event_counts.push_back(file != nullptr ? file->event_count : 0);
      } else {
        copies.errors.push_back(result.error().message);
      }
    }
    return copies;
  }

  const MergedFileOptions& options_;
  MergerSet& mergers_;
  StreamStart start_;
  LocalIndex& local_index_;
};

/// A file as it was examined.
struct ExaminedFile {
  ListedFile file;
  std::uint64_t size = 0;
};

/// Fails unless `name` is the examined file.
Result<> check_identity(const std::filesystem::path& directory, const std::string& name,
                        const ExaminedFile& examined) {
  CURLEW_ASSIGN_OR_RETURN(const auto file,
                          LocalStampFile::open(directory, {name, examined.file.header}));
  if (!file || file->get_file().name != name || file->read_size() != examined.size) {
    return make_failure("it was moved or changed during the check");
  }
  return {};
}

/// A name can get another file at any time, so the file is identified under a private name.
Result<> remove_examined_file(const std::filesystem::path& directory,
                              const ExaminedFile& examined) {
  const std::filesystem::path path = directory / examined.file.name;
  const std::string private_name = fmt::format(".deleting.{:016x}", draw_random_id());
  const std::filesystem::path private_path = directory / private_name;
  if (::rename(path.c_str(), private_path.c_str()) != 0) {
    return make_errno_failure("cannot delete it");
  }
  Result<> result = check_identity(directory, private_name, examined);
  if (result && ::unlink(private_path.c_str()) != 0) {
    result = make_errno_failure("cannot delete it");
  }
  if (!result &&
      ::renameat2(AT_FDCWD, private_path.c_str(), AT_FDCWD, path.c_str(), RENAME_NOREPLACE) != 0) {
    return make_errno_failure("{}; it is now {}, and cannot get its name back",
                              result.error().message, private_name);
  }
  return result;
}

}  // namespace

Result<std::vector<FileVerdict>> check_merged_files(const MergedFileOptions& options,
                                                    MergerSet& mergers) {
  const std::filesystem::path& directory = options.directory;
  StampDirectory files(directory);
  CURLEW_RETURN_IF_ERROR(files.scan_files());
  CURLEW_ASSIGN_OR_RETURN(const StreamStart start, wait_for_stream(mergers));
  CURLEW_RETURN_IF_ERROR(check_distinct_mergers(mergers.get_statuses(start.grid)));
  CURLEW_ASSIGN_OR_RETURN(LocalIndex local_index, LocalIndex::open_index(directory));
  CopyCheck copy_check(options, mergers, start, local_index);
  const auto check_file = [&](ExaminedFile& examined, bool& has_failure) -> Result<> {
    const ListedFile& listed = examined.file;
    CURLEW_ASSIGN_OR_RETURN(auto file, LocalStampFile::open(directory, listed));
    if (!file) {
      return make_failure("it was moved during the check");
    }
    examined.file = file->get_file();  // The writer may have finished it since the scan.
    CURLEW_ASSIGN_OR_RETURN(const FileExtent extent, measure_file(files, *file));
    examined.size = extent.size;
    if (!local_index.has_left_file(listed.get_id())) {
      return make_failure("curlewctl publish has not indexed it to its end");
    }
    return copy_check.check_slices(listed.get_id(), extent, has_failure);
  };
  std::vector<ExaminedFile> examined_files;
  std::vector<FileVerdict> verdicts;
  for (const auto& [id, listed] : files.get_files()) {
    bool has_failure = false;
    const Result<> result =
        check_file(examined_files.emplace_back(ExaminedFile{listed}), has_failure);
    verdicts.push_back(
        {examined_files.back().file.name, result ? "" : result.error().message, has_failure});
  }
  for (std::size_t index = 0; index < verdicts.size(); ++index) {
    FileVerdict& verdict = verdicts[index];
    if (!verdict.obstacle.empty()) {
      continue;
    }
    Result<> result = check_identity(directory, verdict.name, examined_files[index]);
    if (result && options.deletes_files) {
      result = remove_examined_file(directory, examined_files[index]);
      verdict.has_failure = !result;
    }
    verdict.obstacle = result ? "" : result.error().message;
  }
  std::ranges::sort(verdicts, {}, &FileVerdict::name);
  return verdicts;
}

}  // namespace curlew
