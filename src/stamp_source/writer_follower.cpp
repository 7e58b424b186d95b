#include "stamp_source/writer_follower.h"

#include <algorithm>

namespace curlew {

using stamp_format::BlockKind;
using stamp_format::FileEvidence;
using stamp_format::kNoTimeNs;
using stamp_format::WriterRecord;
using State = WriterPosition::State;

namespace {

/// A writer whose watermark lags by this much has failed or, if it is not known to lock its files,
/// ended.
constexpr std::int64_t kWriterTimeoutNs = 5'000'000'000;

bool has_timed_out(const IndexUpdate& update, const WriterPosition& position) {
  const std::int64_t watermark_ns =
      position.file_watermark_ns != kNoTimeNs
          ? std::min(position.file_watermark_ns, position.watermark_ns)
          : position.watermark_ns;
  return update.host_watermark_ns >= add_time_offset(watermark_ns, kWriterTimeoutNs);
}

bool has_failed(const std::optional<WriterRecord>& record) {
  return record && record->has_flag(WriterRecord::kHasFailed);
}

/// The buffer was full of the events before the refusal, and the watermark has continued since.
StreamInterval find_pending_refusal_interval(const IndexUpdate& update,
                                             const WriterPosition& position,
                                             const WriterRecord& record) {
  const std::int64_t last_event_ns = std::max(position.max_time_ns, record.max_time_ns);
  if (last_event_ns == kNoTimeNs) {
    return {position.watermark_ns, update.present_ns};
  }
  const std::int64_t end_ns =
      record.watermark_ns != kNoTimeNs && !record.has_flag(WriterRecord::kHasUnknownTimes)
          ? add_time_offset(std::max(last_event_ns, record.watermark_ns), kLossMarginNs)
          : update.present_ns;
  return {add_time_offset(std::min(last_event_ns, end_ns), -kLossMarginNs), end_ns};
}

/// Returns whether only an outdated copy of the registration has made the writer look dead.
bool has_continued_after_death(const WriterPosition& position,
                               const RegistrationReader& registration,
                               const std::optional<WriterRecord>& record) {
  return position.state == State::kDead && record &&
         (registration.is_locked() || record->last_block_kind == BlockKind::kEndOfSeries ||
          record->watermark_ns > position.file_watermark_ns ||
          record->event_end_offset > position.dead_end_offset);
}

void warn_of_failure(IndexUpdate& update, std::uint64_t writer_id) {
  update.warnings.push_back(fmt::format(
      "writer {:016x} has failed, so the watermark cannot advance until it is closed", writer_id));
}

}  // namespace

void WriterFollower::correct_position(IndexUpdate& update) {
  if (position_.watermark_ns > update.max_watermark_ns) {
    position_.watermark_ns = update.index.watermark_ns;
  }
  if (std::exchange(position_.is_in_gap, false)) {
    update.add_gap({position_.watermark_ns, update.present_ns});
  }
}

Result<bool> WriterFollower::index_new_blocks(IndexUpdate& update) {
  correct_position(update);
  if (update.remaining_entry_count <= 0 && !indexer_ && position_.state == State::kReading) {
    return false;  // Each update of a backlog would otherwise open and sync every writer's file.
  }
  const bool is_registered = update.directory.get_registered_writers().contains(writer_id_);
  uses_lock_ |= is_registered;
  position_.is_imported &= !is_registered;
  std::optional<RegistrationReader> registration;
  Step step = has_ended_for_good_ ? Step::kEnd : Step::kContinue;
  while (step == Step::kContinue && position_.state != State::kClosed) {
    CURLEW_RETURN_IF_ERROR(open_file(update));
    const bool is_last_file = find_next_file(update) == nullptr;
    if (is_last_file && indexer_ && indexer_->get_file().is_writer_alive()) {
      CURLEW_ASSIGN_OR_RETURN(step, follow_locked_file(update));
      continue;
    }
    if (!registration || indexer_) {
      CURLEW_ASSIGN_OR_RETURN(registration,
                              RegistrationReader::open(update.directory.get_path(), writer_id_));
      // A writer creates a file before its record, and before it unlocks the previous file.
      if ((is_last_file || !indexer_) && position_.state != State::kDead) {
        const bool was_missing = !indexer_;
        CURLEW_RETURN_IF_ERROR(update.directory.scan_files());
        CURLEW_RETURN_IF_ERROR(open_file(update));
        if (was_missing && indexer_) {
          continue;
        }
      }
    }
    const bool has_file = indexer_.has_value();
    CURLEW_ASSIGN_OR_RETURN(step, follow_unlocked_file(update, *registration));
    if (has_file) {
      registration.reset();
    }
  }
  if (step == Step::kWait && position_.state != State::kClosed) {
    return false;
  }
  indexer_.reset();
  return true;
}

Result<> WriterFollower::open_file(const IndexUpdate& update) {
  const auto listed = update.directory.get_files().find(get_file_id());
  const bool is_listed = listed != update.directory.get_files().end();
  if (indexer_ && !is_listed) {
    // Without records, only the moved file shows the writer's lock and progress.
    CURLEW_ASSIGN_OR_RETURN(const auto registration,
                            RegistrationReader::open(update.directory.get_path(), writer_id_));
    if (registration.has_records()) {
      indexer_.reset();
    }
  } else if (is_listed &&
             (!indexer_ || is_renamed(indexer_->get_file().get_file().name, listed->second.name))) {
    CURLEW_ASSIGN_OR_RETURN(indexer_, FileIndexer::open(update, listed->second, position_));
  }
  return {};
}

Result<bool> WriterFollower::index_file(IndexUpdate& update, bool is_growing) {
  LocalStampFile& file = indexer_->get_file();
  CURLEW_ASSIGN_OR_RETURN(const std::uint64_t size, file.read_size());
  if (position_.state == State::kAwaitingNextFile || (!is_growing && size == seen_size_)) {
    return true;
  }
  CURLEW_ASSIGN_OR_RETURN(const auto last, file.find_last_block(position_.offset, size));
  const bool is_final = !is_growing || (last && last->header.kind != BlockKind::kOrdinary);
  if (is_final) {
    CURLEW_RETURN_IF_ERROR(update.sync_file(file));
  } else {
    position_.state = State::kReading;
    if (!last) {
      return false;
    }
  }
  Result<bool> is_at_end =
      indexer_->index_blocks(update, position_, is_final ? size : last->header.synced_size, size);
  add_found_losses(update);
  if (is_at_end != true) {
    return is_at_end;
  }
  if (is_final) {
    seen_size_ = size;
  } else if (position_.offset >= last->header.synced_size &&
             !raise_watermark(update, position_, last->header.watermark_ns,
                              last->header.totals.max_distance_ns)) {
    update.warnings.push_back(
        fmt::format("{}: the writer's watermark is in the future, so the watermark cannot advance",
                    file.get_file().name));
  }
  return is_final;
}

Result<WriterFollower::Step> WriterFollower::follow_locked_file(IndexUpdate& update) {
  uses_lock_ = true;
  CURLEW_RETURN_IF_ERROR(index_file(update, /*is_growing=*/true));
  if (has_timed_out(update, position_)) {
    CURLEW_ASSIGN_OR_RETURN(const auto registration,
                            RegistrationReader::open(update.directory.get_path(), writer_id_));
    CURLEW_ASSIGN_OR_RETURN(const auto record, registration.read_record(position_.file_index));
    if (has_failed(record)) {
      warn_of_failure(update, writer_id_);
    }
  }
  return Step::kWait;
}

Result<WriterFollower::Step> WriterFollower::follow_unlocked_file(
    IndexUpdate& update, const RegistrationReader& registration) {
  FileEvidence evidence;
  CURLEW_ASSIGN_OR_RETURN(evidence.record, registration.read_record(position_.file_index));
  evidence.is_of_current_boot =
      registration.is_locked() ||
      (evidence.record && is_same_boot(evidence.record->boot_key, update.boot_key));
  const BlockKind recorded_kind = evidence.record.value_or(WriterRecord{}).last_block_kind;
  const bool has_later_file = find_next_file(update) != nullptr ||
                              registration.get_record_count() > position_.file_index + 1;
  if (has_continued_after_death(position_, registration, evidence.record)) {
    position_.state = State::kReading;
  }
  const bool is_running = registration.is_locked() && !has_later_file;
  const bool is_growing = is_running && recorded_kind == BlockKind::kOrdinary;
  if (is_running && has_failed(evidence.record)) {
    warn_of_failure(update, writer_id_);
  }
  if (indexer_) {
    CURLEW_ASSIGN_OR_RETURN(const bool is_at_end, index_file(update, is_growing));
    if (!is_at_end || is_growing || position_.state == State::kClosed) {
      return Step::kWait;
    }
  }
  if (position_.state == State::kDead && !has_later_file) {
    has_ended_for_good_ = registration.has_records();
    return Step::kEnd;
  }
  if (needs_more_evidence(update) || (is_growing && !evidence.record) ||
      --update.remaining_entry_count < 0) {
    return Step::kWait;
  }
  CURLEW_RETURN_IF_ERROR(find_remaining_loss(update, registration, evidence, is_growing));
  if (recorded_kind != BlockKind::kOrdinary) {
    position_.state =
        recorded_kind == BlockKind::kEndOfSeries ? State::kClosed : State::kAwaitingNextFile;
  }
  if (position_.state == State::kClosed || is_running) {
    return Step::kWait;
  }
  // Without records, a last block of kind 1 requires another file.
  if (has_later_file ||
      (position_.state == State::kAwaitingNextFile && !registration.has_records())) {
    begin_next_file(update, evidence);
    return Step::kContinue;
  }
  record_death(update, evidence);
  return Step::kEnd;
}

Result<> WriterFollower::find_remaining_loss(IndexUpdate& update,
                                             const RegistrationReader& registration,
                                             const FileEvidence& evidence, bool is_growing) {
  if (position_.state == State::kAwaitingNextFile) {
    return {};
  }
  if (indexer_) {
    CURLEW_RETURN_IF_ERROR(indexer_->check_file_end(update, position_));
    add_found_losses(update);
    return {};
  }
  if (registration.has_records() && position_.file_index >= registration.get_record_count()) {
    return {};
  }
  return record_missing_file(update, evidence, is_growing);
}

void WriterFollower::add_found_losses(IndexUpdate& update) {
  for (FoundLoss& found : indexer_->take_losses()) {
    update.add_loss(std::move(found));
  }
}

bool WriterFollower::needs_more_evidence(const IndexUpdate& update) const {
  const ListedFile* const next = find_next_file(update);
  if (!update.directory.get_problems().empty() &&
      (!indexer_ || next == nullptr || next->header.file_index != position_.file_index + 1)) {
    return true;  // The missing file may only be unreadable.
  }
  if (!indexer_ && update.host_watermark_ns == kNoTimeNs) {
    return true;  // The gap may extend to the current time, which is unknown.
  }
  if (next != nullptr || !indexer_ || uses_lock_) {
    return false;
  }
  const std::uint64_t boot_key =
      stamp_format::compute_boot_key(indexer_->get_file().get_file().header.boot_id);
  const bool is_of_other_boot =
      boot_key != 0 && update.boot_key != 0 && boot_key != update.boot_key;
  return !is_of_other_boot && !has_timed_out(update, position_);
}

bool WriterFollower::skips_to_next_file(const IndexUpdate& update) const {
  constexpr std::uint64_t kMaxMissingFileCount = 64;
  const ListedFile* const next = find_next_file(update);
  return next != nullptr && (position_.reindexed_end_ns != kNoTimeNs ||
                             next->header.file_index - position_.file_index > kMaxMissingFileCount);
}

Result<> WriterFollower::record_missing_file(IndexUpdate& update, const FileEvidence& evidence,
                                             bool is_growing) {
  const std::optional<WriterRecord>& record = evidence.record;
  if (!record || position_.offset < evidence.get_confirmed_size()) {
    CURLEW_ASSIGN_OR_RETURN(const auto next_event_ns,
                            find_next_file_time(update, position_, get_file_id()));
    ListedLoss loss{get_file_id(), position_.offset, get_loss_end_offset(evidence),
                    find_loss_interval(update, position_, evidence, next_event_ns)};
    loss.may_be_merged = position_.is_reindexed(
        record ? std::min(record->min_time_ns, loss.interval.begin_ns) : kNoTimeNs);
    if (loss.may_be_merged && has_lost_position_) {
      CURLEW_ASSIGN_OR_RETURN(const bool is_lost, is_unlisted(update, get_file_id(), evidence));
      loss.may_be_merged = !is_lost;
    }
    if (loss.may_be_merged && !is_growing) {
      // The mergers may have stored the file before it was deleted.
      const std::int64_t last_ns =
          record ? std::max(record->max_time_ns, record->watermark_ns) : kNoTimeNs;
      if (last_ns != kNoTimeNs) {
        loss.interval.end_ns =
            std::min(loss.interval.end_ns, add_time_offset(last_ns, kLossMarginNs));
      } else if (!next_event_ns) {
        loss.interval.end_ns = position_.reindexed_end_ns;
      }
      update.add_gap(loss.interval);
    } else {
      if (!record && skips_to_next_file(update)) {
        loss.begin_offset = 0;
      }
      update.add_loss(
          {loss, fmt::format("file {} of writer {:016x} was removed before it was indexed",
                             position_.file_index, writer_id_)});
    }
  }
  if (record) {
    if (is_growing) {
      position_.offset = position_.range_offset =
          std::max(position_.offset, record->event_end_offset);
    }
    raise_watermark(update, position_, record->watermark_ns, 0);
  }
  return {};
}

void WriterFollower::begin_next_file(const IndexUpdate& update, const FileEvidence& evidence) {
  const bool skips_files = !indexer_ && !evidence.record &&
                           position_.state != State::kAwaitingNextFile &&
                           skips_to_next_file(update);
  position_.file_index =
      skips_files ? find_next_file(update)->header.file_index : position_.file_index + 1;
  position_.state = State::kReading;
  position_.offset = position_.range_offset = sizeof(stamp_format::FileHeader);
  position_.file_watermark_ns = kNoTimeNs;
  seen_size_ = 0;
  indexer_.reset();
}

void WriterFollower::record_death(IndexUpdate& update, const FileEvidence& evidence) {
  const WriterRecord record = evidence.record.value_or(WriterRecord{});
  if (has_failed(evidence.record)) {
    const StreamInterval interval = find_loss_interval(update, position_, evidence, std::nullopt);
    update.add_loss({{.file_id = get_file_id(),
                      .interval = interval,
                      .may_be_merged = position_.is_reindexed(interval.begin_ns)},
                     fmt::format("writer {:016x} has failed", writer_id_)});
  }
  if (record.has_flag(WriterRecord::kHasPendingRefusal)) {
    update.add_loss({{.file_id = get_file_id(),
                      .interval = find_pending_refusal_interval(update, position_, record),
                      .may_be_merged = position_.is_reindexed(record.watermark_ns)},
                     fmt::format("writer {:016x} has refused an event", writer_id_)});
  }
  std::uint64_t boot_key = record.boot_key;
  if (indexer_) {
    const ListedFile& file = indexer_->get_file().get_file();
    boot_key = stamp_format::compute_boot_key(file.header.boot_id);
    if (const std::int64_t time_ns = std::max(position_.watermark_ns, position_.max_time_ns);
        time_ns != kNoTimeNs) {
      update.add_range(file, {time_ns, add_time_offset(time_ns, 1)}, 0, 0);
      update.warnings.push_back(
          fmt::format("{}: the writer ended without its last block", file.name));
    }
  }
  HostBoot& boot = update.index.boots.back();
  const std::int64_t watermark_ns = std::max(position_.file_watermark_ns, record.watermark_ns);
  if (!position_.is_reindexed(watermark_ns) && !record.has_flag(WriterRecord::kHasExited) &&
      (boot_key != 0 ? boot_key != boot.boot_key : watermark_ns < boot.first_watermark_ns)) {
    boot.unclosed_watermark_ns = std::max(boot.unclosed_watermark_ns, watermark_ns);
    if (watermark_ns == kNoTimeNs && evidence.record && boot_key != 0 &&
        std::ranges::count(update.index.boots, boot_key, &HostBoot::boot_key) == 0) {
      // Its boot had no estimate, and may have begun right after the last listing.
      boot.unclosed_watermark_ns = std::max(boot.unclosed_watermark_ns, update.index.watermark_ns);
      boot.follows_unlisted_boot = true;
    }
  }
  position_.file_watermark_ns = watermark_ns;
  position_.dead_end_offset = record.event_end_offset;
  position_.state = State::kDead;
  is_death_new_ = true;
}

}  // namespace curlew
