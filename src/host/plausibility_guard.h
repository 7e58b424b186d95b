#pragma once

#include <optional>
#include <string>

#include "estimator/estimator.h"
#include "host/calibration.h"
#include "host/identity/vote_table.h"

namespace curlew {

/// Compares a host's first estimate with its system clock. Served time cannot be taken back, so a
/// first answer that is far ahead would keep the host unsynchronized after the servers recover.
class PlausibilityGuard {
 public:
  /// Without `system_time`, which is the system clock at `now`, every time is plausible.
  PlausibilityGuard(std::optional<UnixTime> system_time, CounterTime now);

  /// Call once the host has a time of its own.
  void disable_checks() { system_clock_.reset(); }

  /// Records the operator's consent to `estimate`, which makes no other time plausible.
  void accept_time(const TimeAnchor& estimate) { accepted_estimate_ = estimate; }

  /// The counter went from `last_counter` to `now` and missed up to `suspended_duration`.
  void handle_counter_discontinuity(CounterTime last_counter, CounterTime now,
                                    Duration suspended_duration);

  /// Returns why `time`, which `estimator` gives at `now`, must not be served.
  [[nodiscard]] std::optional<std::string> find_refusal_reason(UnixTime time, CounterTime now,
                                                               const Estimator& estimator,
                                                               const VoteTable& votes) const;

 private:
  std::optional<TimeAnchor> system_clock_;
  std::optional<TimeAnchor> accepted_estimate_;
};

}  // namespace curlew
