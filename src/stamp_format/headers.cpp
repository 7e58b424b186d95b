#include "stamp_format/headers.h"

#include <zlib.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <type_traits>

namespace curlew::stamp_format {
namespace {

static_assert(std::endian::native == std::endian::little);
static_assert(std::has_unique_object_representations_v<FileHeader> &&
              std::has_unique_object_representations_v<BlockHeader>);

template <typename Header>
DecodeStatus copy_header(Bytes bytes, Header& header) {
  if (bytes.size() < sizeof header) {
    return DecodeStatus::kTruncated;
  }
  std::memcpy(&header, bytes.data(), sizeof header);
  return header.magic == Header{}.magic ? DecodeStatus::kOk : DecodeStatus::kWrongMagic;
}

bool is_consistent(const BlockHeader& header, std::uint64_t offset) {
  return header.kind <= BlockKind::kEndOfSeries && header.event_count <= kMaxBlockEventCount &&
         header.payload_size <= kMaxPayloadSize &&
         (header.event_count == 0) == (header.payload_size == 0) &&
         (header.event_count == 0 || header.kind == BlockKind::kOrdinary) &&
         header.event_count <= header.totals.event_count &&
         header.totals.counter_event_count <= header.totals.event_count &&
         header.totals.max_distance_ns <= kMaxSynchronizedDistanceNs &&
         header.synced_size <= offset;
}

}  // namespace

std::int64_t ReferencePoint::convert_counter(std::int64_t event_counter_ns) const {
  constexpr std::int64_t kBillion = 1'000'000'000;
  const __int128_t elapsed_ns = (__int128_t{event_counter_ns} - counter_ns) * kBillion /
                                std::max<std::int64_t>(kBillion + rate_ppb, 1);
  return static_cast<std::int64_t>(std::clamp<__int128_t>(
      time_ns + elapsed_ns, kNoTimeNs + 1, std::numeric_limits<std::int64_t>::max()));
}

std::string_view describe_status(DecodeStatus status) {
  constexpr std::array<std::string_view, 8> kDescriptions{"is valid",
                                                          "is truncated",
                                                          "has a wrong magic number",
                                                          "has an unsupported version",
                                                          "has a wrong header checksum",
                                                          "has a wrong payload checksum",
                                                          "has invalid contents",
                                                          "does not continue the previous block"};
  return kDescriptions.at(static_cast<std::size_t>(status));
}

std::uint32_t compute_checksum(Bytes bytes) {
  return static_cast<std::uint32_t>(
      ::crc32_z(0, reinterpret_cast<const Bytef*>(bytes.data()), bytes.size()));
}

FileHeader seal_file_header(FileHeader header) {
  header.checksum = 0;
  header.checksum = compute_checksum(std::as_bytes(std::span(&header, 1)));
  return header;
}

BlockHeader seal_block_header(BlockHeader header, const FileHeader& file, std::uint64_t offset,
                              ChecksumFunction compute_crc) {
  header.checksum = 0;
  const struct {
    BlockHeader header;
    std::uint64_t offset;
    std::uint64_t file_checksum;
  } covered{header, offset, file.checksum};
  header.checksum = compute_crc(std::as_bytes(std::span(&covered, 1)));
  return header;
}

DecodeStatus decode_file_header(Bytes bytes, FileHeader& header) {
  if (const DecodeStatus status = copy_header(bytes, header); status != DecodeStatus::kOk) {
    return status;
  }
  if (header.version != kVersion) {
    return DecodeStatus::kUnsupportedVersion;
  }
  return seal_file_header(header).checksum == header.checksum
             ? DecodeStatus::kOk
             : DecodeStatus::kHeaderChecksumMismatch;
}

DecodeStatus decode_block_header(Bytes bytes, const FileHeader& file, std::uint64_t offset,
                                 BlockHeader& header, Checksum checksum,
                                 ChecksumFunction compute_crc) {
  if (const DecodeStatus status = copy_header(bytes, header); status != DecodeStatus::kOk) {
    return status;
  }
  if (checksum != Checksum::kValid &&
      seal_block_header(header, file, offset, compute_crc).checksum != header.checksum) {
    return DecodeStatus::kHeaderChecksumMismatch;
  }
  return is_consistent(header, offset) ? DecodeStatus::kOk : DecodeStatus::kInvalidContent;
}

DecodeStatus check_sequence(const BlockHeader& previous, const BlockHeader& next) {
  const FileTotals& before = previous.totals;
  const FileTotals& after = next.totals;
  const bool is_disorder_covered =
      next.min_time_ns >= before.max_time_ns ||
      get_distance_ns(next.min_time_ns, before.max_time_ns) <= after.max_disorder_ns;
  const bool is_continuation =
      previous.kind == BlockKind::kOrdinary &&
      after.event_count == before.event_count + next.event_count &&
      after.counter_event_count - before.counter_event_count <= next.event_count &&
      after.refused_event_count >= before.refused_event_count &&
      after.max_time_ns >= before.max_time_ns && after.max_disorder_ns >= before.max_disorder_ns &&
      after.max_distance_ns >= before.max_distance_ns && is_disorder_covered &&
      next.synced_size >= previous.synced_size && next.watermark_ns >= previous.watermark_ns;
  return is_continuation ? DecodeStatus::kOk : DecodeStatus::kBrokenSequence;
}

}  // namespace curlew::stamp_format
