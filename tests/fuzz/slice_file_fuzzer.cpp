// Checksums would stop the fuzzer at the directory, so each input is also used as a segment, and as
// a directory's contents, with valid checksums.

#include <zstd.h>

#include <algorithm>

#include "common/checksum.h"
#include "fuzz/require_invariant.h"
#include "stream/slice_fixture.h"
#include "stream/slice_format.h"

namespace curlew {
namespace {

/// Whatever decodes is in order, and as the directory describes it.
void check_slice(ByteView bytes) {
  Result<SliceReader> reader = open_slice_bytes(view_as_text(bytes));
  if (!reader) {
    return;
  }
  const SliceDirectory& directory = reader->get_directory();
  if (const auto events = read_remaining_events(*reader)) {
    require_invariant(events->size() == directory.totals.event_count);
    require_invariant(std::ranges::is_sorted(*events, {}, kGetTimeNs));
    for (const StampedEvent& event : *events) {
      require_invariant(
          event.source_index < directory.files.size() && event.get_time_ns() >= directory.from_ns &&
          event.get_time_ns() < directory.to_ns && (event.is_synchronized || event.is_uncertain));
    }
  }
}

void check_sealed_slice(ByteView segment, ByteView directory) {
  Bytes bytes;
  ByteWriter writer(bytes);
  const slice_format::Header header;
  writer.write_bytes(view_as_bytes({header.magic.data(), header.magic.size()}));
  writer.write_number(header.version);
  writer.write_bytes(segment);
  writer.write_bytes(directory);
  writer.write_number(static_cast<std::uint32_t>(directory.size()));
  writer.write_number(compute_crc32(directory));
  check_slice(bytes);
}

}  // namespace
}  // namespace curlew

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace curlew;
  check_slice({data, size});
  Bytes frame(ZSTD_compressBound(size));
  frame.resize(ZSTD_compress(frame.data(), frame.size(), data, size, 1));
  check_sealed_slice({}, frame);

  ByteReader reader({data, size});
  const std::uint32_t event_count = 1 + reader.read_number<std::uint16_t>() % 3000U;
  const std::int64_t last_time_ns = reader.read_number<std::uint8_t>();
  const ByteView bytes = reader.read_bytes(reader.get_remaining_size());
  const slice_format::Segment segment{
      0, last_time_ns, event_count, static_cast<std::uint32_t>(bytes.size()), compute_crc32(bytes)};
  const SliceDirectory directory{0, 1000, {event_count}, std::vector<SliceSource>(3)};
  check_sealed_slice(bytes, slice_format::encode_directory(directory, {&segment, 1}).value());
  return 0;
}
