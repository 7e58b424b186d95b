#include "bench/store/sqlite_log.h"

#include <endian.h>

#include <array>
#include <bit>
#include <cstdio>
#include <fstream>
#include <memory>
#include <span>
#include <vector>

namespace curlew {
namespace {

using WordPair = std::array<std::uint32_t, 2>;

// Integers are big-endian.
struct LogHeader {
  std::array<std::uint32_t, 4> fields;  ///< Magic number, version, page size, checkpoint number.
  WordPair salt;
  WordPair checksum;
};

struct FrameHeader {
  WordPair fields;  ///< Page number, and the database's size if the frame ends a commit.
  WordPair salt;
  WordPair checksum;
};

constexpr std::size_t kSectorSize = 512;
constexpr std::uint32_t kMinPageSize = 512;
constexpr std::uint32_t kMaxPageSize = 65536;
constexpr std::uint32_t kDefaultPageSize = 4096;

/// Continues the stored checksum `previous` over `words`, which have the writer's byte order.
WordPair extend_checksum(WordPair previous, std::span<const std::uint32_t> words,
                         bool is_big_endian) {
  std::uint32_t first = be32toh(previous[0]);
  std::uint32_t second = be32toh(previous[1]);
  for (std::size_t index = 0; index < words.size(); index += 2) {
    first += (is_big_endian ? be32toh(words[index]) : le32toh(words[index])) + second;
    second += (is_big_endian ? be32toh(words[index + 1]) : le32toh(words[index + 1])) + first;
  }
  return {htobe32(first), htobe32(second)};
}

LogSummary read_frames(FILE* file, const LogHeader& header) {
  const auto matches_header = [&header](bool is_big_endian) {
    const WordPair checksum = extend_checksum({}, header.fields, is_big_endian);
    return extend_checksum(checksum, header.salt, is_big_endian) == header.checksum;
  };
  const std::uint32_t page_size = be32toh(header.fields[2]);
  const bool has_big_endian_magic = (be32toh(header.fields[0]) & 1) != 0;
  const bool is_header_valid = matches_header(has_big_endian_magic) && page_size >= kMinPageSize &&
                               page_size <= kMaxPageSize && std::has_single_bit(page_size);
  const bool is_big_endian =
      is_header_valid ? has_big_endian_magic : std::endian::native == std::endian::big;
  std::vector<std::uint32_t> page((is_header_valid ? page_size : kDefaultPageSize) / 4);
  LogSummary summary{.salt = header.salt};
  std::size_t offset = sizeof header;
  bool is_log_valid = is_header_valid;
  bool follows_hidden_commit = false;
  FrameHeader previous{.salt = header.salt, .checksum = header.checksum};
  for (FrameHeader frame{}; std::fread(&frame, sizeof frame, 1, file) == 1 &&
                            std::fread(page.data(), 4, page.size(), file) == page.size();
       previous = frame) {
    const WordPair checksum = extend_checksum(previous.checksum, frame.fields, is_big_endian);
    // Frames with another salt are from before the last checkpoint.
    const bool is_chained = (frame.salt == header.salt || !is_header_valid) &&
                            extend_checksum(checksum, page, is_big_endian) == frame.checksum;
    is_log_valid = is_log_valid && is_chained;
    summary.valid_frame_count += is_log_valid ? 1 : 0;
    summary.has_hidden_commits |= follows_hidden_commit && is_chained;
    // A header in two sectors can have the new checksum and the fields of an earlier log.
    const bool may_be_torn = !is_chained && offset % kSectorSize + sizeof frame > kSectorSize;
    follows_hidden_commit = !is_log_valid && frame.fields[1] != 0 && !may_be_torn;
    offset += sizeof frame + 4 * page.size();
  }
  return summary;
}

}  // namespace

Result<LogSummary> summarize_log(const std::filesystem::path& path) {
  const std::unique_ptr<FILE, int (*)(FILE*)> file(std::fopen(path.c_str(), "re"), std::fclose);
  if (!file) {
    return errno == ENOENT ? Result<LogSummary>{}
                           : make_errno_failure("cannot open {}", path.string());
  }
  LogHeader header{};
  const LogSummary summary = std::fread(&header, sizeof header, 1, file.get()) == 1
                                 ? read_frames(file.get(), header)
                                 : LogSummary{};
  if (std::ferror(file.get()) != 0) {
    return make_errno_failure("cannot read {}", path.string());
  }
  return summary;
}

Result<> check_frame_count(const std::filesystem::path& log_path, const LogSummary& summary,
                           std::uint32_t indexed_count) {
  if (summary.valid_frame_count < indexed_count) {
    return make_input_error(
        "the file is damaged, which can hide batches: {} has only {} valid frames of {}",
        log_path.string(), summary.valid_frame_count, indexed_count);
  }
  return {};
}

Result<> check_log_index(const std::filesystem::path& log_path,
                         const std::filesystem::path& index_path) {
  // The two copies differ during an update.
  std::array<LogIndexHeader, 2> headers{};
  std::ifstream index(index_path, std::ios::binary);
  if (!index.read(reinterpret_cast<char*>(headers.data()), sizeof headers) ||
      headers[0] != headers[1]) {
    return {};
  }
  CURLEW_ASSIGN_OR_RETURN(const LogSummary summary, summarize_log(log_path));
  if (summary.salt != headers[0].salt) {
    return {};
  }
  // Another process may have started the log again while it was read.
  CURLEW_ASSIGN_OR_RETURN(const LogSummary later, summary.valid_frame_count < headers[0].frame_count
                                                      ? summarize_log(log_path)
                                                      : summary);
  return later.salt == summary.salt ? check_frame_count(log_path, later, headers[0].frame_count)
                                    : Result<>{};
}

}  // namespace curlew
