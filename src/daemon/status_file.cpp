#include "daemon/status_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>

#include "common/checksum.h"
#include "platform/machine.h"

namespace curlew {
namespace {

constexpr const char* kFileName = "status";
constexpr std::uint32_t kMagic = 0x5453'5743;  // "CWST"
constexpr std::size_t kSlotSize = 32768;
constexpr std::size_t kSlotCount = 2;
constexpr Duration kUnresponsiveAge = std::chrono::seconds{5};
static_assert(kUnresponsiveAge > 2 * kMaxStatusInterval);
// An attempt fails only if each of its two slot reads overlaps a write.
constexpr int kReadAttemptCount = 3;

struct SlotHeader {
  std::uint32_t magic = 0;
  std::uint32_t version = 0;
  std::uint32_t body_size = 0;
  std::uint32_t body_checksum = 0;
};
constexpr std::size_t kMaxBodySize = kSlotSize - sizeof(SlotHeader);

struct Slot {
  std::uint64_t generation = 0;
  DaemonStatus status;
};

Result<Slot> read_slot(const FileDescriptor& file, std::size_t slot_index) {
  const auto read_bytes = [&](void* output, std::size_t size, std::size_t offset) {
    const auto position = static_cast<off_t>(slot_index * kSlotSize + offset);
    return ::pread(file.get(), output, size, position) == static_cast<ssize_t>(size);
  };
  SlotHeader header;
  if (!read_bytes(&header, sizeof header, 0) || header.magic != kMagic) {
    return make_failure("not a status file");
  }
  if (header.version < kOldestStatusVersion || header.version > kStatusVersion) {
    return make_failure(
        "expected format version {} to {}, got {}; run a curlewd and a curlewctl of one release",
        kOldestStatusVersion, kStatusVersion, header.version);
  }
  Bytes body(std::min<std::size_t>(header.body_size, kMaxBodySize));
  if (!read_bytes(body.data(), body.size(), sizeof header) ||
      compute_crc32(body) != header.body_checksum) {
    return make_failure("checksum mismatch");
  }
  ByteReader reader(body);
  const auto generation = reader.read_number<std::uint64_t>();
  std::optional<DaemonStatus> status = decode_status(reader, header.version);
  if (!status) {
    return make_failure("malformed payload");
  }
  return Slot{generation, std::move(*status)};
}

Result<Slot> read_newest_slot(const FileDescriptor& file) {
  for (int attempt = 1;; ++attempt) {
    Result<Slot> first = read_slot(file, 0);
    Result<Slot> second = read_slot(file, 1);
    if (second && (!first || second->generation > first->generation)) {
      return second;
    }
    if (first || attempt == kReadAttemptCount) {
      return first;
    }
  }
}

}  // namespace

Result<DaemonReport> read_daemon_status(const std::filesystem::path& runtime_directory) {
  const std::filesystem::path path = runtime_directory / kFileName;
  const Result<FileDescriptor> file = open_file(path, O_RDONLY | O_NONBLOCK);
  if (!file && errno == ENOENT) {
    return DaemonReport{};
  }
  CURLEW_RETURN_IF_ERROR(file);
  struct flock lock = {.l_type = F_RDLCK, .l_whence = SEEK_SET};
  if (::fcntl(file->get(), F_OFD_GETLK, &lock) != 0) {
    return make_errno_failure("cannot test the lock of {}", path.string());
  }
  const Duration now = read_host_monotonic_clock();
  Result<Slot> slot = read_newest_slot(*file);
  if (!slot) {
    return make_failure("{}: {}", path.string(), slot.error().message);
  }
  DaemonReport report{.liveness = Liveness::kStopped, .status = std::move(slot->status)};
  if (lock.l_type != F_UNLCK) {
    const bool is_fresh = report.status.update_time >= now - kUnresponsiveAge;
    report.liveness = is_fresh ? Liveness::kRunning : Liveness::kUnresponsive;
    report.local_process_id = std::max(lock.l_pid, 0);
  }
  return report;
}

bool StatusWriter::has_file(const std::filesystem::path& runtime_directory) const {
  return is_descriptor_at_path(file_, runtime_directory / kFileName);
}

Result<> StatusWriter::create_file(const std::filesystem::path& runtime_directory,
                                   const DaemonStatus& initial_status) {
  const std::filesystem::path path = runtime_directory / kFileName;
  const std::filesystem::path new_path = path.string() + ".new";
  // The file is private until it is locked, so that no reader can take a conflicting lock.
  const auto allocate_file = [&]() -> Result<> {
    CURLEW_ASSIGN_OR_RETURN(file_, recreate_file(new_path, kPrivateFileMode));
    CURLEW_ASSIGN_OR_RETURN(mapping_,
                            MappedFile::allocate_and_map(file_, kSlotCount * kSlotSize, new_path));
    return {};
  };
  if (!allocate_file()) {
    // The file of an earlier daemon is outdated, and a full file system needs its space.
    ::unlink(path.c_str());
    CURLEW_RETURN_IF_ERROR(allocate_file());
  }
  write_status(initial_status);
  const struct flock lock = {.l_type = F_WRLCK, .l_whence = SEEK_SET};
  if (::fcntl(file_.get(), F_SETLK, &lock) != 0 || ::fchmod(file_.get(), kPublicFileMode) != 0 ||
      std::rename(new_path.c_str(), path.c_str()) != 0) {
    return make_errno_failure("cannot create {}", path.string());
  }
  return {};
}

void StatusWriter::write_status(const DaemonStatus& status) {
  if (mapping_.get_writable_bytes().empty()) {
    return;
  }
  body_.clear();
  ByteWriter writer(body_);
  writer.write_number(generation_);
  encode_status(status, writer);
  body_.resize(std::min(body_.size(), kMaxBodySize));

  const SlotHeader header{kMagic, kStatusVersion, static_cast<std::uint32_t>(body_.size()),
                          compute_crc32(body_)};
  std::uint8_t* const slot = &mapping_.get_writable_bytes()[generation_++ % kSlotCount * kSlotSize];
  std::memcpy(slot, &header, sizeof header);
  std::ranges::copy(body_, slot + sizeof header);
}

}  // namespace curlew
