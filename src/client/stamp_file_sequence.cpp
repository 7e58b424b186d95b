#include "client/stamp_file_sequence.h"

#include <fcntl.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <limits>
#include <random>
#include <utility>

#include "client/counter_source.h"
#include "client/stamp_file_name.h"
#include "curlew/reading.h"

namespace curlew {
namespace {

void check_call(bool has_succeeded) {
  if (!has_succeeded) {
    throw std::system_error(errno, std::generic_category());
  }
}

/// Returns a number above that of every known file of `writer_path`. The file system may lack
/// extended attributes, and the directory read permission.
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

void sync_and_close(int file_descriptor, int directory_descriptor) {
  int error_number = 0;
  for (const int descriptor : {file_descriptor, directory_descriptor}) {
    for (const auto call : {::fsync, ::close}) {
      if (descriptor >= 0 && call(descriptor) != 0 && error_number == 0) {
        error_number = errno;
      }
    }
  }
  errno = error_number;
  check_call(error_number == 0);
}

}  // namespace

StampFileSequence::StampFileSequence(const char* path, const curlew_stamp_file_options& options)
    : path_(path), options_(options), writer_id_(draw_writer_id()) {
  if (is_rotating()) {
    path_ = std::filesystem::absolute(path_);  // The working directory may change.
    next_file_number_ = find_next_file_number(path_);
  }
}

StampFileSequence::~StampFileSequence() { close_descriptors(); }

void StampFileSequence::close_descriptors() {
  for (int* const descriptor : {&descriptor_, &directory_descriptor_}) {
    if (*descriptor >= 0) {
      ::close(std::exchange(*descriptor, -1));
    }
  }
}

bool StampFileSequence::is_rotating() const {
  return options_.max_file_size != 0 || options_.max_file_age_ns != 0;
}

void StampFileSequence::open_file() {
  metadata_ = describe_host();
  // A directory without read permission cannot be synced.
  directory_descriptor_ = ::open(get_writer_directory(path_).c_str(), O_RDONLY | O_CLOEXEC);
  check_call(directory_descriptor_ >= 0 || errno == EACCES);
  std::filesystem::path path;
  do {
    path = is_rotating() ? format_rotated_path({path_, next_file_number_++}) : path_;
    descriptor_ = ::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666);
  } while (descriptor_ < 0 && errno == EEXIST && is_rotating());
  check_call(descriptor_ >= 0);
  event_count_ = 0;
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
  if (is_rotating()) {
    record_next_file_number(path_, next_file_number_);
  }
}

void StampFileSequence::prepare_write() {
  ForkArbiter::Claim claim = arbiter_.claim_write();
  if (claim == ForkArbiter::Claim::kFileFinished && is_rotating()) {
    close_descriptors();
    claim = arbiter_.claim_write();
  }
  errno = EBUSY;
  check_call(claim == ForkArbiter::Claim::kGranted);
  if (descriptor_ < 0) {
    open_file();
  }
}

void StampFileSequence::write_records(std::span<const StampRecord> records, std::uint32_t page_id) {
  const std::uint64_t max_event_count =
      options_.max_file_size == 0
          ? std::numeric_limits<std::uint64_t>::max()
          : (options_.max_file_size - kMinFileSize) / sizeof(StampRecord) + 1;
  while (!records.empty()) {
    prepare_write();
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
    prepare_write();
    StampFileMetadata metadata = metadata_;
    metadata.refused_event_count += event_count;
    update_metadata(metadata);
  }
}

void StampFileSequence::rotate_by_age() {
  const std::chrono::nanoseconds age = std::chrono::steady_clock::now() - creation_time_;
  if (options_.max_file_age_ns != 0 && event_count_ > 0 &&
      std::cmp_greater_equal(age.count(), options_.max_file_age_ns)) {
    try_finish_file();
  }
}

void StampFileSequence::finish_file() {
  if (!try_finish_file()) {
    throw std::system_error(EBUSY, std::generic_category());
  }
}

bool StampFileSequence::try_finish_file() {
  if (descriptor_ < 0) {
    return true;
  }
  if (const ForkArbiter::Claim claim = arbiter_.claim_finish();
      claim != ForkArbiter::Claim::kGranted) {
    close_descriptors();
    return claim == ForkArbiter::Claim::kFileFinished;
  }
  const StampFileId file_id{.ordinal = next_file_number_ & StampFileId::kMaxOrdinal,
                            .writer_id = writer_id_ & StampFileId::kMaxWriterId};
  const StampRecord end{.time_ns = std::bit_cast<std::int64_t>(file_id),
                        .earliest_distance_ns = StampRecord::kEnd,
                        .latest_distance_ns = metadata_.page_id,
                        .event_id = event_count_};
  write_bytes(std::as_bytes(std::span(&end, 1)));
  wait_for_sync();
  // fsync(2) can take seconds, during which new events must still reach the next file.
  pending_sync_ = std::async(sync_and_close, descriptor_, directory_descriptor_);
  descriptor_ = directory_descriptor_ = -1;
  return true;
}

void StampFileSequence::wait_for_sync() {
  if (pending_sync_.valid()) {
    pending_sync_.get();
  }
}

void StampFileSequence::write_bytes(std::span<const std::byte> bytes) {
  while (!bytes.empty()) {
    const ssize_t byte_count = TEMP_FAILURE_RETRY(::write(descriptor_, bytes.data(), bytes.size()));
    check_call(byte_count >= 0);
    bytes = bytes.subspan(byte_count);
  }
}

void StampFileSequence::update_metadata(const StampFileMetadata& metadata) {
  if (metadata != metadata_) {
    errno = EIO;  // For a short write.
    check_call(TEMP_FAILURE_RETRY(::pwrite(descriptor_, &metadata, sizeof metadata,
                                           sizeof(StampFileHeader))) == sizeof metadata);
    metadata_ = metadata;
  }
}

}  // namespace curlew
