#include "stamp_source/index_store.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "common/text.h"

namespace curlew {
namespace {

constexpr const char* kCheckpointName = "checkpoint";
constexpr const char* kNextListingName = "listing.next";
constexpr StreamInterval kAllTimes{stamp_format::kNoTimeNs, INT64_MAX};

struct IndexFileTimes {
  timespec modification_time;
  /// The publisher sets this one. It follows from the birth time, which no copy can preserve.
  timespec expected_modification_time;
};

std::optional<IndexFileTimes> read_file_times(const std::filesystem::path& path) {
  // A copy that does not preserve times is modified at or after its birth.
  constexpr std::int64_t kOffsetSeconds = 2;
  struct statx status {};
  if (::statx(AT_FDCWD, path.c_str(), 0, STATX_BTIME | STATX_MTIME, &status) != 0 ||
      (status.stx_mask & STATX_BTIME) == 0 || status.stx_btime.tv_sec < kOffsetSeconds) {
    return std::nullopt;
  }
  return IndexFileTimes{{status.stx_mtime.tv_sec, status.stx_mtime.tv_nsec},
                        {status.stx_btime.tv_sec - kOffsetSeconds, status.stx_btime.tv_nsec}};
}

}  // namespace

Result<IndexStore> IndexStore::open(const std::filesystem::path& stamp_directory) {
  const std::filesystem::path directory = stamp_directory / kIndexDirectoryName;
  if (::mkdir(directory.c_str(), 0755) != 0 && errno != EEXIST) {
    return make_input_error("{}: cannot create the directory: {}", directory.string(),
                            std::generic_category().message(errno));
  }
  // Only the publisher's user can open this file, so no other user can hold its lock.
  CURLEW_RETURN_IF_ERROR(open_file(directory, O_RDONLY | O_DIRECTORY | O_NOFOLLOW));
  CURLEW_ASSIGN_OR_RETURN(
      FileDescriptor lock,
      open_file(directory / "lock", O_RDWR | O_CREAT | O_NOFOLLOW, kPrivateFileMode));
  if (::flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    return errno == EWOULDBLOCK
               ? make_input_error("{}: another publisher is running", stamp_directory.string())
               : make_errno_failure("{}: cannot lock the directory", directory.string());
  }
  CURLEW_RETURN_IF_ERROR(sync_directory(stamp_directory));
  return IndexStore(directory, std::move(lock));
}

template <typename Value>
Result<std::optional<Value>> IndexStore::load_file(const std::string& name, const auto& decode) {
  constexpr std::size_t kMaxSize = std::size_t{1} << 28;
  CURLEW_ASSIGN_OR_RETURN(const std::optional<Bytes> bytes, files_->read_file(name, kMaxSize));
  Result<Value> value = decode(bytes.value_or(Bytes{}));
  if (!value && value.error().kind == ErrorKind::kBadInput) {  // A later release wrote it.
    return make_input_error("{}: {}", (directory_ / name).string(), value.error().message);
  }
  return value ? std::optional(std::move(*value)) : std::nullopt;
}

Result<std::optional<StampIndex>> IndexStore::load_index(const std::string& name) {
  return load_file<StampIndex>(name, [](ByteView bytes) { return decode_stamp_index(bytes); });
}

Result<std::optional<IndexCheckpoint>> IndexStore::load_checkpoint() {
  return load_file<IndexCheckpoint>(kCheckpointName, decode_checkpoint);
}

Result<std::optional<StampIndex>> IndexStore::load_listing() {
  CURLEW_ASSIGN_OR_RETURN(auto listing, load_index(kListingName));
  CURLEW_ASSIGN_OR_RETURN(auto next, load_index(kNextListingName));
  const bool is_next_newer =
      next && (!listing || listing->version.index_id != next->version.index_id ||
               listing->sequence_number < next->sequence_number);
  return is_next_newer ? std::move(next) : std::move(listing);
}

bool IndexStore::is_copy(const std::string& name) const {
  const std::optional<IndexFileTimes> times = read_file_times(directory_ / name);
  return times && (times->modification_time.tv_sec != times->expected_modification_time.tv_sec ||
                   times->modification_time.tv_nsec != times->expected_modification_time.tv_nsec);
}

bool IndexStore::is_listing_copied() const {
  return is_copy(kListingName) || is_copy(kNextListingName);
}

Result<> IndexStore::mark_original(const std::string& name) const {
  const std::filesystem::path path = directory_ / name;
  if (const std::optional<IndexFileTimes> times = read_file_times(path)) {
    const std::array new_times{timespec{0, UTIME_OMIT}, times->expected_modification_time};
    if (::utimensat(AT_FDCWD, path.c_str(), new_times.data(), 0) != 0) {
      return make_errno_failure("{}: cannot set the modification time", path.string());
    }
  }
  return {};
}

Result<> IndexStore::mark_original_pages(const StampIndex& listing) const {
  for (const std::int64_t number : listing.find_pages(kAllTimes, SIZE_MAX)) {
    CURLEW_RETURN_IF_ERROR(mark_original(format_page_name(number)));
  }
  if (::syncfs(lock_.get()) != 0) {
    return make_errno_failure("{}: cannot sync the file system", directory_.string());
  }
  return {};
}

bool IndexStore::has_copied_page(const StampIndex& listing, std::size_t max_count) {
  const std::vector<std::int64_t> numbers =
      listing.find_pages({next_checked_time_ns_, kAllTimes.end_ns}, max_count);
  next_checked_time_ns_ =
      numbers.size() < max_count ? kAllTimes.begin_ns : get_page_interval(numbers.back()).end_ns;
  return std::ranges::any_of(
      numbers, [this](std::int64_t number) { return is_copy(format_page_name(number)); });
}

Result<> IndexStore::replace_file(const std::string& name, ByteView contents) {
  const std::string temporary_name = "temporary";
  CURLEW_RETURN_IF_ERROR(files_->write_file(temporary_name, contents));
  CURLEW_RETURN_IF_ERROR(mark_original(temporary_name));
  CURLEW_RETURN_IF_ERROR(files_->sync_file(temporary_name));
  CURLEW_RETURN_IF_ERROR(files_->rename_file(temporary_name, name));
  return files_->sync_directory();
}

Result<> IndexStore::save_listing(const StampIndex& listing) {
  CURLEW_RETURN_IF_ERROR(save_index(kNextListingName, listing));
  return files_->rename_file(kNextListingName, kListingName);
}

Result<> IndexStore::save_index(const std::string& name, const StampIndex& index) {
  return replace_file(name, encode_stamp_index(index));
}

Result<> IndexStore::save_checkpoint(const IndexCheckpoint& checkpoint) {
  return replace_file(kCheckpointName, encode_checkpoint(checkpoint));
}

void IndexStore::remove_other_pages(const StampIndex& listing) const {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory_, error), end; !error && entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (const auto number = parse_integer<std::int64_t>(name.substr(name.find('.') + 1));
        number && !listing.has_page(*number)) {
      remove_page(*number);
    }
  }
}

void IndexStore::remove_page(std::int64_t page_number) const {
  ::unlink((directory_ / format_page_name(page_number)).c_str());
}

}  // namespace curlew
