#pragma once

#include <array>
#include <bitset>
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
    return excluded_servers_[server_index];
  }

  /// Whether more votes have left the interval than may lie, and too few others support it.
  [[nodiscard]] bool has_counter_jump(const VoteMap& votes, CounterTime now) const;

 private:
  BoundSnapshot snapshot_;
  DriftIntegrator integrator_;
  std::bitset<kMaxServerCount> excluded_servers_;
  /// The servers with an exchange inside the interval since the contradiction.
  std::bitset<kMaxServerCount> returned_servers_;
  /// By server index, the counter value until which the server supports the interval.
  std::array<CounterTime, kMaxServerCount> support_expiries_{};
};

}  // namespace curlew
