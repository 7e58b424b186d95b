#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <optional>
#include <utility>

namespace curlew {

/// As open(2) with O_CLOEXEC, for a descriptor that the caller closes before it returns to the
/// application. It does not take the number of a closed standard stream.
[[nodiscard]] int open_temporary_descriptor(const char* path, int flags) noexcept;

/// Owns a descriptor that the library keeps open between calls. Its number is above 2. It becomes
/// stale if the application closes it, and is then neither used nor closed, because the number may
/// have been reused.
class OwnedDescriptor {
 public:
  OwnedDescriptor() = default;
  /// Takes the result of a call that creates a descriptor. On a failure, is_empty() and errno is
  /// set.
  explicit OwnedDescriptor(int number);
  OwnedDescriptor(OwnedDescriptor&& other) noexcept { *this = std::move(other); }
  OwnedDescriptor& operator=(OwnedDescriptor&& other) noexcept;
  ~OwnedDescriptor() { close_descriptor(); }

  /// As open(2) with O_CLOEXEC and the mode 0666.
  [[nodiscard]] static OwnedDescriptor open_path(const std::filesystem::path& path, int flags);
  /// As open_path(), with `name` relative to the descriptor `directory`.
  [[nodiscard]] static OwnedDescriptor open_at(int directory, const std::filesystem::path& name,
                                               int flags);

  /// A stale descriptor is not empty.
  [[nodiscard]] bool is_empty() const { return entry_ == nullptr; }

  /// Returns -1, for which a system call gives EBADF, if the descriptor is empty or stale. The
  /// check takes two system calls. Thread-safe.
  [[nodiscard]] int get_number() const;

  /// Returns 0, the error number of close(2), or EBADF if the descriptor was stale. Preserves
  /// errno.
  int close_descriptor();

 private:
  struct NumberEntry;

  /// Distinguishes a descriptor from those of the application.
  struct Identity {
    /// Empty if fstat(2) fails, which it also does for an open descriptor after a disk error.
    std::optional<std::pair<dev_t, ino_t>> inode;
    int signal_number = 0;  ///< Of F_GETSIG; -1 if the descriptor is not open.

    [[nodiscard]] bool matches_identity(const Identity& other) const {
      return signal_number == other.signal_number &&
             (!inode || !other.inode || inode == other.inode);
    }
  };

  [[nodiscard]] static Identity read_identity(int number);
  /// Returns nullptr without memory.
  [[nodiscard]] static NumberEntry* find_or_add_entry(int number);

  NumberEntry* entry_ = nullptr;
  std::uint64_t owner_id_ = 0;
  std::size_t tag_index_ = 0;
  Identity identity_;
};

}  // namespace curlew
