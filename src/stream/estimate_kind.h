#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "client/recorded_time.h"

namespace curlew {

/// What is known of an unsynchronized event's time. The wide npy record stores these values.
enum class EstimateKind : std::uint8_t {
  kNone,
  kProved,      ///< The host's estimate for the event, with a proved interval of any width.
  kUnproved,    ///< The same without an interval.
  kAppendTime,  ///< The host's estimate for the time of the append, which follows the event.
  kBackdated,   ///< A later estimate of the host, extrapolated backward.
  kBackdatedAppendTime,  ///< The same, to the time of the append.
  kSystemClock,          ///< A packet's timestamp, less the system clock's error at another time.
};

inline constexpr auto kEstimateKindNames =
    std::to_array<std::string_view>({"", "proved", "unproved", "append_time", "backdated",
                                     "backdated_append_time", "system_clock"});

[[nodiscard]] constexpr std::string_view get_estimate_kind_name(EstimateKind kind) {
  return kEstimateKindNames[static_cast<std::size_t>(kind)];
}

[[nodiscard]] constexpr EstimateKind get_estimate_kind(const RecordedTime& time) {
  return time.has_interval()                         ? EstimateKind::kProved
         : time.evidence == TimeEvidence::kEstimate  ? EstimateKind::kUnproved
         : time.evidence == TimeEvidence::kBackdated ? EstimateKind::kBackdated
                                                     : EstimateKind::kNone;
}

/// The CSV columns of `merge` and `restamp` for an unsynchronized event. The first three correspond
/// to the members of a Stamp.
inline constexpr auto kEstimateColumns = std::to_array<std::string_view>(
    {"estimate_ns", "wide_earliest_ns", "wide_latest_ns", "estimate_kind"});

}  // namespace curlew
