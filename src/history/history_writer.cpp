#include "history/history_writer.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <random>
#include <utility>

#include "common/system_clock.h"
#include "history/history_block.h"
#include "history/retention.h"
#include "platform/file_descriptor.h"

namespace curlew {
namespace {

/// A rotation thins at most this fraction of the history.
constexpr std::uint64_t kMinFileCount = 16;
/// Most of a day, which suits archiving.
constexpr std::uint64_t kMaxFileSize = std::uint64_t{16} << 20;
/// The retry buffer accepts blocks until it exceeds both this duration and this size.
constexpr auto kRetryDuration = std::chrono::minutes{15};
constexpr std::size_t kMinRetrySize = std::size_t{256} << 10;
/// After that it accepts only blocks with an alarm, up to this size.
constexpr std::size_t kMaxLateAlarmSize = std::size_t{1} << 20;

bool has_alarm_record(ByteView blocks) {
  bool has_alarm = false;
  std::ignore = decode_history_blocks(
      blocks, [&has_alarm](const HistoryBlock& block) { has_alarm |= !block.alarms.empty(); });
  return has_alarm;
}

}  // namespace

Result<> HistoryWriter::append_blocks(ByteView blocks, std::chrono::steady_clock::time_point now) {
  push_append(blocks, now);
  Result<> result;
  while (result && !unwritten_appends_.empty()) {
    result = write_blocks();
  }
  if (result) {
    late_alarm_size_ = 0;
  } else {
    limit_backlog();
  }
  if (needs_expiry_) {
    const Result<bool> is_finished =
        expire_history_files(file_, max_byte_count_ - get_max_file_size());
    needs_expiry_ = !is_finished.value_or(false);
    if (result && !is_finished) {
      return tl::unexpected(is_finished.error());
    }
  }
  return result;
}

void HistoryWriter::defer_blocks(ByteView blocks, std::chrono::steady_clock::time_point now) {
  push_append(blocks, now);
  limit_backlog();
}

void HistoryWriter::push_append(ByteView blocks, std::chrono::steady_clock::time_point now) {
  unwritten_appends_.push_back({Bytes(blocks.begin(), blocks.end()), now});
  unwritten_size_ += blocks.size();
}

void HistoryWriter::limit_backlog() {
  if (!reserve_retry_space()) {
    unwritten_size_ -= unwritten_appends_.back().blocks.size();
    unwritten_appends_.pop_back();
  }
}

bool HistoryWriter::reserve_retry_space() {
  // A larger backlog would rotate out most of the history from before the fault.
  if (unwritten_size_ > max_byte_count_ / 2) {
    return false;
  }
  const UnwrittenAppend& newest = unwritten_appends_.back();
  if (unwritten_size_ <= kMinRetrySize ||
      newest.time - unwritten_appends_.front().time <= kRetryDuration) {
    return true;
  }
  if (late_alarm_size_ >= kMaxLateAlarmSize || !has_alarm_record(newest.blocks)) {
    return false;
  }
  late_alarm_size_ += newest.blocks.size();
  return true;
}

bool HistoryWriter::can_append_to_file() const {
  std::error_code error;
  const std::uint64_t size = std::filesystem::file_size(file_.path, error);
  return !error && size >= file_.size && size <= attempted_file_size_ &&
         (file_.size == 0 ||
          file_.size + unwritten_appends_.front().blocks.size() <= get_max_file_size());
}

Result<> HistoryWriter::write_blocks() {
  if (!can_append_to_file()) {
    CURLEW_RETURN_IF_ERROR(create_file());
  }
  // A descriptor that stayed open would keep the file system from being remounted read-only.
  const Result<FileDescriptor> file = open_file(file_.path, O_WRONLY | O_NOFOLLOW);
  if (!file) {
    if (errno == EACCES) {
      file_.path.clear();
    }
    return tl::unexpected(file.error());
  }
  // A retry overwrites the failed attempt. Appending would grow the files at each retry, until the
  // rotation had replaced the whole history with copies.
  if (lseek(file->get(), static_cast<off_t>(file_.size), SEEK_SET) < 0) {
    return make_errno_failure("cannot seek in {}", file_.path.string());
  }
  std::size_t written_size = 0;
  auto append = unwritten_appends_.begin();
  do {
    written_size += append->blocks.size();
    attempted_file_size_ = std::max(attempted_file_size_, file_.size + written_size);
    CURLEW_RETURN_IF_ERROR(write_all(*file, append->blocks, file_.path));
  } while (++append != unwritten_appends_.end() &&
           file_.size + written_size + append->blocks.size() <= get_max_file_size());
  CURLEW_RETURN_IF_ERROR(sync_descriptor(*file, file_.path));
  if (!is_path_durable_) {
    CURLEW_RETURN_IF_ERROR(sync_directory(directory_));
    CURLEW_RETURN_IF_ERROR(sync_parent_directories(directory_));
    is_path_durable_ = true;
  }
  file_.size += written_size;
  unwritten_size_ -= written_size;
  unwritten_appends_.erase(unwritten_appends_.begin(), append);
  return {};
}

Result<> HistoryWriter::create_file() {
  std::error_code error;
  if (!std::filesystem::create_directory(directory_, error) && error) {
    return make_failure("cannot create {}: {}", directory_.string(), error.message());
  }
  CURLEW_ASSIGN_OR_RETURN(const std::vector<HistoryFile> files, list_history_files(directory_));
  const HistoryFile newest_file = files.empty() ? HistoryFile{} : files.back();
  HistoryFile file{.series = file_.series.empty() ? newest_file.series : file_.series};
  if (file.series.empty()) {
    std::random_device device;
    file.series = fmt::format("{:08x}{:08x}", device(), device());
  }
  // The time exceeds the numbers of the files that an operator has moved away.
  const std::int64_t time_us =
      read_system_clock().time_since_epoch() / std::chrono::microseconds{1};
  file.number = std::max({file_.number + 1, newest_file.number + 1,
                          static_cast<std::uint64_t>(std::max<std::int64_t>(time_us, 0))});
  file.path = directory_ / file.format_name();
  CURLEW_RETURN_IF_ERROR(open_file(file.path, O_WRONLY | O_CREAT | O_EXCL));
  file_ = std::move(file);
  attempted_file_size_ = 0;
  is_path_durable_ = false;
  needs_expiry_ = true;
  return {};
}

std::uint64_t HistoryWriter::get_max_file_size() const {
  return std::min(max_byte_count_ / kMinFileCount, kMaxFileSize);
}

}  // namespace curlew
