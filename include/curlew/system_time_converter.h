#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>

#include "curlew/clock.h"

namespace curlew {

class SystemClockMap;

/// Converts recent CLOCK_REALTIME timestamps, such as those of SO_TIMESTAMPING and libpcap, to
/// bounded times. One thread at a time may use a converter. It holds one file descriptor.
class CURLEW_EXPORT SystemTimeConverter {
 public:
  /// Create it before the socket or other source of the timestamps. `clock` must outlive it. Throws
  /// std::system_error or std::bad_alloc.
  explicit SystemTimeConverter(const Clock& clock);
  explicit SystemTimeConverter(const Clock&& clock) = delete;
  SystemTimeConverter(SystemTimeConverter&& other) noexcept;
  SystemTimeConverter& operator=(SystemTimeConverter&& other) noexcept;
  ~SystemTimeConverter();

  /// Declares that the system clock's frequency stays within `max_slew_ppm` of a constant between
  /// two conversions. Without it, an interval covers the kernel's fastest slew, and so grows by 30%
  /// of the time to the nearest conversion.
  void declare_max_slew(std::uint32_t max_slew_ppm) noexcept;

  /// Returns the answer for the instant, in the last 10 s, at which the system clock showed
  /// `system_time_ns`. `resolution_ns` is 1000 for a timestamp that was truncated to microseconds.
  ///
  /// The status is kUnknown for a time that the converter cannot locate: one in the future, before
  /// its creation, or in the 10 s after a step of the system clock.
  [[nodiscard]] Reading convert_system_time(std::int64_t system_time_ns,
                                            std::uint32_t resolution_ns = 1) noexcept;

  /// As convert_system_time() for each element, with 3 system calls in all. It is fastest for
  /// ascending `system_times_ns`. `stamps` and `statuses` must be at least as long. Returns the
  /// number of elements without a time, whose stamps are zeroed.
  std::size_t convert_system_times(std::span<const std::int64_t> system_times_ns,
                                   std::span<Stamp> stamps, std::span<ClockStatus> statuses,
                                   std::uint32_t resolution_ns = 1) noexcept;

  /// Internal. Takes a sample, and returns the map that locates earlier timestamps on the counter,
  /// or nullptr if none can be located. It is valid until the next call on the converter.
  [[nodiscard, gnu::visibility("hidden")]] const SystemClockMap* update_map() noexcept;

 private:
  class Sampler;

  const Clock* clock_;
  std::unique_ptr<Sampler> sampler_;
};

}  // namespace curlew
