#include "client/stamp_file_sequence.h"

#include <fcntl.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <limits>
#include <utility>

#include "client/counter_source.h"
#include "curlew/reading.h"

namespace curlew {
namespace {

constexpr std::size_t kFileNumberDigitCount = 8;

void check_call(bool has_succeeded) {
  if (!has_succeeded) {
    throw std::system_error(errno, std::generic_category());
  }
}

/// Returns "capture.00000007.stamps" for "capture.stamps" and 7.
std::filesystem::path insert_file_number(std::filesystem::path path, std::uint64_t file_number) {
  std::string digits = std::to_string(file_number);
  digits.insert(0, kFileNumberDigitCount - std::min(digits.size(), kFileNumberDigitCount), '0');
  return path.replace_extension(digits + path.extension().string());
}

StampFileMetadata describe_host() {
  StampFileMetadata metadata{.boot_id = read_kernel_boot_id().value_or(BootId{})};
  utsname names{};
  ::uname(&names);
  std::memcpy(metadata.host_name.data(), names.nodename,
              ::strnlen(names.nodename, metadata.host_name.size()));
  return metadata;
}

void sync_and_close(int descriptor) {
  const int error_number = ::fsync(descriptor) == 0 ? 0 : errno;
  check_call(::close(descriptor) == 0);
  errno = error_number;
  check_call(error_number == 0);
}

}  // namespace

StampFileSequence::StampFileSequence(const char* path, const curlew_stamp_file_options& options)
    : path_(path), options_(options) {
  if (is_rotating()) {
    path_ = std::filesystem::absolute(path_);  // The working directory may change.
  }
}

StampFileSequence::~StampFileSequence() {
  if (descriptor_ >= 0) {
    ::close(descriptor_);
  }
}

bool StampFileSequence::is_rotating() const {
  return options_.max_file_size != 0 || options_.max_file_age_ns != 0;
}

void StampFileSequence::open_file() {
  if (descriptor_ >= 0) {
    return;
  }
  metadata_ = describe_host();
  std::filesystem::path path;
  do {
    path = is_rotating() ? insert_file_number(path_, next_file_number_++) : path_;
    descriptor_ = ::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666);
  } while (descriptor_ < 0 && errno == EEXIST && is_rotating());
  check_call(descriptor_ >= 0);
  file_size_ = event_count_ = 0;
  max_time_ns_ = std::numeric_limits<std::int64_t>::min();
  creation_time_ = std::chrono::steady_clock::now();
  const struct {
    StampFileHeader header;
    StampFileMetadata metadata;
  } prefix{.metadata = metadata_};
  try {
    write_bytes(std::as_bytes(std::span(&prefix, 1)));
  } catch (const std::system_error&) {
    ::unlink(path.c_str());
    throw;
  }
}

void StampFileSequence::write_records(std::span<const StampRecord> records, std::uint32_t page_id) {
  const std::uint64_t max_event_count =
      options_.max_file_size == 0
          ? std::numeric_limits<std::uint64_t>::max()
          : (options_.max_file_size - kMinFileSize) / sizeof(StampRecord) + 1;
  while (!records.empty()) {
    open_file();
    const auto part = records.first(std::min(records.size(), max_event_count - event_count_));
    StampFileMetadata metadata = metadata_;
    metadata.page_id = page_id;
    for (const StampRecord& record : part) {
      max_time_ns_ = std::max(max_time_ns_, record.time_ns);
      metadata.max_disorder_ns =
          std::max(metadata.max_disorder_ns, get_distance_ns(record.time_ns, max_time_ns_));
      if (record.is_synchronized()) {
        metadata.max_distance_ns = std::max(
            {metadata.max_distance_ns, record.earliest_distance_ns, record.latest_distance_ns});
      }
    }
    update_metadata(metadata);
    write_bytes(std::as_bytes(part));
    records = records.subspan(part.size());
    event_count_ += part.size();
    if (event_count_ == max_event_count) {
      finish_file();
    }
  }
}

void StampFileSequence::record_refused_events(std::uint64_t event_count) {
  if (event_count > 0) {
    open_file();
    StampFileMetadata metadata = metadata_;
    metadata.refused_event_count += event_count;
    update_metadata(metadata);
  }
}

void StampFileSequence::rotate_by_age() {
  const std::chrono::nanoseconds age = std::chrono::steady_clock::now() - creation_time_;
  if (options_.max_file_age_ns != 0 && event_count_ > 0 &&
      std::cmp_greater_equal(age.count(), options_.max_file_age_ns)) {
    finish_file();
  }
}

void StampFileSequence::finish_file() {
  if (descriptor_ < 0) {
    return;
  }
  const StampRecord end{.earliest_distance_ns = StampRecord::kEnd,
                        .latest_distance_ns = metadata_.page_id,
                        .event_id = event_count_};
  write_bytes(std::as_bytes(std::span(&end, 1)));
  wait_for_sync();
  // fsync(2) can take seconds, during which new events must still reach the next file.
  pending_sync_ = std::async([file = descriptor_, directory = path_.parent_path() / "."] {
    sync_and_close(file);
    // A directory without read permission cannot be synced.
    if (const int descriptor = ::open(directory.c_str(), O_RDONLY | O_CLOEXEC); descriptor >= 0) {
      sync_and_close(descriptor);
    }
  });
  descriptor_ = -1;
}

void StampFileSequence::wait_for_sync() {
  if (pending_sync_.valid()) {
    pending_sync_.get();
  }
}

void StampFileSequence::write_bytes(std::span<const std::byte> bytes) {
  check_exclusive_use();
  while (!bytes.empty()) {
    const ssize_t byte_count = TEMP_FAILURE_RETRY(::write(descriptor_, bytes.data(), bytes.size()));
    check_call(byte_count >= 0);
    bytes = bytes.subspan(byte_count);
    file_size_ += byte_count;
  }
}

void StampFileSequence::update_metadata(const StampFileMetadata& metadata) {
  if (metadata != metadata_) {
    check_exclusive_use();
    errno = EIO;  // For a short write.
    check_call(TEMP_FAILURE_RETRY(::pwrite(descriptor_, &metadata, sizeof metadata,
                                           sizeof(StampFileHeader))) == sizeof metadata);
    metadata_ = metadata;
  }
}

void StampFileSequence::check_exclusive_use() const {
  // A parent and its forked child share the file offset.
  if (std::cmp_not_equal(::lseek(descriptor_, 0, SEEK_CUR), file_size_)) {
    throw std::system_error(EBUSY, std::generic_category());
  }
}

}  // namespace curlew
