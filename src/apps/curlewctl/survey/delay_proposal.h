#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <vector>

#include "common/result.h"
#include "estimator/exchange.h"

namespace curlew {

/// The survey assumes that the counter's rate is constant for this long.
inline constexpr Duration kSurveyWindow = std::chrono::seconds{20};
/// Covers a host whose network stack is faster later, and the rate's change within a window.
inline constexpr Duration kSurveyFixedSlack = std::chrono::microseconds{2};

struct SurveySettings {
  double slack_percent = 6;
  /// The operator's limit on the difference between the two directions of the shortest path.
  std::optional<Duration> max_asymmetry;
};

struct PathSurvey {
  /// The other members are zero if this one is.
  std::size_t exchange_count = 0;
  Duration min_round_trip{};
  Duration min_root_distance{};
  MinDelays proposed_delays;
};

/// Returns the answering path with the least round trip. `paths` must have one.
[[nodiscard]] std::size_t find_shortest_path(std::span<const PathSurvey> paths);

/// Proposes for each path the one-way delays that every packet of `exchanges` provably exceeded if
/// all servers were honest, less the slack. Fails if there is no exchange or the servers disagree.
[[nodiscard]] Result<std::vector<PathSurvey>> propose_min_delays(std::vector<Exchange> exchanges,
                                                                 std::size_t server_count,
                                                                 const SurveySettings& settings);

}  // namespace curlew
