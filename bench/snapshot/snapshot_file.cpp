#include "bench/snapshot/snapshot_file.h"

#include <zstd.h>

#include <algorithm>
#include <atomic>
#include <string_view>
#include <vector>

#include "common/checksum.h"

namespace curlew {
namespace {

constexpr std::string_view kSnapshotMagic = "CURLEWSN";
constexpr std::uint32_t kSnapshotVersion = 1;
constexpr std::size_t kImageChunkSize = std::size_t{4} << 20;
constexpr int kSnapshotCompressionLevel = 1;

struct ChunkEntry {
  std::uint64_t file_offset = 0;
  std::uint32_t compressed_size = 0;
  std::uint32_t compressed_checksum = 0;
  std::uint32_t image_checksum = 0;
};

std::size_t count_chunks(std::size_t image_size) {
  return (image_size + kImageChunkSize - 1) / kImageChunkSize;
}

template <typename Byte>
std::span<Byte> get_chunk(std::span<Byte> image, std::size_t index) {
  const std::size_t offset = index * kImageChunkSize;
  return image.subspan(offset, std::min(kImageChunkSize, image.size() - offset));
}

Bytes encode_prefix(const SnapshotKey& key) {
  Bytes prefix(kSnapshotMagic.begin(), kSnapshotMagic.end());
  ByteWriter writer(prefix);
  writer.write_number(kSnapshotVersion);
  writer.write_bytes(key);
  return prefix;
}

Bytes encode_snapshot_header(const SnapshotKey& key, std::uint64_t image_size,
                             std::span<const ChunkEntry> entries) {
  Bytes header = encode_prefix(key);
  ByteWriter writer(header);
  writer.write_number(image_size);
  for (const ChunkEntry& entry : entries) {
    writer.write_number(entry.file_offset);
    writer.write_number(entry.compressed_size);
    writer.write_number(entry.compressed_checksum);
    writer.write_number(entry.image_checksum);
  }
  writer.write_number(compute_crc32(header));
  return header;
}

/// Returns the first failure, after which it starts no further task.
Result<> run_fallible_tasks(const TaskRunner& run_tasks, std::size_t task_count,
                            const std::function<Result<>(std::size_t)>& task) {
  std::atomic<bool> has_failed = false;
  Result<> first_failure;
  run_tasks(task_count, [&](std::size_t index) {
    if (has_failed) {
      return;
    }
    if (Result<> result = task(index); !result && !has_failed.exchange(true)) {
      first_failure = std::move(result);
    }
  });
  return first_failure;
}

}  // namespace

Result<> encode_snapshot(const SnapshotKey& key, ByteView image, const RangeWriter& write_range,
                         const TaskRunner& run_tasks) {
  std::vector<ChunkEntry> entries(count_chunks(image.size()));
  std::atomic<std::uint64_t> file_size = encode_snapshot_header(key, image.size(), entries).size();
  const auto write_chunk = [&](std::size_t index) -> Result<> {
    const ByteView chunk = get_chunk(image, index);
    Bytes compressed(ZSTD_compressBound(chunk.size()));
    const std::size_t size = ZSTD_compress(compressed.data(), compressed.size(), chunk.data(),
                                           chunk.size(), kSnapshotCompressionLevel);
    if (ZSTD_isError(size) != 0) {
      return make_failure("cannot compress chunk {}: {}", index, ZSTD_getErrorName(size));
    }
    compressed.resize(size);
    entries[index] = {file_size.fetch_add(size), static_cast<std::uint32_t>(size),
                      compute_crc32(compressed), compute_crc32(chunk)};
    return write_range(entries[index].file_offset, compressed);
  };
  CURLEW_RETURN_IF_ERROR(run_fallible_tasks(run_tasks, entries.size(), write_chunk));
  return write_range(0, encode_snapshot_header(key, image.size(), entries));
}

Result<std::size_t> decode_snapshot(const SnapshotKey& key, const RangeReader& read_range,
                                    std::span<std::uint8_t> buffer, const TaskRunner& run_tasks) {
  const Bytes prefix = encode_prefix(key);
  Bytes header(prefix.size() + sizeof(std::uint64_t));
  CURLEW_RETURN_IF_ERROR(read_range(0, header));
  const auto image_size =
      ByteReader(ByteView(header).subspan(prefix.size())).read_number<std::uint64_t>();
  if (!std::ranges::equal(prefix, ByteView(header).first(prefix.size())) ||
      image_size > buffer.size()) {
    return make_failure("the header is not that of this snapshot");
  }

  std::vector<ChunkEntry> entries(count_chunks(image_size));
  header.resize(encode_snapshot_header(key, image_size, entries).size());
  CURLEW_RETURN_IF_ERROR(read_range(0, header));
  ByteReader reader(ByteView(header).subspan(prefix.size() + sizeof image_size));
  for (ChunkEntry& entry : entries) {
    entry = {reader.read_number<std::uint64_t>(), reader.read_number<std::uint32_t>(),
             reader.read_number<std::uint32_t>(), reader.read_number<std::uint32_t>()};
    reader.require_valid(entry.compressed_size <= ZSTD_compressBound(kImageChunkSize));
  }
  if (reader.has_failed() || header != encode_snapshot_header(key, image_size, entries)) {
    return make_failure("the header is damaged");
  }

  const auto read_chunk = [&](std::size_t index) -> Result<> {
    const ChunkEntry& entry = entries[index];
    const std::span chunk = get_chunk(buffer.first(image_size), index);
    Bytes compressed(entry.compressed_size);
    CURLEW_RETURN_IF_ERROR(read_range(entry.file_offset, compressed));
    if (compute_crc32(compressed) != entry.compressed_checksum ||
        ZSTD_decompress(chunk.data(), chunk.size(), compressed.data(), compressed.size()) !=
            chunk.size() ||
        compute_crc32(chunk) != entry.image_checksum) {
      return make_failure("chunk {} is damaged", index);
    }
    return {};
  };
  CURLEW_RETURN_IF_ERROR(run_fallible_tasks(run_tasks, entries.size(), read_chunk));
  return image_size;
}

}  // namespace curlew
