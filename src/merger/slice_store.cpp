#include "merger/slice_store.h"

#include <fcntl.h>
#include <libdeflate.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <random>

#include "common/text.h"
#include "merger/record_codec.h"
#include "stamp_source/stamp_directory.h"

namespace curlew {
namespace {

constexpr std::int64_t kSlicesPerGroup = 1000;
constexpr std::string_view kSliceDirectoryName = "slices";
constexpr std::string_view kTemporaryDirectoryName = ".temporary";

std::filesystem::path get_next_path(std::filesystem::path path) { return path += ".next"; }

Result<> rename_path(const std::filesystem::path& old_path, const std::filesystem::path& new_path) {
  if (::rename(old_path.c_str(), new_path.c_str()) != 0) {
    return make_errno_failure("cannot rename {} to {}", old_path.string(), new_path.string());
  }
  return {};
}

Result<> create_subdirectory(const std::filesystem::path& directory) {
  if (std::error_code error; !create_directories(directory, error) && error) {
    return make_failure("cannot create {}: {}", directory.string(), error.message());
  }
  return {};
}

/// Writes the file that is to replace `path`.
Result<FileDescriptor> write_next_file(const std::filesystem::path& path, ByteView contents) {
  CURLEW_ASSIGN_OR_RETURN(FileDescriptor file, recreate_file(get_next_path(path)));
  CURLEW_RETURN_IF_ERROR(write_all(file, contents, get_next_path(path)));
  return file;
}

/// The directory with the revisions that were replaced by one that lacks some of their events.
std::filesystem::path get_damaged_directory(std::filesystem::path manifest_path) {
  return manifest_path.replace_extension(".damaged");
}

/// Names the empty file from which a directory listing shows whether a slice has all its layers.
std::filesystem::path get_layers_path(std::filesystem::path manifest_path,
                                      const SliceManifest& manifest) {
  std::uint64_t id_sum = 0;
  for (const SliceData& data : manifest.list_data_files()) {
    id_sum += data.id;
  }
  return manifest_path.replace_extension(fmt::format(".{:016x}.layers", id_sum));
}

Result<> replace_durably(const std::filesystem::path& path, ByteView contents) {
  CURLEW_ASSIGN_OR_RETURN(const auto file, write_next_file(path, contents));
  CURLEW_RETURN_IF_ERROR(sync_descriptor(file, path));
  CURLEW_RETURN_IF_ERROR(rename_path(get_next_path(path), path));
  return sync_directory(path.parent_path());
}

}  // namespace

std::string get_manifest_name(std::int64_t slice_index) {
  return fmt::format("{}/{}/{}.manifest", kSliceDirectoryName, slice_index / kSlicesPerGroup,
                     slice_index);
}

std::string get_data_name(std::int64_t slice_index, const SliceData& data) {
  return fmt::format("{}/{}/{}.{:016x}.slice", kSliceDirectoryName, slice_index / kSlicesPerGroup,
                     slice_index, data.id);
}

std::vector<std::int64_t> list_whole_slices(const std::filesystem::path& directory) {
  struct SliceNames {
    bool has_manifest = false;
    bool has_data = false;
    std::uint64_t id_sum = 0;
    std::vector<std::uint64_t> expected_sums;  ///< A crash can leave several.
  };
  std::map<std::int64_t, SliceNames> slices;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    const std::size_t dot_index = name.find('.');
    const auto slice = parse_integer<std::int64_t>(name.substr(0, dot_index));
    if (!slice || dot_index == std::string::npos) {
      continue;
    }
    std::uint64_t id = 0;
    std::from_chars(name.data() + dot_index + 1, name.data() + name.size(), id, 16);
    SliceNames& names = slices[*slice];
    names.has_manifest = names.has_manifest || name.ends_with(".manifest");
    if (name.ends_with(".slice")) {
      names.has_data = true;
      names.id_sum += id;
    } else if (name.ends_with(".layers")) {
      names.expected_sums.push_back(id);
    }
  }
  std::vector<std::int64_t> whole_slices;
  for (const auto& [slice, names] : slices) {
    if (!error && names.has_manifest && names.has_data &&
        std::ranges::count(names.expected_sums, names.id_sum) == std::ssize(names.expected_sums)) {
      whole_slices.push_back(slice);
    }
  }
  return whole_slices;
}

std::uint64_t draw_random_id() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>(1)(device);
}

