#include "client/stamp_file_sequence.h"

#include <fcntl.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cinttypes>
#include <cstdio>
#include <cstring>
#include <functional>
#include <limits>
#include <random>
#include <thread>
#include <tuple>
#include <utility>

#include "client/counter_source.h"
#include "client/errno_check.h"
#include "client/stamp_file_name.h"
#include "client/time_namespace.h"

namespace curlew {
namespace {

/// Returns a number above that of every known file of `writer_path`. The directory may lack read
/// permission.
std::uint64_t find_next_file_number(const std::filesystem::path& writer_path) {
  std::uint64_t file_number = read_next_file_number(writer_path);
  std::error_code error;
  for (std::filesystem::directory_iterator entry(get_writer_directory(writer_path), error), end;
       !error && entry != end; entry.increment(error)) {
    if (const auto name = parse_rotated_path(entry->path().filename());
        name && name->writer_path == writer_path.filename()) {
      file_number = std::max(file_number, name->file_number + 1);
    }
  }
  return file_number;
}

std::uint64_t draw_writer_id() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>(1, StampFileId::kMaxWriterId)(device);
}

StampFileMetadata describe_host() {
  StampFileMetadata metadata{.boot_id = read_kernel_boot_id().value_or(BootId{})};
  utsname names{};
  ::uname(&names);
  std::memcpy(metadata.host_name.data(), names.nodename,
              ::strnlen(names.nodename, metadata.host_name.size()));
  return metadata;
}

/// Keeps the writers of one path from choosing their next numbers at the same time. It locks a byte
/// of the directory, which does not conflict with flock(2). A directory takes only shared locks, so
/// each writer sets its lock, and backs off if it then finds another.
class NumberLock {
 public:
  /// Locks nothing if `directory_descriptor` is null or empty.
  NumberLock(const OwnedDescriptor* directory_descriptor, const std::filesystem::path& writer_path)
      : descriptor_(directory_descriptor),
        offset_(static_cast<off_t>(std::hash<std::string>{}(writer_path.filename()) >> 2)) {}
  NumberLock(const NumberLock&) = delete;
  NumberLock& operator=(const NumberLock&) = delete;
  ~NumberLock() { run_command(F_OFD_SETLK, F_UNLCK); }

  /// Returns false if another writer holds the lock for all of `timeout`.
  [[nodiscard]] bool try_acquire(std::chrono::seconds timeout) {
    const auto deadline = std::chrono::steady_clock::now() + timeout;
    while (run_command(F_OFD_SETLK, F_RDLCK) == F_RDLCK &&
           run_command(F_OFD_GETLK, F_WRLCK) != F_UNLCK) {
      run_command(F_OFD_SETLK, F_UNLCK);
      if (std::chrono::steady_clock::now() >= deadline) {
        return false;
      }
      std::this_thread::sleep_for(std::chrono::microseconds{100});
    }
    return true;
  }

 private:
  using LockType = decltype(flock::l_type);

  /// Returns the resulting lock type, or F_UNLCK on a failure.
  LockType run_command(int command, LockType type) {
    struct flock range {};
    range.l_type = type;
    range.l_start = offset_;
    range.l_len = 1;
    return descriptor_ != nullptr && ::fcntl(descriptor_->get_number(), command, &range) == 0
               ? range.l_type
               : LockType{F_UNLCK};
  }

  const OwnedDescriptor* descriptor_;
  off_t offset_;
};

OwnedDescriptor create_file(const std::filesystem::path& path) {
  return OwnedDescriptor::open_path(path, O_WRONLY | O_CREAT | O_EXCL);
}

StampFileMetadata mark_series_end(StampFileMetadata metadata) {
  metadata.host_name.back() = '\0';
  return metadata;
}

}  // namespace

StampFileSequence::StampFileSequence(const char* path, const curlew_stamp_file_options& options)
    : path_(path), options_(options), writer_id_(draw_writer_id()) {
  if (is_rotating()) {
    path_ = std::filesystem::absolute(path_);  // The working directory may change.
    next_file_number_ = find_next_file_number(path_);
    writer_id_ = inherit_writer_id(path_, writer_id_);
  }
}

