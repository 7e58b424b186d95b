#include "stamp_source/file_indexer.h"

#include <algorithm>

#include "stamp_source/counter_placement.h"

namespace curlew {

using stamp_format::BlockHeader;
using stamp_format::BlockKind;
using stamp_format::FileEvidence;
using stamp_format::kNoTimeNs;
using stamp_format::LocatedBlock;

namespace {

StreamInterval widen_times(std::int64_t min_ns, std::int64_t max_ns, std::int64_t margin_ns) {
  return {add_time_offset(min_ns, -margin_ns), add_time_offset(max_ns, margin_ns + 1)};
}

/// Returns the sorted times of the block's events, or none if its payload is invalid.
std::vector<std::int64_t> decode_times(const BlockHeader& header, stamp_format::Bytes payload,
                                       const ListedFile& file) {
  thread_local stamp_format::PayloadDecoder decoder;
  stamp_format::OpenBlock block;
  std::vector<stamp_format::RecordedEvent> events(header.event_count);
  std::vector<std::int64_t> times_ns;
  if (decoder.open_block(header, payload, block) == stamp_format::DecodeStatus::kOk &&
      decoder.decode_next(block, events) == stamp_format::DecodeStatus::kOk) {
    for (const auto& [stamp, event_id, kind] : events) {
      times_ns.push_back(has_estimate(kind) ? stamp.time_ns
                         : file.reference.has_value()
                             ? file.reference.convert_counter(stamp.time_ns)
                             : file.initial_time_ns);
    }
  }
  std::ranges::sort(times_ns);
  return times_ns;
}

}  // namespace

bool raise_watermark(const IndexUpdate& update, WriterPosition& position, std::int64_t watermark_ns,
                     std::uint32_t max_distance_ns) {
  position.file_watermark_ns = std::max(position.file_watermark_ns, watermark_ns);
  if (watermark_ns > update.max_watermark_ns) {
    return false;
  }
  position.watermark_ns = std::max(
      position.watermark_ns, add_time_offset(watermark_ns, -(max_distance_ns + kIndexMarginNs)));
  if (!position.is_reindexed(watermark_ns != kNoTimeNs ? watermark_ns : position.max_time_ns)) {
    position.reindexed_end_ns = kNoTimeNs;
  }
  return true;
}

Result<std::optional<FileIndexer>> FileIndexer::open(const IndexUpdate& update,
                                                     const ListedFile& listed,
                                                     WriterPosition& position) {
  CURLEW_ASSIGN_OR_RETURN(auto file, LocalStampFile::open(update.directory.get_path(), listed));
  if (!file) {
    return std::nullopt;
  }
  CURLEW_ASSIGN_OR_RETURN(const auto previous,
                          file->find_last_block(sizeof listed.header, position.offset));
  const BlockHeader header = previous.value_or(LocatedBlock{}).header;
  position.file_watermark_ns = std::max(position.file_watermark_ns, header.watermark_ns);
  return FileIndexer(std::move(*file), header);
}

void FileIndexer::keep_loss(const WriterPosition& position, FoundLoss found) {
  found.loss.may_be_merged = position.is_reindexed(found.loss.interval.begin_ns);
  losses_.push_back(std::move(found));
}

Result<FileEvidence> FileIndexer::read_evidence(const IndexUpdate& update) {
  return update.directory.read_evidence(file_, update.boot_key);
}

Result<bool> FileIndexer::index_blocks(IndexUpdate& update, WriterPosition& position,
                                       std::uint64_t end_offset, std::uint64_t size) {
  while (position.offset < end_offset) {
    if (update.remaining_entry_count <= 0) {
      return false;
    }
    CURLEW_ASSIGN_OR_RETURN(const auto valid, file_.read_block(position.offset));
    if (valid && valid->block.get_end_offset() > end_offset) {
      break;  // The file has grown since `size`.
    }
    if (valid) {
      CURLEW_ASSIGN_OR_RETURN(const bool is_indexed,
                              index_block(update, position, valid->block, valid->payload));
      if (!is_indexed || valid->block.header.kind != BlockKind::kOrdinary) {
        return is_indexed;
      }
      continue;
    }
    CURLEW_ASSIGN_OR_RETURN(const auto next, file_.find_next_block(position.offset + 1, size));
    if (!next) {
      break;
    }
    CURLEW_RETURN_IF_ERROR(skip_damage(update, position, *next));
  }
  return true;
}

Result<> FileIndexer::skip_damage(const IndexUpdate& update, WriterPosition& position,
                                  const LocatedBlock& next) {
  if (next.header.totals.event_count - next.header.event_count != previous_.totals.event_count) {
    CURLEW_RETURN_IF_ERROR(add_block_loss(update, position, next.header.totals, next.offset));
  }
  position.offset = position.range_offset = next.offset;
  previous_.totals.event_count = next.header.totals.event_count - next.header.event_count;
  return {};
}

Result<std::optional<LocatedBlock>> FileIndexer::read_block_header(std::uint64_t offset) {
  LocatedBlock block{offset};
  CURLEW_ASSIGN_OR_RETURN(const auto bytes, file_.read_bytes(offset, sizeof block.header));
  return decode_block_header(bytes, file_.get_file().header, offset, block.header) ==
                 stamp_format::DecodeStatus::kOk
             ? std::optional(block)
             : std::nullopt;
}

Result<std::int64_t> FileIndexer::find_min_lost_time(const WriterPosition& position,
                                                     const stamp_format::FileTotals& totals,
                                                     std::uint64_t end_offset) {
  CURLEW_ASSIGN_OR_RETURN(const auto block, read_block_header(position.offset));
  if (block && block->get_end_offset() == end_offset) {
    return block->header.min_time_ns;
  }
  std::int64_t previous_ns = previous_.totals.max_time_ns;
  if (previous_ns == kNoTimeNs) {
    // The file gives no lower limit for its first events.
    previous_ns = std::min(position.max_time_ns != kNoTimeNs ? position.max_time_ns : INT64_MAX,
                           add_time_offset(totals.max_time_ns, -kLossMarginNs));
  }
  const auto disorder_ns =
      static_cast<std::int64_t>(std::min<std::uint64_t>(totals.max_disorder_ns, INT64_MAX));
  return add_time_offset(previous_ns, -disorder_ns);
}

Result<> FileIndexer::add_block_loss(const IndexUpdate& update, const WriterPosition& position,
                                     const stamp_format::FileTotals& totals,
                                     std::uint64_t end_offset) {
  CURLEW_ASSIGN_OR_RETURN(const FileEvidence evidence, read_evidence(update));
  if (position.offset >= evidence.get_confirmed_size()) {
    return {};
  }
  StreamInterval interval = find_loss_interval(update, position, evidence, std::nullopt);
  if (totals.counter_event_count == previous_.totals.counter_event_count) {
    interval.end_ns =
        add_time_offset(totals.max_time_ns, totals.max_distance_ns + kIndexMarginNs + 1);
    if (!evidence.record) {
      // Only a record says how far the lost events may be behind the watermark.
      CURLEW_ASSIGN_OR_RETURN(const std::int64_t min_time_ns,
                              find_min_lost_time(position, totals, end_offset));
      interval.begin_ns =
          std::min(interval.begin_ns,
                   add_time_offset(min_time_ns, -(totals.max_distance_ns + kIndexMarginNs)));
    }
  }
  const ListedFile& file = file_.get_file();
  keep_loss(position,
            {{file.get_id(), position.offset, end_offset, interval},
             fmt::format("{}: byte {}: the block is damaged", file.name, position.offset)});
  return {};
}

Result<> FileIndexer::add_refusal_loss(const IndexUpdate& update, const WriterPosition& position,
                                       const BlockHeader& header) {
  const ListedFile& file = file_.get_file();
  // The buffer was full of the events before the refusals, and had space for those after them.
  StreamInterval interval{position.watermark_ns, update.present_ns};
  if (const std::int64_t previous_ns = std::max(previous_.totals.max_time_ns, position.max_time_ns);
      previous_ns != kNoTimeNs) {
    interval.begin_ns = std::min(interval.begin_ns, add_time_offset(previous_ns, -kIndexMarginNs));
  }
  CURLEW_ASSIGN_OR_RETURN(const FileEvidence evidence, read_evidence(update));
  CURLEW_ASSIGN_OR_RETURN(const auto next_event_ns, file_.find_next_event_time(previous_.totals));
  if (next_event_ns || evidence.record) {
    interval.end_ns =
        std::min(find_loss_interval(update, position, {}, next_event_ns).end_ns,
                 find_loss_interval(update, position, evidence, next_event_ns).end_ns);
  } else if (position.reindexed_end_ns != kNoTimeNs) {
    interval.end_ns =
        add_time_offset(std::max(header.watermark_ns, header.totals.max_time_ns), kLossMarginNs);
  }
  interval.begin_ns = std::min(interval.begin_ns, add_time_offset(interval.end_ns, -1));
  keep_loss(position, {{.file_id = file.get_id(), .interval = interval},
                       fmt::format("{}: the writer has refused events", file.name)});
  return {};
}

Result<> FileIndexer::check_file_end(const IndexUpdate& update, const WriterPosition& position) {
  CURLEW_ASSIGN_OR_RETURN(const FileEvidence evidence, read_evidence(update));
  if (classify_file(evidence, position.offset) !=
      stamp_format::FileCondition::kLacksConfirmedBytes) {
    return {};
  }
  const ListedFile& file = file_.get_file();
  CURLEW_ASSIGN_OR_RETURN(const auto next_event_ns,
                          find_next_file_time(update, position, file.get_id()));
  StreamInterval interval = find_loss_interval(update, position, evidence, next_event_ns);
  if (!evidence.record) {
    CURLEW_ASSIGN_OR_RETURN(const auto block, read_block_header(position.offset));
    if (block && block->header.event_count > 0 && block->header.min_time_ns < interval.begin_ns) {
      interval.begin_ns = add_time_offset(block->header.min_time_ns,
                                          -(block->header.totals.max_distance_ns + kIndexMarginNs));
    }
  }
  keep_loss(position, {{.file_id = file.get_id(),
                        .begin_offset = position.offset,
                        .end_offset = get_loss_end_offset(evidence),
                        .interval = interval},
                       fmt::format("{}: byte {}: the file is truncated or its end is damaged",
                                   file.name, position.offset)});
  return {};
}

Result<bool> FileIndexer::index_block(IndexUpdate& update, WriterPosition& position,
                                      const LocatedBlock& block, stamp_format::Bytes payload) {
  const BlockHeader& header = block.header;
  if (header.totals.counter_event_count > previous_.totals.counter_event_count &&
      !position.placement.has_value()) {
    const bool precedes_index =
        position.reindexed_end_ns != kNoTimeNs && position.reindexed_end_ns < update.index.start_ns;
    CURLEW_ASSIGN_OR_RETURN(position.placement,
                            place_counter_events(update, file_.get_file().header, precedes_index));
    if (position.placement.initial_time_ns == kOmittedEventTimeNs) {
      update.warnings.push_back(fmt::format(
          "{}: its events without a time precede the index, so they are omitted; a new index with "
          "--since lists them",
          file_.get_file().name));
    }
    position.placement.checksum = 0;
    if (!position.placement.has_value()) {
      return false;
    }
  }
  const WriterPosition previous_position = position;
  if (header.event_count > 0 && !add_ranges(update, position, block, payload)) {
    CURLEW_RETURN_IF_ERROR(add_block_loss(update, position, header.totals, block.get_end_offset()));
    if (!losses_.empty()) {  // The checksum matches, so no copy of the file is better.
      losses_.back().loss.begin_offset = 0;
      losses_.back().loss.end_offset = ListedLoss::kUnknownOffset;
    }
  }
  if (header.totals.refused_event_count > previous_.totals.refused_event_count) {
    CURLEW_RETURN_IF_ERROR(add_refusal_loss(update, previous_position, header));
  }
  previous_ = header;
  position.offset = block.get_end_offset();
  raise_watermark(update, position, header.watermark_ns, header.totals.max_distance_ns);
  if (header.kind == BlockKind::kEndOfSeries) {
    position.state = WriterPosition::State::kClosed;
  } else if (header.kind == BlockKind::kEndOfFile) {
    position.state = WriterPosition::State::kAwaitingNextFile;
  }
  return true;
}

bool FileIndexer::add_ranges(IndexUpdate& update, WriterPosition& position,
                             const LocatedBlock& block, stamp_format::Bytes payload) {
  // A range includes a few blocks without events, so that it touches its predecessor.
  constexpr std::uint64_t kMaxIncludedSize = 4096;
  const BlockHeader& header = block.header;
  const std::int64_t margin_ns = header.totals.max_distance_ns + kIndexMarginNs;
  ListedFile file = file_.get_file();
  file.reference = position.placement.reference;
  file.initial_time_ns = position.placement.initial_time_ns;
  const auto add_range = [&](std::int64_t min_ns, std::int64_t max_ns) {
    const bool is_near = block.offset - position.range_offset <= kMaxIncludedSize;
    update.add_range(file, widen_times(min_ns, max_ns, margin_ns),
                     is_near ? position.range_offset : block.offset, block.get_end_offset());
    position.max_time_ns = std::max(position.max_time_ns, max_ns);
    if (min_ns < position.file_watermark_ns &&
        position.file_watermark_ns <= update.max_watermark_ns) {
      position.max_lateness_ns = std::max(
          position.max_lateness_ns, position.file_watermark_ns - std::max<std::int64_t>(min_ns, 0));
    }
  };
  bool is_valid = true;
  if (header.totals.counter_event_count == previous_.totals.counter_event_count &&
      header.min_time_ns <= header.totals.max_time_ns &&
      header.totals.max_time_ns < add_time_offset(header.min_time_ns, kIndexIntervalNs)) {
    add_range(header.min_time_ns, header.totals.max_time_ns);
  } else {
    std::vector<std::int64_t> times_ns = decode_times(header, payload, file);
    is_valid = !times_ns.empty();
    std::erase(times_ns, kOmittedEventTimeNs);
    for (auto first = times_ns.begin(), last = first; first != times_ns.end(); first = last) {
      last = std::upper_bound(first, times_ns.end(), add_time_offset(*first, kIndexIntervalNs));
      add_range(*first, last[-1]);
    }
  }
  update.index.max_time_ns = std::max(update.index.max_time_ns, position.max_time_ns);
  position.range_offset = block.get_end_offset();
  return is_valid;
}

}  // namespace curlew
