#pragma once

#include <bitset>
#include <cstddef>
#include <cstdint>
#include <string_view>

namespace curlew {

/// What the audit finds behind a failure, beside the limits that the daemon reported.
enum class FailureCause : std::uint8_t {
  // Of a gap.
  kNoHistory,
  kBeforeFirstRecord,
  kAfterLastRecord,
  kReboot,
  kMissingRecords,
  kTimeJump,
  // Of a contradiction.
  kFaultModel,
  kCounterDiscontinuity,
  kFalseDeclarations,
  kServerStep,
  kFaultyRelay,
  // Of a wide bound or a missing answer.
  kDaemonStart,
  kDaemonRestart,
  kDaemonPause,
  kUnavailableServer,
  kWrongServer,
  kDistantServers,
};
inline constexpr std::size_t kFailureCauseCount = 17;

/// Indexed by FailureCause.
using FailureCauses = std::bitset<kFailureCauseCount>;

[[nodiscard]] constexpr FailureCauses to_causes(FailureCause cause) {
  return 1U << static_cast<unsigned>(cause);
}

inline constexpr FailureCauses kGapCauses{(1U << static_cast<unsigned>(FailureCause::kFaultModel)) -
                                          1};

/// Returns a snake_case identifier, such as "daemon_pause".
[[nodiscard]] std::string_view get_name(FailureCause cause);

/// Returns a sentence for a reader who does not know Curlew.
[[nodiscard]] std::string_view get_description(FailureCause cause);

}  // namespace curlew
