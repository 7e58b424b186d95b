#pragma once

#include <optional>
#include <span>
#include <vector>

#include "estimator/point/clock_listener.h"
#include "estimator/vote_map.h"

namespace curlew::point::carried {

/// The limits on the local clock's offset that the stored blocks prove. The carried interval rests
/// on proofs that are too old to replay, so a correction widens it by as much as it widens these.
class SupportedLimits {
 public:
  SupportedLimits() = default;
  /// The earlier blocks of a tracking `clock` count as having proved its offset exactly.
  explicit SupportedLimits(const ClockView& clock);

  void add_exchange(const Exchange& exchange) {
    root_distances_us_[exchange.server_index] = to_microseconds(exchange.root_distance);
  }

  void update_limits(const ClockView& clock, const VoteMap& votes, double elapsed_s);
  void discard_limits() { limits_us_ = {kInfinity, kInfinity}; }

  void select_servers(const StateIndexes& state_indexes, std::size_t server_count) {
    root_distances_us_ = select_states(root_distances_us_, state_indexes, server_count);
  }

  /// Returns how much less the servers with `min_delays` prove than all servers did at the last
  /// block. Those margins may be infinite.
  [[nodiscard]] OffsetLimits apply_correction(std::span<const std::optional<MinDelays>> min_delays,
                                              CounterTime now, const ClockView& clock,
                                              const VoteMap& votes);

  friend void visit_fields(MaybeConst<SupportedLimits> auto& limits, auto& visitor) {
    visitor(limits.limits_us_[kForward], limits.limits_us_[kReverse], limits.root_distances_us_);
  }

 private:
  /// A server for which `get_min_delays(index)` returns std::nullopt is silent.
  [[nodiscard]] OffsetLimits vote_on_limits(const ClockView& clock, const VoteMap& votes,
                                            const auto& get_min_delays) const;

  OffsetLimits limits_us_{kInfinity, kInfinity};
  /// Of each server's last exchange; infinite from a correction until its next one.
  std::vector<double> root_distances_us_;
};

}  // namespace curlew::point::carried
