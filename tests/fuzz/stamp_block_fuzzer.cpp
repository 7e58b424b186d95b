// Checksums would stop the fuzzer at the first header, so each input is also used as the parts of a
// file with valid checksums.

#include <zstd.h>

#include <cstring>

#include "fuzz/require_invariant.h"
#include "support/stamp_file_codec.h"

namespace curlew::stamp_format {
namespace {

/// Whatever decodes is valid, and encodes to a file with the same events.
void check_file(std::string_view text) {
  const DecodedFile file = decode_file(text);
  for (const auto& [stamp, event_id, kind] : file.events) {
    require_invariant(stamp.earliest_ns <= stamp.time_ns && stamp.time_ns <= stamp.latest_ns);
    require_invariant(has_interval(kind) || stamp.earliest_ns == stamp.latest_ns);
  }
  if (!file.events.empty()) {
    FileEncoder encoder({});
    append_events(encoder, file.events);
    require_invariant(decode_file(take_text(encoder)).events == file.events);
  }
  const BlockSearch search(file.header, text.size(), [&](std::uint64_t offset, std::size_t size) {
    require_invariant(offset + size <= text.size());
    return std::as_bytes(std::span(text)).subspan(offset, size);
  });
  require_invariant(search.find_last_block().value_or(LocatedBlock{}).offset <= text.size());
  if (const auto block = search.find_last_block_before(0)) {
    require_invariant(block->header.reference.convert_counter(0) != kNoTimeNs);
  }
}

void check_sealed_block(BlockHeader header, std::string_view payload) {
  FileEncoder encoder({});
  header.magic = BlockHeader{}.magic;
  header.payload_size = static_cast<std::uint32_t>(payload.size());
  header.payload_checksum = compute_checksum(std::as_bytes(std::span(payload)));
  header = seal_block_header(header, seal_file_header({}), sizeof(FileHeader));
  check_file(take_text(encoder)
                 .append(reinterpret_cast<const char*>(&header), sizeof header)
                 .append(payload));
}

}  // namespace
}  // namespace curlew::stamp_format

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace curlew::stamp_format;
  const std::string_view text(reinterpret_cast<const char*>(data), size);
  check_file(text);
  if (BlockHeader header; size >= sizeof header) {
    std::memcpy(&header, data, sizeof header);
    const std::string_view rest = text.substr(sizeof header);
    check_sealed_block(header, rest);
    std::string payload(ZSTD_compressBound(rest.size()), '\0');
    payload.resize(ZSTD_compress(payload.data(), payload.size(), rest.data(), rest.size(), 1));
    check_sealed_block(header, payload);
  }
  return 0;
}
