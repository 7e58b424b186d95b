#pragma once

#include <endian.h>

#include <cstdint>

#include "common/byte_stream.h"

namespace curlew {

[[nodiscard]] inline std::uint16_t read_network_uint16(ByteReader& reader) {
  return be16toh(reader.read_number<std::uint16_t>());
}

inline void write_network_uint16(ByteWriter& writer, std::size_t value) {
  writer.write_number<std::uint16_t>(htobe16(static_cast<std::uint16_t>(value)));
}

}  // namespace curlew
