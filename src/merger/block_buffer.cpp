#include "merger/block_buffer.h"

#include <algorithm>
#include <cstring>
#include <ranges>

#include "common/checksum.h"

namespace curlew {
namespace {

/// The most that one file gets in a batch, so that one source's backlog cannot crowd out the
/// others.
constexpr std::uint64_t kMaxFileBatchSize = 16 << 20;
/// The transfers of all jobs share the merger's network and threads.
constexpr Duration kTimeoutPerByte{10};

stamp_format::DecodeStatus check_block(stamp_format::Bytes bytes,
                                       const stamp_format::FileHeader& file, std::uint64_t offset,
                                       stamp_format::BlockHeader& header) {
  using stamp_format::DecodeStatus;
  if (const DecodeStatus status = decode_block_header(bytes, file, offset, header);
      status != DecodeStatus::kOk) {
    return status;
  }
  if (header.get_block_size() > bytes.size()) {
    return DecodeStatus::kTruncated;
  }
  const ByteView payload{reinterpret_cast<const std::uint8_t*>(bytes.data()) + sizeof header,
                         header.payload_size};
  return compute_crc32(payload) == header.payload_checksum ? DecodeStatus::kOk
                                                           : DecodeStatus::kPayloadChecksumMismatch;
}

/// The file may have been renamed since the earlier listing.
const ListedFile& find_current_file(const SourceListing& listing, const ListedFile& earlier) {
  const auto range =
      std::ranges::find(listing.ranges, earlier.get_id(),
                        [](const ListedRange& other) { return other.file.get_id(); });
  return range != listing.ranges.end() ? range->file : earlier;
}

/// Returns an empty string unless the answers prove that the name lacks the file's bytes.
std::string explain_absence(const ListedFile& listed, const Result<stamp_format::Bytes>& header,
                            const Result<stamp_format::Bytes>& last_byte) {
  if (ListedFile current;
      header && decode_file_header(*header, current.header) == stamp_format::DecodeStatus::kOk &&
      current.get_id() != listed.get_id()) {
    return listed.name + ": the file is gone, and another has its name";
  }
  return !last_byte && last_byte.error().kind == ErrorKind::kBadInput ? last_byte.error().message
                                                                      : "";
}

bool is_unfinished(const NewBlocks& blocks) {
  return blocks.error.empty() && blocks.end_offset < blocks.ranges.back().end_offset;
}

}  // namespace

std::deque<BlockBuffer::PieceRequest> BlockBuffer::select_batch(
    std::span<const NewBlocks> blocks) const {
  std::deque<PieceRequest> batch;
  std::uint64_t free_size = std::max(max_memory_size_, stamp_format::kMaxBlockSize);
  for (std::size_t index = 0; index < blocks.size(); ++index) {
    std::uint64_t quota = std::min(free_size, kMaxFileBatchSize);
    for (const ListedRange& range : blocks[index].ranges) {
      const std::uint64_t offset = std::max(range.begin_offset, blocks[index].end_offset);
      if (!is_unfinished(blocks[index]) || offset >= range.end_offset) {
        continue;
      }
      const bool is_cut = range.end_offset - offset > quota;
      if (is_cut && quota < stamp_format::kMaxBlockSize) {
        break;
      }
      const std::uint64_t size = std::min(range.end_offset - offset, quota);
      batch.push_back({index, {range.file, offset, offset + size}, is_cut});
      quota -= size;
      free_size -= size;
      if (is_cut) {
        break;
      }
    }
  }
  return batch;
}

Result<> BlockBuffer::fetch_blocks(std::span<NewBlocks> blocks) {
  files_.resize(blocks.size());
  for (auto batch = select_batch(blocks); !batch.empty(); batch = select_batch(blocks)) {
    std::vector<RangeRequest> requests;
    std::uint64_t byte_count = 0;
    for (const PieceRequest& request : batch) {
      requests.push_back({blocks[request.file_index].source_index, &request.range});
      byte_count += request.range.get_size();
    }
    const auto deadline = std::chrono::steady_clock::now() + timeout_ +
                          (pending_size_ += byte_count) * kTimeoutPerByte;
    FetchedRanges fetched = sources_.fetch_ranges(requests, byte_count, deadline, max_extension_);
    pending_size_ -= byte_count;
    const bool has_timed_out = std::chrono::steady_clock::now() >= deadline;
    // The first batch stays in memory, so two are in memory at most.
    const bool stays_in_memory = storage_ == nullptr;
    for (std::size_t index = 0; index < batch.size(); ++index) {
      NewBlocks& file_blocks = blocks[batch[index].file_index];
      if (!file_blocks.error.empty()) {
        continue;
      }
      if (const auto& bytes = fetched.results[index]) {
        CURLEW_RETURN_IF_ERROR(add_piece(batch[index], *bytes, stays_in_memory, file_blocks));
      } else {
        file_blocks.error = bytes.error().message;
        file_blocks.has_timed_out = has_timed_out && bytes.error().kind == ErrorKind::kFailure;
      }
    }
    if (stays_in_memory) {
      storage_ = std::move(fetched.storage);
    }
  }
  return {};
}

void BlockBuffer::detect_gone_files(std::span<NewBlocks> blocks, const StreamInterval& interval,
                                    AbsentFiles& absent_files) {
  const auto has_failed = [](const NewBlocks& file) {
    return !file.error.empty() && !file.has_timed_out;
  };
  std::vector<std::size_t> source_indexes;
  for (const NewBlocks& file : blocks) {
    if (has_failed(file) &&
        (source_indexes.empty() || source_indexes.back() != file.source_index)) {
      source_indexes.push_back(file.source_index);
    }
  }
  if (source_indexes.empty()) {
    return;
  }
  const auto get_deadline = [this] { return std::chrono::steady_clock::now() + timeout_; };
  const std::vector<Result<SourceListing>> listings =
      sources_.list_sources(source_indexes, interval, Duration{}, get_deadline(), max_extension_);
  std::vector<std::pair<NewBlocks*, const SourceListing*>> failed_files;
  std::deque<ListedRange> probes;  // The header and the last byte of each.
  std::vector<RangeRequest> requests;
  for (NewBlocks& file : blocks | std::views::filter(has_failed)) {
    const auto position = std::ranges::lower_bound(source_indexes, file.source_index);
    if (const Result<SourceListing>& listing = listings[position - source_indexes.begin()]) {
      failed_files.emplace_back(&file, &*listing);
      const ListedFile& listed = find_current_file(*listing, file.ranges.front().file);
      const std::uint64_t end_offset = file.ranges.back().end_offset;
      for (const ListedRange& range : {ListedRange{listed, 0, sizeof(stamp_format::FileHeader)},
                                       ListedRange{listed, end_offset - 1, end_offset}}) {
        requests.push_back({file.source_index, &probes.emplace_back(range)});
      }
    }
  }
  const FetchedRanges fetched = sources_.fetch_ranges(
      requests, requests.size() * sizeof(stamp_format::FileHeader), get_deadline(), max_extension_);
  for (std::size_t index = 0; index < failed_files.size(); ++index) {
    const auto [file, listing] = failed_files[index];
    const ListedFile& listed = probes[2 * index].file;
    if (std::string reason =
            explain_absence(listed, fetched.results[2 * index], fetched.results[2 * index + 1]);
        !reason.empty()) {
      file->error = std::move(reason);
      file->is_absent = true;
      file->is_file_gone = absent_files.confirm_absence(listed, *listing);
    }
  }
}

Result<> BlockBuffer::add_piece(const PieceRequest& request, std::span<const std::byte> bytes,
                                bool stays_in_memory, NewBlocks& blocks) {
  File& file = files_[request.file_index];
  const ListedRange& range = request.range;
  std::size_t size = 0;
  while (size < bytes.size()) {
    stamp_format::BlockHeader header;
    const auto status =
        check_block(bytes.subspan(size), range.file.header, range.begin_offset + size, header);
    if (status != stamp_format::DecodeStatus::kOk) {
      if (status != stamp_format::DecodeStatus::kTruncated || !request.is_cut) {
        blocks.error = fmt::format("{}: the block at offset {} {}", range.file.name,
                                   range.begin_offset + size, describe_status(status));
      }
      break;
    }
    file.last_header = header;
    size += header.get_block_size();
  }
  if (size == 0) {
    return {};
  }
  Piece piece{range.begin_offset, range.begin_offset + size, bytes.data()};
  if (!stays_in_memory) {
    if (!spill_file_) {
      CURLEW_ASSIGN_OR_RETURN(TemporaryData created, store_.create_temporary_data());
      spill_file_.emplace(std::move(created));
    }
    piece.bytes = nullptr;
    piece.spill_offset = spill_file_->get_data().size;
    CURLEW_RETURN_IF_ERROR(spill_file_->append_bytes(bytes.first(size)));
  }
  file.pieces.push_back(piece);
  blocks.end_offset = piece.end_offset;
  return {};
}

void BlockBuffer::describe_input(std::size_t index, SliceInput& input) const {
  const File& file = files_[index];
  for (const Piece& piece : file.pieces) {
    input.ranges.push_back({piece.begin_offset, piece.end_offset});
  }
  input.last_header = file.last_header;
  input.read_range = [this, &file](std::uint64_t offset, std::span<std::byte> bytes) {
    return read_range(file, offset, bytes);
  };
}

Result<> BlockBuffer::read_range(const File& file, std::uint64_t offset,
                                 std::span<std::byte> bytes) const {
  const auto piece = std::ranges::upper_bound(file.pieces, offset, {}, &Piece::end_offset);
  if (piece == file.pieces.end() || offset < piece->begin_offset ||
      bytes.size() > piece->end_offset - offset) {
    return make_failure("{} bytes at offset {} were not retrieved", bytes.size(), offset);
  }
  if (piece->bytes == nullptr) {
    return read_exactly(spill_file_->get_descriptor(),
                        piece->spill_offset + offset - piece->begin_offset, bytes,
                        spill_file_->get_path());
  }
  std::memcpy(bytes.data(), piece->bytes + (offset - piece->begin_offset), bytes.size());
  return {};
}

}  // namespace curlew
