#include "merger/block_buffer.h"

#include <algorithm>
#include <cstring>
#include <deque>
#include <numeric>
#include <ranges>

#include "merger/slice_listing.h"
#include "stream/block_cursor.h"

namespace curlew {
namespace {

/// No reader waits for a background job, so it accepts 200 KB a second.
constexpr int kBackgroundWorkFactor = 100;

stamp_format::DecodeStatus check_block(stamp_format::Bytes bytes,
                                       const stamp_format::FileHeader& file, std::uint64_t offset,
                                       stamp_format::BlockHeader& header) {
  using stamp_format::DecodeStatus;
  if (const DecodeStatus status = decode_block_header(
          bytes, file, offset, header, stamp_format::Checksum::kUnknown, compute_block_crc32);
      status != DecodeStatus::kOk) {
    return status;
  }
  if (header.get_block_size() > bytes.size()) {
    return DecodeStatus::kTruncated;
  }
  return compute_block_crc32(bytes.subspan(sizeof header, header.payload_size)) ==
                 header.payload_checksum
             ? DecodeStatus::kOk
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

std::uint64_t add_byte_counts(std::uint64_t left, std::uint64_t right) {
  return left + std::min(right, ~left);
}

std::uint64_t get_remaining_size(const NewBlocks& blocks) {
  std::uint64_t size = 0;
  for (const ListedRange& range : blocks.ranges) {
    size += range.end_offset - std::clamp(blocks.end_offset, range.begin_offset, range.end_offset);
  }
  return blocks.error.empty() ? size : 0;
}

}  // namespace

std::vector<BlockBuffer::PieceRequest> BlockBuffer::select_batch(std::span<const NewBlocks> blocks,
                                                                 std::uint64_t max_size) {
  // The smallest files go first, so that one source's backlog cannot crowd out the others.
  std::vector<std::pair<std::uint64_t, std::size_t>> order;
  for (std::size_t index = 0; index < blocks.size(); ++index) {
    if (const std::uint64_t size = get_remaining_size(blocks[index]); size != 0) {
      order.emplace_back(size, index);
    }
  }
  std::ranges::sort(order);
  std::vector<PieceRequest> batch;
  batch.reserve(order.size());
  std::uint64_t free_size = std::max(max_size, stamp_format::kMaxBlockSize);
  for (const auto& [remaining_size, index] : order) {
    for (const ListedRange& range : blocks[index].ranges) {
      const std::uint64_t offset = std::max(range.begin_offset, blocks[index].end_offset);
      if (offset >= range.end_offset) {
        continue;
      }
      if (range.end_offset - offset > free_size) {
        if (free_size >= stamp_format::kMaxBlockSize) {
          batch.push_back({index, {range.file, offset, offset + free_size}, true});
        }
        return batch;
      }
      batch.push_back({index, {range.file, offset, range.end_offset}});
      free_size -= range.end_offset - offset;
    }
  }
  return batch;
}

BlockBuffer::CheckedBlocks BlockBuffer::check_blocks(const ListedRange& range,
                                                     stamp_format::Bytes bytes) {
  CheckedBlocks checked;
  while (checked.size < bytes.size()) {
    stamp_format::BlockHeader header;
    checked.status = check_block(bytes.subspan(checked.size), range.file.header,
                                 range.begin_offset + checked.size, header);
    if (checked.status != stamp_format::DecodeStatus::kOk) {
      break;
    }
    checked.last_header = header;
    checked.size += header.get_block_size();
  }
  return checked;
}

Result<> BlockBuffer::fetch_blocks(std::span<NewBlocks> blocks) {
  files_.resize(blocks.size());
  const std::uint64_t total_size = std::transform_reduce(
      blocks.begin(), blocks.end(), std::uint64_t{0}, add_byte_counts, get_remaining_size);
  if (total_size == 0) {
    return {};
  }
  RangeMemoryBudget& budget = context_.source_set->get_memory_budget();
  reservation_ = job_.kind == JobKind::kNew
                     ? budget.reserve_for_new_slice(total_size, job_.slice_index)
                     : budget.reserve_for_background(total_size);
  const std::size_t spill_batch_size = *reservation_ < total_size ? *reservation_ / 4 : 0;
  for (auto batch = select_batch(blocks, *reservation_ - spill_batch_size); !batch.empty();
       batch = select_batch(blocks, spill_batch_size)) {
    CURLEW_RETURN_IF_ERROR(fetch_batch(batch, blocks));
  }
  return {};
}

Result<> BlockBuffer::fetch_batch(std::span<const PieceRequest> batch,
                                  std::span<NewBlocks> blocks) {
  std::vector<RangeRequest> requests;
  requests.reserve(batch.size());
  for (const PieceRequest& request : batch) {
    requests.push_back({blocks[request.file_index].source_index, &request.range});
  }
  WaitPolicy policy = get_wait_policy(job_);
  policy.work_factor = policy.is_for_new_slice ? 1 : kBackgroundWorkFactor;
  std::vector<CheckedBlocks> checks(batch.size());
  FetchedRanges fetched = context_.source_set->fetch_ranges(
      requests, SIZE_MAX, std::chrono::steady_clock::now() + context_.source_timeout, policy,
      [&](std::size_t index, stamp_format::Bytes bytes) {
        checks[index] = check_blocks(batch[index].range, bytes);
      });
  for (std::size_t index = 0; index < batch.size(); ++index) {
    const PieceRequest& request = batch[index];
    NewBlocks& file_blocks = blocks[request.file_index];
    if (!file_blocks.error.empty()) {
      continue;
    }
    const auto& result = fetched.results[index];
    const CheckedBlocks checked =
        result ? checks[index] : check_blocks(request.range, fetched.prefixes[index]);
    const std::uint64_t end_offset = request.range.begin_offset + checked.size;
    if (checked.size != 0) {
      CURLEW_RETURN_IF_ERROR(add_piece(request, fetched.prefixes[index].first(checked.size)));
      files_[request.file_index].last_header = checked.last_header;
      file_blocks.end_offset = end_offset;
    }
    const bool is_cut_block =
        checked.status == stamp_format::DecodeStatus::kTruncated && (request.is_cut || !result);
    if (checked.status != stamp_format::DecodeStatus::kOk && !is_cut_block) {
      file_blocks.error = fmt::format("{}: the block at offset {} {}", request.range.file.name,
                                      end_offset, describe_status(checked.status));
    } else if (!result) {
      file_blocks.error = result.error().message;
      file_blocks.has_timed_out = fetched.has_timed_out[index];
    }
  }
  if (!storage_) {
    storage_ = std::move(fetched.storage);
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
  const auto get_deadline = [this] {
    return std::chrono::steady_clock::now() + context_.source_timeout;
  };
  SourceSet& sources = *context_.source_set;
  const std::vector<Result<SourceListing>> listings = sources.list_sources(
      source_indexes, interval, Duration{}, get_deadline(), get_wait_policy(job_));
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
  const FetchedRanges fetched =
      sources.fetch_ranges(requests, requests.size() * sizeof(stamp_format::FileHeader),
                           get_deadline(), get_wait_policy(job_));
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

Result<> BlockBuffer::add_piece(const PieceRequest& request, stamp_format::Bytes bytes) {
  Piece piece{request.range.begin_offset, request.range.begin_offset + bytes.size(), bytes.data()};
  if (storage_) {
    if (!spill_file_) {
      CURLEW_ASSIGN_OR_RETURN(TemporaryData created, context_.store->create_temporary_data());
      spill_file_.emplace(std::move(created));
    }
    piece.bytes = nullptr;
    piece.spill_offset = spill_file_->get_data().size;
    CURLEW_RETURN_IF_ERROR(spill_file_->append_bytes(bytes));
  }
  files_[request.file_index].pieces.push_back(piece);
  return {};
}

void BlockBuffer::describe_input(std::size_t index, SliceInput& input) const {
  const File& file = files_[index];
  for (const Piece& piece : file.pieces) {
    input.ranges.push_back({piece.begin_offset, piece.end_offset});
    input.range_bytes.emplace_back(
        piece.bytes, piece.bytes != nullptr ? piece.end_offset - piece.begin_offset : 0);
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
