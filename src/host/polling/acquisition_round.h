#pragma once

#include <optional>

#include "estimator/estimate.h"
#include "estimator/exchange.h"
#include "host/identity/vote_table.h"

namespace curlew {

/// Decides when a host whose rate is not calibrated needs a round shorter than `poll_interval`.
class AcquisitionPolicy {
 public:
  /// Returns the longest round of polls in which the bound stays within the limit for answers. That
  /// bound is the one of `estimate`, or, if it gives no answer, the one that a quorum of exchanges
  /// like `exchange` would give. Returns std::nullopt if the rate is calibrated, or if faster polls
  /// cannot give an answer.
  [[nodiscard]] std::optional<Duration> find_round(const std::optional<Estimate>& estimate,
                                                   const Exchange& exchange, const VoteTable& votes,
                                                   Duration poll_interval,
                                                   Duration min_poll_interval);

 private:
  /// The servers that have caused a short round since the last answer. While they are no quorum,
  /// more rounds would only use up the lead that the schedule permits.
  ServerMask tried_servers_;
};

}  // namespace curlew
