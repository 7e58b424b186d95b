#include "daemon/chrony_config.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <ctime>
#include <sstream>

#include "common/system_clock.h"
#include "common/text.h"
#include "ntp/timing_loop.h"
#include "platform/file_descriptor.h"

namespace curlew {
namespace {

constexpr std::size_t kMaxChronyConfigSize = std::size_t{1} << 20;
constexpr std::size_t kMaxSocketRecordSize = 32;

bool is_marking_line(std::string_view line, const std::filesystem::path& socket_path) {
  std::istringstream fields{std::string(line)};
  std::string directive;
  std::string driver;
  std::string path;
  fields >> directive >> driver >> path;
  double delay_s = 0;
  int stratum = 0;
  for (std::string option; fields >> option;) {
    if (equals_ignoring_case(option, "delay")) {
      fields >> delay_s;
    } else if (equals_ignoring_case(option, "stratum")) {
      fields >> stratum;
    }
  }
  return equals_ignoring_case(directive, "refclock") && equals_ignoring_case(driver, "SOCK") &&
         socket_path == path &&
         delay_s >= 2 * std::chrono::duration<double>(kMaxFeedError).count() &&
         stratum >= kFedStratum - 1;
}

Duration convert_timespec(const timespec& time) {
  return std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec};
}

/// An earlier boot's timestamp says nothing about the order, because the clock may start behind.
bool is_in_current_boot(UnixTime time) {
  timespec uptime{};
  ::clock_gettime(CLOCK_BOOTTIME, &uptime);
  const UnixTime now = read_system_clock();
  return time <= now && time >= now - convert_timespec(uptime);
}

}  // namespace

Result<> check_refclock_line(const std::filesystem::path& config_path,
                             const std::filesystem::path& socket_path) {
  CURLEW_ASSIGN_OR_RETURN(const std::string text,
                          read_text_file(config_path, kMaxChronyConfigSize));
  std::error_code error;
  const std::filesystem::path path =
      std::filesystem::absolute(socket_path, error).lexically_normal();
  if (std::ranges::none_of(split_lines(text),
                           [&](std::string_view line) { return is_marking_line(line, path); })) {
    return make_input_error(R"({}: no "refclock SOCK {}" line has "delay 0.002 stratum 11")",
                            config_path.string(), path.string());
  }
  return {};
}

RefclockChecker::RefclockChecker(std::filesystem::path record_path)
    : record_path_(std::move(record_path)) {
  const Result<Bytes> record = open_file(record_path_, O_RDONLY | O_NOFOLLOW | O_NONBLOCK)
                                   .and_then([this](const FileDescriptor& file) {
                                     return read_prefix(file, kMaxSocketRecordSize, record_path_);
                                   });
  if (const auto time_ns = parse_integer<std::int64_t>(view_as_text(record.value_or(Bytes{})))) {
    socket_creation_time_ = UnixTime{Duration{*time_ns}};
  }
}

void RefclockChecker::write_record(UnixTime creation_time) const {
  if (const Result<FileDescriptor> file = open_file(
          record_path_, O_WRONLY | O_CREAT | O_TRUNC | O_NOFOLLOW | O_NONBLOCK, kPrivateFileMode)) {
    const std::string text = std::to_string(creation_time.time_since_epoch().count());
    std::ignore = write_all(*file, view_as_bytes(text), record_path_);
  }
}

Result<> RefclockChecker::check_socket(const std::filesystem::path& config_path,
                                       const std::filesystem::path& socket_path) {
  struct stat status {};
  if (::stat(socket_path.c_str(), &status) != 0) {
    return {};
  }
  // Neither a datagram nor chown changes this time.
  const UnixTime creation_time{convert_timespec(status.st_mtim)};
  if (creation_time == socket_creation_time_) {
    if (::lstat(record_path_.c_str(), &status) != 0 || status.st_size == 0) {
      write_record(creation_time);
    }
    return {};
  }
  CURLEW_RETURN_IF_ERROR(check_refclock_line(config_path, socket_path));
  if (::stat(config_path.c_str(), &status) != 0) {
    return make_errno_failure("cannot read {}", config_path.string());
  }
  // Unlike the modification time, the change time is that of the copy after `cp -p`.
  if (const UnixTime change_time{convert_timespec(status.st_ctim)};
      change_time > creation_time && is_in_current_boot(change_time)) {
    return make_failure("{} changed after chronyd started; restart chronyd to resume the feed",
                        config_path.string());
  }
  socket_creation_time_ = creation_time;
  write_record(creation_time);
  return {};
}

}  // namespace curlew
