#pragma once

#include <functional>
#include <optional>

#include "server/reference_clock.h"

namespace curlew {

/// What the daemon that disciplines the system clock has told the kernel.
struct KernelClockStatus {
  LeapIndicator leap = LeapIndicator::kUnsynchronized;
  /// The kernel adds 500 us to it each second until the daemon's next update.
  Duration max_error{};

  /// Whether the daemon set `max_error` to more than zero. systemd-timesyncd and phc2sys write zero
  /// at each update, whatever the clock's error is.
  [[nodiscard]] bool has_reported_error() const {
    return max_error % std::chrono::microseconds{500} != Duration::zero();
  }
};

/// Reads the status without changing the clock. It is unsynchronized during a leap second, when
/// system times are ambiguous, and if the system call is denied.
[[nodiscard]] KernelClockStatus read_kernel_clock_status();

struct SystemReferenceSettings {
  /// Serves the system clock whatever its status. Off because clients would trust a clock that
  /// nothing disciplines; turn it on in tests and isolated labs. See journal/server-design.md.
  bool is_local_reference = false;
  /// The operator's limit on the system clock's error. It replaces the kernel's while the clock has
  /// been updated recently.
  std::optional<Duration> declared_max_error;
  std::uint8_t stratum = 2;
};

/// Serves the system clock, and replies "unsynchronized" while the kernel says so, or while neither
/// the operator nor the daemon limits its error.
class SystemReference final : public ReferenceClock {
 public:
  explicit SystemReference(
      const SystemReferenceSettings& settings,
      std::function<KernelClockStatus()> read_status = read_kernel_clock_status);

  [[nodiscard]] std::optional<ReferenceReading> read_reference(
      const RequestTiming& timing) override;

  /// Returns what the server advertises now, without times. Thread-safe.
  [[nodiscard]] ReferenceReading describe_clock() const;

 private:
  SystemReferenceSettings settings_;
  std::function<KernelClockStatus()> read_status_;
  std::optional<std::int64_t> cached_interval_index_;
  ReferenceReading cached_reading_;
};

}  // namespace curlew