StampFileSequence::~StampFileSequence() {
  close_descriptors();
  // Any other process with this writer needs the watch to resume the file.
  if (!arbiter_.has_forked() || arbiter_.leave_processes()) {
    const auto lock = arbiter_.lock_file_end();
    access_monitor_.remove_watch(arbiter_.get_watch_id());
  }
}

void StampFileSequence::check_descriptor() const {
  check_error_number(descriptor_.is_stale() ? EBADF : 0);
}

void StampFileSequence::close_descriptors() {
  private_descriptor_.close_copy();
  descriptor_.close_descriptor();
  directory_descriptor_.close_descriptor();
}

bool StampFileSequence::is_rotating() const {
  return options_.max_file_size != 0 || options_.max_file_age_ns != 0;
}

std::filesystem::path StampFileSequence::create_rotated_file() {
  while (true) {
    // During a restart, the old and the new process may write at the same time.
    const std::uint64_t file_number = std::max(next_file_number_, read_next_file_number(path_));
    next_file_number_ = file_number + 1;
    std::filesystem::path path = format_rotated_path({path_, file_number});
    descriptor_ = create_file(path);
    if (descriptor_.is_empty()) {
      check_call(errno == EEXIST);
      continue;
    }
    // A writer without the lock may have used the number meanwhile. It recorded a higher one before
    // its file could be finished and archived.
    if (read_next_file_number(path_) <= file_number) {
      return path;
    }
    ::unlink(path.c_str());
    descriptor_.close_descriptor();
  }
}

void StampFileSequence::open_file() {
  metadata_ = describe_host();
  if (is_rotating()) {
    if (metadata_.host_name[StampFileMetadata::kWriterIdIndex - 1] == '\0') {
      std::ignore = std::snprintf(&metadata_.host_name[StampFileMetadata::kWriterIdIndex],
                                  StampFileMetadata::kWriterIdSize + 1, "%09" PRIx64,
                                  writer_id_ & StampFileId::kMaxWriterId);
    }
    metadata_.host_name.back() = StampFileMetadata::kSeriesContinues;
  }
  // A directory without read permission cannot be synced.
  directory_descriptor_ = OwnedDescriptor::open_path(get_writer_directory(path_), O_RDONLY);
  check_call(!directory_descriptor_.is_empty() || errno == EACCES);
  check_error_number(pending_number_sync_.wait_for_result());
  NumberLock lock(is_rotating() ? &directory_descriptor_ : nullptr, path_);
  // A stopped writer can hold the lock for long, and must not delay every rotation.
  has_lock_timed_out_ = !lock.try_acquire(std::chrono::seconds{has_lock_timed_out_ ? 0 : 1});
  std::filesystem::path path = path_;
  if (is_rotating()) {
    path = create_rotated_file();
  } else {
    descriptor_ = create_file(path);
    check_call(!descriptor_.is_empty());
  }
  event_count_ = 0;
  disorder_ = {};
  creation_time_ = std::chrono::steady_clock::now();
  creation_offset_ns_ = options_.max_file_age_ns != 0 ? read_namespace_offset_ns() : std::nullopt;
  const struct {
    StampFileHeader header;
    StampFileMetadata metadata;
  } prefix{.metadata = metadata_};
  try {
    write_bytes(std::as_bytes(std::span(&prefix, 1)));
    if (is_rotating()) {
      const bool has_lock = !directory_descriptor_.is_empty() && !has_lock_timed_out_;
      if (OwnedDescriptor descriptor = record_next_file_number(path_, next_file_number_, has_lock);
          !descriptor.is_empty()) {
        pending_number_sync_.start_sync(std::move(descriptor));
      }
    }
  } catch (const std::system_error&) {
    ::unlink(path.c_str());
    throw;
  }
}

