#pragma once

#include <cstdint>
#include <ctime>
#include <filesystem>
#include <functional>
#include <optional>

#include "client/counter_description.h"

namespace curlew {

/// Returns clock_gettime(clock_id) in nanoseconds.
[[nodiscard]] inline std::int64_t read_posix_clock_ns(clockid_t clock_id) noexcept {
  timespec time{};
  ::clock_gettime(clock_id, &time);
  return std::int64_t{time.tv_sec} * 1'000'000'000 + time.tv_nsec;
}

/// Returns the kernel's identifier of this boot, or std::nullopt if /proc does not provide it.
[[nodiscard]] std::optional<BootId> read_kernel_boot_id();

/// Returns kTsc if the kernel's own clock source is the TSC, and kMonotonicRaw for any other.
/// Returns std::nullopt, with the cause in `errno`, if the name of the source cannot be read.
[[nodiscard]] std::optional<CounterKind> detect_counter_kind();

/// One of this machine's counters, with the same value in every time namespace. Copyable and
/// thread-safe.
class CounterSource {
 public:
  using TickReader = std::function<std::uint64_t()>;
  using ExternalOpener = std::optional<CounterSource> (*)(const std::filesystem::path&);

  /// A 1 GHz counter of kind kExternal. `read_external_ticks` is thread-safe and does not throw.
  CounterSource(const BootId& boot_id, TickReader read_external_ticks,
                std::int64_t external_suspended_ns = 0);

  /// Sets how this process opens a counter of kind kExternal. The shared library does not export
  /// it.
  static void set_external_opener(ExternalOpener opener) noexcept;

  /// Returns std::nullopt if the counter is unavailable. Only kExternal uses `runtime_directory`.
  [[nodiscard]] static std::optional<CounterSource> open_counter(
      CounterKind kind, const std::filesystem::path& runtime_directory);

  /// Reads the counter after every earlier load. Returns 0, at which no page answers, while the
  /// offset of the time namespace is needed and unknown.
  [[nodiscard]] std::uint64_t read_ticks() const noexcept;

  /// Orders a load from `word` after the read that gave `ticks`.
  [[nodiscard]] static const std::uint64_t& order_load(const std::uint64_t& word,
                                                       std::uint64_t ticks) noexcept;

  [[nodiscard]] std::uint64_t get_key() const noexcept { return key_; }

  /// Without a boot identifier, as under `ProcSubset=pid`, the key is that of no page.
  [[nodiscard]] bool has_boot_id() const noexcept {
    return kind_ == CounterKind::kExternal || boot_id_ != BootId{};
  }

  /// Returns the time for which an emulated machine had been suspended when its counter was opened.
  /// The kernel's clocks do not show it.
  [[nodiscard]] std::int64_t get_external_suspended_ns() const noexcept {
    return external_suspended_ns_;
  }

  /// For the TSC, takes about 10 ms to measure the nominal frequency that the kernel uses.
  [[nodiscard]] CounterDescription measure_description() const;

 private:
  CounterSource(CounterKind kind, const BootId& boot_id);

  CounterKind kind_;
  BootId boot_id_;
  TickReader read_external_ticks_;
  std::int64_t external_suspended_ns_ = 0;
  std::uint64_t key_;
};

}  // namespace curlew
