#include "daemon/trace_output.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "host/trace_writer.h"

namespace curlew {
namespace {

/// A trace covers one run of the counter, so an earlier one moves to the first unused PATH.N.
Result<FileDescriptor> create_trace_file(const std::filesystem::path& path) {
  std::error_code error;
  if (std::filesystem::is_regular_file(std::filesystem::symlink_status(path, error)) &&
      !std::filesystem::is_empty(path, error)) {
    std::filesystem::path backup_path = path;
    for (int number = 1; std::filesystem::exists(backup_path, error); ++number) {
      backup_path = fmt::format("{}.{}", path.string(), number);
    }
    std::filesystem::rename(path, backup_path, error);
    if (error) {
      return make_failure("cannot rename {}: {}", path.string(), error.message());
    }
  }
  return open_file(path, O_WRONLY | O_CREAT | O_APPEND);
}

}  // namespace

TraceOutput::TraceOutput(const DaemonConfig& config, CounterScale scale, Log& log,
                         CompletionQueue& completions)
    : Output(log, "trace_file"),
      config_(config),
      path_(config.trace_file),
      scale_(scale),
      completions_(completions) {}

void TraceOutput::handle_exchange(const Exchange& exchange) {
  append_trace_exchange(rows_, config_.servers[exchange.server_index].name, exchange,
                        groups_[exchange.server_index]);
}

void TraceOutput::handle_status(const HostStatus& status, CounterTicks now) {
  for (std::size_t index = 0; index < status.servers.size(); ++index) {
    const auto first = std::ranges::find(status.servers, status.servers[index].vote_index,
                                         &ServerStatus::vote_index);
    const bool is_shared =
        std::ranges::count(status.servers, first->vote_index, &ServerStatus::vote_index) > 1;
    groups_[index] = is_shared ? first->name : "";
  }
  append_trace_query(rows_, scale_.to_counter_time(now));
  flush_rows();
}

bool TraceOutput::finish_writing(SteadyTime deadline) {
  flush_rows();
  return worker_.wait_until_idle(deadline);
}

void TraceOutput::flush_rows() {
  start_write(worker_, completions_,
              [this, rows = std::exchange(rows_, {})] { return write_rows(rows); });
}

Result<> TraceOutput::write_rows(const std::string& rows) {
  // A log rotation renames or truncates the file.
  if (!is_descriptor_at_path(file_, path_)) {
    CURLEW_ASSIGN_OR_RETURN(file_, create_trace_file(path_));
    file_size_ = 0;
  }
  std::string text;
  if (file_size_ == 0) {
    append_trace_header(text);
  }
  text += rows;
  Result<> result = write_all(file_, view_as_bytes(text), path_);
  // This check follows the write, so that a truncation cannot fall between them. A pipe gives -1.
  const off_t size = ::lseek(file_.get(), 0, SEEK_END);
  const bool is_truncated =
      size >= 0 && std::cmp_less(size, file_size_ + (result ? text.size() : 0));
  if (result && !is_truncated) {
    file_size_ += text.size();
    return result;
  }
  // A partial row or a missing header would make the whole trace invalid.
  const bool had_header = file_size_ != 0;
  file_size_ = is_truncated ? 0 : file_size_;
  std::ignore = ::ftruncate(file_.get(), static_cast<off_t>(file_size_));
  return result && had_header ? write_rows(rows) : result;
}

}  // namespace curlew