Result<> read_exactly(const FileDescriptor& file, std::uint64_t offset, std::span<std::byte> bytes,
                      const std::filesystem::path& path) {
  const Result<std::size_t> size = read_at_offset(file, offset, bytes);
  if (!size) {
    return make_failure("{}: {}", path.string(), size.error().message);
  }
  if (*size < bytes.size()) {
    return make_input_error("{} is truncated at offset {}", path.string(), offset + *size);
  }
  return {};
}

template <typename Record>
Result<std::optional<Record>> read_stream_record(const std::filesystem::path& path) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_open()) {
    if (errno == ENOENT) {
      return std::nullopt;
    }
    return make_errno_failure("cannot open {}", path.string());
  }
  CURLEW_ASSIGN_OR_RETURN(const Bytes bytes, read_prefix(file, kMaxStreamRecordSize, path));
  return decode_stream_record<Record>(bytes, path.string());
}

template Result<std::optional<SliceManifest>> read_stream_record(const std::filesystem::path&);
template Result<std::optional<MergerStatus>> read_stream_record(const std::filesystem::path&);
template Result<std::optional<StreamSettings>> read_stream_record(const std::filesystem::path&);
template Result<std::optional<StreamObservations>> read_stream_record(const std::filesystem::path&);

Result<TemporaryData> TemporaryData::create_file(const std::filesystem::path& directory) {
  TemporaryData file;
  file.data_.id = draw_random_id();
  file.path_ = directory / fmt::format("{:016x}", file.data_.id);
  CURLEW_ASSIGN_OR_RETURN(file.descriptor_, recreate_file(file.path_));
  return file;
}

TemporaryData::~TemporaryData() {
  if (descriptor_.is_open()) {
    ::unlink(path_.c_str());
  }
}

Result<> TemporaryData::append_bytes(std::span<const std::byte> bytes) {
  const ByteView view{reinterpret_cast<const std::uint8_t*>(bytes.data()), bytes.size()};
  data_.size += view.size();
  data_.checksum =
      view.empty() ? data_.checksum : libdeflate_crc32(data_.checksum, view.data(), view.size());
  return write_all(descriptor_, view, path_);
}

void TemporaryData::start_writeback() {
  constexpr std::uint64_t kWritebackSize = 4 << 20;
  if (const std::uint64_t end = data_.size / kWritebackSize * kWritebackSize;
      end > writeback_offset_) {
    ::sync_file_range(descriptor_.get(), static_cast<off_t>(writeback_offset_),
                      static_cast<off_t>(end - writeback_offset_), SYNC_FILE_RANGE_WRITE);
    writeback_offset_ = end;
  }
}

Result<SliceStore> SliceStore::open_directory(const std::filesystem::path& directory) {
  SliceStore store;
  store.directory_ = directory;
  CURLEW_RETURN_IF_ERROR(create_subdirectory(directory));
  std::error_code error;
  if (!exists(directory / kSettingsFileName, error)) {
    // An HTTP server publishes the directory, and retention deletes in it.
    for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
      const std::string name = entry.path().filename();
      if (name != "lost+found" && !name.starts_with('.') &&
          name != get_next_path(kSettingsFileName) && name != kSliceDirectoryName &&
          !name.starts_with(kStatusFileName) && !name.starts_with(kObservationsFileName)) {
        return make_input_error("--output-dir: {} has {}, which is not from a merger",
                                directory.string(), name);
      }
    }
  }
  // Other users can open the directory itself, and so could lock it.
  CURLEW_ASSIGN_OR_RETURN(store.lock_,
                          open_file(directory / ".lock", O_RDWR | O_CREAT, kPrivateFileMode));
  if (::flock(store.lock_.get(), LOCK_EX | LOCK_NB) != 0) {
    return make_errno_failure("another merger uses {}", directory.string());
  }
  remove_all(directory / kTemporaryDirectoryName, error);
  CURLEW_RETURN_IF_ERROR(create_subdirectory(directory / kTemporaryDirectoryName));
  CURLEW_RETURN_IF_ERROR(sync_parent_directories(directory));
  return store;
}

Result<std::optional<StreamSettings>> SliceStore::read_settings() const {
  return read_stream_record<StreamSettings>(directory_ / kSettingsFileName);
}

