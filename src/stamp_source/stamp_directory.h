#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <unordered_map>
#include <vector>

#include "platform/file_descriptor.h"
#include "stamp_format/writer_record.h"
#include "stamp_source/directory_watcher.h"
#include "stamp_source/source_listing.h"

namespace curlew {

/// Opens a regular file for reading, without following a symbolic link in the place of `name`.
/// Returns a closed descriptor if it does not exist.
[[nodiscard]] Result<FileDescriptor> open_regular_file(int directory_descriptor,
                                                       const std::string& name);

/// Fills `destination`, unless the file ends first. Returns the size read.
[[nodiscard]] Result<std::size_t> read_at_offset(const FileDescriptor& file, std::uint64_t offset,
                                                 std::span<std::byte> destination);

[[nodiscard]] Result<std::uint64_t> read_file_size(const FileDescriptor& file);

/// Returns whether a writer holds the lock of a stamp file or a registration.
[[nodiscard]] bool has_writer_lock(const FileDescriptor& file);

/// Returns the key of this host's current boot, or 0 if it is unknown.
[[nodiscard]] std::uint64_t read_boot_key();
[[nodiscard]] inline bool is_same_boot(std::uint64_t left_key, std::uint64_t right_key) {
  return left_key == right_key && left_key != 0;
}

/// Returns whether the names differ in more than ".open".
[[nodiscard]] bool is_renamed(const std::string& name, const std::string& other_name);

/// Returns the names that a file which was seen as `name` can have now, in the order to try them.
/// `is_recent` means that it is probably still open.
[[nodiscard]] std::vector<std::string> list_possible_names(const std::string& name, bool is_recent);

/// A stamp file on this host, which may be growing.
class LocalStampFile {
 public:
  struct ValidBlock {
    stamp_format::LocatedBlock block;
    stamp_format::Bytes payload;  ///< Valid until the file's next read.
  };

  /// Returns std::nullopt if no file with `file.header` has the name, or its final one.
  [[nodiscard]] static Result<std::optional<LocalStampFile>> open(
      const std::filesystem::path& directory, const ListedFile& file);

  /// Returns whether the writer holds its lock. A file without the lock has its final size.
  [[nodiscard]] bool is_writer_alive() const { return has_writer_lock(descriptor_); }
  [[nodiscard]] Result<std::uint64_t> read_size() const { return read_file_size(descriptor_); }
  [[nodiscard]] Result<> sync_file() const;

  /// Returns fewer bytes at the end of the file. They are valid until the next call.
  [[nodiscard]] Result<stamp_format::Bytes> read_bytes(std::uint64_t offset, std::size_t size);
  /// Returns std::nullopt unless a whole block with matching checksums starts at `offset`.
  [[nodiscard]] Result<std::optional<ValidBlock>> read_block(std::uint64_t offset);
  /// Returns an upper limit of the time of the first event with an estimate beyond `totals`.
  [[nodiscard]] Result<std::optional<std::int64_t>> find_next_event_time(
      const stamp_format::FileTotals& totals);
  /// Returns the first valid block header from `offset` on.
  [[nodiscard]] Result<std::optional<stamp_format::LocatedBlock>> find_next_block(
      std::uint64_t offset, std::uint64_t file_size);
  /// Returns the last whole block, if it starts at or after `offset`.
  [[nodiscard]] Result<std::optional<stamp_format::LocatedBlock>> find_last_block(
      std::uint64_t offset, std::uint64_t file_size);

  [[nodiscard]] const ListedFile& get_file() const { return file_; }

 private:
  LocalStampFile(ListedFile file, FileDescriptor descriptor)
      : file_(std::move(file)), descriptor_(std::move(descriptor)) {}

  Result<std::optional<stamp_format::LocatedBlock>> search_blocks(std::uint64_t file_size,
                                                                  const auto& search);

