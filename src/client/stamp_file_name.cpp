#include "client/stamp_file_name.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <charconv>
#include <string>
#include <system_error>
#include <tuple>

#include "client/stamp_file_format.h"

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

}  // namespace

std::filesystem::path format_rotated_path(const RotatedFileName& name) {
  constexpr std::size_t kMinDigitCount = 8;
  std::string digits = std::to_string(name.file_number);
  digits.insert(0, kMinDigitCount - std::min(digits.size(), kMinDigitCount), '0');
  return std::filesystem::path(name.writer_path)
      .replace_extension(digits + name.writer_path.extension().string());
}

std::optional<RotatedFileName> parse_rotated_path(const std::filesystem::path& path) {
  // The number precedes the extension of the writer's path, which may be empty.
  for (const std::filesystem::path& extension : {path.extension(), std::filesystem::path()}) {
    std::filesystem::path prefix = path;
    if (!extension.empty()) {
      prefix.replace_extension();
    }
    const std::string suffix = prefix.extension();
    RotatedFileName name{prefix.replace_extension() += extension};
    if (!suffix.empty()) {
      std::from_chars(suffix.data() + 1, suffix.data() + suffix.size(), name.file_number);
      if (format_rotated_path(name) == path) {
        return name;
      }
    }
  }
  return std::nullopt;
}

std::filesystem::path get_writer_directory(const std::filesystem::path& writer_path) {
  return writer_path.parent_path() / ".";
}

std::uint64_t read_next_file_number(const std::filesystem::path& writer_path) {
  std::uint64_t file_number = 0;
  const auto descriptor =
      OwnedDescriptor::open_path(get_number_path(writer_path), O_RDONLY | O_NONBLOCK);
  if (!descriptor.is_empty()) {
    file_number = read_number_file(descriptor.get_number());
  }
  return std::max(file_number, read_number_attribute(writer_path));
}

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
  if (descriptor.is_empty()) {
    throw std::system_error(errno, std::generic_category());
  }
  if (const int error_number = raise_number_file(descriptor.get_number(), file_number);
      error_number != 0) {
    throw std::system_error(error_number, std::generic_category());
  }
  return descriptor;
}

std::uint64_t get_successor_id(std::uint64_t writer_id) {
  return writer_id % StampFileId::kMaxWriterId + 1;
}

std::uint64_t inherit_writer_id(const std::filesystem::path& writer_path, std::uint64_t new_id) {
  const std::filesystem::path directory = get_writer_directory(writer_path);
  const std::string attribute = "user.curlew.id." + writer_path.filename().string();
  struct stat status {};
  if (::stat(directory.c_str(), &status) != 0) {
    return new_id;
  }
  // A copy of the directory has the attributes, but starts another series.
  struct {
    std::uint64_t device;
    std::uint64_t inode;
    std::uint64_t writer_id;
  } value{};
  if (::getxattr(directory.c_str(), attribute.c_str(), &value, sizeof value) != sizeof value ||
      value.device != status.st_dev || value.inode != status.st_ino ||
      read_number_attribute(writer_path) == 0) {
    value = {status.st_dev, status.st_ino, new_id};
  } else {
    value.writer_id = get_successor_id(value.writer_id);
  }
  ::setxattr(directory.c_str(), attribute.c_str(), &value, sizeof value, 0);
  return value.writer_id;
}

}  // namespace curlew
