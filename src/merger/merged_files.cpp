#include "merger/merged_files.h"

#include <algorithm>
#include <set>

#include "common/time_text.h"
#include "merger/stream_follower.h"
#include "platform/posix_file_system.h"
#include "stamp_source/index_codec.h"
#include "stamp_source/source_set.h"
#include "stamp_source/stamp_directory.h"
#include "stream/slice_merge.h"

namespace curlew {
namespace {

/// What the stream must have of one file.
struct FileExtent {
  std::uint64_t event_count = 0;
  StreamInterval interval{kStreamLimit, 0};  ///< Its slices are the ones that read the file.

  void add_time(std::int64_t time_ns, std::int64_t margin_ns) {
    time_ns = std::clamp<std::int64_t>(time_ns, 0, kStreamLimit);
    interval = {std::min(interval.begin_ns, time_ns - margin_ns),
                std::max(interval.end_ns, time_ns + margin_ns + 1)};
  }
};

/// An error says why the file cannot be deleted.
Result<FileExtent> measure_file(LocalStampFile& file, stamp_format::ReferencePoint boot_reference) {
  if (file.is_writer_alive()) {
    return make_failure("its writer has it open");
  }
  CURLEW_ASSIGN_OR_RETURN(const std::uint64_t size, file.read_size());
  SliceInput input{.path = file.get_file().name, .header = file.get_file().header};
  std::uint64_t offset = sizeof(stamp_format::FileHeader);
  std::int64_t min_time_ns = kStreamLimit;
  while (offset < size) {
    CURLEW_ASSIGN_OR_RETURN(const auto block, file.find_next_block(offset, size));
    if (block ? block->offset != offset : size - offset >= sizeof(stamp_format::BlockHeader)) {
      return make_failure("it is damaged at offset {}", offset);
    }
    if (!block || block->get_end_offset() > size) {
      break;  // The writer was killed within this block.
    }
    input.last_header = block->header;
    min_time_ns = std::min(min_time_ns, block->header.min_time_ns);
    offset = block->get_end_offset();
  }
  const stamp_format::BlockHeader& last = input.last_header;
  const auto margin_ns = static_cast<std::int64_t>(get_slice_margin_ns(last.totals));
  FileExtent extent{.event_count = last.totals.event_count};
  for (const std::int64_t time_ns : {min_time_ns, last.totals.max_time_ns}) {
    if (last.totals.event_count > last.totals.counter_event_count) {
      extent.add_time(time_ns, margin_ns);
    }
  }
  if (last.totals.counter_event_count != 0) {
    input.ranges = {{sizeof(stamp_format::FileHeader), offset}};
    input.reference = last.reference.has_value() ? last.reference : boot_reference;
    input.read_range = [&file](std::uint64_t begin, std::span<std::byte> target) -> Result<> {
      CURLEW_ASSIGN_OR_RETURN(const auto bytes, file.read_bytes(begin, target.size()));
      std::ranges::copy(bytes, target.begin());
      return {};
    };
    CURLEW_ASSIGN_OR_RETURN(const auto range, measure_counter_events(input));
    if (!range || !input.reference.has_value()) {
      return make_failure("it has events without any estimate");
    }
    extent.add_time(range->first_ns, margin_ns);
    extent.add_time(range->last_ns, margin_ns);
  }
  return extent;
}

/// Returns the earliest estimate among the files of the same boot.
stamp_format::ReferencePoint find_boot_reference(const StampDirectory& directory,
                                                 const stamp_format::FileHeader& header) {
  stamp_format::ReferencePoint first;
  for (const auto& [id, listed] : directory.get_files()) {
    auto file = LocalStampFile::open(directory.get_path(), listed);
    if (listed.header.boot_id != header.boot_id || !file || !*file) {
      continue;
    }
    if (const auto block = (*file)->find_last_block(0, (*file)->read_size().value_or(0));
        block && *block && (*block)->header.reference.has_value() &&
        (!first.has_value() || (*block)->header.reference.counter_ns < first.counter_ns)) {
      first = (*block)->header.reference;
    }
  }
  return first;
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

Result<> check_slices(const SourceFileKey& key, const FileExtent& extent, LocalIndex& local_index,
                      MergerSet& mergers, const StreamStart& start, std::size_t copy_count) {
  const auto [grid, first_slice] = start;
  // The publisher lists a block for whole intervals of its index.
  const SliceGrid index_grid{kIndexIntervalNs};
  const SliceRange cells = index_grid.get_slices(extent.interval);
  const SliceRange slices =
      grid.get_slices({cells.begin * kIndexIntervalNs, cells.end * kIndexIntervalNs});
  std::uint64_t event_count = 0;
  for (std::int64_t index = slices.end - 1; index >= std::max(slices.begin, first_slice); --index) {
    // A slice also needs the blocks of events next to it, which can make its own uncertain.
    CURLEW_ASSIGN_OR_RETURN(const std::uint64_t end_offset,
                            local_index.find_end_offset(key.id, grid.get_interval(index)));
    std::vector<std::uint64_t> counts;
    for (const StoredRevision& revision : mergers.fetch_revisions(index, grid).revisions) {
      if (const MergedSource* source = revision.manifest.find_source(key.source);
          source != nullptr && source->get_state() != SourceState::kMissing) {
        const MergedFile* file = source->find_file(key.id);
        if ((file != nullptr ? file->end_offset : 0) >= end_offset) {
          counts.push_back(file != nullptr ? file->event_count : 0);
        }
      }
    }
    if (counts.size() < copy_count) {
      return make_failure("{} of {} mergers have merged it as source {} into the slice from {}",
                          counts.size(), copy_count, key.source,
                          format_time(UnixTime{Duration{grid.get_interval(index).begin_ns}}));
    }
    std::ranges::sort(counts, std::greater{});
    event_count += counts[copy_count - 1];
  }
  if (event_count != extent.event_count) {
    return make_failure("the stream has {} of its {} events", event_count, extent.event_count);
  }
  return {};
}

}  // namespace

Result<std::vector<FileVerdict>> check_merged_files(const std::filesystem::path& directory,
                                                    const std::string& source_name,
                                                    MergerSet& mergers, std::size_t copy_count) {
  StampDirectory files(directory);
  CURLEW_RETURN_IF_ERROR(files.scan_files());
  CURLEW_ASSIGN_OR_RETURN(const StreamStart start, wait_for_stream(mergers));
  CURLEW_RETURN_IF_ERROR(check_distinct_mergers(mergers.poll_statuses(start.grid)));
  CURLEW_ASSIGN_OR_RETURN(LocalIndex local_index, LocalIndex::open_index(directory));
  std::map<std::array<std::uint8_t, 16>, stamp_format::ReferencePoint> boot_references;
  const auto check_file = [&](const ListedFile& listed, std::string& current_name) -> Result<> {
    const auto [reference, is_new] = boot_references.try_emplace(listed.header.boot_id);
    if (is_new) {
      reference->second = find_boot_reference(files, listed.header);
    }
    CURLEW_ASSIGN_OR_RETURN(auto file, LocalStampFile::open(directory, listed));
    if (!file) {
      return make_failure("it was moved during the check");
    }
    current_name = file->get_file().name;  // The writer may have finished it since the scan.
    CURLEW_ASSIGN_OR_RETURN(const FileExtent extent, measure_file(*file, reference->second));
    if (!local_index.has_left_file(listed.get_id())) {
      return make_failure("curlewctl publish has not indexed it to its end");
    }
    return check_slices({source_name, listed.get_id()}, extent, local_index, mergers, start,
                        copy_count);
  };
  std::vector<FileVerdict> verdicts;
  for (const auto& [id, listed] : files.get_files()) {
    std::string name = listed.name;
    const Result<> result = check_file(listed, name);
    verdicts.push_back({name, result ? "" : result.error().message});
  }
  std::ranges::sort(verdicts, {}, &FileVerdict::name);
  return verdicts;
}

}  // namespace curlew
