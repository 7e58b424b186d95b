#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <optional>

#include "merger/manifest.h"
#include "merger/merger_status.h"
#include "platform/file_descriptor.h"

// Invariant: a manifest gets its visible name only once it and its data would survive a power loss.
// Apart from the retention, data is removed only once a durable revision has all of its events,
// here or on each of the slice's preferred mergers.

namespace curlew {

// Names relative to an output directory.
inline constexpr std::string_view kStatusFileName = "status";
inline constexpr std::string_view kSettingsFileName = "settings";
inline constexpr std::string_view kObservationsFileName = "observations";
[[nodiscard]] std::string get_manifest_name(std::int64_t slice_index);
[[nodiscard]] std::string get_data_name(std::int64_t slice_index, const SliceData& data);

/// Returns the sorted slices of one group's directory whose names show a manifest and all its
/// files.
[[nodiscard]] std::vector<std::int64_t> list_whole_slices(const std::filesystem::path& directory);

[[nodiscard]] std::uint64_t draw_random_id();

/// Fills `bytes` from `offset` of `file`.
[[nodiscard]] Result<> read_exactly(const FileDescriptor& file, std::uint64_t offset,
                                    std::span<std::byte> bytes, const std::filesystem::path& path);

/// Returns std::nullopt if the file does not exist. Damage is an input error.
template <typename Record>
[[nodiscard]] Result<std::optional<Record>> read_stream_record(const std::filesystem::path& path);

/// A file that is removed on destruction, unless SliceStore has made it a slice's data.
class TemporaryData {
 public:
  [[nodiscard]] static Result<TemporaryData> create_file(const std::filesystem::path& directory);
  TemporaryData(TemporaryData&&) noexcept = default;
  ~TemporaryData();

  [[nodiscard]] Result<> append_bytes(std::span<const std::byte> bytes);
  /// Starts writing the appended bytes to the disk, so that the final sync has little left.
  void start_writeback();

  [[nodiscard]] const FileDescriptor& get_descriptor() const { return descriptor_; }
  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  [[nodiscard]] const SliceData& get_data() const { return data_; }

 private:
  TemporaryData() = default;

  std::filesystem::path path_;
  FileDescriptor descriptor_;
  SliceData data_;
  std::uint64_t writeback_offset_ = 0;
};

/// By the SliceData::id that a manifest has for them.
using NewDataFiles = std::map<std::uint64_t, const TemporaryData*>;

/// This merger's output directory. Thread-safe, if one thread at a time uses each slice.
class SliceStore {
 public:
  /// Creates and locks the directory. Refuses a new one that has other files.
  [[nodiscard]] static Result<SliceStore> open_directory(const std::filesystem::path& directory);

  [[nodiscard]] Result<std::optional<StreamSettings>> read_settings() const;
  /// Moves all files of the stream to a new hidden directory, which it returns.
  [[nodiscard]] Result<std::filesystem::path> move_stream_aside() const;
  [[nodiscard]] Result<> write_settings(const StreamSettings& settings) const;
  [[nodiscard]] Result<> write_observations(const StreamObservations& observations) const;
  /// The status is not synced.
  [[nodiscard]] Result<> write_status(const MergerStatus& status) const;

  /// Finishes an interrupted store_revision(). A damaged manifest, or one that lacks a file, is an
  /// input error.
  [[nodiscard]] Result<std::optional<SliceManifest>> read_manifest(std::int64_t slice_index) const;
  /// Returns whether the manifest is unreadable, or a data file has another size. It writes
  /// nothing, so it may run beside the slice's job, which can cause a false positive.
  [[nodiscard]] bool is_slice_damaged(std::int64_t slice_index) const;

  [[nodiscard]] Result<TemporaryData> create_temporary_data() const;
  /// `new_files` are those of the manifest that it does not keep from the local revision. Replaced
  /// data stays on the disk until a revision includes its events.
  [[nodiscard]] Result<> store_revision(std::int64_t slice_index, const SliceManifest& manifest,
                                        const NewDataFiles& new_files) const;

  /// `manifest` is the local revision. Returns false if the slice is kept, as it is while replaced
  /// data has events that the revision lacks.
  [[nodiscard]] bool remove_slice(std::int64_t slice_index, const SliceManifest& manifest) const;
  /// Removes each group of slices that lies wholly before `first_slice`, if `can_remove` is empty
  /// or accepts its directory.
  [[nodiscard]] Result<> remove_expired_slices(
      std::int64_t first_slice,
      const std::function<bool(const std::filesystem::path&)>& can_remove = {}) const;
  /// Returns whether df(1) shows over 90%.
  [[nodiscard]] bool is_nearly_full() const;

  [[nodiscard]] const std::filesystem::path& get_directory() const { return directory_; }

 private:
  SliceStore() = default;

  [[nodiscard]] Result<std::optional<SliceManifest>> read_with_data(
      std::int64_t slice_index, const std::filesystem::path& path) const;
  [[nodiscard]] Result<> publish_manifest(std::int64_t slice_index,
                                          const SliceManifest& manifest) const;
  /// Always writes a new file, because a second fsync(2) succeeds without writing the pages for
  /// which the first one failed.
  [[nodiscard]] Result<> write_manifest(const std::filesystem::path& path,
                                        const SliceManifest& manifest) const;
  void remove_included_data(std::int64_t slice_index, const SliceManifest& manifest,
                            const std::optional<SliceManifest>& replaced) const;

  std::filesystem::path directory_;
  FileDescriptor lock_;
};

}  // namespace curlew
