#include "client/page_location.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <string_view>
#include <utility>

#include "client/cancellation_deferral.h"
#include "client/owned_descriptor.h"

namespace curlew {
namespace {

/// The fields of a line of /proc/self/mountinfo, from 0.
enum class MountField : std::uint8_t { kRoot = 3, kMountPoint = 4 };

/// FNV-1a that skips each '/' at the end or before another, so that the root "/" adds nothing.
class PathHash {
 public:
  void add_character(char character) noexcept {
    if (character == '/') {
      has_pending_separator_ = true;
      return;
    }
    if (std::exchange(has_pending_separator_, false)) {
      add_byte('/');
    }
    add_byte(character);
  }

  [[nodiscard]] std::uint64_t get_value() const noexcept { return value_; }

 private:
  void add_byte(char byte) noexcept {
    value_ = (value_ ^ static_cast<std::uint8_t>(byte)) * 0x100'0000'01b3;
  }

  std::uint64_t value_ = 0xcbf2'9ce4'8422'2325;
  bool has_pending_separator_ = false;
};

std::optional<std::uint64_t> read_mount_id(const std::filesystem::path& path) noexcept {
  struct statx status {};
  return ::statx(AT_FDCWD, path.c_str(), 0, STATX_MNT_ID, &status) == 0 &&
                 (status.stx_mask & STATX_MNT_ID) != 0
             ? std::optional<std::uint64_t>{status.stx_mnt_id}
             : std::nullopt;
}

/// Finds one field of one mount in the characters of /proc/self/mountinfo, without a buffer.
class MountFieldParser {
 public:
  MountFieldParser(std::uint64_t mount_id, MountField field)
      : mount_id_(mount_id), expected_index_(static_cast<int>(field)) {}

  [[nodiscard]] bool is_complete() const noexcept {
    return line_id_ == mount_id_ && field_index_ > expected_index_;
  }

  /// Returns the next character of the field, if `character` completes one.
  std::optional<char> parse_character(char character) noexcept {
    if (character == '\n') {
      line_id_ = field_index_ = 0;
    } else if (character == ' ') {
      ++field_index_;
    } else if (field_index_ == 0) {
      line_id_ = 10 * line_id_ + static_cast<std::uint64_t>(character - '0');
    } else if (line_id_ == mount_id_ && field_index_ == expected_index_) {
      return decode_escape(character);
    }
    return std::nullopt;
  }

 private:
  /// The kernel writes white space and the backslash as a backslash and three octal digits.
  std::optional<char> decode_escape(char character) noexcept {
    if (missing_digit_count_ > 0) {
      escaped_code_ = 8 * escaped_code_ + (character - '0');
      return --missing_digit_count_ == 0 ? std::optional{static_cast<char>(escaped_code_)}
                                         : std::nullopt;
    }
    if (character != '\\') {
      return character;
    }
    missing_digit_count_ = 3;
    escaped_code_ = 0;
    return std::nullopt;
  }

  std::uint64_t mount_id_;
  int expected_index_;
  std::uint64_t line_id_ = 0;
  int field_index_ = 0;
  int missing_digit_count_ = 0;
  int escaped_code_ = 0;
};

/// Calls `add_character` for each character of the field. Returns whether it has found all of it.
bool read_mount_field(std::uint64_t mount_id, MountField field,
                      const auto& add_character) noexcept {
  const CancellationDeferral deferral;
  const int descriptor = open_temporary_descriptor("/proc/self/mountinfo", O_RDONLY);
  if (descriptor < 0) {
    return false;
  }
  MountFieldParser parser(mount_id, field);
  std::array<char, 1024> buffer{};
  for (ssize_t size = 0;
       !parser.is_complete() && (size = ::read(descriptor, buffer.data(), buffer.size())) > 0;) {
    for (ssize_t index = 0; index < size && !parser.is_complete(); ++index) {
      if (const std::optional<char> character = parser.parse_character(buffer[index])) {
        add_character(*character);
      }
    }
  }
  ::close(descriptor);
  return parser.is_complete();
}

}  // namespace

PageLocation::PageLocation(const std::filesystem::path& path, FileIdentity file) : file_(file) {
  std::error_code error;
  path_ = std::filesystem::canonical(path, error);
  const std::string_view text = path_.native();
  const std::optional<std::uint64_t> mount_id = error ? std::nullopt : read_mount_id(path_);
  std::size_t prefix_size = 0;
  bool is_prefix = true;
  const auto compare_character = [&](char character) {
    is_prefix = is_prefix && prefix_size < text.size() && text[prefix_size++] == character;
  };
  if (mount_id && read_mount_field(*mount_id, MountField::kMountPoint, compare_character) &&
      is_prefix) {
    mount_id_ = mount_id;
    // The mount point "/" is the only one that ends with a separator.
    relative_path_ = text.substr(prefix_size == 1 ? 0 : prefix_size);
  }
}

LocationRecord PageLocation::make_record() const {
  const std::optional<std::uint64_t> path_hash = read_path_hash();
  return path_hash ? LocationRecord{get_file_hash(), *path_hash} : LocationRecord{};
}

bool PageLocation::has_moved_from(const LocationRecord& record) const noexcept {
  // A copy, or a view through another file system, has a path that is unrelated to the daemon's.
  if (record.file_hash != get_file_hash()) {
    return false;
  }
  const int saved_errno = errno;
  const std::optional<std::uint64_t> path_hash = read_path_hash();
  errno = saved_errno;
  return path_hash && *path_hash != record.path_hash;
}

std::uint64_t PageLocation::get_file_hash() const noexcept {
  return (file_.device * 0x9e37'79b9'7f4a'7c15 + file_.inode) * 2 + 1;
}

std::optional<std::uint64_t> PageLocation::read_path_hash() const noexcept {
  PathHash hash;
  // Another mount namespace has other IDs.
  if (!mount_id_ || read_mount_id(path_) != mount_id_ ||
      !read_mount_field(*mount_id_, MountField::kRoot,
                        [&hash](char character) { hash.add_character(character); })) {
    return std::nullopt;
  }
  for (const char character : relative_path_) {
    hash.add_character(character);
  }
  return hash.get_value();
}

}  // namespace curlew