void StampFileSequence::prepare_write() {
  check_descriptor();
  claim_files();
  if (descriptor_.is_empty()) {
    open_file();
  }
}

std::uint64_t StampFileSequence::get_remaining_event_count() const {
  const std::uint64_t max_event_count =
      options_.max_file_size == 0
          ? std::numeric_limits<std::uint64_t>::max()
          : (options_.max_file_size - kMinFileSize) / sizeof(StampRecord) + 1;
  return max_event_count - (!descriptor_.is_empty() ? event_count_ : 0);
}

void StampFileSequence::write_records(std::span<const StampRecord> records, std::uint32_t page_id,
                                      std::uint64_t page_event_index) {
  while (!records.empty()) {
    prepare_write();
    const auto part = records.first(std::min(records.size(), get_remaining_event_count()));
    StampFileMetadata metadata = metadata_;
    metadata.page_id =
        page_event_index <= total_event_count_ - event_count_ ? metadata.mask_page_id(page_id) : 0;
    for (const StampRecord& record : part) {
      disorder_.add_time(record.time_ns);
      if (record.is_synchronized()) {
        metadata.max_distance_ns = std::max(
            {metadata.max_distance_ns, record.earliest_distance_ns, record.latest_distance_ns});
      }
    }
    metadata.max_disorder_ns = disorder_.get_max_disorder_ns();
    update_metadata(metadata);
    write_bytes(std::as_bytes(part));
    records = records.subspan(part.size());
    event_count_ += part.size();
    total_event_count_ += part.size();
    if (get_remaining_event_count() == 0 && !try_finish_file()) {
      throw std::system_error(EBUSY, std::generic_category());
    }
  }
}

void StampFileSequence::record_refused_events(std::uint64_t event_count) {
  if (event_count > 0) {
    prepare_write();
    StampFileMetadata metadata = metadata_;
    metadata.refused_event_count += event_count;
    metadata.page_id = metadata.mask_page_id(metadata_.mask_page_id(metadata_.page_id));
    update_metadata(metadata);
  }
}

void StampFileSequence::rotate_by_age() {
  if (options_.max_file_age_ns == 0 || event_count_ == 0) {
    return;
  }
  std::chrono::nanoseconds age = std::chrono::steady_clock::now() - creation_time_;
  // A child may be in another time namespace than the process that created the file.
  if (const auto offset_ns = read_namespace_offset_ns(); offset_ns && creation_offset_ns_) {
    age -= std::chrono::nanoseconds{*offset_ns - *creation_offset_ns_};
  }
  if (std::cmp_greater_equal(age.count(), options_.max_file_age_ns)) {
    try_finish_file();
  }
}

void StampFileSequence::finish_series() {
  if (descriptor_.is_empty() && !was_finish_denied_) {
    unmark_finished_file();
  } else if (!try_finish_file(/*ends_series=*/true)) {
    throw std::system_error(EBUSY, std::generic_category());
  }
  confirm_sync();
}

void StampFileSequence::confirm_sync() {
  wait_for_sync();
  check_error_number(arbiter_.await_shared_syncs());
}

off_t StampFileSequence::get_end_offset() const {
  return static_cast<off_t>(sizeof(StampFileHeader) + sizeof(StampFileMetadata) +
                            event_count_ * sizeof(StampRecord));
}

StampRecord StampFileSequence::make_end_record() const {
  const StampFileId file_id{.ordinal = next_file_number_ & StampFileId::kMaxOrdinal,
                            .writer_id = writer_id_ & StampFileId::kMaxWriterId};
  return {.time_ns = std::bit_cast<std::int64_t>(file_id),
          .earliest_distance_ns = StampRecord::kEnd,
          .latest_distance_ns = metadata_.get_checksum(),
          .event_id = event_count_};
}

void StampFileSequence::write_end_record() {
  const StampRecord end = make_end_record();
  write_bytes(std::as_bytes(std::span(&end, 1)));
}

