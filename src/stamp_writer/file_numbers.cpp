#include "stamp_writer/file_numbers.h"

#include <fcntl.h>
#include <linux/limits.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <charconv>
#include <chrono>
#include <string>
#include <thread>

#include "stamp_format/file_name.h"
#include "stamp_writer/errno_check.h"
#include "stamp_writer/signal_safe_wait.h"

namespace curlew {
namespace {

std::string get_number_attribute(const WriterDirectory& directory) {
  return "user.curlew.next." + directory.get_writer_name();
}

std::string get_number_file_name(const WriterDirectory& directory) {
  return std::string(".").append(directory.get_writer_name()).append(".next");
}

/// Returns 0 without the attribute, and std::nullopt without permission to read it.
std::optional<std::uint64_t> read_number_attribute(const WriterDirectory& directory) {
  std::uint64_t file_number = 0;
  if (!directory.is_readable()) {
    return std::nullopt;
  }
  if (::fgetxattr(directory.get_number(), get_number_attribute(directory).c_str(), &file_number,
                  sizeof file_number) < 0) {
    if (errno == EACCES || errno == EPERM) {
      return std::nullopt;
    }
    // ERANGE means that the attribute's name is too long.
    check_call(errno == ENODATA || errno == ENOTSUP || errno == ENOSYS || errno == ERANGE);
  }
  return file_number;
}

/// Needs no read permission, but a path.
bool has_attribute(const std::filesystem::path& path, const std::string& name) {
  std::string names(XATTR_LIST_MAX + 1, '\0');
  check_call(::listxattr(path.c_str(), &names[1], XATTR_LIST_MAX) >= 0 || errno == ENOTSUP ||
             errno == ENOSYS);
  return names.find('\0' + name + '\0') != std::string::npos;
}

/// The largest number has 20 digits, and a line feed follows.
using NumberText = std::array<char, 21>;

/// The number file has a line for each writer that records a number at the same time, and its value
/// is the maximum. The lines fit in one sector.
constexpr std::size_t kMaxLineCount = 24;

std::uint64_t read_number_file(int descriptor) {
  std::array<NumberText, kMaxLineCount> lines{};
  check_call(TEMP_FAILURE_RETRY(::pread(descriptor, lines.data(), sizeof lines, 0)) >= 0);
  std::uint64_t max_number = 0;
  for (const NumberText& line : lines) {
    std::uint64_t number = 0;
    std::from_chars(line.begin(), line.end(), number);
    max_number = std::max(max_number, number);
  }
  return max_number;
}

/// Writes the first line that no other writer has locked. Returns 0 or an error number.
int raise_number_file(int descriptor, std::uint64_t file_number) {
  for (std::size_t index = 0; index < kMaxLineCount; ++index) {
    struct flock line {};
    line.l_type = F_WRLCK;
    line.l_start = static_cast<off_t>(index * sizeof(NumberText));
    line.l_len = sizeof(NumberText);
    if (::fcntl(descriptor, F_OFD_SETLK, &line) != 0 && (errno == EAGAIN || errno == EACCES)) {
      continue;
    }
    std::string text = std::to_string(std::max(file_number, read_number_file(descriptor))) + '\n';
    text.insert(0, sizeof(NumberText) - text.size(), '0');
    // A write in place, within one sector, leaves the old or the new number after a power loss.
    const BlockingCallScope blocking_call;
    errno = EIO;  // For a short write.
    if (TEMP_FAILURE_RETRY(::pwrite(descriptor, text.data(), text.size(), line.l_start)) !=
        line.l_len) {
      return errno;
    }
    line.l_type = F_UNLCK;
    ::fcntl(descriptor, F_OFD_SETLK, &line);
    return 0;
  }
  return EBUSY;
}

/// Gives the file to the users who can create files in `directory`, as far as the caller may.
void copy_directory_permissions(int descriptor, const WriterDirectory& directory) {
  struct stat status {};
  if (::fstat(directory.get_number(), &status) != 0) {
    return;
  }
  const bool has_group = ::fchown(descriptor, status.st_uid, status.st_gid) == 0 ||
                         ::fchown(descriptor, static_cast<uid_t>(-1), status.st_gid) == 0;
  mode_t mode = S_IRUSR | S_IWUSR | S_IRGRP | S_IROTH;
  if ((status.st_mode & S_IWOTH) != 0) {
    mode |= S_IWGRP | S_IWOTH;
  } else if (has_group) {
    mode |= status.st_mode & S_IWGRP;
  }
  ::fchmod(descriptor, mode);
}

OwnedDescriptor open_number_file(const WriterDirectory& directory) {
  constexpr int kFlags = O_RDWR | O_NOFOLLOW;
  const std::string name = get_number_file_name(directory);
  OwnedDescriptor descriptor = directory.open_file(name, kFlags | O_CREAT | O_EXCL);
  if (!descriptor.is_empty()) {
    copy_directory_permissions(descriptor.get_number(), directory);
    return descriptor;
  }
  // In a sticky directory, fs.protected_regular refuses O_CREAT for the file of another user.
  return errno == EEXIST ? directory.open_file(name, kFlags) : OwnedDescriptor();
}

/// Returns 0 if the file does not exist.
std::uint64_t read_number_file(const WriterDirectory& directory) {
  const OwnedDescriptor descriptor =
      directory.open_file(get_number_file_name(directory), O_RDONLY | O_NONBLOCK);
  if (descriptor.is_empty()) {
    check_call(errno == ENOENT || errno == ENAMETOOLONG);
    return 0;
  }
  return read_number_file(descriptor.get_number());
}

std::uint64_t read_recorded_number(const WriterDirectory& directory) {
  return std::max(read_number_file(directory), read_number_attribute(directory).value_or(0));
}

/// Returns the descriptor of the number file, or an empty one if only the attribute can have the
/// number. The result of read_recorded_number() never decreases, because only a caller that
/// excludes the other writers (`has_lock`) and has read no higher number sets the attribute.
OwnedDescriptor record_next_file_number(const WriterDirectory& directory, std::uint64_t file_number,
                                        bool has_lock) {
  if (has_lock) {
    const std::string name = get_number_attribute(directory);
    const BlockingCallScope blocking_call;
    ::fsetxattr(directory.get_number(), name.c_str(), &file_number, sizeof file_number, 0);
  }
  OwnedDescriptor descriptor = open_number_file(directory);
  if (descriptor.is_empty()) {
    const int error_number = errno;
    const bool is_recorded = read_number_attribute(directory) == file_number;
    check_error_number(error_number == EACCES && is_recorded ? 0 : error_number);
    return {};
  }
  check_error_number(raise_number_file(descriptor.get_number(), file_number));
  return descriptor;
}

/// Keeps the writers of one path from choosing their next numbers at the same time. It locks a byte
/// of the directory, which does not conflict with flock(2). A directory takes only shared locks, so
/// each writer sets its lock, and backs off if it then finds another.
class NumberLock {
 public:
  /// Locks nothing if `directory` is not readable.
  explicit NumberLock(const WriterDirectory& directory)
      : descriptor_(directory.get_number()),
        offset_(static_cast<off_t>(std::hash<std::string>{}(directory.get_writer_name()) >> 2)) {}
  NumberLock(const NumberLock&) = delete;
  NumberLock& operator=(const NumberLock&) = delete;
  ~NumberLock() { run_command(F_OFD_SETLK, F_UNLCK); }

