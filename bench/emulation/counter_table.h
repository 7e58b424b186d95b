#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>
#include <string_view>
#include <system_error>

#include "client/read_only_mapping.h"
#include "curlew/clock_page.h"

namespace curlew {

/// Name of the table in the runtime directory.
inline constexpr std::string_view kCounterTableFileName = "counter-table";

/// A point of a simulated 1 GHz counter as a function of CLOCK_MONOTONIC_RAW.
struct CounterKnot {
  std::int64_t raw_ns = 0;
  std::uint64_t counter = 0;
};

/// Interpolates linearly, rounding toward the earlier knot, and extends the first and last pieces.
/// `knots` has at least two elements, with strictly ascending `raw_ns`.
[[nodiscard]] std::uint64_t interpolate_counter(std::span<const CounterKnot> knots,
                                                std::int64_t raw_ns) noexcept;

/// Atomically replaces the table in `runtime_directory`.
[[nodiscard]] std::error_code write_counter_table(const std::filesystem::path& runtime_directory,
                                                  const BootId& boot_id,
                                                  std::span<const CounterKnot> knots);

struct CounterTable {
  BootId boot_id{};
  std::span<const CounterKnot> knots;  ///< Points into `mapping`.
  ReadOnlyMapping mapping;
};

/// Returns std::nullopt if `runtime_directory` has no valid table.
[[nodiscard]] std::optional<CounterTable> open_counter_table(
    const std::filesystem::path& runtime_directory);

using SuspendedTimeReader =
    std::chrono::nanoseconds (*)(const std::filesystem::path& runtime_directory);

/// Makes each daemon and Clock of this process read the table as its counter of kind kExternal.
/// `read_suspended_time` gives the time for which the machine had been suspended when a Clock opens
/// its counter.
void enable_table_counter(SuspendedTimeReader read_suspended_time = nullptr);

}  // namespace curlew
