#pragma once

#include <cstdint>
#include <optional>

namespace curlew {

/// Returns what this process's time namespace adds to CLOCK_MONOTONIC and CLOCK_MONOTONIC_RAW, or
/// std::nullopt if /proc does not provide it. Async-signal-safe.
[[nodiscard]] std::optional<std::int64_t> read_namespace_offset_ns() noexcept;

/// Caches that offset now and in each child of fork(). Returns false if it is unknown.
[[nodiscard]] bool cache_namespace_offset() noexcept;
[[nodiscard]] std::int64_t get_cached_namespace_offset_ns() noexcept;

}  // namespace curlew
