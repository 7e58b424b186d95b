#include "stamp_source/stamp_directory.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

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
  return LocalStampFile(directory, {opened.name, file.header}, std::move(opened.descriptor));
}

Result<> LocalStampFile::sync_file() const {
  CURLEW_RETURN_IF_ERROR(sync_descriptor(descriptor_, file_.name));
  return sync_directory(directory_);
}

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

Result<std::set<std::string>> StampDirectory::list_names() {
  std::set<std::string> names;
  std::error_code error;
  // A pass can miss both names of a file that is renamed during it, but a file is renamed once. So
  // there are two, and two after the one that finds a new registration.
  for (int pass = 0, pass_count = 2; pass < pass_count && !error; ++pass) {
    for (std::filesystem::directory_iterator entry(path_, error), end; !error && entry != end;
         entry.increment(error)) {
      if (std::string name = entry->path().filename();
          is_published_name(name) || is_hidden_stamp_name(name)) {
        names.insert(std::move(name));
      } else if (std::uint64_t writer_id = 0; pass == 0 && name.starts_with(kRegistrationPrefix)) {
        std::from_chars(name.data() + kRegistrationPrefix.size(), name.data() + name.size(),
                        writer_id, 16);
        if (name == format_registration_name(writer_id) &&
            registered_writers_.insert(writer_id).second) {
          pass_count = 3;
        }
      }
    }
  }
  if (error) {
    return make_failure("{}: cannot list the directory: {}", path_.string(), error.message());
  }
  return names;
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
  using namespace std::chrono_literals;
  std::error_code error;
  const auto change_time = std::filesystem::last_write_time(path_, error);
  const auto now = std::chrono::steady_clock::now();
  if (std::exchange(change_time_, change_time) != change_time) {
    change_seen_time_ = now;
  } else if (is_scan_final_ && !error) {
    return {};
  }
  is_scan_final_ = false;
  CURLEW_ASSIGN_OR_RETURN(const std::set<std::string> names, list_names());
  // Only a rotated file's name is never reused.
  std::map<std::string, FileHeader> known_headers;
  const std::map<StampFileId, ListedFile> previous_files = std::exchange(files_, {});
  for (const auto& [id, file] : previous_files) {
    if (file.header.file_number != FileHeader::kNoFileNumber) {
      known_headers.emplace(file.name, file.header);
    }
  }
  problems_.clear();
  // A second change within the resolution of the file system's times leaves the time the same. The
  // finer one is the kernel's tick.
  const bool has_fine_times = change_time.time_since_epoch() % 10ms != 0ms;
  is_scan_final_ = now - change_seen_time_ > (has_fine_times ? 40ms : 2000ms);
  for (const std::string& name : names) {
    add_file(name, known_headers);
  }
  for (const auto& [id, file] : files_) {
    const auto previous = previous_files.find(id);
    has_renamed_file_ |=
        previous != previous_files.end() && is_renamed(previous->second.name, file.name);
  }
  is_scan_final_ = is_scan_final_ && problems_.empty();
  return {};
}

void StampDirectory::add_file(const std::string& name,
                              const std::map<std::string, FileHeader>& known) {
  ListedFile file{name};
  if (const auto entry = known.find(name); entry != known.end()) {
    file.header = entry->second;
  } else if (is_hidden_stamp_name(name)) {
    if (const auto hidden = open_stamp_file(path_, name); hidden && hidden->header) {
      problems_.push_back(fmt::format("{:?}: a stamp file's name must not start with a dot", name));
    } else if (hidden) {
      is_scan_final_ = false;
    }
    return;
  } else if (!is_stamp_file_name(name)) {
    problems_.push_back(fmt::format("{:?}: the name has a backslash or a control character", name));
    return;
  } else if (const auto opened = open_stamp_file(path_, name); !opened) {
    problems_.push_back(fmt::format("{}: {}", name, opened.error().message));
    return;
  } else if (!opened->header) {
    is_scan_final_ = false;
    return;
  } else {
    file = {opened->name, *opened->header};
  }
  // A copy is shorter than a growing original, or else younger. A previous name has no file.
  const auto read_rank = [this](const ListedFile& other) {
    struct statx status {};
    ::statx(AT_FDCWD, (path_ / other.name).c_str(), 0, STATX_SIZE | STATX_BTIME, &status);
    return std::tuple(status.stx_size, -status.stx_btime.tv_sec, ~status.stx_btime.tv_nsec);
  };
  if (const auto [entry, is_new] = files_.emplace(file.get_id(), file); !is_new) {
    is_scan_final_ = false;
    entry->second = read_rank(file) > read_rank(entry->second) ? file : entry->second;
  }
}

}  // namespace curlew
