#include "stamp_writer/output_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <utility>

#include "stamp_format/file_name.h"
#include "stamp_writer/errno_check.h"
#include "stamp_writer/signal_safe_wait.h"

namespace curlew {
namespace {

NumberedFile create_single_file(const WriterDirectory& directory) {
  NumberedFile file{directory.get_writer_name()};
  file.descriptor = directory.open_file(file.name, O_WRONLY | O_CREAT | O_EXCL);
  check_call(!file.descriptor.is_empty());
  return file;
}

bool has_links(const OwnedDescriptor& file) {
  struct stat status {};
  return ::fstat(file.get_number(), &status) == 0 && status.st_nlink != 0;
}

}  // namespace

StampOutputFile::StampOutputFile(const WriterDirectory& directory, FileNumberAllocator* numbers)
    : directory_(directory),
      file_(numbers != nullptr ? numbers->create_file() : create_single_file(directory)),
      lock_(directory, file_.name, file_.descriptor),
      has_link_count_(has_links(file_.descriptor)) {}

void StampOutputFile::write_bytes(const std::vector<std::byte>& bytes) {
  unwritten_bytes_.insert(unwritten_bytes_.end(), bytes.begin(), bytes.end());
  const BlockingCallScope blocking_call;
  while (!unwritten_bytes_.empty()) {
    const ssize_t size = TEMP_FAILURE_RETRY(
        ::write(file_.descriptor.get_number(), unwritten_bytes_.data(), unwritten_bytes_.size()));
    check_call(size >= 0);
    written_size_ += static_cast<std::uint64_t>(size);
    unwritten_bytes_.erase(unwritten_bytes_.begin(), unwritten_bytes_.begin() + size);
  }
}

void StampOutputFile::check_file() const {
  const BlockingCallScope blocking_call;
  struct stat status {};
  check_call(::fstat(file_.descriptor.get_number(), &status) == 0);
  if ((has_link_count_ && status.st_nlink == 0) ||
      std::cmp_not_equal(status.st_size, written_size_)) {
    check_error_number(ESTALE);
  }
}

void StampOutputFile::sync_file() {
  const std::scoped_lock lock(sync_mutex_);
  check_error_number(sync_error_number_);
  sync_error_number_ = catch_error_number([this] {
    const BlockingCallScope blocking_call;
    check_call(::fsync(file_.descriptor.get_number()) == 0);
    if (!std::exchange(is_name_synced_, true)) {
      check_call(file_.number_descriptor.is_empty() ||
                 ::fsync(file_.number_descriptor.get_number()) == 0);
      file_.number_descriptor.close_descriptor();
      directory_.sync_names();
    }
  });
  check_error_number(sync_error_number_);
}

void StampOutputFile::publish_file() const {
  // A file that the user has moved keeps its new name.
  if (file_.file_number == stamp_format::FileHeader::kNoFileNumber ||
      !directory_.is_name_of_file(file_.name, file_.descriptor)) {
    return;
  }
  const int error_number = catch_error_number([this] {
    directory_.rename_file(file_.name,
                           format_rotated_path({directory_.get_writer_name(), file_.file_number}));
  });
  check_error_number(error_number == ENOENT ? 0 : error_number);
  directory_.sync_names();
}

}  // namespace curlew
