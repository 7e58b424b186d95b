#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

#include "client/owned_descriptor.h"

namespace curlew {

/// The directory of one writer. Every name is relative to its descriptor, because its path may come
/// to name another directory. Thread-safe. The functions throw std::system_error on a failure,
/// unless they return errno.
class WriterDirectory {
 public:
  explicit WriterDirectory(const std::filesystem::path& writer_path);

  /// Makes space for the high numbers of a writer's descriptors. Once the process has a second
  /// thread, the kernel takes tens of milliseconds for that.
  static void expand_descriptor_table();

  /// Returns the last component of the writer's path.
  [[nodiscard]] const std::string& get_writer_name() const { return writer_name_; }
  [[nodiscard]] int get_number() const { return descriptor_.get_number(); }
  /// Without read permission, the descriptor permits no sync, lock, listing or attribute.
  [[nodiscard]] bool is_readable() const { return is_readable_; }

  /// Returns the directory that the writer's path names now, if that is another one.
  [[nodiscard]] std::optional<WriterDirectory> open_replacement() const;

  /// On a failure, the result is empty and errno is set.
  [[nodiscard]] OwnedDescriptor open_file(const std::string& name, int flags) const;
  /// Returns std::nullopt only if nothing has the name. Follows no symbolic link.
  [[nodiscard]] std::optional<struct stat> find_name(const std::string& name) const;
  [[nodiscard]] bool is_name_of_file(const std::string& name, const OwnedDescriptor& file) const;
  /// Fails if `new_name` exists.
  void rename_file(const std::string& name, const std::string& new_name) const;
  /// Ignores a failure.
  void remove_name(const std::string& name) const;
  void sync_names() const;

 private:
  std::filesystem::path absolute_path_;  ///< The writer's. Empty if it is unknown.
  std::string writer_name_;
  OwnedDescriptor descriptor_;
  bool is_readable_;
};

/// Shows other processes that a file's writer is alive, until the object or the process ends.
class LivenessLock {
 public:
  /// `file` is open for writing, has the name `name`, and must outlive the object. Recording does
  /// not depend on the lock, so a failure is ignored.
  LivenessLock(const WriterDirectory& directory, const std::string& name,
               const OwnedDescriptor& file, std::int64_t length = 1);
  LivenessLock(const LivenessLock&) = delete;
  LivenessLock& operator=(const LivenessLock&) = delete;
  ~LivenessLock();

  /// For a forked child: closes its copies of the descriptors that hold locks.
  static void close_inherited_locks();

 private:
  struct DescriptorSlot;

  void* mapping_address_;
  OwnedDescriptor descriptor_;  ///< Holds the lock if the mapping cannot.
  DescriptorSlot* slot_ = nullptr;
};

}  // namespace curlew
