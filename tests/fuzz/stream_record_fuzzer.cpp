#include <zstd.h>

#include "common/checksum.h"
#include "fuzz/require_invariant.h"
#include "merger/record_codec.h"

namespace curlew {
namespace {

/// Decodes `input` both as a file and as the fields inside a valid one.
template <typename Record>
void fuzz_record(ByteView input) {
  constexpr std::size_t kChecksumOffset = 12;
  Bytes wrapped = encode_stream_record(Record{});
  wrapped.resize(kChecksumOffset);
  ByteWriter(wrapped).write_number(compute_crc32(input));
  Bytes frame(ZSTD_compressBound(input.size()));
  frame.resize(ZSTD_compress(frame.data(), frame.size(), input.data(), input.size(), 1));
  ByteWriter(wrapped).write_bytes(frame);
  for (const ByteView bytes : {input, ByteView(wrapped)}) {
    if (const auto record = decode_stream_record<Record>(bytes, "input")) {
      require_invariant(decode_stream_record<Record>(encode_stream_record(*record), "") == *record);
      if constexpr (std::same_as<Record, SliceManifest>) {
        SliceManifest joined;
        join_sources(joined, record->sources);
        join_sources(joined, record->sources);
        require_invariant(joined.sources == record->sources && joined.includes_revision(*record));
      }
    }
  }
}

}  // namespace
}  // namespace curlew

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace curlew;
  fuzz_record<SliceManifest>({data, size});
  fuzz_record<MergerStatus>({data, size});
  fuzz_record<StreamSettings>({data, size});
  fuzz_record<StreamObservations>({data, size});
  if (const auto sources = parse_source_list(view_as_text({data, size}), "input")) {
    StreamSettings settings{.grid = {1}, .sources = *sources};
    require_invariant(settings.table.apply_lines(std::nullopt, *sources) &&
                      settings.table.apply_lines(*sources, *sources) &&
                      settings.table.find_differing_record(*sources) == nullptr &&
                      decode_stream_record<StreamSettings>(encode_stream_record(settings), ""));
  }
  return 0;
}
