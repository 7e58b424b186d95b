#pragma once

#include <optional>
#include <string>

#include "ntp/packet.h"
#include "ptp/message.h"

namespace curlew {

/// Returns why the time of `grandmaster` does not count, or an empty string if it does.
[[nodiscard]] std::string describe_unusable_time(const Grandmaster& grandmaster,
                                                 std::uint8_t max_clock_class);

/// Returns the error that `grandmaster` announces for itself; zero if it is unknown.
[[nodiscard]] Duration get_announced_error(const Grandmaster& grandmaster);

[[nodiscard]] LeapIndicator get_leap_indicator(const Grandmaster& grandmaster);

/// Returns what must be subtracted from a timestamp to give UTC. Without the flag of the PTP time
/// scale that is zero: ptp4l with software timestamps sends UTC, yet announces an offset.
[[nodiscard]] Duration get_utc_offset(const Grandmaster& grandmaster);

/// Returns std::nullopt if a leap second may have outdated `grandmaster`, which is at most
/// `max_age` older than `timestamp`.
[[nodiscard]] std::optional<UnixTime> convert_to_utc(Duration timestamp,
                                                     const Grandmaster& grandmaster,
                                                     Duration max_age);

/// Returns the usual text, such as "001122.fffe.334455".
[[nodiscard]] std::string format_clock_identity(std::uint64_t identity);

}  // namespace curlew
