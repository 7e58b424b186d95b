#pragma once

#include <array>
#include <optional>
#include <span>

#include "estimator/bound/exchange_log.h"
#include "estimator/bound/source_monitor.h"
#include "estimator/vote_map.h"

namespace curlew {

/// The last interval before a contradiction. It tells two causes apart: after a jump of the counter
/// every server leaves that interval for good, while liars in turns return to it.
class PreviousBound {
 public:
  /// `monitors` are by server index.
  PreviousBound(const BoundSnapshot& snapshot, const OscillatorEnvelope& envelope,
                std::span<const SourceMonitor> monitors);

  [[nodiscard]] const BoundSnapshot& get_snapshot() const { return snapshot_; }

  /// Whether it rules out all of `interval`, which is a claim about `counter`.
  [[nodiscard]] bool excludes_interval(const TimeInterval& interval, CounterTime counter) const;

  /// `exchange` was sent after the contradiction, and keeps its server fresh until `fresh_until`.
  void add_exchange(const Exchange& exchange, CounterTime fresh_until);

  /// Whether the server's last exchange is outside the interval.
  [[nodiscard]] bool excludes_server(std::size_t server_index) const {
    return servers_[server_index].excluded_period.has_value();
  }

  /// Whether more votes than may lie were outside the interval at one instant, and too few others
  /// support it against the last exchange of `server_index`.
  [[nodiscard]] bool has_counter_jump(std::size_t server_index, const VoteMap& votes,
                                      CounterTime now) const;

 private:
  /// The times are limits of one exchange, minus the counter and its mean drift since `snapshot_`.
  struct Server {
    /// From the first to the last of the latest exchanges that are all outside the interval.
    std::optional<Interval<CounterTime>> excluded_period;
    TimeInterval last_limits;
    /// Of the narrowest recent exchange inside the interval, since the contradiction.
    std::optional<TimeInterval> supporting_limits;
    CounterTime limits_expiry;
    CounterTime support_expiry;
  };

  [[nodiscard]] bool has_simultaneous_quorum(const VoteMap& votes) const;

  BoundSnapshot snapshot_;
  DriftIntegrator integrator_;
  std::array<Server, kMaxServerCount> servers_;
};

}  // namespace curlew
