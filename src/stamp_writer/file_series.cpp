#include "stamp_writer/file_series.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/utsname.h>

#include <algorithm>
#include <cstring>
#include <random>
#include <utility>

#include "client/counter_source.h"
#include "stamp_writer/errno_check.h"
#include "stamp_writer/writer_registration.h"

namespace curlew {
namespace {

using stamp_format::BlockHeader;
using stamp_format::BlockKind;

/// An idle writer would fill a smaller file with progress blocks within minutes.
constexpr std::uint64_t kMinFileSizeWithProgress = 64 * std::uint64_t{1024};

/// Limits the descriptors that a stalled sync keeps open.
constexpr std::size_t kMaxUnpublishedFileCount = 8;

std::uint64_t draw_writer_id() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>(1)(device);
}

/// A directory keeps its inode and birth time across reboots and renames, and a copy has others.
std::uint64_t compute_series_id(const std::filesystem::path& writer_path) {
  struct statx status {};
  ::statx(AT_FDCWD, get_writer_directory(writer_path).c_str(), 0, STATX_INO | STATX_BTIME, &status);
  const bool has_birth_time = (status.stx_mask & STATX_BTIME) != 0;
  const std::array<std::uint64_t, 3> directory{
      status.stx_ino, has_birth_time ? status.stx_btime.tv_nsec : status.stx_dev_minor,
      has_birth_time ? static_cast<std::uint64_t>(status.stx_btime.tv_sec) : status.stx_dev_major};
  const std::string name = writer_path.filename();
  return std::uint64_t{stamp_format::compute_checksum(std::as_bytes(std::span(directory)))} << 32 |
         stamp_format::compute_checksum(std::as_bytes(std::span(name)));
}

}  // namespace

FileSeries::FileSeries(const char* path, const curlew_stamp_file_options& options,
                       std::function<void()> request_publication)
    : options_(options),
      request_publication_(std::move(request_publication)),
      path_(path),
      next_header_{.writer_id = draw_writer_id(),
                   .boot_id = read_kernel_boot_id().value_or(BootId{})} {
  if (options.max_file_size != 0 || options.max_file_age_ns != 0) {
    path_ = std::filesystem::absolute(path_);  // The working directory may change.
    numbers_.emplace(path_);
    next_header_.series_id = compute_series_id(path_);
  }
  open_file();
}

void FileSeries::open_file() {
  auto file = std::make_shared<StampOutputFile>(path_, numbers_ ? &*numbers_ : nullptr);
  stamp_format::FileHeader header = next_header_;
  header.file_number = file->get_file_number();
  utsname names{};
  ::uname(&names);
  std::memcpy(header.host_name.data(), names.nodename,
              ::strnlen(names.nodename, header.host_name.size()));
  encoder_.emplace(header);
  try {
    file->write_bytes(encoder_->take_bytes());
    if (header.file_index == 0) {
      file->register_writer(header.writer_id);
    }
  } catch (const std::system_error&) {
    file->remove_file();
    throw;
  }
  file_ = std::move(file);
  ++next_header_.file_index;
  has_unsynced_blocks_ = true;
}

void FileSeries::run_write(const std::function<void()>& action) {
  const std::scoped_lock lock(write_mutex_);
  check_error_number(write_error_number_);
  write_error_number_ = catch_error_number(action);
  check_error_number(write_error_number_);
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
    if (!has_space(block.totals.event_count)) {
      rotate_file();
    }
    if (encoder_->get_totals().event_count == 0) {
      first_event_time_ = std::chrono::steady_clock::now();
    }
    has_unsynced_blocks_ = true;
    append_block(block);
  });
}

void FileSeries::set_reference(const stamp_format::ReferencePoint& reference) {
  run_write([&] { reference_ = reference; });
}

void FileSeries::finish_file(BlockKind kind) {
  append_block({}, kind);
  const std::scoped_lock lock(finished_mutex_);
  finished_files_.push_back(std::move(file_));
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

void FileSeries::record_progress(std::int64_t watermark_ns) {
  if (options_.max_file_size != 0 && options_.max_file_size < kMinFileSizeWithProgress) {
    return;
  }
  std::shared_ptr<StampOutputFile> synced_file;
  std::uint64_t synced_size = 0;
  // A disk that is full only while the writer is idle must not fail the writer. The rest of a
  // progress block that could not be written precedes the next write.
  bool is_written = false;
  run_write([&] {
    is_written = catch_error_number([this] { file_->write_bytes({}); }) == 0;
    if (is_written && std::exchange(has_unsynced_blocks_, false)) {
      synced_file = file_;
      synced_size = encoder_->get_file_size();
    }
  });
  if (!is_written) {
    return;
  }
  publish_finished_files();
  if (synced_file) {
    synced_file->sync_file();
  }
  run_write([&] {
    // A file's watermark never decreases, but the next file need not repeat a wrong one.
    if (watermark_ns != stamp_format::kNoTimeNs &&
        watermark_ns + kMaxWatermarkLeadNs < watermark_ns_) {
      watermark_ns_ = watermark_ns;
    }
    if (synced_file || watermark_ns > watermark_ns_) {
      if (!has_space(0)) {
        rotate_file();
      }
      watermark_ns_ = std::max(watermark_ns_, watermark_ns);
      encoder_->raise_progress(synced_file == file_ ? synced_size : 0, watermark_ns_);
      catch_error_number([this] { append_block({}); });
    }
  });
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
    const std::shared_ptr<StampOutputFile> file = std::move(finished_files_.front());
    finished_files_.pop_front();
    lock.unlock();
    publication_error_number_ = catch_error_number([&] { file->publish_file(); });
  }
  check_error_number(publication_error_number_);
}

void FileSeries::finish_series() {
  publish_finished_files();
  run_write([this] {
    // A reader of the growing file can then use every event as soon as it sees the last block.
    file_->write_bytes({});
    file_->sync_file();
    encoder_->raise_progress(encoder_->get_file_size(), watermark_ns_);
    finish_file(BlockKind::kEndOfSeries);
  });
  publish_finished_files();
}

}  // namespace curlew
