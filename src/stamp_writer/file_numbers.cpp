#include "stamp_writer/file_numbers.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <charconv>
#include <string>
#include <thread>
#include <tuple>

#include "stamp_writer/errno_check.h"

namespace curlew {
namespace {

std::string get_number_attribute(const std::filesystem::path& writer_path) {
  return "user.curlew.next." + writer_path.filename().string();
}

std::filesystem::path get_number_path(const std::filesystem::path& writer_path) {
  return writer_path.parent_path() /
         std::string(".").append(writer_path.filename()).append(".next");
}

std::uint64_t read_number_attribute(const std::filesystem::path& writer_path) {
  std::uint64_t file_number = 0;
  ::getxattr(get_writer_directory(writer_path).c_str(), get_number_attribute(writer_path).c_str(),
             &file_number, sizeof file_number);
  return file_number;
}

/// The largest number has 20 digits, and a line feed follows.
using NumberText = std::array<char, 21>;

/// The number file has a line for each writer that records a number at the same time, and its value
/// is the maximum. The lines fit in one sector.
constexpr std::size_t kMaxLineCount = 24;

std::uint64_t read_number_file(int descriptor) {
  std::array<NumberText, kMaxLineCount> lines{};
  std::ignore = ::pread(descriptor, lines.data(), sizeof lines, 0);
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
void copy_directory_permissions(int descriptor, const std::filesystem::path& directory) {
  struct stat status {};
  if (::stat(directory.c_str(), &status) != 0) {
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

OwnedDescriptor open_number_file(const std::filesystem::path& writer_path) {
  constexpr int kFlags = O_RDWR | O_NOFOLLOW;
  const std::filesystem::path path = get_number_path(writer_path);
  OwnedDescriptor descriptor = OwnedDescriptor::open_path(path, kFlags | O_CREAT | O_EXCL);
  if (!descriptor.is_empty()) {
    copy_directory_permissions(descriptor.get_number(), get_writer_directory(writer_path));
    return descriptor;
  }
  // In a sticky directory, fs.protected_regular refuses O_CREAT for the file of another user.
  return errno == EEXIST ? OwnedDescriptor::open_path(path, kFlags) : OwnedDescriptor();
}

/// Returns the descriptor of the number file, or an empty one if the attribute has the number. The
/// result of read_next_file_number() never decreases, because only a caller that excludes the other
/// writers (`has_lock`) and has read no higher number sets the attribute.
OwnedDescriptor record_next_file_number(const std::filesystem::path& writer_path,
                                        std::uint64_t file_number, bool has_lock) {
  if (has_lock) {
    ::setxattr(get_writer_directory(writer_path).c_str(), get_number_attribute(writer_path).c_str(),
               &file_number, sizeof file_number, 0);
    if (read_number_attribute(writer_path) == file_number) {
      return {};
    }
  }
  OwnedDescriptor descriptor = open_number_file(writer_path);
  check_call(!descriptor.is_empty());
  check_error_number(raise_number_file(descriptor.get_number(), file_number));
  return descriptor;
}

/// Keeps the writers of one path from choosing their next numbers at the same time. It locks a byte
/// of the directory, which does not conflict with flock(2). A directory takes only shared locks, so
/// each writer sets its lock, and backs off if it then finds another.
class NumberLock {
 public:
  /// Locks nothing if `directory_descriptor` is empty.
  NumberLock(const OwnedDescriptor& directory_descriptor, const std::filesystem::path& writer_path)
      : descriptor_(directory_descriptor.get_number()),
        offset_(static_cast<off_t>(std::hash<std::string>{}(writer_path.filename()) >> 2)) {}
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
  const auto descriptor =
      OwnedDescriptor::open_path(get_number_path(writer_path), O_RDONLY | O_NONBLOCK);
  if (!descriptor.is_empty()) {
    file_number = read_number_file(descriptor.get_number());
  }
  return std::max(file_number, read_number_attribute(writer_path));
}

FileNumberAllocator::FileNumberAllocator(const std::filesystem::path& writer_path)
    : writer_path_(writer_path) {
  std::error_code error;  // The directory may lack read permission.
  for (std::filesystem::directory_iterator entry(get_writer_directory(writer_path), error), end;
       !error && entry != end; entry.increment(error)) {
    if (const auto name = parse_rotated_path(entry->path().filename());
        name && name->writer_path == writer_path.filename()) {
      next_file_number_ = std::max(next_file_number_, name->file_number + 1);
    }
  }
}

NumberedFile FileNumberAllocator::create_file(const OwnedDescriptor& directory) {
  // During a restart, the old and the new process may write at the same time. A stopped one can
  // hold the lock for long, and must not delay every rotation.
  NumberLock lock(directory, writer_path_);
  has_lock_timed_out_ = !lock.try_acquire(std::chrono::seconds{has_lock_timed_out_ ? 0 : 1});
  while (true) {
    const std::uint64_t number = std::max(next_file_number_, read_next_file_number(writer_path_));
    next_file_number_ = number + 1;
    NumberedFile file{{writer_path_, number, /*is_open=*/true}};
    const std::filesystem::path path = format_rotated_path(file.name);
    file.descriptor = OwnedDescriptor::open_path(path, O_WRONLY | O_CREAT | O_EXCL);
    if (file.descriptor.is_empty()) {
      check_call(errno == EEXIST);
      continue;
    }
    // A writer without the lock may have used the number meanwhile. It recorded a higher one before
    // it renamed its file.
    if (read_next_file_number(writer_path_) > number ||
        ::access(format_rotated_path({writer_path_, number}).c_str(), F_OK) == 0) {
      ::unlink(path.c_str());
      continue;
    }
    try {
      file.number_descriptor = record_next_file_number(
          writer_path_, next_file_number_, !directory.is_empty() && !has_lock_timed_out_);
      return file;
    } catch (const std::system_error&) {
      ::unlink(path.c_str());
      throw;
    }
  }
}

}  // namespace curlew
