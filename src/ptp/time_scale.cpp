#include "ptp/time_scale.h"

#include <fmt/core.h>

#include <chrono>

namespace curlew {

std::string describe_unusable_time(const Grandmaster& grandmaster, std::uint8_t max_clock_class) {
  // The lower classes are reserved, and a device without a configuration may send 0.
  constexpr std::uint8_t kMinClockClass = 6;
  if (grandmaster.clock_class < kMinClockClass || grandmaster.clock_class > max_clock_class) {
    return fmt::format(
        "its grandmaster is not locked: the clock class is {}, and max_clock_class is {}",
        grandmaster.clock_class, max_clock_class);
  }
  if ((grandmaster.time_flags & Grandmaster::kPtpTimescale) != 0 &&
      (grandmaster.time_flags & Grandmaster::kUtcOffsetValid) == 0) {
    return "its time is TAI, and its grandmaster announces no valid UTC offset";
  }
  return "";
}

Duration get_announced_error(const Grandmaster& grandmaster) {
  // The codes alternate between 2.5 and 10 times a power of ten, from 25 ns to 10 s.
  constexpr int kFirstCode = 0x20;
  constexpr int kOneSecondCode = 0x2F;
  constexpr int kLastCode = 0x31;
  const int code = grandmaster.clock_accuracy;
  if (code < kFirstCode || code > kLastCode) {
    return {};
  }
  if (code > kOneSecondCode) {
    return std::chrono::seconds{10};
  }
  Duration error{code % 2 == 0 ? 25 : 100};
  for (int exponent = (code - kFirstCode) / 2; exponent > 0; --exponent) {
    error *= 10;
  }
  return error;
}

LeapIndicator get_leap_indicator(const Grandmaster& grandmaster) {
  if ((grandmaster.time_flags & Grandmaster::kLeap61) != 0) {
    return LeapIndicator::kInsertSecond;
  }
  return (grandmaster.time_flags & Grandmaster::kLeap59) != 0 ? LeapIndicator::kDeleteSecond
                                                              : LeapIndicator::kNone;
}

Duration get_utc_offset(const Grandmaster& grandmaster) {
  return std::chrono::seconds{
      (grandmaster.time_flags & Grandmaster::kPtpTimescale) != 0 ? grandmaster.utc_offset_s : 0};
}

std::optional<UnixTime> convert_to_utc(Duration timestamp, const Grandmaster& grandmaster,
                                       Duration max_age) {
  using namespace std::chrono;
  // A grandmaster changes its offset within about two Announce intervals of the leap second. One
  // that has kept its flag may not have changed it yet.
  constexpr Duration kEarlyUpdate = seconds{2};
  const Duration late_update =
      get_leap_indicator(grandmaster) == LeapIndicator::kNone ? seconds{4} : hours{12};
  const UnixTime time{timestamp - get_utc_offset(grandmaster)};
  const year_month_day date{floor<days>(time + kEarlyUpdate)};
  const sys_days month_start{date.year() / date.month() / 1};
  return time > UnixTime{} && time - month_start >= late_update + max_age ? std::optional{time}
                                                                          : std::nullopt;
}

std::string format_clock_identity(std::uint64_t identity) {
  return fmt::format("{:06x}.{:04x}.{:06x}", identity >> 40, identity >> 24 & 0xFFFF,
                     identity & 0xFF'FFFF);
}

}  // namespace curlew
