#pragma once

#include <array>
#include <cstdint>

#include "common/units.h"

namespace curlew {

/// How two servers at a time start and end their lies.
enum class TurnKind : std::uint8_t {
  kSteps,
  kSmallSteps,
  kLargeSteps,
  kMixedSteps,
  kEndInQueue,
  kEndInDetour,
  kEndAsRamp,
  kEndInSilence,
  kChangingRootDistance,
  kClaimedRelays,
  kRestarts,
  /// Also retracts the last exchange before each lie.
  kReloads,
};

inline constexpr int kTurnKindCount = 12;
inline constexpr int kTurnNetworkCount = 9;
inline constexpr int kTurnSeedCount = 16;
inline constexpr std::array<Duration, 3> kTurnPollIntervals{
    std::chrono::seconds{1}, std::chrono::seconds{4}, std::chrono::seconds{16}};

struct TurnTrace {
  TurnKind kind = TurnKind::kSteps;
  int network_index = 0;
  Duration poll_interval{};
  int seed = 0;
};

struct TurnTraceResult {
  /// The largest distance from true time to a proved interval that excludes it.
  Duration max_miss{};
  /// The same for the first wrong interval of a series, if every lie that began in the preceding 3
  /// minutes had a visible start, by the ground truth.
  Duration visible_miss{};
  std::uint64_t contradiction_count = 0;
};

/// Runs the production estimator on a trace in which at most two of six servers lie at any instant,
/// and checks its intervals with and without declarations. See journal/own-exchange-margins.md.
[[nodiscard]] TurnTraceResult run_turn_trace(const TurnTrace& trace);

}  // namespace curlew
