#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace curlew {

inline constexpr std::size_t kCacheLineSize = 64;

/// Starts loading the line `offset` bytes after `address`, which can be outside its object.
[[gnu::always_inline]] inline void prefetch_offset(const void* address, std::size_t offset) {
  // NOLINTNEXTLINE(performance-no-int-to-ptr): pointer arithmetic must stay within the object.
  __builtin_prefetch(reinterpret_cast<void*>(reinterpret_cast<std::uintptr_t>(address) + offset));
}

/// Starts loading a contiguous range into the cache, so that its misses overlap.
template <typename Range>
[[gnu::always_inline]] inline void prefetch_range(const Range& range) {
  const auto bytes = std::as_bytes(std::span(range));
  for (std::size_t offset = 0; offset < bytes.size(); offset += kCacheLineSize) {
    __builtin_prefetch(&bytes[offset]);
  }
}

}  // namespace curlew
