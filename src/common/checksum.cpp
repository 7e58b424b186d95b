#include "common/checksum.h"

#include <libdeflate.h>

namespace curlew {

std::uint32_t compute_crc32(ByteView bytes) {
  return libdeflate_crc32(0, bytes.data(), bytes.size());
}

}  // namespace curlew
