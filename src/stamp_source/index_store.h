#pragma once

#include <filesystem>
#include <optional>

#include "platform/posix_file_system.h"
#include "stamp_source/index_codec.h"

namespace curlew {

/// The files of a publisher's index directory. Each is replaced atomically and durably.
class IndexStore {
 public:
  /// Creates the index directory in `stamp_directory`, and locks it.
  [[nodiscard]] static Result<IndexStore> open(const std::filesystem::path& stamp_directory);

  /// These return std::nullopt if the file is missing or damaged.
  [[nodiscard]] Result<std::optional<StampIndex>> load_index(const std::string& name);
  [[nodiscard]] Result<std::optional<IndexCheckpoint>> load_checkpoint();
  /// Returns the newest listing that may have been visible. A power loss can undo its last rename.
  [[nodiscard]] Result<std::optional<StampIndex>> load_listing();

  /// Returns whether the listing or page `name` is not the file that this class wrote, but a copy
  /// of one. It cannot tell on a file system without birth times.
  [[nodiscard]] bool is_copy(const std::string& name) const;
  [[nodiscard]] bool is_listing_copied() const;
  /// Examines `max_count` pages, and the next call the following ones.
  [[nodiscard]] bool has_copied_page(const StampIndex& listing, std::size_t max_count);
  /// Declares durably that the pages are no copies. Release 0.6.0 marked only the listing.
  [[nodiscard]] Result<> mark_original_pages(const StampIndex& listing) const;

  /// The listing is durable, under another name, before it is visible.
  [[nodiscard]] Result<> save_listing(const StampIndex& listing);
  [[nodiscard]] Result<> save_index(const std::string& name, const StampIndex& index);
  [[nodiscard]] Result<> save_checkpoint(const IndexCheckpoint& checkpoint);

  /// Deletes the pages that `listing` does not name.
  void remove_other_pages(const StampIndex& listing) const;
  void remove_page(std::int64_t page_number) const;

 private:
  IndexStore(const std::filesystem::path& directory, FileDescriptor lock)
      : directory_(directory),
        files_(std::make_unique<PosixFileSystem>(directory)),
        lock_(std::move(lock)) {}

  template <typename Value>
  Result<std::optional<Value>> load_file(const std::string& name, const auto& decode);
  [[nodiscard]] Result<> mark_original(const std::string& name) const;
  Result<> replace_file(const std::string& name, ByteView contents);

  std::filesystem::path directory_;
  std::unique_ptr<PosixFileSystem> files_;
  FileDescriptor lock_;
  std::int64_t next_checked_time_ns_ = stamp_format::kNoTimeNs;
};

}  // namespace curlew
