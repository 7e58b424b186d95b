// The part of StampFileSequence that resumes or finishes the files after fork().

#include <sys/stat.h>
#include <unistd.h>

#include <utility>

#include "client/errno_check.h"
#include "client/stamp_file_sequence.h"

namespace curlew {

void StampFileSequence::prepare_user_change() {
  struct stat status {};
  if (!is_rotating() && ::geteuid() == 0 && ::fstat(descriptor_.get_number(), &status) == 0 &&
      (status.st_mode & (S_IRGRP | S_IROTH)) != (S_IRGRP | S_IROTH)) {
    access_monitor_.open_instance();
    const auto lock = arbiter_.lock_file_end();
    renew_watch();
  }
}

void StampFileSequence::renew_watch() {
  if (const int watch_id = access_monitor_.watch_file(descriptor_.get_number()); watch_id >= 0) {
    arbiter_.set_watch_id(watch_id);
  }
}

void StampFileSequence::prepare_fork(bool is_idle_child) {
  arbiter_.track_processes(is_idle_child);
  if (!is_rotating()) {
    access_monitor_.open_instance();
  }
}

void StampFileSequence::claim_files() {
  const ForkArbiter::Claim claim = arbiter_.claim_write();
  if (claim == ForkArbiter::Claim::kFileFinished) {
    resume_finished_file();
  }
  errno = EBUSY;
  check_call(claim != ForkArbiter::Claim::kDenied);
  if (std::exchange(is_first_write_after_fork_, false) && descriptor_.is_empty()) {
    // The other process may have marked the end of the series.
    const auto lock = arbiter_.lock_file_end();
    rewrite_finished_metadata(metadata_);
  }
}

void StampFileSequence::resume_finished_file() {
  const auto lock = arbiter_.lock_file_end();
  errno = EBUSY;
  check_call(arbiter_.claim_write() == ForkArbiter::Claim::kGranted);
  if (is_rotating()) {
    if (!descriptor_.is_empty()) {
      write_metadata(metadata_);
      if (seek_missing_end_record()) {
        write_end_record();
      }
    }
    start_file_sync();
    return;
  }
  has_resumed_file_ = true;
  check_resumed_file();
  if (seek_missing_end_record()) {
    return;  // The file was never complete. The next record overwrites a partial end record.
  }
  // An archiver that has read the end record takes its copy for complete, and deletes the file.
  check_error_number(is_end_unread() ? 0 : EBUSY);
  check_call(private_descriptor_.run_operation([this] {
    return TEMP_FAILURE_RETRY(::ftruncate(descriptor_.get_number(), get_end_offset())) == 0 &&
           ::lseek(descriptor_.get_number(), get_end_offset(), SEEK_SET) >= 0;
  }));
  if (!is_end_unread()) {
    write_end_record();
    check_error_number(EBUSY);
  }
}

bool StampFileSequence::seek_missing_end_record() {
  bool is_missing = false;
  check_call(private_descriptor_.run_operation([&] {
    // The processes share the file offset, which an archiver cannot change, unlike the size.
    const off_t offset = ::lseek(descriptor_.get_number(), 0, SEEK_CUR);
    is_missing = offset < get_end_offset() + off_t{sizeof(StampRecord)};
    return !is_missing || ::lseek(descriptor_.get_number(), get_end_offset(), SEEK_SET) >= 0;
  }));
  return is_missing;
}

bool StampFileSequence::is_end_unread() const {
  return access_monitor_.is_unread(descriptor_.get_number(), arbiter_.get_watch_id());
}

void StampFileSequence::check_resumed_file() const {
  struct stat status {};
  errno = EBUSY;
  check_call(!has_resumed_file_ ||
             (::fstat(descriptor_.get_number(), &status) == 0 && status.st_nlink > 0));
}

void StampFileSequence::finish_abandoned_series() {
  check_descriptor();
  if (arbiter_.leave_processes() && !arbiter_.has_missed_event()) {
    finish_series();
  } else {
    start_file_sync();
    confirm_sync();
  }
}

}  // namespace curlew