bool StampFileSequence::try_finish_file(bool ends_series) {
  if (descriptor_.is_empty()) {
    return !was_finish_denied_;
  }
  check_descriptor();
  auto lock = arbiter_.lock_file_end();
  const ForkArbiter::Claim claim = arbiter_.claim_finish();
  if (claim == ForkArbiter::Claim::kDenied) {
    was_finish_denied_ = true;
    close_descriptors();
    return false;
  }
  if (claim == ForkArbiter::Claim::kGranted || seek_missing_end_record()) {
    if (ends_series && is_rotating()) {
      write_metadata(mark_series_end(metadata_));
    }
    renew_watch();
    write_end_record();
  } else if (ends_series && is_rotating()) {
    rewrite_finished_metadata(mark_series_end(metadata_));
  }
  lock.reset();
  start_file_sync();  // Another process that has finished the file may not have synced it.
  return true;
}

void StampFileSequence::start_file_sync() {
  if (!descriptor_.is_empty()) {
    check_error_number(pending_sync_.wait_for_result());
    check_error_number(private_descriptor_.close_copy());
    // The other processes would share an error of the sync itself.
    check_error_number(descriptor_.is_stale() || directory_descriptor_.is_stale() ? EBADF : 0);
    // fsync(2) can take seconds, during which new events must still reach the next file.
    pending_sync_.start_sync(std::move(descriptor_), std::move(directory_descriptor_));
  }
}

/// The last file was finished by rotation. If it has been moved or cannot be written, its mark
/// stays, and the merge warns that a later file may be missing.
void StampFileSequence::unmark_finished_file() {
  const auto lock = arbiter_.lock_file_end();
  if (arbiter_.claim_finish() != ForkArbiter::Claim::kDenied) {
    rewrite_finished_metadata(mark_series_end(metadata_));
  }
}

void StampFileSequence::rewrite_finished_metadata(const StampFileMetadata& metadata) {
  auto descriptor = OwnedDescriptor::open_path(format_rotated_path({path_, next_file_number_ - 1}),
                                               O_RDWR | O_NOFOLLOW);
  if (descriptor.is_empty()) {
    return;
  }
  StampRecord end;
  StampFileMetadata stored;
  if (::pread(descriptor.get_number(), &end, sizeof end, get_end_offset()) == sizeof end &&
      end == make_end_record() &&
      ::pread(descriptor.get_number(), &stored, sizeof stored, sizeof(StampFileHeader)) ==
          sizeof stored &&
      stored != metadata) {
    std::ignore =
        ::pwrite(descriptor.get_number(), &metadata, sizeof metadata, sizeof(StampFileHeader));
    check_error_number(sync_and_close(std::move(descriptor)));
  }
}

void StampFileSequence::wait_for_sync() {
  // Both threads must have ended before fork(), also after a failure.
  const std::array error_numbers{pending_number_sync_.wait_for_result(),
                                 pending_sync_.wait_for_result()};
  std::ranges::for_each(error_numbers, check_error_number);
}

void StampFileSequence::write_bytes(std::span<const std::byte> bytes) {
  while (!bytes.empty()) {
    check_call(private_descriptor_.run_operation([&] {
      const ssize_t size =
          TEMP_FAILURE_RETRY(::write(descriptor_.get_number(), bytes.data(), bytes.size()));
      bytes = bytes.subspan(std::max<ssize_t>(size, 0));
      return size >= 0;
    }));
  }
  check_resumed_file();
}

void StampFileSequence::write_metadata(const StampFileMetadata& metadata) {
  check_call(private_descriptor_.run_operation([&] {
    errno = EIO;  // For a short write.
    return TEMP_FAILURE_RETRY(::pwrite(descriptor_.get_number(), &metadata, sizeof metadata,
                                       sizeof(StampFileHeader))) == sizeof metadata;
  }));
}

void StampFileSequence::update_metadata(const StampFileMetadata& metadata) {
  if (metadata != metadata_) {
    write_metadata(metadata);
    metadata_ = metadata;
  }
}

}  // namespace curlew
