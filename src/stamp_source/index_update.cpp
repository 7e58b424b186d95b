#include "stamp_source/index_update.h"

#include <algorithm>

namespace curlew {

using stamp_format::kNoTimeNs;
using stamp_format::WriterRecord;

namespace {

/// An event this far ahead of the host's time does not extend a gap.
constexpr std::int64_t kMaxGapLeadNs = 60'000'000'000;

}  // namespace

void IndexUpdate::add_range(const ListedFile& file, const StreamInterval& interval,
                            std::uint64_t begin_offset, std::uint64_t end_offset) {
  constexpr std::size_t kSearchedEntryCount = 128;
  IndexedFile& indexed = index.files[file.get_id()];
  indexed.update_file(file);
  const std::int64_t first_cell = get_cell_number(interval.begin_ns);
  const std::int64_t last_cell = get_cell_number(interval.end_ns - 1);
  for (std::int64_t cell = first_cell; cell <= last_cell; ++cell) {
    auto recent =
        std::span(indexed.entries).last(std::min(indexed.entries.size(), kSearchedEntryCount));
    const auto entry = std::find_if(recent.rbegin(), recent.rend(), [&](const IndexEntry& other) {
      return other.cell_number == cell && other.end_offset == begin_offset;
    });
    if (entry != recent.rend()) {
      entry->end_offset = end_offset;
    } else {
      // A file's record takes as many bytes as about 32 entries.
      remaining_entry_count -= indexed.entries.empty() ? 32 : 1;
      indexed.entries.push_back({cell, begin_offset, end_offset});
    }
  }
  add_if_late(get_cell_interval(first_cell, last_cell));
}

void IndexUpdate::add_gap(const StreamInterval& interval) {
  const StreamInterval gap{
      interval.begin_ns,
      std::min(interval.end_ns, add_time_offset(max_watermark_ns, kMaxGapLeadNs))};
  index.add_gap(gap);
  add_if_late(gap);
}

void IndexUpdate::add_loss(FoundLoss found) {
  StreamInterval& interval = found.loss.interval;
  // Earlier times are a gap anyway, and an earlier index may have listed their events.
  interval.begin_ns = std::max(interval.begin_ns, index.start_ns);
  interval.end_ns = std::min(interval.end_ns, add_time_offset(max_watermark_ns, kMaxGapLeadNs));
  if (interval.begin_ns < interval.end_ns) {
    add_if_late(index.add_loss(found.loss));
    warnings.push_back(fmt::format("{}, so the stream has a gap", found.cause));
  }
}

void IndexUpdate::add_if_late(const StreamInterval& interval) {
  const StreamInterval late{interval.begin_ns, std::min(interval.end_ns, index.watermark_ns)};
  if (late.begin_ns < late.end_ns && (late_intervals.empty() || late_intervals.back() != late)) {
    late_intervals.push_back(late);
  }
}

StreamInterval find_loss_interval(const IndexUpdate& update, const WriterPosition& position,
                                  const stamp_format::FileEvidence& evidence,
                                  std::optional<std::int64_t> next_event_ns) {
  StreamInterval interval{
      position.watermark_ns,
      next_event_ns ? add_time_offset(*next_event_ns, kLossMarginNs) : update.present_ns};
  if (!evidence.record) {
    // The lost events may be as late as the writer's earlier ones, or as its next one.
    interval.begin_ns = add_time_offset(interval.begin_ns, -position.max_lateness_ns);
    if (next_event_ns && *next_event_ns < interval.begin_ns &&
        position.reindexed_end_ns == kNoTimeNs) {
      interval.begin_ns = add_time_offset(*next_event_ns, -kLossMarginNs);
    }
    return interval;
  }
  const WriterRecord& record = *evidence.record;
  const std::int64_t min_time_ns = std::max(
      record.min_time_ns, add_time_offset(position.file_watermark_ns, -record.max_lateness_ns));
  const StreamInterval recorded{add_time_offset(min_time_ns, -kIndexMarginNs),
                                add_time_offset(record.max_time_ns, kIndexMarginNs + 1)};
  if (record.has_flag(WriterRecord::kHasUnknownTimes)) {
    return unite_intervals(interval, recorded);
  }
  // Refused and unwritten events have no recorded times.
  return record.has_flag(WriterRecord::kHasRefusedEvents | WriterRecord::kHasFailed)
             ? StreamInterval{std::min(interval.begin_ns, recorded.begin_ns),
                              add_time_offset(recorded.end_ns, kLossMarginNs)}
             : recorded;
}

Result<bool> is_unlisted(const IndexUpdate& update, const StampFileId& id,
                         const stamp_format::FileEvidence& evidence) {
  const WriterRecord record = evidence.record.value_or(WriterRecord{});
  const StreamInterval interval{record.min_time_ns, add_time_offset(record.max_time_ns, 1)};
  const auto has_last_block = [&](const StampIndex& index) {
    const auto file = index.files.find(id);
    return file != index.files.end() &&
           std::ranges::any_of(file->second.entries, [&record](const IndexEntry& entry) {
             return entry.end_offset >= record.event_end_offset;
           });
  };
  // Otherwise the last block may have no entry, or one outside the interval or in a pruned page.
  if (record.event_end_offset == 0 || evidence.get_confirmed_size() < record.event_end_offset ||
      record.has_flag(WriterRecord::kHasRefusedEvents | WriterRecord::kHasUnknownTimes) ||
      std::ranges::any_of(update.index.gaps,
                          std::bind_front(&StreamInterval::overlaps, interval)) ||
      has_last_block(update.index)) {
    return false;
  }
  for (const std::int64_t number : update.index.find_pages(interval, SIZE_MAX)) {
    CURLEW_ASSIGN_OR_RETURN(const auto page, update.load_page(number));
    if (!page || has_last_block(*page)) {
      return false;
    }
  }
  return true;
}

Result<std::optional<std::int64_t>> find_next_file_time(const IndexUpdate& update,
                                                        const WriterPosition& position,
                                                        const StampFileId& id) {
  const ListedFile* const next = update.directory.find_file_from({id.writer_id, id.file_index + 1});
  if (next == nullptr) {
    return std::nullopt;
  }
  CURLEW_ASSIGN_OR_RETURN(auto file, LocalStampFile::open(update.directory.get_path(), *next));
  if (!file) {
    return std::nullopt;
  }
  CURLEW_ASSIGN_OR_RETURN(const auto time_ns, file->find_next_event_time({}));
  if (time_ns || position.reindexed_end_ns == kNoTimeNs) {
    return time_ns;
  }
  // The present would be a gap in new slices for an old file that was deleted after its merge.
  CURLEW_ASSIGN_OR_RETURN(const auto first, file->read_block(sizeof next->header));
  return first && first->block.header.watermark_ns != kNoTimeNs
             ? std::optional(first->block.header.watermark_ns)
             : std::nullopt;
}

}  // namespace curlew
