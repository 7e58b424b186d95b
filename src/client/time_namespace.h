#pragma once

#include <cstdint>
#include <optional>

namespace curlew {

/// Returns what this process's time namespace adds to CLOCK_MONOTONIC and CLOCK_MONOTONIC_RAW, or
/// std::nullopt if /proc does not provide it. Makes system calls only at first, and after a change
/// of namespace or a step of the system clock. Async-signal-safe.
[[nodiscard]] std::optional<std::int64_t> read_namespace_offset_ns() noexcept;

/// As read_namespace_offset_ns(), for a program that never changes its namespace. After the first
/// success, neither function can fail.
std::optional<std::int64_t> pin_namespace_offset() noexcept;

/// Returns CLOCK_BOOTTIME minus CLOCK_MONOTONIC without the offsets of the time namespace: how long
/// this boot has been suspended, within 50 us. Makes system calls only if that difference has
/// changed. Async-signal-safe.
[[nodiscard]] std::int64_t read_suspended_ns() noexcept;

/// Repeats the thread's measurement for read_suspended_ns(), and a read of /proc that has failed,
/// as for lack of a file descriptor. Async-signal-safe.
void refresh_suspended_ns() noexcept;

/// Far above the error of read_suspended_ns(), and far below any real suspend.
inline constexpr std::int64_t kMinSuspendNs = 1'000'000;

}  // namespace curlew
