#include "stamp_writer/registration_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <utility>

#include "stamp_writer/errno_check.h"
#include "stamp_writer/signal_safe_wait.h"
#include "stamp_writer/writer_registration.h"

namespace curlew {

using stamp_format::WriterRecord;

struct RegistrationFile::LockedFile {
  OwnedDescriptor descriptor;
  std::optional<LivenessLock> lock;
};

RegistrationFile::RegistrationFile(const WriterDirectory& directory, std::uint64_t writer_id)
    : directory_(directory), writer_id_(writer_id), name_(format_registration_name(writer_id)) {}

bool RegistrationFile::register_writer() {
  const std::scoped_lock lock(mutex_);
  if (!is_published_name(directory_.get_writer_name()) ||
      (file_ ? directory_.is_name_of_file(name_, file_->descriptor)
             : !directory_.find_name(kIndexDirectoryName))) {
    return false;
  }
  directory_.remove_name(name_);  // It can only be an outdated copy.
  const auto file = std::make_shared<LockedFile>();
  file->descriptor = directory_.open_file(name_, O_WRONLY | O_CREAT | O_EXCL);
  check_call(!file->descriptor.is_empty());
  try {
    // The size survives a power loss with the name, unlike the bytes. An empty registration would
    // be that of a writer without records.
    check_call(::ftruncate(file->descriptor.get_number(), sizeof(WriterRecord)) == 0);
    ::fchmod(file->descriptor.get_number(), S_IRUSR | S_IWUSR | S_IRGRP | S_IROTH);
    file->lock.emplace(directory_, name_, file->descriptor,
                       get_registration_lock_length(writer_id_));
    for (const auto& [file_index, record] : records_) {
      write_record(*file, file_index);
    }
  } catch (const std::system_error&) {
    directory_.remove_name(name_);
    throw;
  }
  file_ = file;
  is_name_synced_ = false;
  return true;
}

void RegistrationFile::write_record(const LockedFile& file, std::uint64_t file_index) const {
  const WriterRecord record = seal_writer_record(records_.at(file_index), writer_id_, file_index);
  // A write in place, within one sector, leaves the old or the new record after a power loss.
  const BlockingCallScope blocking_call;
  errno = EIO;  // For a short write.
  check_call(TEMP_FAILURE_RETRY(::pwrite(file.descriptor.get_number(), &record, sizeof record,
                                         static_cast<off_t>(file_index * sizeof record))) ==
             sizeof record);
}

void RegistrationFile::add_record(std::uint64_t file_index, const WriterRecord& record) {
  const std::scoped_lock lock(mutex_);
  records_[file_index] = record;
  if (file_) {
    write_record(*file_, file_index);
  }
}

void RegistrationFile::update_record(std::uint64_t file_index,
                                     const std::function<void(WriterRecord&)>& update) {
  const std::scoped_lock lock(mutex_);
  const auto entry = records_.find(file_index);
  if (entry == records_.end()) {
    return;
  }
  update(entry->second);
  if (file_) {
    write_record(*file_, file_index);
  }
}

void RegistrationFile::release_records(std::uint64_t file_index) {
  const std::scoped_lock lock(mutex_);
  records_.erase(records_.begin(), records_.lower_bound(file_index));
}

void RegistrationFile::sync_records() {
  const std::scoped_lock sync_lock(sync_mutex_);
  std::unique_lock lock(mutex_);
  if (!file_) {
    return;
  }
  const std::shared_ptr<LockedFile> file = file_;
  const bool is_name_synced = std::exchange(is_name_synced_, true);
  lock.unlock();
  const BlockingCallScope blocking_call;
  check_call(::fdatasync(file->descriptor.get_number()) == 0);
  if (!is_name_synced) {
    directory_.sync_names();
  }
}

}  // namespace curlew
