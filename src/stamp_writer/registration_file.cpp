#include "stamp_writer/registration_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <utility>

#include "stamp_writer/errno_check.h"
#include "stamp_writer/signal_safe_wait.h"
#include "stamp_writer/writer_registration.h"

namespace curlew {

using stamp_format::WriterRecord;

namespace {

void write_at_offset(const OwnedDescriptor& file, std::span<const std::byte> bytes, off_t offset) {
  const BlockingCallScope blocking_call;
  errno = EIO;  // For a short write.
  check_call(TEMP_FAILURE_RETRY(::pwrite(file.get_number(), bytes.data(), bytes.size(), offset)) ==
             std::ssize(bytes));
}

/// Stops at a read error.
void copy_contents(const OwnedDescriptor& source, const OwnedDescriptor& destination) {
  std::array<std::byte, 64 * sizeof(WriterRecord)> buffer{};
  for (off_t offset = 0;;) {
    const ssize_t size = ::pread(source.get_number(), buffer.data(), buffer.size(), offset);
    if (size <= 0) {
      return;
    }
    write_at_offset(destination, std::span(buffer).first(size), offset);
    offset += size;
  }
}

void sync_data(const OwnedDescriptor& file) {
  const BlockingCallScope blocking_call;
  check_call(::fdatasync(file.get_number()) == 0);
}

bool is_unlinked(const OwnedDescriptor& file) {
  struct stat status {};
  return ::fstat(file.get_number(), &status) == 0 && status.st_nlink == 0;
}

}  // namespace

struct RegistrationFile::LockedFile {
  OwnedDescriptor descriptor;
  std::optional<LivenessLock> lock;
};

RegistrationFile::RegistrationFile(const WriterDirectory& directory, std::uint64_t writer_id)
    : directory_(directory), writer_id_(writer_id), name_(format_registration_name(writer_id)) {}

bool RegistrationFile::register_writer() {
  if (!is_published_name(directory_.get_writer_name())) {
    return false;
  }
  // The writer's events do not depend on a directory that it does not write to.
  bool is_registered_elsewhere = false;
  catch_error_number([&] {
    if (const std::optional<WriterDirectory> replacement = directory_.open_replacement()) {
      std::unique_lock lock(mutex_);
      is_registered_elsewhere = create_file(*replacement, /*needs_index=*/true) != nullptr;
      lock.unlock();
      if (is_registered_elsewhere) {
        replacement->sync_names();
      }
    }
  });
  const std::scoped_lock lock(mutex_);
  const auto file = create_file(directory_, /*needs_index=*/own_file_ == nullptr);
  if (file) {
    own_file_ = file;
    is_name_synced_ = false;
  }
  return file || is_registered_elsewhere;
}

std::shared_ptr<RegistrationFile::LockedFile> RegistrationFile::create_file(
    const WriterDirectory& directory, bool needs_index) {
  const auto has_name = [&](const auto& file) {
    return directory.is_name_of_file(name_, file->descriptor);
  };
  if (std::ranges::any_of(files_, has_name) ||
      (needs_index && !directory.find_name(kIndexDirectoryName))) {
    return nullptr;
  }
  directory.remove_name(name_);  // It can only be an outdated copy.
  auto file = std::make_shared<LockedFile>();
  file->descriptor = directory.open_file(name_, O_RDWR | O_CREAT | O_EXCL);
  check_call(!file->descriptor.is_empty());
  try {
    // The size survives a power loss with the name, unlike the bytes. An empty registration would
    // be that of a writer without records.
    check_call(::ftruncate(file->descriptor.get_number(), sizeof(WriterRecord)) == 0);
    ::fchmod(file->descriptor.get_number(), S_IRUSR | S_IWUSR | S_IRGRP | S_IROTH);
    file->lock.emplace(directory, name_, file->descriptor,
                       get_registration_lock_length(writer_id_));
    if (!files_.empty()) {
      copy_contents(files_.back()->descriptor, file->descriptor);
    }
    for (const auto& [file_index, record] : records_) {
      write_record(*file, file_index);
    }
  } catch (const std::system_error&) {
    directory.remove_name(name_);
    throw;
  }
  std::erase_if(files_, [&](const auto& other) {
    return (other != own_file_ || &directory == &directory_) && is_unlinked(other->descriptor);
  });
  return files_.emplace_back(std::move(file));
}

void RegistrationFile::write_record(const LockedFile& file, std::uint64_t file_index) const {
  const WriterRecord record = seal_writer_record(records_.at(file_index), writer_id_, file_index);
  // A write in place, within one sector, leaves the old or the new record after a power loss.
  write_at_offset(file.descriptor, std::as_bytes(std::span(&record, 1)),
                  static_cast<off_t>(file_index * sizeof record));
}

void RegistrationFile::write_all_files(std::uint64_t file_index) const {
  for (const std::shared_ptr<LockedFile>& file : files_) {
    const int error_number = catch_error_number([&] { write_record(*file, file_index); });
    check_error_number(file == own_file_ ? error_number : 0);
  }
}

void RegistrationFile::add_record(std::uint64_t file_index, const WriterRecord& record) {
  const std::scoped_lock lock(mutex_);
  records_[file_index] = record;
  write_all_files(file_index);
}

void RegistrationFile::update_record(std::uint64_t file_index,
                                     const std::function<void(WriterRecord&)>& update) {
  const std::scoped_lock lock(mutex_);
  const auto entry = records_.find(file_index);
  if (entry == records_.end()) {
    return;
  }
  update(entry->second);
  write_all_files(file_index);
}

void RegistrationFile::release_records(std::uint64_t file_index) {
  const std::scoped_lock lock(mutex_);
  records_.erase(records_.begin(), records_.lower_bound(file_index));
}

void RegistrationFile::sync_records() {
  const std::scoped_lock sync_lock(sync_mutex_);
  std::unique_lock lock(mutex_);
  const std::vector<std::shared_ptr<LockedFile>> files = files_;
  const std::shared_ptr<LockedFile> own_file = own_file_;
  const bool is_name_synced = !own_file || std::exchange(is_name_synced_, true);
  lock.unlock();
  for (const std::shared_ptr<LockedFile>& file : files) {
    const int error_number = catch_error_number([&] { sync_data(file->descriptor); });
    check_error_number(file == own_file ? error_number : 0);
  }
  if (!is_name_synced) {
    directory_.sync_names();
  }
}

}  // namespace curlew