  ListedFile file_;
  FileDescriptor descriptor_;
  std::vector<std::byte> buffer_;
};

/// The stamp files of one directory on this host.
class StampDirectory {
 public:
  explicit StampDirectory(std::filesystem::path path,
                          ChangeDetection detection = ChangeDetection::kPolling)
      : path_(std::move(path)), watcher_(path_, detection) {}

  /// Afterwards, get_files() has every file that existed throughout the call. With notifications,
  /// it visits only the names that have changed.
  [[nodiscard]] Result<> scan_files();

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  [[nodiscard]] const std::map<StampFileId, ListedFile>& get_files() const { return files_; }
  /// Returns the writer's first file whose index is at least that of `id`, or null.
  [[nodiscard]] const ListedFile* find_file_from(const StampFileId& id) const;
  /// Returns what stamp_format::classify_file() needs. `boot_key` is that of the current boot.
  [[nodiscard]] Result<stamp_format::FileEvidence> read_evidence(LocalStampFile& file,
                                                                 std::uint64_t boot_key) const;
  /// Returns whether a scan since the last call has found a file under a new name.
  [[nodiscard]] bool take_rename_flag() { return std::exchange(has_renamed_file_, false); }
  /// Returns whether a scan since the last call was the first of the path's current directory.
  [[nodiscard]] bool take_replacement_flag() { return watcher_.take_replacement_flag(); }
  /// Returns the writers whose files or registration a scan since the last call has visited.
  [[nodiscard]] std::set<std::uint64_t> take_changed_writers() {
    return std::exchange(changed_writers_, {});
  }
  /// Each of these writers locks its files, and created its first one before the scan.
  [[nodiscard]] const std::set<std::uint64_t>& get_registered_writers() const {
    return registered_writers_;
  }
  /// Returns whether the writer is registered, and not by a file from a backup, which is older than
  /// its birth.
  [[nodiscard]] bool has_original_registration(std::uint64_t writer_id) const;
  /// Returns false if the registration remains.
  [[nodiscard]] bool remove_registration(std::uint64_t writer_id);
  /// Returns a message for each file with a stamp file's name whose header cannot be read, and
  /// for each hidden stamp file.
  [[nodiscard]] const std::vector<std::string>& get_problems() const { return problems_; }

 private:
  struct NamedFile {
    StampFileId id;
    /// Only a rotated file's name is never reused, so polling reads its header once.
    bool is_rotated = false;
    /// Of the last listing that had the name.
    std::uint64_t listing_number = 0;
  };
  using Names = std::set<std::string>;

  /// Removes the reported changes from `changes_`, and returns the stamp files' names to read.
  Result<Names> take_changed_names();
  /// Adds the names that may differ from `files_` to `names`, and updates `registered_writers_`.
  Result<> list_names(Names& names);
  /// Returns whether `name` is that of a registration which was not yet known.
  bool add_registration(const std::string& name);
  /// Replaces what `files_` has under these names.
  void read_files(const Names& names);
  void remove_file(const std::string& name);
  /// Adds the file, if it exists, to `files_`, or to `polled_names_` and possibly `problems_`.
  void add_file(const std::string& name);

  std::filesystem::path path_;
  DirectoryWatcher watcher_;
  /// Those that no scan has applied yet.
  DirectoryChanges changes_;
  std::map<StampFileId, ListedFile> files_;
  /// Has the name of each element of `files_`.
  std::unordered_map<std::string, NamedFile> files_by_name_;
  /// Each scan reads these again: files with a problem, without a header, or with the same header.
  Names polled_names_;
  /// The names that the current scan has removed from `files_`, as they were before it.
  std::map<StampFileId, std::string> previous_names_;
  std::set<std::uint64_t> registered_writers_;
  std::set<std::uint64_t> changed_writers_;
  std::vector<std::string> problems_;
  std::uint64_t listing_count_ = 0;
  bool has_renamed_file_ = false;
};

}  // namespace curlew
