#include "stamp_writer/file_series.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/sysmacros.h>
#include <sys/utsname.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <random>
#include <utility>

#include "stamp_writer/errno_check.h"
#include "stamp_writer/writer_registration.h"

namespace curlew {
namespace {

using stamp_format::BlockHeader;
using stamp_format::BlockKind;
using stamp_format::kNoTimeNs;
using stamp_format::WriterRecord;

/// An idle writer would fill a smaller file with progress blocks within minutes.
constexpr std::uint64_t kMinFileSizeWithProgress = 64 * std::uint64_t{1024};

/// Limits the descriptors that a stalled sync keeps open.
constexpr std::size_t kMaxUnpublishedFileCount = 8;

std::uint64_t draw_writer_id() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>(1)(device);
}

/// A directory keeps its inode and birth time across reboots and renames, and a copy has others.
std::uint64_t compute_series_id(const WriterDirectory& writer_directory) {
  struct statx status {};
  ::statx(writer_directory.get_number(), "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &status);
  const bool has_birth_time = (status.stx_mask & STATX_BTIME) != 0;
  const std::array<std::uint64_t, 3> directory{
      status.stx_ino, has_birth_time ? status.stx_btime.tv_nsec : status.stx_dev_minor,
      has_birth_time ? static_cast<std::uint64_t>(status.stx_btime.tv_sec) : status.stx_dev_major};
  // The roots of ext4 volumes have one inode number, and a birth time in whole seconds. Their file
  // system identifiers come from their UUIDs. The upper half stays that of release 0.6.0, by which
  // the merge continues its series.
  std::uint32_t volume_checksum = 0;
  if (struct statfs volume{}; has_birth_time && status.stx_btime.tv_nsec == 0 &&
                              ::fstatfs(writer_directory.get_number(), &volume) == 0 &&
                              volume.f_type == EXT4_SUPER_MAGIC) {
    volume_checksum = stamp_format::compute_checksum(std::as_bytes(std::span(&volume.f_fsid, 1)));
  }
  const std::string& name = writer_directory.get_writer_name();
  return std::uint64_t{stamp_format::compute_checksum(std::as_bytes(std::span(directory)))} << 32 |
         (stamp_format::compute_checksum(std::as_bytes(std::span(name))) ^ volume_checksum);
}

std::int64_t clamp_time(__int128_t time_ns) {
  using Limits = std::numeric_limits<std::int64_t>;
  return static_cast<std::int64_t>(std::clamp<__int128_t>(time_ns, Limits::min(), Limits::max()));
}

}  // namespace

FileSeries::FileSeries(const char* path, const curlew_stamp_file_options& options,
                       std::function<void()> request_publication, const BootId& boot_id)
    : options_(options),
      request_publication_(std::move(request_publication)),
      directory_(path),
      next_header_{.writer_id = draw_writer_id(), .boot_id = boot_id},
      registration_(directory_, next_header_.writer_id) {
  if (is_hidden_stamp_name(directory_.get_writer_name()) &&
      directory_.find_name(kIndexDirectoryName)) {
    check_error_number(EINVAL);
  }
  if (options.max_file_size != 0 || options.max_file_age_ns != 0) {
    numbers_.emplace(directory_, path);
    next_header_.series_id = compute_series_id(directory_);
  }
  open_file();
}

void FileSeries::open_file() {
  auto file = std::make_shared<StampOutputFile>(directory_, numbers_ ? &*numbers_ : nullptr);
  stamp_format::FileHeader header = next_header_;
  header.file_number = file->get_file_number();
  utsname names{};
  ::uname(&names);
  std::memcpy(header.host_name.data(), names.nodename,
              ::strnlen(names.nodename, header.host_name.size()));
  encoder_.emplace(header);
  try {
    file->write_bytes(encoder_->take_bytes());
    registration_.add_record(
        header.file_index,
        {.flags = has_pending_refusal_ ? WriterRecord::kHasPendingRefusal : std::uint16_t{0},
         .boot_key = stamp_format::compute_boot_key(header.boot_id)});
    if (has_pending_refusal_) {
      record_pending_refusal(false);  // In the previous file's record.
    }
    if (header.file_index == 0) {
      registration_.register_writer();
    }
  } catch (const std::system_error&) {
    file->remove_file();
    throw;
  }
  file_ = std::move(file);
  file_index_ = next_header_.file_index++;
  if (first_error_number_ != 0) {
    record_failure(first_error_number_);
  }
  has_unsynced_blocks_ = true;
}

void FileSeries::add_current_time(WriterRecord& record) const {
  const std::int64_t time_ns = current_time_ns_;
  record.max_time_ns = std::max(record.max_time_ns, time_ns);
  if (time_ns == kNoTimeNs) {
    record.flags |= WriterRecord::kHasUnknownTimes;
  }
}

void FileSeries::record_failure(int error_number) {
  int expected = 0;
  first_error_number_.compare_exchange_strong(expected, error_number);
  catch_error_number([this] { registration_.register_writer(); });
  catch_error_number([this] {
    registration_.update_record(file_index_, [&](WriterRecord& record) {
      record.flags |= WriterRecord::kHasFailed;
      add_current_time(record);
    });
    registration_.sync_records();
  });
}

void FileSeries::run_checked(const std::function<void()>& action) {
  if (const int error_number = catch_error_number(action); error_number != 0) {
    if (first_error_number_ == 0) {
      record_failure(error_number);
    }
    check_error_number(error_number);
  }
}

void FileSeries::run_write(const std::function<void()>& action) {
  run_checked([&] {
    const std::scoped_lock lock(write_mutex_);
    check_error_number(write_error_number_);
    write_error_number_ = catch_error_number(action);
    check_error_number(write_error_number_);
  });
}

std::size_t FileSeries::get_max_block_event_count() const {
  std::size_t event_count = stamp_format::kMaxBlockEventCount;
  while (options_.max_file_size != 0 && event_count > 1 &&
         sizeof(stamp_format::FileHeader) + stamp_format::get_max_block_size(event_count) +
                 sizeof(BlockHeader) >
             options_.max_file_size) {
    event_count /= 2;
  }
  return event_count;
}

bool FileSeries::has_space(std::size_t event_count) const {
  return options_.max_file_size == 0 ||
         encoder_->get_file_size() == sizeof(stamp_format::FileHeader) ||
         encoder_->get_file_size() + stamp_format::get_max_block_size(event_count) +
                 sizeof(BlockHeader) <=
             options_.max_file_size;
}

void FileSeries::append_block(const stamp_format::EncodedBlock& block, BlockKind kind) {
  encoder_->set_reference(reference_);
  encoder_->raise_progress(0, watermark_ns_);
  encoder_->append_block(block, kind);
  file_->write_bytes(encoder_->take_bytes());
}

void FileSeries::write_block(const stamp_format::EncodedBlock& block) {
  run_write([&] {
    // The first event without the file's clock identifier would clear it for the earlier ones too.
    const bool clears_clock_id = numbers_ && block.has_synchronized_event &&
                                 block.totals.clock_id == 0 && encoder_->get_totals().clock_id != 0;
    if (clears_clock_id || !has_space(block.totals.event_count)) {
      rotate_file();
    }
    if (encoder_->get_totals().event_count == 0) {
      first_event_time_ = std::chrono::steady_clock::now();
    }
    has_unsynced_blocks_ = true;
    const int error_number = catch_error_number([&] {
      file_->check_file();
      append_block(block);
    });
    record_block(block, error_number == 0 ? encoder_->get_file_size() : 0);
    check_error_number(error_number);
  });
}

void FileSeries::record_block(const stamp_format::EncodedBlock& block, std::uint64_t end_offset) {
  const stamp_format::FileTotals& totals = block.totals;
  registration_.update_record(file_index_, [&](WriterRecord& record) {
    record.flags &= ~WriterRecord::kHasExited;
    record.event_end_offset = std::max(record.event_end_offset, end_offset);
    if (totals.event_count > totals.counter_event_count) {
      const std::int64_t min_ns =
          clamp_time(__int128_t{block.min_time_ns} - totals.max_distance_ns);
      const std::int64_t max_ns =
          clamp_time(__int128_t{totals.max_time_ns} + totals.max_distance_ns);
      const std::int64_t watermark_ns =
          std::max({record.watermark_ns, watermark_ns_, next_watermark_ns_});
      record.min_time_ns = std::min(record.min_time_ns, min_ns);
      record.max_time_ns = std::max(record.max_time_ns, max_ns);
      record.max_lateness_ns =
          std::max(record.max_lateness_ns, clamp_time(__int128_t{watermark_ns} - min_ns));
    }
    if (totals.counter_event_count != 0) {
      record.flags |= WriterRecord::kHasUnknownTimes;
    }
    if (totals.refused_event_count != 0) {
      record.flags |= WriterRecord::kHasRefusedEvents;
      if (totals.event_count == 0) {
        add_current_time(record);
      }
    }
  });
}

void FileSeries::set_pending_refusal(bool is_pending) {
  run_write([&] {
    if (std::exchange(has_pending_refusal_, is_pending) != is_pending) {
      record_pending_refusal(is_pending);
    }
  });
}

void FileSeries::record_pending_refusal(bool is_pending) {
  has_unsynced_blocks_ = true;
  registration_.update_record(file_index_, [&](WriterRecord& record) {
    if (is_pending) {
      record.flags |= WriterRecord::kHasPendingRefusal;
    } else {
      record.flags &= ~WriterRecord::kHasPendingRefusal;
    }
  });
}

void FileSeries::record_exit() {
  run_write([this] {
    registration_.update_record(
        file_index_, [](WriterRecord& record) { record.flags |= WriterRecord::kHasExited; });
  });
}

void FileSeries::set_reference(const stamp_format::ReferencePoint& reference) {
  run_write([&] { reference_ = reference; });
}

void FileSeries::finish_file(BlockKind kind) {
  file_->check_file();
  append_block({}, kind);
  registration_.update_record(file_index_,
                              [kind](WriterRecord& record) { record.last_block_kind = kind; });
  const std::scoped_lock lock(finished_mutex_);
  finished_files_.push_back({std::move(file_), file_index_, encoder_->get_file_size()});
}

void FileSeries::rotate_file() {
  const std::shared_ptr<StampOutputFile> locked_file = file_;  // Until the next one is locked.
  finish_file(BlockKind::kEndOfFile);
  request_publication_();
  open_file();
  if (std::unique_lock lock(finished_mutex_); finished_files_.size() > kMaxUnpublishedFileCount) {
    lock.unlock();
    publish_finished_files();
  }
}

void FileSeries::rotate_by_age() {
  run_write([this] {
    const std::chrono::nanoseconds age = std::chrono::steady_clock::now() - first_event_time_;
    if (options_.max_file_age_ns != 0 && encoder_->get_totals().event_count != 0 &&
        std::cmp_greater_equal(age.count(), options_.max_file_age_ns)) {
      rotate_file();
    }
  });
}

void FileSeries::sync_file(StampOutputFile& file, std::uint64_t file_index, std::uint64_t size) {
  file.sync_file();
  registration_.update_record(file_index, [size](WriterRecord& record) {
    record.synced_size = std::max(record.synced_size, size);
  });
  registration_.sync_records();
}

void FileSeries::record_progress(std::int64_t watermark_ns) {
  check_error_number(first_error_number_);
  // The next call tries again, because the writer's events do not depend on the registration.
  bool is_new_registration = false;
  catch_error_number([&] { is_new_registration = registration_.register_writer(); });
  std::shared_ptr<StampOutputFile> synced_file;
  std::uint64_t synced_index = 0;
  std::uint64_t synced_size = 0;
  // A disk that is full only while the writer is idle must not fail the writer. The rest of a
  // progress block that could not be written precedes the next write.
  bool is_written = false;
  run_write([&] {
    file_->check_file();
    is_written =
        (options_.max_file_size == 0 || options_.max_file_size >= kMinFileSizeWithProgress) &&
        catch_error_number([this] { file_->write_bytes({}); }) == 0;
    next_watermark_ns_ = is_written ? watermark_ns : kNoTimeNs;
    if (is_written && std::exchange(has_unsynced_blocks_, false)) {
      synced_file = file_;
      synced_index = file_index_;
      synced_size = encoder_->get_file_size();
    }
  });
  if (!is_written) {
    return;
  }
  publish_finished_files();
  run_checked([&] {
    if (synced_file) {
      sync_file(*synced_file, synced_index, synced_size);
    } else if (is_new_registration) {
      registration_.sync_records();
    }
  });
  run_write([&] {
    if (first_error_number_ != 0) {
      return;
    }
    // A file's watermark never decreases, but the next file need not repeat a wrong one.
    if (watermark_ns != kNoTimeNs && watermark_ns + kMaxWatermarkLeadNs < watermark_ns_) {
      watermark_ns_ = watermark_ns;
    }
    if (synced_file || watermark_ns > watermark_ns_) {
      if (!has_space(0)) {
        rotate_file();
      }
      watermark_ns_ = std::max(watermark_ns_, watermark_ns);
      encoder_->raise_progress(synced_file == file_ ? synced_size : 0, watermark_ns_);
      catch_error_number([this] {
        registration_.update_record(file_index_, [this](WriterRecord& record) {
          record.watermark_ns = std::max(record.watermark_ns, watermark_ns_);
        });
        append_block({});
      });
    }
  });
}

void FileSeries::publish_file(const FinishedFile& finished) {
  catch_error_number([this] { registration_.register_writer(); });
  sync_file(*finished.file, finished.file_index, finished.size);
  finished.file->check_file();
  finished.file->publish_file();
  // This file's record stays, because it is the last one if the next file cannot be created.
  registration_.release_records(finished.file_index);
}

void FileSeries::publish_finished_files() {
  const std::scoped_lock publication_lock(publication_mutex_);
  // Files that are finished meanwhile must not keep the caller here.
  for (std::size_t count = 0; count <= kMaxUnpublishedFileCount; ++count) {
    check_error_number(publication_error_number_);
    std::unique_lock lock(finished_mutex_);
    if (finished_files_.empty()) {
      return;
    }
    const FinishedFile finished = std::move(finished_files_.front());
    finished_files_.pop_front();
    lock.unlock();
    publication_error_number_ =
        catch_error_number([&] { run_checked([&] { publish_file(finished); }); });
  }
  check_error_number(publication_error_number_);
}

void FileSeries::finish_series() {
  publish_finished_files();
  check_error_number(first_error_number_);
  run_write([this] {
    // A reader of the growing file can then use every event as soon as it sees the last block.
    file_->write_bytes({});
    file_->check_file();
    sync_file(*file_, file_index_, encoder_->get_file_size());
    encoder_->raise_progress(encoder_->get_file_size(), watermark_ns_);
    finish_file(BlockKind::kEndOfSeries);
  });
  publish_finished_files();
}

}  // namespace curlew
