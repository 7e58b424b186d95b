#pragma once

#include <chrono>
#include <cstdint>

#include "common/units.h"

// The scorer states the promised limits itself, so that a change to the product's constants cannot
// change the verdict.
namespace curlew::score_limits {

inline constexpr Duration kTargetError = std::chrono::microseconds{50};
/// The tolerance of MiFID II for high-frequency trading.
inline constexpr Duration kRegulatoryError = std::chrono::microseconds{100};
/// The goal: this share of the probes has a proved bound of at most kTargetError.
inline constexpr double kGoalShare = 0.99;
inline constexpr Duration kMaxBound = std::chrono::milliseconds{1};
inline constexpr std::uint32_t kMaxLiarCount = 2;

/// A coverage of 99.9% permits one uncovered answer in this many.
inline constexpr std::int64_t kAnswersPerPermittedMiss = 1000;

}  // namespace curlew::score_limits
