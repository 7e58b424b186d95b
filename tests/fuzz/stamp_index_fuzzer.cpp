#include "common/checksum.h"
#include "fuzz/require_invariant.h"
#include "stamp_source/index_codec.h"

// The input is a listing, a page or a checkpoint without its checksum.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  curlew::Bytes bytes(data, data + size);
  curlew::ByteWriter(bytes).write_number(curlew::compute_crc32(bytes));
  if (const auto checkpoint = curlew::decode_checkpoint(bytes)) {
    curlew::require_invariant(curlew::decode_checkpoint(encode_checkpoint(*checkpoint)).value() ==
                              *checkpoint);
  }
  if (const auto index = curlew::decode_stamp_index(bytes)) {
    curlew::require_invariant(curlew::decode_stamp_index(encode_stamp_index(*index)).value() ==
                              *index);
    const curlew::StreamInterval interval{curlew::stamp_format::kNoTimeNs, index->max_time_ns};
    curlew::require_invariant(index->find_pages(interval, 4).size() <= 4);
    if (const auto listing = select_interval(*index, interval)) {
      for (const curlew::ListedRange& range : listing->ranges) {
        curlew::require_invariant(range.begin_offset < range.end_offset &&
                                  range.file.name.find('/') == std::string::npos);
      }
    }
  }
  return 0;
}
