#pragma once

#include <algorithm>
#include <cstdint>

#include "common/units.h"

namespace curlew {

/// Unsigned 32.32 seconds since the start of an NTP era. Zero means unknown.
using NtpTimestamp = std::uint64_t;

/// Unsigned 16.16 seconds.
using NtpShort = std::uint32_t;

/// Unsigned 4.28 seconds.
using NtpFineShort = std::uint32_t;

namespace ntp_detail {
inline constexpr std::uint64_t kUnixEpochSeconds = 2'208'988'800;
inline constexpr std::uint64_t kNanosecondsPerSecond = std::nano::den;
}  // namespace ntp_detail

/// Never returns zero. `time` must not be before 1970.
[[nodiscard]] constexpr NtpTimestamp to_ntp_timestamp(UnixTime time) {
  using namespace ntp_detail;
  const auto nanoseconds = static_cast<std::uint64_t>(time.time_since_epoch().count());
  const std::uint64_t seconds = nanoseconds / kNanosecondsPerSecond + kUnixEpochSeconds;
  const std::uint64_t fraction =
      (((nanoseconds % kNanosecondsPerSecond) << 32) + kNanosecondsPerSecond / 2) /
      kNanosecondsPerSecond;
  return std::max<NtpTimestamp>((seconds << 32) | fraction, 1);
}

/// Returns the one time from 1970-01-01 to 2106-02-07 that has this timestamp, to the nearest
/// nanosecond. The fixed window resolves the 2036 era rollover without a local real-time clock.
[[nodiscard]] constexpr UnixTime from_ntp_timestamp(NtpTimestamp timestamp) {
  using namespace ntp_detail;
  const std::uint64_t seconds = static_cast<std::uint32_t>((timestamp >> 32) - kUnixEpochSeconds);
  const std::uint64_t nanoseconds =
      ((timestamp & UINT32_MAX) * kNanosecondsPerSecond + (1U << 31)) >> 32;
  return UnixTime{Duration{seconds * kNanosecondsPerSecond + nanoseconds}};
}

/// Rounds up, because the value is an error limit. Saturates at 0 and 65,535 s.
[[nodiscard]] constexpr NtpShort to_ntp_short(Duration duration) {
  using namespace ntp_detail;
  const auto nanoseconds = static_cast<std::uint64_t>(
      std::clamp<Duration>(duration, Duration{0}, std::chrono::seconds{UINT16_MAX}).count());
  return static_cast<NtpShort>(((nanoseconds << 16) + kNanosecondsPerSecond - 1) /
                               kNanosecondsPerSecond);
}

/// Rounds up to a whole nanosecond.
[[nodiscard]] constexpr Duration from_ntp_short(NtpShort value) {
  return Duration{(value * ntp_detail::kNanosecondsPerSecond + UINT16_MAX) >> 16};
}

/// Rounds up, because the value is an error limit. Saturates at 0 and just below 16 s.
[[nodiscard]] constexpr NtpFineShort to_ntp_fine_short(Duration duration) {
  using namespace ntp_detail;
  constexpr Duration kMaxDuration{(UINT32_MAX * kNanosecondsPerSecond) >> 28};
  const auto nanoseconds =
      static_cast<std::uint64_t>(std::clamp(duration, Duration{0}, kMaxDuration).count());
  return static_cast<NtpFineShort>(((nanoseconds << 28) + kNanosecondsPerSecond - 1) /
                                   kNanosecondsPerSecond);
}

/// Rounds up to a whole nanosecond.
[[nodiscard]] constexpr Duration from_ntp_fine_short(NtpFineShort value) {
  return Duration{(value * ntp_detail::kNanosecondsPerSecond + (1U << 28) - 1) >> 28};
}

}  // namespace curlew
