#include "audit/history_files.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <utility>

#include "platform/mapped_file.h"

namespace curlew {
namespace {

/// A rotation deletes at most this fraction of the history.
constexpr std::uint64_t kMinFileCount = 16;
/// Most of a day, which suits archiving.
constexpr std::uint64_t kMaxFileSize = std::uint64_t{16} << 20;
/// About 15 minutes of history, and a small part of the daemon's memory.
constexpr std::size_t kMaxUnwrittenSize = std::size_t{256} << 10;

struct HistoryFile {
  std::uint64_t number = 0;
  std::filesystem::path path;
  std::uint64_t size = 0;
};

std::string format_file_name(std::uint64_t number) { return fmt::format("{:010}.history", number); }

/// Returns the files that have a history file's name, oldest first.
Result<std::vector<HistoryFile>> list_history_files(const std::filesystem::path& directory) {
  std::vector<HistoryFile> files;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    std::error_code size_error;
    HistoryFile file{.path = entry->path(), .size = entry->file_size(size_error)};
    std::from_chars(name.data(), name.data() + name.size(), file.number);
    if (!size_error && name == format_file_name(file.number)) {
      files.push_back(std::move(file));
    }
  }
  if (error) {
    return make_input_error("{}: cannot list the history directory: {}", directory.string(),
                            error.message());
  }
  std::ranges::sort(files, {}, &HistoryFile::number);
  return files;
}

}  // namespace

Result<> HistoryWriter::append_blocks(ByteView blocks) {
  const std::size_t retried_size = unwritten_blocks_.size();
  ByteWriter(unwritten_blocks_).write_bytes(blocks);
  Result<> result = write_blocks();
  if (result) {
    file_size_ += unwritten_blocks_.size();
    unwritten_blocks_ = Bytes();
  } else if (unwritten_blocks_.size() >
             std::min<std::uint64_t>(kMaxUnwrittenSize, get_max_file_size())) {
    unwritten_blocks_.resize(retried_size);
  }
  return result;
}

Result<> HistoryWriter::write_blocks() {
  if (file_path_.empty() || !has_space_after(file_size_)) {
    CURLEW_RETURN_IF_ERROR(select_file());
  }
  const Result<FileDescriptor> file = open_file(file_path_, O_WRONLY | O_NOFOLLOW | O_CREAT);
  if (!file) {
    file_path_.clear();
    return tl::unexpected(file.error());
  }
  const off_t actual_size = lseek(file->get(), 0, SEEK_END);
  if (actual_size >= 0 && std::cmp_less(actual_size, file_size_)) {
    // An operator has moved or truncated the file.
    file_size_ = actual_size;
    is_path_durable_ = false;
  }
  // A retry overwrites the failed attempt. Appending would grow the files at each retry, until the
  // rotation had replaced the whole history with copies.
  if (lseek(file->get(), static_cast<off_t>(file_size_), SEEK_SET) < 0) {
    return make_errno_failure("cannot seek in {}", file_path_.string());
  }
  CURLEW_RETURN_IF_ERROR(write_all(*file, unwritten_blocks_, file_path_));
  CURLEW_RETURN_IF_ERROR(sync_descriptor(*file, file_path_));
  if (!is_path_durable_) {
    CURLEW_RETURN_IF_ERROR(sync_directory(directory_));
    CURLEW_RETURN_IF_ERROR(sync_parent_directories(directory_));
    is_path_durable_ = true;
  }
  return {};
}

bool HistoryWriter::has_space_after(std::uint64_t file_size) const {
  return file_size == 0 || file_size + unwritten_blocks_.size() <= get_max_file_size();
}

Result<> HistoryWriter::select_file() {
  std::error_code error;
  if (!std::filesystem::create_directory(directory_, error) && error) {
    return make_failure("cannot create {}: {}", directory_.string(), error.message());
  }
  CURLEW_ASSIGN_OR_RETURN(std::vector<HistoryFile> files, list_history_files(directory_));
  // Readers skip a torn block, so it is safe to append after one.
  if (files.empty() || !has_space_after(files.back().size)) {
    files.push_back(
        {.path = directory_ / format_file_name(files.empty() ? 1 : files.back().number + 1)});
  }
  std::uint64_t total_size = get_max_file_size();
  for (auto file = files.rbegin() + 1; file != files.rend(); ++file) {
    total_size += file->size;
    if (total_size > max_byte_count_ && !std::filesystem::remove(file->path, error) && error) {
      return make_failure("cannot delete {}: {}", file->path.string(), error.message());
    }
  }
  file_path_ = files.back().path;
  file_size_ = files.back().size;
  is_path_durable_ = false;
  return {};
}

