#include "stamp_source/writer_follower.h"

#include <algorithm>

namespace curlew {

using stamp_format::BlockHeader;
using stamp_format::BlockKind;
using stamp_format::kNoTimeNs;
using stamp_format::LocatedBlock;
using State = WriterPosition::State;

namespace {

/// Covers the delay between a watermark and the events that preceded it.
constexpr std::int64_t kGapMarginNs = 1'000'000'000;
/// An event this far ahead of the host's time does not extend a gap.
constexpr std::int64_t kMaxGapLeadNs = 60'000'000'000;
/// A writer that is not known to lock its files is dead once its watermark lags by this much.
constexpr std::int64_t kUnlockedWriterTimeoutNs = 5'000'000'000;

/// An event can overlap those within this time of it, so their slices need it too.
std::int64_t get_index_margin_ns(const BlockHeader& header) {
  return std::int64_t{header.totals.max_distance_ns} + 1'000'000;
}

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

/// Returns whether `other` is of the same writer as `own` or, without `needs_same_writer`, its
/// boot.
bool is_related_file(const stamp_format::FileHeader& other, const stamp_format::FileHeader& own,
                     bool needs_same_writer) {
  return needs_same_writer
             ? other.writer_id == own.writer_id
             : other.boot_id == own.boot_id && own.boot_id != decltype(own.boot_id){} &&
                   other.host_name == own.host_name;
}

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
  index.add_gap(interval);
  add_if_late(interval);
}

void IndexUpdate::add_if_late(const StreamInterval& interval) {
  const StreamInterval late{interval.begin_ns, std::min(interval.end_ns, index.watermark_ns)};
  if (late.begin_ns < late.end_ns && (late_intervals.empty() || late_intervals.back() != late)) {
    late_intervals.push_back(late);
  }
}

const ListedFile* WriterFollower::find_file(const IndexUpdate& update,
                                            std::uint64_t file_index) const {
  const auto& files = update.directory.get_files();
  const auto entry = files.lower_bound({writer_id_, file_index});
  return entry != files.end() && entry->first.writer_id == writer_id_ ? &entry->second : nullptr;
}

Result<bool> WriterFollower::index_new_blocks(IndexUpdate& update) {
  if (position_.watermark_ns > update.max_watermark_ns) {
    position_.watermark_ns = update.index.watermark_ns;
  }
  while (position_.state != State::kClosed) {
    const ListedFile* listed = find_file(update, position_.file_index);
    if (!file_ && listed != nullptr && listed->header.file_index == position_.file_index) {
      CURLEW_ASSIGN_OR_RETURN(file_, LocalStampFile::open(update.directory.get_path(), *listed));
    }
    const bool has_successor = find_file(update, position_.file_index + 1) != nullptr;
    const bool is_alive = !has_successor && file_ && file_->is_writer_alive();
    uses_lock_ |= is_alive || update.directory.get_registered_writers().contains(writer_id_);
    if (file_) {
      CURLEW_ASSIGN_OR_RETURN(const bool is_at_end, index_file(update, is_alive));
      if (position_.state == State::kClosed) {
        break;
      }
      if (!is_at_end || is_alive) {
        return false;
      }
    }
    if (!has_successor && position_.state != State::kDead) {
      // The writer locks its next file before it unlocks this one, which may have been just now.
      CURLEW_RETURN_IF_ERROR(update.directory.scan_files());
    }
    const ListedFile* const next = find_file(update, position_.file_index + 1);
    if (needs_more_evidence(update, next)) {
      return false;
    }
    if (next == nullptr) {
      record_death(update);
      break;
    }
    begin_next_file(update, *next);
  }
  file_.reset();
  return true;
}

bool WriterFollower::needs_more_evidence(const IndexUpdate& update, const ListedFile* next) const {
  if (!update.directory.get_problems().empty() &&
      (!file_ || next == nullptr || next->header.file_index != position_.file_index + 1)) {
    return true;  // The missing file may only be unreadable.
  }
  if (next != nullptr) {
    return false;
  }
  if (update.host_watermark_ns == kNoTimeNs && (!file_ || position_.is_in_gap) &&
      position_.state != State::kDead) {
    return true;  // The gap extends to the current time, which is unknown.
  }
  return file_ && !uses_lock_ &&
         update.host_watermark_ns <
             add_time_offset(position_.watermark_ns, kUnlockedWriterTimeoutNs);
}

bool WriterFollower::raise_watermark(const IndexUpdate& update, const BlockHeader& header) {
  const bool is_plausible = header.watermark_ns <= update.max_watermark_ns;
  if (is_plausible && !position_.is_in_gap) {
    position_.watermark_ns = std::max(
        position_.watermark_ns, add_time_offset(header.watermark_ns, -get_index_margin_ns(header)));
  }
  return is_plausible;
}

void WriterFollower::begin_next_file(IndexUpdate& update, const ListedFile& next) {
  if (position_.state != State::kAwaitingNextFile ||
      next.header.file_index != position_.file_index + 1) {
    begin_gap(update, fmt::format("{}: the writer's earlier blocks are missing", next.name));
  }
  position_.state = State::kReading;
  position_.file_index = next.header.file_index;
  position_.offset = position_.range_offset = sizeof next.header;
  position_.counter_event_count = seen_size_ = 0;
  file_.reset();
}

Result<bool> WriterFollower::index_file(IndexUpdate& update, bool is_alive) {
  CURLEW_ASSIGN_OR_RETURN(const std::uint64_t size, file_->read_size());
  if (position_.state == State::kAwaitingNextFile || (!is_alive && size == seen_size_)) {
    return true;
  }
  CURLEW_ASSIGN_OR_RETURN(const auto last, file_->find_last_block(position_.offset, size));
  const bool is_final = !is_alive || (last && last->header.kind != BlockKind::kOrdinary);
  if (is_final) {
    CURLEW_RETURN_IF_ERROR(file_->sync_file());
    CURLEW_ASSIGN_OR_RETURN(const bool is_at_end, index_blocks(update, size, size));
    seen_size_ = is_at_end ? size : 0;
    return is_at_end;
  }
  position_.state = State::kReading;
  if (last) {
    CURLEW_ASSIGN_OR_RETURN(const bool is_at_end,
                            index_blocks(update, last->header.synced_size, size));
    if (is_at_end && !raise_watermark(update, last->header)) {
      update.warnings.push_back(fmt::format(
          "{}: the writer's watermark is in the future, so the watermark cannot advance",
          file_->get_file().name));
    }
  }
  return false;
}

Result<bool> WriterFollower::index_blocks(IndexUpdate& update, std::uint64_t end_offset,
                                          std::uint64_t size) {
  const ListedFile& file = file_->get_file();
  while (position_.offset < end_offset) {
    if (update.remaining_entry_count <= 0) {
      return false;
    }
    LocatedBlock block{position_.offset};
    CURLEW_ASSIGN_OR_RETURN(auto bytes, file_->read_bytes(block.offset, sizeof block.header));
    bool is_valid = decode_block_header(bytes, file.header, block.offset, block.header) ==
                        stamp_format::DecodeStatus::kOk &&
                    block.get_end_offset() <= end_offset;
    if (is_valid) {
      CURLEW_ASSIGN_OR_RETURN(
          bytes, file_->read_bytes(block.offset + sizeof block.header, block.header.payload_size));
      is_valid = stamp_format::compute_checksum(bytes) == block.header.payload_checksum;
    }
    if (is_valid) {
      CURLEW_ASSIGN_OR_RETURN(const bool is_indexed, index_block(update, block, bytes));
      if (!is_indexed || block.header.kind != BlockKind::kOrdinary) {
        return is_indexed;
      }
      continue;
    }
    // Without a later block, this is a partial write.
    CURLEW_ASSIGN_OR_RETURN(const auto next, file_->find_next_block(block.offset + 1, size));
    if (!next) {
      break;
    }
    begin_gap(update, fmt::format("{}: byte {}: the block is damaged", file.name, block.offset));
    position_.offset = position_.range_offset = next->offset;
  }
  return true;
}

Result<bool> WriterFollower::index_block(IndexUpdate& update, const LocatedBlock& block,
                                         stamp_format::Bytes payload) {
  // A range includes a few blocks without events, so that it touches its predecessor.
  constexpr std::uint64_t kMaxIncludedSize = 4096;
  const BlockHeader& header = block.header;
  const std::int64_t margin_ns = get_index_margin_ns(header);
  const bool has_counter_events = header.totals.counter_event_count > position_.counter_event_count;
  if (has_counter_events) {
    CURLEW_ASSIGN_OR_RETURN(const bool has_reference, choose_reference(update));
    if (!has_reference) {
      return false;
    }
  }
  if (header.event_count > 0) {
    ListedFile file = file_->get_file();
    file.reference = position_.reference;
    file.initial_time_ns = position_.initial_time_ns;
    const auto add_range = [&](std::int64_t min_ns, std::int64_t max_ns) {
      const bool is_near = block.offset - position_.range_offset <= kMaxIncludedSize;
      update.add_range(file, widen_times(min_ns, max_ns, margin_ns),
                       is_near ? position_.range_offset : block.offset, block.get_end_offset());
      position_.max_time_ns = std::max(position_.max_time_ns, max_ns);
    };
    if (!has_counter_events && header.min_time_ns <= header.totals.max_time_ns &&
        header.totals.max_time_ns < add_time_offset(header.min_time_ns, kIndexIntervalNs)) {
      add_range(header.min_time_ns, header.totals.max_time_ns);
    } else if (const auto times_ns = decode_times(header, payload, file); times_ns.empty()) {
      begin_gap(update, fmt::format("{}: byte {}: the block is invalid", file.name, block.offset));
    } else {
      for (auto first = times_ns.begin(), last = first; first != times_ns.end(); first = last) {
        last = std::upper_bound(first, times_ns.end(), add_time_offset(*first, kIndexIntervalNs));
        add_range(*first, last[-1]);
      }
    }
    update.index.max_time_ns = std::max(update.index.max_time_ns, position_.max_time_ns);
    position_.range_offset = block.get_end_offset();
    end_gap(update,
            add_time_offset(std::max(position_.max_time_ns, header.totals.max_time_ns), margin_ns));
  } else if (header.synced_size > 0 && header.watermark_ns != kNoTimeNs) {
    end_gap(update, add_time_offset(std::max(header.watermark_ns, header.totals.max_time_ns),
                                    kGapMarginNs));
  }
  position_.offset = block.get_end_offset();
  position_.counter_event_count = header.totals.counter_event_count;
  raise_watermark(update, header);
  if (header.kind == BlockKind::kEndOfSeries) {
    end_gap(update, add_time_offset(update.host_watermark_ns, kGapMarginNs));
    position_.state = State::kClosed;
  } else if (header.kind == BlockKind::kEndOfFile) {
    position_.state = State::kAwaitingNextFile;
  }
  return true;
}

// Chooses what the batch merge does: the writer's first estimate, or else the first of its boot.
Result<bool> WriterFollower::choose_reference(IndexUpdate& update) {
  // The writer refines the rate of its reference point for up to 1.5 s.
  constexpr std::int64_t kRefinementNs = 2'000'000'000;
  if (position_.reference.has_value() || position_.initial_time_ns != kNoTimeNs) {
    return true;
  }
  const stamp_format::FileHeader& own = file_->get_file().header;
  for (const bool is_own_pass : {true, false}) {
    stamp_format::ReferencePoint first;
    bool is_pending = false;
    for (const auto& [id, listed] : update.directory.get_files()) {
      if (!is_related_file(listed.header, own, is_own_pass)) {
        continue;
      }
      CURLEW_ASSIGN_OR_RETURN(auto file, LocalStampFile::open(update.directory.get_path(), listed));
      if (!file) {
        continue;
      }
      const bool is_alive = file->is_writer_alive();
      CURLEW_ASSIGN_OR_RETURN(const std::uint64_t size, file->read_size());
      CURLEW_ASSIGN_OR_RETURN(const auto block, file->find_last_block(sizeof own, size));
      const BlockHeader last = block ? block->header : BlockHeader{};
      const stamp_format::ReferencePoint& reference = last.reference;
      if (!reference.has_value()) {
        is_pending |= is_own_pass && is_alive && !first.has_value();
      } else if (!first.has_value() || reference.counter_ns < first.counter_ns) {
        first = reference;
        is_pending = is_alive && last.kind == BlockKind::kOrdinary &&
                     last.watermark_ns < add_time_offset(reference.time_ns, kRefinementNs);
      }
    }
    if (is_pending) {
      return false;
    }
    if (first.has_value()) {
      position_.reference = first;
      return true;
    }
  }
  position_.initial_time_ns = update.host_watermark_ns;
  return position_.initial_time_ns != kNoTimeNs;
}

void WriterFollower::begin_gap(IndexUpdate& update, std::string_view cause) {
  position_.is_in_gap = true;
  update.warnings.push_back(fmt::format("{}, so the stream has a gap", cause));
}

void WriterFollower::end_gap(IndexUpdate& update, std::int64_t end_ns) {
  if (std::exchange(position_.is_in_gap, false)) {
    end_ns = std::min(end_ns, add_time_offset(update.max_watermark_ns, kMaxGapLeadNs));
    update.add_gap(
        {position_.watermark_ns, std::max(end_ns, add_time_offset(position_.watermark_ns, 1))});
  }
}

void WriterFollower::record_death(IndexUpdate& update) {
  if (position_.state == State::kDead && !position_.is_in_gap) {
    return;
  }
  const std::int64_t time_ns = std::max(position_.watermark_ns, position_.max_time_ns);
  if (!file_) {
    begin_gap(update, "a writer's file was removed before it was indexed");
  } else if (time_ns != kNoTimeNs) {
    update.add_range(file_->get_file(), widen_times(time_ns, time_ns, 0), 0, 0);
    update.warnings.push_back(
        fmt::format("{}: the writer ended without its last block", file_->get_file().name));
  }
  end_gap(update, add_time_offset(std::max(time_ns, update.host_watermark_ns), kGapMarginNs));
  position_.state = State::kDead;
}

}  // namespace curlew