Result<std::filesystem::path> SliceStore::move_stream_aside() const {
  const auto target = directory_ / fmt::format(".replaced.{:016x}", draw_random_id());
  CURLEW_RETURN_IF_ERROR(create_subdirectory(target));
  // A start after a crash in between finds the settings, and repeats this.
  for (const std::string_view name : {kStatusFileName, kSliceDirectoryName, kSettingsFileName}) {
    if (std::error_code error; exists(directory_ / name, error)) {
      CURLEW_RETURN_IF_ERROR(rename_path(directory_ / name, target / name));
      CURLEW_RETURN_IF_ERROR(sync_directory(directory_));
    }
  }
  return target;
}

Result<> SliceStore::write_settings(const StreamSettings& settings) const {
  CURLEW_RETURN_IF_ERROR(
      replace_durably(directory_ / kSettingsFileName, encode_stream_record(settings)));
  CURLEW_RETURN_IF_ERROR(create_subdirectory(directory_ / kSliceDirectoryName));
  return sync_directory(directory_);
}

Result<> SliceStore::write_observations(const StreamObservations& observations) const {
  return replace_durably(directory_ / kObservationsFileName, encode_stream_record(observations));
}

Result<> SliceStore::write_status(const MergerStatus& status) const {
  const std::filesystem::path path = directory_ / kStatusFileName;
  CURLEW_RETURN_IF_ERROR(write_next_file(path, encode_stream_record(status)));
  return rename_path(get_next_path(path), path);
}

Result<std::optional<SliceManifest>> SliceStore::read_with_data(
    std::int64_t slice_index, const std::filesystem::path& path) const {
  CURLEW_ASSIGN_OR_RETURN(auto manifest, read_stream_record<SliceManifest>(path));
  for (const SliceData& data : manifest ? manifest->list_data_files() : std::vector<SliceData>{}) {
    if (std::error_code error;
        file_size(directory_ / get_data_name(slice_index, data), error) != data.size) {
      if (error && error != std::errc::no_such_file_or_directory) {
        return make_failure("cannot examine the data of {}: {}", path.string(), error.message());
      }
      return make_input_error("the data of {} is missing or truncated", path.string());
    }
  }
  return manifest;
}

Result<std::optional<SliceManifest>> SliceStore::read_manifest(std::int64_t slice_index) const {
  const std::filesystem::path path = directory_ / get_manifest_name(slice_index);
  const auto next = read_with_data(slice_index, get_next_path(path));
  if (!next && next.error().kind == ErrorKind::kFailure) {
    return tl::unexpected(next.error());
  }
  if (next && *next) {
    CURLEW_RETURN_IF_ERROR(publish_manifest(slice_index, **next));
  }
  return read_with_data(slice_index, path);
}

bool SliceStore::is_slice_damaged(std::int64_t slice_index) const {
  return !read_with_data(slice_index, directory_ / get_manifest_name(slice_index));
}

Result<TemporaryData> SliceStore::create_temporary_data() const {
  return TemporaryData::create_file(directory_ / kTemporaryDirectoryName);
}

Result<> SliceStore::store_revision(std::int64_t slice_index, const SliceManifest& manifest,
                                    const NewDataFiles& new_files) const {
  const std::filesystem::path path = directory_ / get_manifest_name(slice_index);
  CURLEW_RETURN_IF_ERROR(create_subdirectory(path.parent_path()));
  for (const auto& [id, data] : new_files) {
    CURLEW_RETURN_IF_ERROR(sync_descriptor(data->get_descriptor(), data->get_path()));
    CURLEW_RETURN_IF_ERROR(
        rename_path(data->get_path(), directory_ / get_data_name(slice_index, {.id = id})));
  }
  return publish_manifest(slice_index, manifest);
}

Result<> SliceStore::write_manifest(const std::filesystem::path& path,
                                    const SliceManifest& manifest) const {
  CURLEW_ASSIGN_OR_RETURN(TemporaryData file, create_temporary_data());
  const Bytes bytes = encode_stream_record(manifest);
  CURLEW_RETURN_IF_ERROR(file.append_bytes(std::as_bytes(std::span(bytes))));
  CURLEW_RETURN_IF_ERROR(sync_descriptor(file.get_descriptor(), path));
  CURLEW_RETURN_IF_ERROR(rename_path(file.get_path(), path));
  return sync_directory(path.parent_path());
}

