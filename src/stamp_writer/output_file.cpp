#include "stamp_writer/output_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdio>
#include <utility>

#include "stamp_writer/errno_check.h"
#include "stamp_writer/writer_registration.h"

namespace curlew {

StampOutputFile::StampOutputFile(const std::filesystem::path& path, FileNumberAllocator* numbers)
    : path_(path), directory_(OwnedDescriptor::open_path(get_writer_directory(path), O_RDONLY)) {
  check_call(!directory_.is_empty() || errno == EACCES);
  if (numbers != nullptr) {
    NumberedFile file = numbers->create_file(directory_);
    path_ = format_rotated_path(file.name);
    rotated_name_ = std::move(file.name);
    descriptor_ = std::move(file.descriptor);
    number_descriptor_ = std::move(file.number_descriptor);
  } else {
    descriptor_ = OwnedDescriptor::open_path(path, O_WRONLY | O_CREAT | O_EXCL);
    check_call(!descriptor_.is_empty());
  }
  lock_file();
}

// A mapping keeps the lock's open file description alive. Unlike a descriptor, it can be excluded
// from fork(), so a child does not keep a dead writer's lock. Recording does not depend on the
// lock.
void StampOutputFile::lock_file() {
  struct flock range {};
  range.l_type = F_WRLCK;
  range.l_start = kWriterLockOffset;
  range.l_len = 1;
  OwnedDescriptor descriptor = OwnedDescriptor::open_path(path_, O_RDWR | O_NOFOLLOW);
  if (void* const address = ::mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE, descriptor.get_number(), 0);
      address != MAP_FAILED) {
    lock_mapping_.reset(address);
    ::madvise(address, 1, MADV_DONTFORK);
    ::fcntl(descriptor.get_number(), F_OFD_SETLK, &range);
  }
  descriptor.close_descriptor();
  // This fails if the mapping has the lock. There is no mapping at the limit of open files, and on
  // overlayfs it keeps only the underlying file alive, so the lock has ended with `descriptor`.
  ::fcntl(descriptor_.get_number(), F_OFD_SETLK, &range);
}

void StampOutputFile::register_writer(std::uint64_t writer_id) const {
  const std::filesystem::path directory = get_writer_directory(path_);
  if (is_published_name(path_.filename().native()) &&
      ::access((directory / kIndexDirectoryName).c_str(), F_OK) == 0) {
    const OwnedDescriptor registration = OwnedDescriptor::open_path(
        directory / format_registration_name(writer_id), O_WRONLY | O_CREAT | O_EXCL);
    check_call(!registration.is_empty());
  }
}

void StampOutputFile::Unmapper::operator()(void* address) const { ::munmap(address, 1); }

std::uint64_t StampOutputFile::get_file_number() const {
  return rotated_name_ ? rotated_name_->file_number : stamp_format::FileHeader::kNoFileNumber;
}

void StampOutputFile::write_bytes(const std::vector<std::byte>& bytes) {
  unwritten_bytes_.insert(unwritten_bytes_.end(), bytes.begin(), bytes.end());
  while (!unwritten_bytes_.empty()) {
    const ssize_t size = TEMP_FAILURE_RETRY(
        ::write(descriptor_.get_number(), unwritten_bytes_.data(), unwritten_bytes_.size()));
    check_call(size >= 0);
    unwritten_bytes_.erase(unwritten_bytes_.begin(), unwritten_bytes_.begin() + size);
  }
}

void StampOutputFile::sync_directory() const {
  // Some file systems cannot sync a directory.
  check_call(directory_.is_empty() || ::fsync(directory_.get_number()) == 0 || errno == EINVAL);
}

void StampOutputFile::sync_file() {
  const std::scoped_lock lock(sync_mutex_);
  check_error_number(sync_error_number_);
  sync_error_number_ = catch_error_number([this] {
    check_call(::fsync(descriptor_.get_number()) == 0);
    if (!std::exchange(is_name_synced_, true)) {
      check_call(number_descriptor_.is_empty() || ::fsync(number_descriptor_.get_number()) == 0);
      number_descriptor_.close_descriptor();
      sync_directory();
    }
  });
  check_error_number(sync_error_number_);
}

void StampOutputFile::publish_file() {
  sync_file();
  if (!rotated_name_) {
    return;
  }
  const std::filesystem::path final_path =
      format_rotated_path({rotated_name_->writer_path, rotated_name_->file_number});
  int result = ::renameat2(AT_FDCWD, path_.c_str(), AT_FDCWD, final_path.c_str(), RENAME_NOREPLACE);
  if (result != 0 && (errno == EINVAL || errno == ENOSYS)) {
    // NFS lacks the flag. The final name was unused when this writer took the number.
    result = ::rename(path_.c_str(), final_path.c_str());
  }
  // A file that the user has moved keeps its new name.
  check_call(result == 0 || errno == ENOENT);
  sync_directory();
}

void StampOutputFile::remove_file() const { ::unlink(path_.c_str()); }

}  // namespace curlew