  /// Returns false if another writer holds the lock for all of `timeout`.
  [[nodiscard]] bool try_acquire(std::chrono::seconds timeout) {
    const auto deadline = std::chrono::steady_clock::now() + timeout;
    while (run_command(F_OFD_SETLK, F_RDLCK) == F_RDLCK &&
           run_command(F_OFD_GETLK, F_WRLCK) != F_UNLCK) {
      run_command(F_OFD_SETLK, F_UNLCK);
      if (std::chrono::steady_clock::now() >= deadline) {
        return false;
      }
      std::this_thread::sleep_for(std::chrono::microseconds{100});
    }
    return true;
  }

 private:
  using LockType = decltype(flock::l_type);

  /// Returns the resulting lock type, or F_UNLCK on a failure.
  LockType run_command(int command, LockType type) {
    struct flock range {};
    range.l_type = type;
    range.l_start = offset_;
    range.l_len = 1;
    return ::fcntl(descriptor_, command, &range) == 0 ? range.l_type : LockType{F_UNLCK};
  }

  int descriptor_;
  off_t offset_;
};

}  // namespace

std::uint64_t read_next_file_number(const std::filesystem::path& writer_path) {
  std::uint64_t file_number = 0;
  catch_error_number([&] { file_number = read_recorded_number(WriterDirectory(writer_path)); });
  return file_number;
}

FileNumberAllocator::FileNumberAllocator(const WriterDirectory& directory,
                                         const std::filesystem::path& writer_path)
    : directory_(directory) {
  const std::filesystem::path path = get_writer_directory(writer_path);
  if (!read_number_attribute(directory) && read_number_file(directory) == 0 &&
      has_attribute(path, get_number_attribute(directory))) {
    check_error_number(EACCES);
  }
  std::error_code error;  // The directory may lack read permission.
  for (std::filesystem::directory_iterator entry(path, error), end; !error && entry != end;
       entry.increment(error)) {
    if (const auto name = parse_rotated_path(entry->path().filename());
        name && name->writer_path == directory.get_writer_name()) {
      next_file_number_ = std::max(next_file_number_, name->file_number + 1);
    }
  }
  check_error_number(error.value() == EACCES ? 0 : error.value());
}

NumberedFile FileNumberAllocator::create_file() {
  // During a restart, the old and the new process may write at the same time. A stopped one can
  // hold the lock for long, and must not delay every rotation.
  NumberLock lock(directory_);
  has_lock_timed_out_ = !lock.try_acquire(std::chrono::seconds{has_lock_timed_out_ ? 0 : 1});
  const std::string& writer_name = directory_.get_writer_name();
  while (true) {
    const std::uint64_t number = std::max(next_file_number_, read_recorded_number(directory_));
    next_file_number_ = number + 1;
    NumberedFile file{format_rotated_path({writer_name, number, /*is_open=*/true}), number};
    file.descriptor = directory_.open_file(file.name, O_WRONLY | O_CREAT | O_EXCL);
    if (file.descriptor.is_empty()) {
      check_call(errno == EEXIST);
      continue;
    }
    try {
      // A writer without the lock may have used the number meanwhile. It recorded a higher one
      // before it renamed its file.
      if (read_recorded_number(directory_) <= number &&
          !directory_.find_name(format_rotated_path({writer_name, number}))) {
        file.number_descriptor = record_next_file_number(
            directory_, next_file_number_, directory_.is_readable() && !has_lock_timed_out_);
        return file;
      }
    } catch (const std::system_error&) {
      directory_.remove_name(file.name);
      throw;
    }
    directory_.remove_name(file.name);
  }
}

}  // namespace curlew
