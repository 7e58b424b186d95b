#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <vector>

#include "host/host_status.h"

namespace curlew {

/// What is known of one configured server.
struct PathDescription {
  std::string name;
  /// Unset if it was not measured, or if the server has no part in the bound.
  std::optional<Duration> min_round_trip;
  std::optional<Duration> root_distance;
  MinDelays min_delays;
  /// Limits `root_distance`. Unset if that already includes it.
  std::optional<Duration> max_error;
  /// Paths with equal values have one vote. Unset for a path with a vote of its own.
  std::optional<std::size_t> vote_index;
  /// Whether `min_delays` is all that a survey could prove, even if that is zero.
  bool is_surveyed = false;
  /// Half of the width of the server's interval for true time.
  std::optional<Duration> half_width;
  /// See SourceDiagnostics.
  Duration forward_queueing{};
  Duration reverse_queueing{};
  Duration route_increase{};
  /// No `max_error` applies to a relay.
  bool is_relay = false;

  [[nodiscard]] bool is_declared() const { return is_surveyed || min_delays != MinDelays{}; }

  /// Returns the one-way delay that stays in the bound while the queues are empty. Requires
  /// `min_round_trip`.
  [[nodiscard]] Duration get_undeclared_delay() const;
};

/// Returns half of the width of a server's interval, or std::nullopt if it has none.
[[nodiscard]] std::optional<Duration> get_half_width(const SourceDiagnostics& source);

/// Returns one element for each server of `status`.
[[nodiscard]] std::vector<PathDescription> describe_paths(const HostStatus& status);

/// Removes each path that has the vote of an earlier one.
void remove_repeated_votes(std::vector<PathDescription>& paths);

/// Returns the path with the narrowest interval beyond the votes of the tolerated liars, if any.
[[nodiscard]] std::optional<PathDescription> find_deciding_path(std::vector<PathDescription> paths,
                                                                std::size_t tolerated_liar_count);

}  // namespace curlew
