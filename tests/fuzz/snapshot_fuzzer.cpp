#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "bench/snapshot/snapshot_file.h"
#include "fuzz/require_invariant.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace curlew;
  const auto read_range = [&](std::uint64_t offset, std::span<std::uint8_t> bytes) -> Result<> {
    if (offset > size || bytes.size() > size - offset) {
      return make_failure("the file is truncated");
    }
    std::copy_n(data + offset, bytes.size(), bytes.begin());
    return {};
  };
  Bytes buffer(4096);
  const Result<std::size_t> image_size =
      decode_snapshot({}, read_range, buffer, [](std::size_t task_count, const auto& task) {
        for (std::size_t index = 0; index < task_count; ++index) {
          task(index);
        }
      });
  require_invariant(image_size.value_or(0) <= buffer.size());
  return 0;
}
