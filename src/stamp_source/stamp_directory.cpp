#include "stamp_source/stamp_directory.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <memory>

#include "client/counter_source.h"
#include "stamp_format/file_name.h"
#include "stamp_source/registration_reader.h"
#include "stamp_source/stamp_index.h"

namespace curlew {

using stamp_format::DecodeStatus;
using stamp_format::FileHeader;
using stamp_format::LocatedBlock;

namespace {

struct OpenedStampFile {
  std::string name;
  FileDescriptor descriptor;         ///< Closed if the file is gone.
  std::optional<FileHeader> header;  ///< Empty if it is not written, or was lost with the power.
};

Result<OpenedStampFile> open_stamp_file(const std::filesystem::path& directory,
                                        const std::string& name) {
  OpenedStampFile file;
  for (const std::string& candidate : list_possible_names(name, /*is_recent=*/true)) {
    if (!file.descriptor.is_open()) {
      file.name = candidate;
      CURLEW_ASSIGN_OR_RETURN(file.descriptor, open_regular_file(AT_FDCWD, directory / candidate));
    }
  }
  if (!file.descriptor.is_open()) {
    return file;
  }
  std::array<std::byte, sizeof(FileHeader)> bytes{};
  CURLEW_ASSIGN_OR_RETURN(const std::size_t size, read_at_offset(file.descriptor, 0, bytes));
  if (size < bytes.size() || bytes == decltype(bytes){}) {
    return file;
  }
  if (const DecodeStatus status = decode_file_header(bytes, file.header.emplace());
      status != DecodeStatus::kOk) {
    return make_failure("the file {}", describe_status(status));
  }
  return file;
}

bool is_examined_name(std::string_view name) {
  return is_published_name(name) || is_hidden_stamp_name(name);
}

std::optional<std::uint64_t> parse_registration_name(std::string_view name) {
  if (!name.starts_with(kRegistrationPrefix)) {
    return std::nullopt;
  }
  std::uint64_t writer_id = 0;
  std::from_chars(name.data() + kRegistrationPrefix.size(), name.data() + name.size(), writer_id,
                  16);
  return name == format_registration_name(writer_id) ? std::optional(writer_id) : std::nullopt;
}

}  // namespace

Result<FileDescriptor> open_regular_file(int directory_descriptor, const std::string& name) {
  FileDescriptor file(
      ::openat(directory_descriptor, name.c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK));
  struct stat status {};
  if (!file.is_open() && errno == ENOENT) {
    return file;
  }
  if (!file.is_open() || ::fstat(file.get(), &status) != 0) {
    return make_errno_failure("cannot open the file");
  }
  if (!S_ISREG(status.st_mode)) {
    return make_failure("it is not a regular file");
  }
  return file;
}

Result<std::size_t> read_at_offset(const FileDescriptor& file, std::uint64_t offset,
                                   std::span<std::byte> destination) {
  std::size_t size = 0;
  while (size < destination.size()) {
    const ssize_t count =
        TEMP_FAILURE_RETRY(::pread(file.get(), destination.data() + size, destination.size() - size,
                                   static_cast<off_t>(offset + size)));
    if (count < 0) {
      return make_errno_failure("cannot read from offset {}", offset + size);
    }
    if (count == 0) {
      break;
    }
    size += static_cast<std::size_t>(count);
  }
  return size;
}

Result<std::uint64_t> read_file_size(const FileDescriptor& file) {
  struct stat status {};
  if (::fstat(file.get(), &status) != 0) {
    return make_errno_failure("cannot read the file's size");
  }
  return status.st_size;
}

bool has_writer_lock(const FileDescriptor& file) {
  struct flock range {};
  range.l_type = F_RDLCK;
  range.l_start = kWriterLockOffset;
  range.l_len = 1;
  return ::fcntl(file.get(), F_OFD_GETLK, &range) != 0 || range.l_type != F_UNLCK;
}

std::uint64_t read_boot_key() {
  return stamp_format::compute_boot_key(read_kernel_boot_id().value_or(BootId{}));
}

bool is_renamed(const std::string& name, const std::string& other_name) {
  return name != other_name &&
         list_possible_names(name, true).back() != list_possible_names(other_name, true).back();
}

std::vector<std::string> list_possible_names(const std::string& name, bool is_recent) {
  constexpr std::string_view kOpenEnding = ".open.stamps";
  if (!name.ends_with(kOpenEnding)) {
    return {name};
  }
  const std::string final_name = name.substr(0, name.size() - kOpenEnding.size()) + ".stamps";
  // The rename may fall between two attempts, so the final name comes last.
  return is_recent ? std::vector{name, final_name} : std::vector{final_name, name, final_name};
}

Result<std::optional<LocalStampFile>> LocalStampFile::open(const std::filesystem::path& directory,
                                                           const ListedFile& file) {
  CURLEW_ASSIGN_OR_RETURN(OpenedStampFile opened, open_stamp_file(directory, file.name));
  if (opened.header != file.header) {
    return std::nullopt;
  }
  return LocalStampFile({opened.name, file.header}, std::move(opened.descriptor));
}

Result<> LocalStampFile::sync_file() const { return sync_descriptor(descriptor_, file_.name); }

Result<stamp_format::Bytes> LocalStampFile::read_bytes(std::uint64_t offset, std::size_t size) {
  buffer_.resize(std::max(size, buffer_.size()));
  CURLEW_ASSIGN_OR_RETURN(size,
                          read_at_offset(descriptor_, offset, std::span(buffer_).first(size)));
  return std::span(buffer_).first(size);
}

Result<std::optional<LocalStampFile::ValidBlock>> LocalStampFile::read_block(std::uint64_t offset) {
  LocatedBlock block{offset};
  CURLEW_ASSIGN_OR_RETURN(auto bytes, read_bytes(offset, sizeof block.header));
  if (decode_block_header(bytes, file_.header, offset, block.header) != DecodeStatus::kOk) {
    return std::nullopt;
  }
  CURLEW_ASSIGN_OR_RETURN(bytes,
                          read_bytes(offset + sizeof block.header, block.header.payload_size));
  if (bytes.size() != block.header.payload_size ||
      stamp_format::compute_checksum(bytes) != block.header.payload_checksum) {
    return std::nullopt;
  }
  return ValidBlock{block, bytes};
}

Result<std::optional<LocatedBlock>> LocalStampFile::search_blocks(std::uint64_t file_size,
                                                                  const auto& search) {
  Result<> status;
  const std::optional<LocatedBlock> block = search(stamp_format::BlockSearch(
      file_.header, file_size, [&](std::uint64_t offset, std::size_t size) {
        const Result<stamp_format::Bytes> bytes = read_bytes(offset, size);
        status = bytes ? status : tl::unexpected(bytes.error());
        return bytes.value_or(stamp_format::Bytes{});
      }));
  CURLEW_RETURN_IF_ERROR(status);
  return block;
}

Result<std::optional<LocatedBlock>> LocalStampFile::find_next_block(std::uint64_t offset,
                                                                    std::uint64_t file_size) {
  return search_blocks(file_size,
                       [offset](const auto& search) { return search.find_next_block(offset); });
}

Result<std::optional<std::int64_t>> LocalStampFile::find_next_event_time(
    const stamp_format::FileTotals& totals) {
  const auto count_estimates = [](const stamp_format::FileTotals& other) {
    return other.event_count - other.counter_event_count;
  };
  CURLEW_ASSIGN_OR_RETURN(const std::uint64_t size, read_size());
  CURLEW_ASSIGN_OR_RETURN(
      const auto next, search_blocks(size, [&](const auto& search) {
        const auto previous = search.bisect_blocks([&](const LocatedBlock& block) {
          return count_estimates(block.header.totals) <= count_estimates(totals);
        });
        return search.find_next_block(previous ? previous->get_end_offset() : 0);
      }));
  return next && count_estimates(next->header.totals) > count_estimates(totals)
             ? std::optional(next->header.totals.max_time_ns)
             : std::nullopt;
}

Result<std::optional<LocatedBlock>> LocalStampFile::find_last_block(std::uint64_t offset,
                                                                    std::uint64_t file_size) {
  constexpr std::uint64_t kMaxFollowedSize = std::uint64_t{1} << 20;
  std::optional<LocatedBlock> last;
  // Following the few new headers of a growing file takes fewer reads than a bisection.
  for (LocatedBlock block{offset}; block.offset + sizeof block.header <= file_size;
       block.offset = block.get_end_offset()) {
    CURLEW_ASSIGN_OR_RETURN(const auto bytes, read_bytes(block.offset, sizeof block.header));
    if (file_size - offset > kMaxFollowedSize ||
        decode_block_header(bytes, file_.header, block.offset, block.header) != DecodeStatus::kOk) {
      CURLEW_ASSIGN_OR_RETURN(last, search_blocks(file_size, [](const auto& search) {
                                return search.find_last_block();
                              }));
      return last && last->offset >= offset ? last : std::nullopt;
    }
    last = block.get_end_offset() <= file_size ? block : last;
  }
  return last;
}

const ListedFile* StampDirectory::find_file_from(const StampFileId& id) const {
  const auto entry = files_.lower_bound(id);
  return entry != files_.end() && entry->first.writer_id == id.writer_id ? &entry->second : nullptr;
}

Result<stamp_format::FileEvidence> StampDirectory::read_evidence(LocalStampFile& file,
                                                                 std::uint64_t boot_key) const {
  const ListedFile& listed = file.get_file();
  const FileHeader& header = listed.header;
  stamp_format::FileEvidence evidence;
  CURLEW_ASSIGN_OR_RETURN(const auto registration,
                          RegistrationReader::open(path_, header.writer_id));
  CURLEW_ASSIGN_OR_RETURN(evidence.record, registration.read_record(header.file_index));
  evidence.is_of_current_boot =
      registration.is_locked() ||
      is_same_boot(stamp_format::compute_boot_key(header.boot_id), boot_key);
  CURLEW_ASSIGN_OR_RETURN(const std::uint64_t size, file.read_size());
  CURLEW_ASSIGN_OR_RETURN(evidence.last_block, file.find_last_block(sizeof header, size));
  const LocatedBlock tail{evidence.last_block ? evidence.last_block->get_end_offset()
                                              : sizeof header};
  CURLEW_ASSIGN_OR_RETURN(const auto bytes, file.read_bytes(tail.offset, sizeof tail.header));
  stamp_format::BlockHeader tail_header;
  const DecodeStatus status = decode_block_header(bytes, header, tail.offset, tail_header);
  const bool is_tail_damaged = status != DecodeStatus::kOk && status != DecodeStatus::kTruncated;
  const bool has_successor = find_file_from({header.writer_id, header.file_index + 1}) != nullptr;
  evidence.requires_last_block =
      has_final_name(listed.name, header.file_number) ||
      (evidence.is_of_current_boot && (has_successor || is_tail_damaged));
  return evidence;
}

bool StampDirectory::has_original_registration(std::uint64_t writer_id) const {
  struct statx status {};
  ::statx(AT_FDCWD, (path_ / format_registration_name(writer_id)).c_str(), 0,
          STATX_MTIME | STATX_BTIME, &status);
  return registered_writers_.contains(writer_id) &&
         status.stx_mtime.tv_sec >= status.stx_btime.tv_sec;
}

bool StampDirectory::remove_registration(std::uint64_t writer_id) {
  if (registered_writers_.contains(writer_id)) {
    if ((::unlink((path_ / format_registration_name(writer_id)).c_str()) != 0 && errno != ENOENT) ||
        !sync_directory(path_)) {
      return false;
    }
    registered_writers_.erase(writer_id);
  }
  return true;
}

Result<> StampDirectory::scan_files() {
  watcher_.collect_changes(changes_);
  CURLEW_ASSIGN_OR_RETURN(Names names, take_changed_names());
  names.merge(std::exchange(polled_names_, {}));
  problems_.clear();
  read_files(names);
  // A file that was renamed meanwhile is missing so far. Other changes wait for the next scan.
  if (watcher_.has_notifications() && !names.empty()) {
    watcher_.collect_changes(changes_);
    names.clear();
    std::ranges::copy_if(changes_.added_names, std::inserter(names, names.end()), is_examined_name);
    if (changes_.needs_listing) {
      CURLEW_RETURN_IF_ERROR(list_names(names));
    }
    read_files(names);
  }
  for (const auto& [id, previous_name] : std::exchange(previous_names_, {})) {
    const auto file = files_.find(id);
    has_renamed_file_ |= file != files_.end() && is_renamed(previous_name, file->second.name);
  }
  return {};
}

Result<StampDirectory::Names> StampDirectory::take_changed_names() {
  Names names;
  if (changes_.needs_listing) {
    CURLEW_RETURN_IF_ERROR(list_names(names));
  }
  DirectoryChanges changes = std::exchange(changes_, {});
  for (const std::string& name : changes.modified_names) {
    const auto known = files_by_name_.find(name);
    if (known != files_by_name_.end() && known->second.is_rotated) {
      changed_writers_.insert(known->second.id.writer_id);
    } else {
      changes.added_names.insert(name);
    }
  }
  for (const std::string& name : changes.added_names) {
    if (const auto writer_id = parse_registration_name(name)) {
      add_registration(name);
      changed_writers_.insert(*writer_id);
    }
  }
  names.merge(changes.added_names);
  names.merge(changes.removed_names);
  std::erase_if(names, std::not_fn(is_examined_name));
  return names;
}

Result<> StampDirectory::list_names(Names& names) {
  const auto close_stream = [](DIR* stream) { ::closedir(stream); };
  const std::unique_ptr<DIR, decltype(close_stream)> stream(::opendir(path_.c_str()));
  if (stream == nullptr) {
    return make_errno_failure("{}: cannot list the directory", path_.string());
  }
  ++listing_count_;
  // After lost notifications, which are rare, any file may have been replaced.
  const bool reads_all_files = watcher_.has_notifications();
  std::string name;
  // A pass can miss both names of a file that is renamed during it, but a file is renamed once. So
  // there are two, and two after the one that finds a new registration.
  for (int pass = 0, pass_count = 2; pass < pass_count; ++pass) {
    ::rewinddir(stream.get());
    // NOLINTNEXTLINE(concurrency-mt-unsafe): no other thread has the stream.
    for (errno = 0; const dirent* entry = ::readdir(stream.get()); errno = 0) {
      name = entry->d_name;
      if (const auto known = files_by_name_.find(name);
          known != files_by_name_.end() && known->second.is_rotated && !reads_all_files) {
        known->second.listing_number = listing_count_;
      } else if (is_examined_name(name)) {
        names.insert(name);
      } else if (pass == 0 && add_registration(name)) {
        pass_count = 3;
      }
    }
    if (errno != 0) {
      return make_errno_failure("{}: cannot list the directory", path_.string());
    }
  }
  for (const auto& [known_name, known] : files_by_name_) {
    if (known.listing_number != listing_count_) {
      names.insert(known_name);
    }
  }
  return {};
}

bool StampDirectory::add_registration(const std::string& name) {
  const std::optional<std::uint64_t> writer_id = parse_registration_name(name);
  // A notification can outlast its file.
  if (struct stat status{}; !writer_id || registered_writers_.contains(*writer_id) ||
                            (::lstat((path_ / name).c_str(), &status) != 0 && errno == ENOENT)) {
    return false;
  }
  registered_writers_.insert(*writer_id);
  changed_writers_.insert(*writer_id);
  return true;
}

void StampDirectory::read_files(const Names& names) {
  for (const std::string& name : names) {
    remove_file(name);
  }
  for (const std::string& name : names) {
    add_file(name);
  }
}

void StampDirectory::remove_file(const std::string& name) {
  if (const auto known = files_by_name_.extract(name)) {
    const StampFileId& id = known.mapped().id;
    previous_names_.emplace(id, known.key());
    changed_writers_.insert(id.writer_id);
    files_.erase(id);
  }
}

void StampDirectory::add_file(const std::string& name) {
  const Result<OpenedStampFile> opened = open_stamp_file(path_, name);
  if (opened && !opened->descriptor.is_open()) {
    return;
  }
  const bool has_header = opened && opened->header;
  if (!has_header || !is_stamp_file_name(name)) {
    polled_names_.insert(name);
    if (is_hidden_stamp_name(name)) {
      if (has_header) {
        problems_.push_back(
            fmt::format("{:?}: a stamp file's name must not start with a dot", name));
      }
    } else if (!is_stamp_file_name(name)) {
      problems_.push_back(
          fmt::format("{:?}: the name has a backslash or a control character", name));
    } else if (!opened) {
      problems_.push_back(fmt::format("{}: {}", name, opened.error().message));
    }
    return;
  }
  const ListedFile file{opened->name, *opened->header};
  remove_file(file.name);
  if (const auto other = files_.find(file.get_id()); other != files_.end()) {
    // A copy is shorter than a growing original, or else younger. A previous name has no file.
    const auto read_rank = [this](const ListedFile& ranked) {
      struct statx status {};
      ::statx(AT_FDCWD, (path_ / ranked.name).c_str(), 0, STATX_SIZE | STATX_BTIME, &status);
      return std::tuple(status.stx_size, -status.stx_btime.tv_sec, ~status.stx_btime.tv_nsec);
    };
    polled_names_.insert({file.name, other->second.name});
    if (read_rank(file) <= read_rank(other->second)) {
      return;
    }
    remove_file(other->second.name);
  }
  files_.emplace(file.get_id(), file);
  files_by_name_[file.name] = {file.get_id(), file.header.file_number != FileHeader::kNoFileNumber};
  changed_writers_.insert(file.header.writer_id);
}

}  // namespace curlew
