#include "history/history_block.h"

#include <algorithm>
#include <array>

#include "common/checksum.h"
#include "common/result.h"
#include "history/block_payload.h"

namespace curlew {
namespace {

constexpr std::array<std::uint8_t, 8> kMagic = {'C', 'U', 'R', 'L', 'E', 'W', 'H', 'B'};

}  // namespace

std::size_t get_block_size(ByteView bytes) {
  ByteReader reader(bytes);
  std::ignore = reader.read_bytes(kBlockHeaderSize - sizeof(std::uint32_t));
  return kBlockHeaderSize + reader.read_number<std::uint32_t>() + sizeof(std::uint32_t);
}

bool is_incomplete_block(ByteView bytes) {
  const std::size_t prefix_size = std::min(bytes.size(), kMagic.size());
  return std::ranges::equal(bytes.first(prefix_size), std::span(kMagic).first(prefix_size)) &&
         get_block_size(bytes) > bytes.size();
}

[[gnu::flatten]] Result<> consume_block(ByteView& bytes, HistoryBlock& block) {
  ByteReader reader(bytes);
  reader.require_valid(std::ranges::equal(reader.read_bytes(kMagic.size()), kMagic));
  const auto version = reader.read_number<std::uint32_t>();
  const ByteView payload = reader.read_sized_bytes();
  const ByteView checked_bytes = bytes.first(bytes.size() - reader.get_remaining_size());
  const auto checksum = reader.read_number<std::uint32_t>();
  if (reader.has_failed() || checksum != compute_crc32(checked_bytes)) {
    return make_input_error("truncated or corrupt block");
  }
  if (version == 0 || version > kHistoryVersion) {
    return make_input_error("unsupported format version {}; expected 1 to {}", version,
                            kHistoryVersion);
  }
  if (!decode_block_payload(payload, version, block)) {
    return make_input_error("block with an invalid field");
  }
  bytes = bytes.last(reader.get_remaining_size());
  return {};
}

void append_history_block(const HistoryBlock& block, Bytes& output, std::uint32_t version) {
  const std::size_t block_offset = output.size();
  const Bytes payload = encode_block_payload(block, version);
  ByteWriter writer(output);
  writer.write_bytes(kMagic);
  writer.write_number(version);
  writer.write_sized_bytes(payload);
  writer.write_number(compute_crc32(ByteView(output).subspan(block_offset)));
}

std::string skip_defect(ByteView& bytes, std::size_t offset, const Error& error) {
  const auto next_block = std::search(bytes.begin() + 1, bytes.end(), kMagic.begin(), kMagic.end());
  const std::size_t skipped_size = next_block - bytes.begin();
  bytes = bytes.subspan(skipped_size);
  return fmt::format("offset {}: skipped {} bytes: {}", offset, skipped_size, error.message);
}

std::vector<std::string> decode_history_blocks(ByteView bytes, const BlockHandler& handle_block) {
  std::vector<std::string> defects;
  HistoryBlock block;
  for (ByteView remainder = bytes; !remainder.empty();) {
    if (const Result<> result = consume_block(remainder, block)) {
      handle_block(block);
    } else {
      defects.push_back(skip_defect(remainder, bytes.size() - remainder.size(), result.error()));
    }
  }
  return defects;
}

}  // namespace curlew