Result<> SliceStore::publish_manifest(std::int64_t slice_index,
                                      const SliceManifest& manifest) const {
  const std::filesystem::path path = directory_ / get_manifest_name(slice_index);
  const auto previous = read_stream_record<SliceManifest>(path);
  if (!previous && previous.error().kind == ErrorKind::kFailure) {
    return tl::unexpected(previous.error());
  }
  const std::optional<SliceManifest> replaced = previous.value_or(std::nullopt);
  if (replaced && !manifest.includes_events(*replaced)) {
    CURLEW_RETURN_IF_ERROR(create_subdirectory(get_damaged_directory(path)));
    CURLEW_RETURN_IF_ERROR(write_manifest(
        get_damaged_directory(path) / fmt::format("{:016x}.manifest", replaced->data.id),
        *replaced));
  }
  if (!manifest.lower_layers.empty()) {
    CURLEW_RETURN_IF_ERROR(open_file(get_layers_path(path, manifest), O_WRONLY | O_CREAT));
  }
  // A power loss can undo the rename. The durable name before it lets read_manifest() repeat it.
  CURLEW_RETURN_IF_ERROR(write_manifest(get_next_path(path), manifest));
  CURLEW_RETURN_IF_ERROR(sync_directory(directory_ / kSliceDirectoryName));
  CURLEW_RETURN_IF_ERROR(rename_path(get_next_path(path), path));
  CURLEW_RETURN_IF_ERROR(sync_directory(path.parent_path()));
  if (replaced && !replaced->lower_layers.empty() && replaced->data.id != manifest.data.id) {
    ::unlink(get_layers_path(path, *replaced).c_str());
  }
  remove_included_data(slice_index, manifest, replaced);
  return {};
}

void SliceStore::remove_included_data(std::int64_t slice_index, const SliceManifest& manifest,
                                      const std::optional<SliceManifest>& replaced) const {
  // Revisions share layers, so a file stays as long as any kept revision lists it.
  std::vector<SliceData> kept_files = manifest.list_data_files();
  std::vector<SliceData> included_files;
  const auto classify_revision = [&](const SliceManifest& old) {
    const bool is_included = manifest.includes_events(old);
    std::ranges::copy(old.list_data_files(),
                      std::back_inserter(is_included ? included_files : kept_files));
    return is_included;
  };
  if (replaced) {
    classify_revision(*replaced);
  }
  const auto directory = get_damaged_directory(directory_ / get_manifest_name(slice_index));
  std::vector<std::filesystem::path> included_manifests;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    if (const auto old = read_stream_record<SliceManifest>(*entry).value_or(std::nullopt);
        old && classify_revision(*old)) {
      included_manifests.push_back(entry->path());
    }
  }
  for (const SliceData& data : included_files) {
    if (std::ranges::count(kept_files, data.id, &SliceData::id) == 0) {
      ::unlink((directory_ / get_data_name(slice_index, data)).c_str());
    }
  }
  for (const std::filesystem::path& path : included_manifests) {
    ::unlink(path.c_str());
  }
  ::rmdir(directory.c_str());
}

bool SliceStore::remove_slice(std::int64_t slice_index, const SliceManifest& manifest) const {
  const std::filesystem::path path = directory_ / get_manifest_name(slice_index);
  if (std::error_code error;
      exists(get_damaged_directory(path), error) || error || ::unlink(path.c_str()) != 0) {
    return false;
  }
  ::unlink(get_layers_path(path, manifest).c_str());
  for (const SliceData& data : manifest.list_data_files()) {
    ::unlink((directory_ / get_data_name(slice_index, data)).c_str());
  }
  return true;
}

bool SliceStore::is_nearly_full() const {
  std::error_code error;
  const std::filesystem::space_info info = space(directory_, error);
  return !error && info.available < (info.capacity - info.free) / 9;
}

Result<> SliceStore::remove_expired_slices(
    std::int64_t first_slice,
    const std::function<bool(const std::filesystem::path&)>& can_remove) const {
  std::error_code error;
  for (const auto& entry :
       std::filesystem::directory_iterator(directory_ / kSliceDirectoryName, error)) {
    const auto group = parse_integer<std::int64_t>(entry.path().filename().string());
    if (group && *group < first_slice / kSlicesPerGroup && (!can_remove || can_remove(entry)) &&
        (remove_all(entry, error), error)) {
      return make_failure("cannot remove {}: {}", entry.path().string(), error.message());
    }
  }
  return {};
}

}  // namespace curlew
