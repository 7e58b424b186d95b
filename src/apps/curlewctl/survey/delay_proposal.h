#pragma once

#include <cstddef>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "apps/curlewctl/survey/survey_exchange.h"
#include "common/result.h"

namespace curlew {

/// The survey assumes that the counter's rate is constant for this long.
inline constexpr Duration kSurveyWindow = std::chrono::seconds{20};
/// Covers a host whose network stack is faster later, and the rate's change within a window.
inline constexpr Duration kSurveyFixedSlack = std::chrono::microseconds{2};

struct SurveySettings {
  double slack_percent = 6;
  /// The operator's limit on the difference between the two directions of the shortest path,
  /// and of each path to a relay. All of those get at least the delay of the shortest.
  std::optional<Duration> max_asymmetry;
  /// Whether each direction gets its own delay, which narrows the bound on an asymmetric route by
  /// the difference. Off by default, because a constant queue in one direction looks the same. Set
  /// it if the circuits explain the difference. See journal/bug-survey-constant-queue.md.
  bool trusts_asymmetry = false;
  /// By server index: the time that light needs for a circuit of known length. No proposal exceeds
  /// it, so it holds even if the survey met a constant queue.
  std::map<std::size_t, Duration> circuit_delays;
};

struct PathSurvey {
  /// The other members are zero if this one is.
  std::size_t exchange_count = 0;
  /// The source ports that got a reply.
  std::size_t port_count = 0;
  Duration min_round_trip{};
  Duration median_round_trip{};
  Duration min_root_distance{};
  MinDelays proposed_delays;
  /// In each direction, a packet provably took at most this long, so a larger declaration is false.
  MinDelays max_possible_delays;
  /// Whether a proposed delay may include a queue that never emptied. It is then unsafe.
  bool has_standing_forward_queue = false;
  bool has_standing_reverse_queue = false;
  bool is_relay = false;
};

/// Returns the answering path with the least round trip. `paths` must have one.
[[nodiscard]] std::size_t find_shortest_path(std::span<const PathSurvey> paths);

/// Proposes for each path the one-way delays that every packet of `exchanges` provably exceeded if
/// all servers were honest, less the slack. Fails if there is no exchange, if the servers
/// disagree, or if `max_asymmetry` would split a round trip that includes a standing queue.
[[nodiscard]] Result<std::vector<PathSurvey>> propose_min_delays(
    std::vector<SurveyExchange> exchanges, std::size_t server_count,
    const SurveySettings& settings);

}  // namespace curlew
