#include "stamp_format/columns.h"

#include <cstring>

#include "stamp_format/simd_lanes.h"

namespace curlew::stamp_format {
namespace {

constexpr PlaneBuffer kZeroPlane{};

CURLEW_SIMD_CLONES void unpack_plane(const std::uint8_t* __restrict packed, std::size_t size,
                                     std::uint8_t* __restrict bytes) {
  for (std::size_t index = 0; index < size; ++index) {
    std::uint32_t word = packed[index];
    word |= word << 12;
    word = (word | word << 6) & 0x0303'0303;
    std::memcpy(bytes + index * sizeof word, &word, sizeof word);
  }
}

CURLEW_SIMD_CLONES void interleave_bytes(const Planes planes, std::size_t count,
                                         std::uint8_t* __restrict bytes) {
  for (std::size_t index = 0; index < count; ++index) {
    for (std::size_t plane = 0; plane < kMaxPlaneCount; ++plane) {
      bytes[index * kMaxPlaneCount + plane] = planes[plane][index];
    }
  }
}

}  // namespace

Planes Column::list_planes(std::size_t first_index, std::size_t count, PlaneBuffer& buffer) const {
  Planes planes;
  planes.fill(kZeroPlane.data());
  if (header.bit_count == kPackedBitCount) {
    const std::size_t skipped_count = first_index % kValuesPerPackedByte;
    unpack_plane(bytes + first_index / kValuesPerPackedByte,
                 header.get_plane_size(skipped_count + count), buffer.data());
    planes[0] = buffer.data() + skipped_count;
    return planes;
  }
  for (std::size_t plane = 0; plane < header.get_plane_count(); ++plane) {
    planes[plane] = bytes + plane * plane_size + first_index;
  }
  return planes;
}

std::optional<Columns> parse_columns(Bytes bytes, std::size_t event_count) {
  Columns columns;
  for (auto& [header, first_byte, plane_size] : columns) {
    if (bytes.size() < sizeof header) {
      return std::nullopt;
    }
    std::memcpy(&header, bytes.data(), sizeof header);
    first_byte = reinterpret_cast<const std::uint8_t*>(bytes.data()) + sizeof header;
    plane_size = header.get_plane_size(event_count - 1);
    const std::size_t size = sizeof header + header.get_plane_count() * plane_size;
    if (bytes.size() < size || header.get_plane_count() > kMaxPlaneCount ||
        (header.bit_count != kPackedBitCount && header.bit_count % 8 != 0)) {
      return std::nullopt;
    }
    bytes = bytes.subspan(size);
  }
  return bytes.empty() ? std::optional{columns} : std::nullopt;
}

void interleave_planes(const Planes& planes, std::size_t count, std::uint64_t* words) {
  interleave_bytes(planes, count, reinterpret_cast<std::uint8_t*>(words));
}

}  // namespace curlew::stamp_format
