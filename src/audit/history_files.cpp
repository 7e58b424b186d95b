#include "audit/history_files.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "audit/history_order.h"
#include "audit/retention_marker.h"
#include "common/system_clock.h"
#include "common/text.h"
#include "platform/file_descriptor.h"

namespace curlew {
namespace {

/// A rotation deletes at most this fraction of the history.
constexpr std::uint64_t kMinFileCount = 16;
/// Most of a day, which suits archiving.
constexpr std::uint64_t kMaxFileSize = std::uint64_t{16} << 20;
/// The retry buffer accepts blocks until it exceeds both this duration and this size.
constexpr auto kRetryDuration = std::chrono::minutes{15};
constexpr std::size_t kMinRetrySize = std::size_t{256} << 10;
/// After that it accepts only blocks with an alarm, up to this size.
constexpr std::size_t kMaxLateAlarmSize = std::size_t{1} << 20;

/// File names have ten digits.
constexpr std::uint64_t kMaxFileNumber = 9'999'999'999;

/// The file is beside the directory, so that it stays when an operator archives the directory.
std::filesystem::path get_number_path(const std::filesystem::path& directory) {
  return directory.parent_path() / kHistoryNumberFileName;
}

/// Returns 0 if the record is missing. An unreadable or corrupt record gives `previous_number`, the
/// result of an earlier call. Without that, a corrupt one gives the Unix time in seconds, which
/// advances faster than the numbers do.
Result<std::uint64_t> read_last_file_number(const std::filesystem::path& directory,
                                            std::optional<std::uint64_t> previous_number) {
  constexpr std::size_t kMaxTextSize = 32;
  const std::filesystem::path path = get_number_path(directory);
  if (std::error_code error; !std::filesystem::exists(path, error) && !error) {
    return 0;
  }
  const Result<Bytes> bytes = read_file_range(path, 0, kMaxTextSize);
  const std::string_view text = bytes ? view_as_text(*bytes) : std::string_view();
  if (const auto number = parse_integer<std::uint64_t>(trim_whitespace(text));
      number && *number <= kMaxFileNumber && text.ends_with('\n')) {
    return *number;
  }
  if (previous_number) {
    return *previous_number;
  }
  CURLEW_RETURN_IF_ERROR(bytes);
  const auto now = std::chrono::floor<std::chrono::seconds>(read_system_clock());
  if (now < std::chrono::sys_days{std::chrono::year{2025} / 1 / 1}) {
    return make_failure("{} is corrupt, and the system clock is before 2025", path.string());
  }
  return static_cast<std::uint64_t>(now.time_since_epoch().count());
}

/// Overwrites the record in place, which needs no free space and is within one sector.
Result<> write_last_file_number(const std::filesystem::path& directory, std::uint64_t number) {
  const std::filesystem::path path = get_number_path(directory);
  Result<FileDescriptor> opened_file = open_file(path, O_WRONLY | O_NOFOLLOW | O_CREAT);
  if (!opened_file && errno == EACCES) {
    opened_file = recreate_file(path);  // A restored backup may be read-only.
  }
  CURLEW_ASSIGN_OR_RETURN(const FileDescriptor file, std::move(opened_file));
  CURLEW_RETURN_IF_ERROR(write_all(file, view_as_bytes(fmt::format("{:31}\n", number)), path));
  return sync_descriptor(file, path);
}

bool has_alarm_record(ByteView blocks) {
  bool has_alarm = false;
  std::ignore = decode_history_blocks(
      blocks, [&has_alarm](const HistoryBlock& block) { has_alarm |= !block.alarms.empty(); });
  return has_alarm;
}

}  // namespace

Result<> HistoryWriter::append_blocks(ByteView blocks, std::chrono::steady_clock::time_point now) {
  push_append(blocks, now);
  flush_marker();
  Result<> result;
  while (result && !unwritten_appends_.empty()) {
    result = write_blocks();
  }
  if (result) {
    late_alarm_size_ = 0;
  } else {
    limit_backlog();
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

std::optional<std::uint64_t> HistoryWriter::find_external_change() const {
  if (file_path_.empty()) {
    return std::nullopt;
  }
  const auto files = list_history_files(directory_).value_or(std::vector<HistoryFile>());
  const auto file = std::ranges::find(files, file_number_, &HistoryFile::number);
  const std::uint64_t newest_number =
      std::max(file_number_, files.empty() ? 0 : files.back().number);
  return file == files.end() || file->size < file_size_ || file->size > attempted_file_size_ ||
                 newest_number > file_number_
             ? std::optional{newest_number}
             : std::nullopt;
}

Result<> HistoryWriter::write_blocks() {
  // An operator may have archived the file under its name, or be restoring a backup.
  const std::optional<std::uint64_t> changed_number = find_external_change();
  if (changed_number) {
    min_file_number_ = *changed_number + 1;
  }
  if (file_path_.empty() || changed_number || !has_space_after(file_size_)) {
    CURLEW_RETURN_IF_ERROR(select_file());
  }
  const Result<FileDescriptor> file =
      open_file(file_path_, O_WRONLY | O_NOFOLLOW | (file_size_ == 0 ? O_CREAT : 0));
  if (!file) {
    file_path_.clear();
    file_size_ = 0;
    return tl::unexpected(file.error());
  }
  // A retry overwrites the failed attempt. Appending would grow the files at each retry, until the
  // rotation had replaced the whole history with copies.
  if (lseek(file->get(), static_cast<off_t>(file_size_), SEEK_SET) < 0) {
    return make_errno_failure("cannot seek in {}", file_path_.string());
  }
  std::size_t written_size = 0;
  auto append = unwritten_appends_.begin();
  do {
    written_size += append->blocks.size();
    attempted_file_size_ = std::max(attempted_file_size_, file_size_ + written_size);
    CURLEW_RETURN_IF_ERROR(write_all(*file, append->blocks, file_path_));
  } while (++append != unwritten_appends_.end() &&
           file_size_ + written_size + append->blocks.size() <= get_max_file_size());
  CURLEW_RETURN_IF_ERROR(sync_descriptor(*file, file_path_));
  if (!is_path_durable_) {
    CURLEW_RETURN_IF_ERROR(sync_directory(directory_));
    CURLEW_RETURN_IF_ERROR(sync_parent_directories(directory_));
    is_path_durable_ = true;
  }
  file_size_ += written_size;
  unwritten_size_ -= written_size;
  unwritten_appends_.erase(unwritten_appends_.begin(), append);
  return {};
}

bool HistoryWriter::has_space_after(std::uint64_t file_size) const {
  return file_size == 0 ||
         file_size + unwritten_appends_.front().blocks.size() <= get_max_file_size();
}

void HistoryWriter::flush_marker() {
  if (unwritten_marker_ &&
      write_retention_marker(unwritten_marker_->path, unwritten_marker_->contents)) {
    unwritten_marker_.reset();
  }
}

Result<> HistoryWriter::delete_expired_files(std::span<const HistoryFile> files) {
  std::uint64_t max_byte_count = max_byte_count_ - get_max_file_size();
  std::size_t expired_count = files.size() - 1;
  for (; expired_count > 0 && files[expired_count - 1].size <= max_byte_count; --expired_count) {
    max_byte_count -= files[expired_count - 1].size;
  }
  if (expired_count == 0) {
    return {};
  }
  const std::filesystem::path marker_path = get_retention_marker_path(files[expired_count]);
  if (!has_complete_marker(files[expired_count])) {
    unwritten_marker_ = {marker_path, summarize_expired_files(files, expired_count)};
    flush_marker();
  }
  std::error_code error;
  for (const HistoryFile& file : files.first(expired_count)) {
    if (!std::filesystem::remove(file.path, error) && error) {
      return make_failure("cannot delete {}: {}", file.path.string(), error.message());
    }
  }
  // A full disk must not prevent the deletion, which frees the space for the marker.
  flush_marker();
  if (unwritten_marker_) {
    if (!std::filesystem::exists(marker_path, error) && !error) {
      std::ignore = write_placeholder_marker(marker_path);
    }
    return {};
  }
  for (std::filesystem::directory_iterator entry(marker_path.parent_path(), error), end;
       !error && entry != end; entry.increment(error)) {
    if (entry->path().extension() == marker_path.extension() &&
        std::ranges::count(files.subspan(expired_count), entry->path(),
                           get_retention_marker_path) == 0) {
      std::filesystem::remove(entry->path(), error);
    }
  }
  return {};
}

Result<> HistoryWriter::select_file() {
  std::error_code error;
  if (!std::filesystem::create_directory(directory_, error) && error) {
    return make_failure("cannot create {}: {}", directory_.string(), error.message());
  }
  CURLEW_ASSIGN_OR_RETURN(std::vector<HistoryFile> files, list_history_files(directory_));
  CURLEW_ASSIGN_OR_RETURN(recorded_number_, read_last_file_number(directory_, recorded_number_));
  const std::uint64_t last_number =
      std::max({*recorded_number_, file_number_, files.empty() ? 0 : files.back().number});
  // Readers skip a torn block, so it is safe to append after one.
  if (files.empty() || files.back().number < std::max(last_number, min_file_number_) ||
      !has_space_after(files.back().size) || !open_file(files.back().path, O_WRONLY | O_NOFOLLOW) ||
      may_precede_file(files.back(), files.front())) {
    files.push_back({last_number + 1, directory_ / format_file_name(last_number + 1)});
  }
  sort_by_age(std::span(files).first(files.size() - 1),
              decode_last_history_block(unwritten_appends_.front().blocks));
  CURLEW_RETURN_IF_ERROR(delete_expired_files(files));
  // A number that is recorded without its file would look like a lost file after a power loss.
  if (files.back().size == 0) {
    file_path_.clear();  // After a failure, the new file must not count as an external change.
    CURLEW_RETURN_IF_ERROR(open_file(files.back().path, O_WRONLY | O_NOFOLLOW | O_CREAT));
    CURLEW_RETURN_IF_ERROR(sync_directory(directory_));
  }
  CURLEW_RETURN_IF_ERROR(write_last_file_number(directory_, files.back().number));
  file_number_ = files.back().number;
  file_path_ = files.back().path;
  file_size_ = attempted_file_size_ = files.back().size;
  is_path_durable_ = false;
  return {};
}

std::uint64_t HistoryWriter::get_max_file_size() const {
  return std::min(max_byte_count_ / kMinFileCount, kMaxFileSize);
}

Result<std::vector<std::string>> read_history(const std::filesystem::path& directory,
                                              const BlockHandler& handle_block) {
  return read_located_history(
      directory,
      [&handle_block](const HistoryBlock& block, const HistoryExtent&) { handle_block(block); });
}

Result<std::vector<std::string>> read_located_history(
    const std::filesystem::path& directory,
    const std::function<void(const HistoryBlock&, const HistoryExtent&)>& handle_block,
    const std::stop_token& stop_token) {
  CURLEW_ASSIGN_OR_RETURN(const std::vector<HistoryFile> files, list_files_by_age(directory));
  std::vector<std::string> defects = list_marker_defects(files);
  bool has_block = false;
  for (const HistoryFile& file : files) {
    if (stop_token.stop_requested()) {
      return make_failure("{}: reading was cancelled", directory.string());
    }
    const Result<Bytes> contents = read_file_range(file.path, 0, file.size);
    if (!contents) {
      defects.push_back(contents.error().message);
      continue;
    }
    if (contents->empty() && &file != &files.back()) {
      defects.push_back(fmt::format("{}: the file is empty", file.path.string()));
    }
    const auto forward_block = [&](const HistoryBlock& block, ByteView bytes) {
      const std::size_t offset = bytes.data() - contents->data();
      has_block = true;
      handle_block(block, {file.number, offset, offset + bytes.size()});
    };
    for (const std::string& defect : decode_located_blocks(*contents, forward_block)) {
      defects.push_back(fmt::format("{}: {}", file.path.string(), defect));
    }
  }
  if (!has_block) {
    return make_input_error("{}: no readable history: {}", directory.string(),
                            defects.empty() ? "curlewd has not written any yet" : defects.front());
  }
  return defects;
}

Result<> read_history_extent(const std::filesystem::path& directory, const HistoryExtent& extent,
                             const BlockHandler& handle_block) {
  const std::filesystem::path path = directory / format_file_name(extent.file_number);
  const std::size_t size = extent.end_offset - extent.begin_offset;
  CURLEW_ASSIGN_OR_RETURN(const Bytes bytes, read_file_range(path, extent.begin_offset, size));
  if (bytes.size() < size) {
    return make_failure("{} was truncated while it was read", path.string());
  }
  std::ignore = decode_history_blocks(bytes, handle_block);
  return {};
}

HistoryCheckpoints read_checkpoints(const std::filesystem::path& directory) {
  const auto files = list_files_by_age(directory).value_or(std::vector<HistoryFile>());
  return files.empty() ? HistoryCheckpoints{} : recover_checkpoints(files);
}

std::optional<std::uint64_t> find_first_retained_number(const std::filesystem::path& directory) {
  const auto files = list_files_by_age(directory).value_or(std::vector<HistoryFile>());
  std::error_code error;
  return !files.empty() && std::filesystem::exists(get_retention_marker_path(files.front()), error)
             ? std::optional{files.front().number}
             : std::nullopt;
}

std::string find_newest_machine_id(const std::filesystem::path& directory) {
  auto files = list_files_by_age(directory).value_or(std::vector<HistoryFile>());
  std::ranges::reverse(files);
  for (const HistoryFile& file : files) {
    if (const std::optional<HistoryBlock> block = read_last_block(file)) {
      return block->counter_identity.machine_id;
    }
  }
  return {};
}

}  // namespace curlew
