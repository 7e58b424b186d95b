#include "stamp_writer/writer_directory.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstdio>

#include "stamp_format/file_name.h"
#include "stamp_writer/errno_check.h"
#include "stamp_writer/signal_safe_wait.h"
#include "stamp_writer/writer_registration.h"

namespace curlew {
namespace {

bool is_same_inode(const struct stat& left, const struct stat& right) {
  return left.st_dev == right.st_dev && left.st_ino == right.st_ino;
}

/// A program that closes all descriptors reuses the lowest numbers first. So it cannot reach a high
/// one between the check of a descriptor and its use.
OwnedDescriptor raise_number(OwnedDescriptor descriptor) {
  constexpr rlim_t kMaxNumberLimit = 1024;
  rlimit limit{};
  if (descriptor.is_empty() || ::getrlimit(RLIMIT_NOFILE, &limit) != 0) {
    return descriptor;
  }
  const int number = descriptor.get_number();
  const auto min_number = static_cast<int>(std::min(limit.rlim_cur, kMaxNumberLimit) / 2);
  const int high_number = number < min_number ? ::fcntl(number, F_DUPFD_CLOEXEC, min_number) : -1;
  if (high_number < 0) {
    return descriptor;
  }
  descriptor.close_descriptor();  // Before the new owner replaces the tag that both share.
  return OwnedDescriptor(high_number);
}

}  // namespace

WriterDirectory::WriterDirectory(const std::filesystem::path& writer_path)
    : writer_name_(writer_path.filename()),
      descriptor_(OwnedDescriptor::open_path(get_writer_directory(writer_path), O_RDONLY)),
      is_readable_(!descriptor_.is_empty()) {
  if (!is_readable_) {
    check_call(errno == EACCES);
    descriptor_ = OwnedDescriptor::open_path(get_writer_directory(writer_path), O_PATH);
    check_call(!descriptor_.is_empty());
  }
  descriptor_ = raise_number(std::move(descriptor_));
  check_call(!descriptor_.is_empty());
  std::error_code error;
  absolute_path_ = std::filesystem::absolute(writer_path, error);
}

void WriterDirectory::expand_descriptor_table() {
  raise_number(OwnedDescriptor::open_path("/", O_PATH));
}

std::optional<WriterDirectory> WriterDirectory::open_replacement() const {
  struct stat own {};
  struct stat named {};
  if (absolute_path_.empty() || ::fstat(get_number(), &own) != 0 ||
      ::stat(get_writer_directory(absolute_path_).c_str(), &named) != 0 ||
      is_same_inode(own, named)) {
    return std::nullopt;
  }
  return WriterDirectory(absolute_path_);
}

OwnedDescriptor WriterDirectory::open_file(const std::string& name, int flags) const {
  const std::filesystem::path path = name;
  const BlockingCallScope blocking_call;
  return raise_number(OwnedDescriptor::open_at(get_number(), path, flags));
}

std::optional<struct stat> WriterDirectory::find_name(const std::string& name) const {
  struct stat status {};
  const BlockingCallScope blocking_call;
  if (::fstatat(get_number(), name.c_str(), &status, AT_SYMLINK_NOFOLLOW) == 0) {
    return status;
  }
  check_call(errno == ENOENT);
  return std::nullopt;
}

bool WriterDirectory::is_name_of_file(const std::string& name, const OwnedDescriptor& file) const {
  struct stat status {};
  check_call(::fstat(file.get_number(), &status) == 0);
  const std::optional<struct stat> named = find_name(name);
  return named && is_same_inode(*named, status);
}

void WriterDirectory::rename_file(const std::string& name, const std::string& new_name) const {
  const BlockingCallScope blocking_call;
  const int number = get_number();
  if (::renameat2(number, name.c_str(), number, new_name.c_str(), RENAME_NOREPLACE) != 0) {
    // NFS lacks the flag.
    check_call(errno == EINVAL || errno == ENOSYS);
    check_error_number(find_name(new_name) ? EEXIST : 0);
    check_call(::renameat(number, name.c_str(), number, new_name.c_str()) == 0);
  }
}

void WriterDirectory::remove_name(const std::string& name) const {
  ::unlinkat(get_number(), name.c_str(), 0);
}

void WriterDirectory::sync_names() const {
  const BlockingCallScope blocking_call;
  // Some file systems cannot sync a directory.
  check_call(!is_readable_ || ::fsync(get_number()) == 0 || errno == EINVAL);
}

/// An element of a list that only grows, and has no lock that fork() could leave held.
struct LivenessLock::DescriptorSlot {
  static inline std::atomic<DescriptorSlot*> head = nullptr;

  std::atomic<OwnedDescriptor*> descriptor = nullptr;
  DescriptorSlot* next = nullptr;

  static DescriptorSlot* claim_slot(OwnedDescriptor& owner) {
    for (DescriptorSlot* slot = head; slot != nullptr; slot = slot->next) {
      if (OwnedDescriptor* expected = nullptr;
          slot->descriptor.compare_exchange_strong(expected, &owner)) {
        return slot;
      }
    }
    auto* const slot = new DescriptorSlot{&owner, head};
    while (!head.compare_exchange_weak(slot->next, slot)) {
    }
    return slot;
  }
};

// A mapping keeps the lock's open file description alive. Unlike a descriptor, it can be excluded
// from fork(), so a child does not keep a dead writer's lock.
LivenessLock::LivenessLock(const WriterDirectory& directory, const std::string& name,
                           const OwnedDescriptor& file, std::int64_t length) {
  struct flock range {};
  range.l_type = F_WRLCK;
  range.l_start = kWriterLockOffset;
  range.l_len = length;
  descriptor_ = directory.open_file(name, O_RDWR | O_NOFOLLOW);
  mapping_address_ = ::mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE, descriptor_.get_number(), 0);
  if (mapping_address_ != MAP_FAILED) {
    ::madvise(mapping_address_, 1, MADV_DONTFORK);
    ::fcntl(descriptor_.get_number(), F_OFD_SETLK, &range);
  }
  descriptor_.close_descriptor();
  // On overlayfs a mapping keeps only the underlying file alive, so the lock has ended.
  if (struct flock holder = range;
      ::fcntl(file.get_number(), F_OFD_GETLK, &holder) == 0 && holder.l_type == F_UNLCK) {
    descriptor_ = directory.open_file(name, O_RDWR | O_NOFOLLOW);
    slot_ = DescriptorSlot::claim_slot(descriptor_);
    ::fcntl(descriptor_.get_number(), F_OFD_SETLK, &range);
  }
  // This succeeds only at the limit of open files.
  ::fcntl(file.get_number(), F_OFD_SETLK, &range);
}

LivenessLock::~LivenessLock() {
  if (slot_ != nullptr) {
    // A child that is forked from here on keeps its copy of the descriptor.
    struct flock all_bytes {};
    all_bytes.l_type = F_UNLCK;
    ::fcntl(descriptor_.get_number(), F_OFD_SETLK, &all_bytes);
    slot_->descriptor = nullptr;
  }
  if (mapping_address_ != MAP_FAILED) {
    ::munmap(mapping_address_, 1);
  }
}

void LivenessLock::close_inherited_locks() {
  for (DescriptorSlot* slot = DescriptorSlot::head; slot != nullptr; slot = slot->next) {
    if (OwnedDescriptor* const descriptor = slot->descriptor.exchange(nullptr)) {
      descriptor->close_descriptor();
    }
  }
}

}  // namespace curlew