std::uint64_t HistoryWriter::get_max_file_size() const {
  return std::min(max_byte_count_ / kMinFileCount, kMaxFileSize);
}

Result<std::vector<std::string>> read_history(const std::filesystem::path& directory,
                                              const BlockHandler& handle_block) {
  return read_located_history(
      directory,
      [&handle_block](const HistoryBlock& block, const HistoryExtent&) { handle_block(block); });
}

Result<std::vector<std::string>> read_located_history(
    const std::filesystem::path& directory,
    const std::function<void(const HistoryBlock&, const HistoryExtent&)>& handle_block) {
  CURLEW_ASSIGN_OR_RETURN(const std::vector<HistoryFile> files, list_history_files(directory));
  std::vector<std::string> defects;
  bool has_block = false;
  for (const HistoryFile& file : files) {
    const Result<MappedFile> mapping = MappedFile::map_for_reading(file.path);
    if (!mapping) {
      defects.push_back(mapping.error().message);
      continue;
    }
    const auto forward_block = [&](const HistoryBlock& block, ByteView bytes) {
      const std::size_t offset = bytes.data() - mapping->get_bytes().data();
      has_block = true;
      handle_block(block, {file.number, offset, offset + bytes.size()});
    };
    for (const std::string& defect : decode_located_blocks(mapping->get_bytes(), forward_block)) {
      defects.push_back(fmt::format("{}: {}", file.path.string(), defect));
    }
  }
  if (!has_block) {
    return make_input_error("{}: no readable history: {}", directory.string(),
                            defects.empty() ? "curlewd has not written any yet" : defects.front());
  }
  return defects;
}

Result<> read_history_extent(const std::filesystem::path& directory, const HistoryExtent& extent,
                             const BlockHandler& handle_block) {
  const std::filesystem::path path = directory / format_file_name(extent.file_number);
  CURLEW_ASSIGN_OR_RETURN(const MappedFile mapping, MappedFile::map_for_reading(path));
  const ByteView bytes = mapping.get_bytes();
  if (bytes.size() < extent.end_offset) {
    return make_failure("{} was truncated while it was read", path.string());
  }
  std::ignore = decode_history_blocks(bytes.first(extent.end_offset).subspan(extent.begin_offset),
                                      handle_block);
  return {};
}

void read_history_ends(const std::filesystem::path& directory, const BlockHandler& handle_block) {
  constexpr std::size_t kEndSize = std::size_t{64} << 10;
  const auto files = list_history_files(directory).value_or(std::vector<HistoryFile>());
  for (std::size_t index = 0; index < files.size(); ++index) {
    // The last file may have no block yet.
    const bool is_last = index + 2 >= files.size();
    if (index != 0 && !is_last) {
      continue;
    }
    const Result<MappedFile> mapping = MappedFile::map_for_reading(files[index].path);
    const ByteView bytes = mapping ? mapping->get_bytes() : ByteView();
    if (bytes.size() <= 2 * kEndSize) {
      std::ignore = decode_history_blocks(bytes, handle_block);
      continue;
    }
    if (index == 0) {
      std::ignore = decode_history_blocks(bytes.first(kEndSize), handle_block);
    }
    if (is_last) {
      std::ignore = decode_history_blocks(bytes.last(kEndSize), handle_block);
    }
  }
}

std::string find_newest_machine_id(const std::filesystem::path& directory) {
  auto files = list_history_files(directory).value_or(std::vector<HistoryFile>());
  std::ranges::reverse(files);
  for (const HistoryFile& file : files) {
    if (const Result<MappedFile> mapping = MappedFile::map_for_reading(file.path)) {
      if (const auto block = decode_last_history_block(mapping->get_bytes())) {
        return block->counter_identity.machine_id;
      }
    }
  }
  return {};
}

}  // namespace curlew
