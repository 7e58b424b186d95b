#pragma once

#include <array>
#include <optional>

#include "host/polling/delay_change.h"
#include "host/polling/flow_id.h"

namespace curlew {

/// Whether each one-way delay of an exchange is within a tolerance of the previous one on its flow.
/// The default value carries no information.
struct DelayMatch {
  bool is_forward_matched = false;
  bool is_reverse_matched = false;
  /// The server's service time, divided by the tolerance.
  double relative_service_time = 0;
};

/// Measures the queue of a server that timestamps a request when it dequeues it. That queue varies
/// only the forward delay, so the reverse delay is the control for the network's jitter and for the
/// error of the counter's rate. The tolerance tracks the median change of the reverse delay.
class DelayMatcher {
 public:
  /// `rate` is that of the counter. Returns std::nullopt if a delay changed by more than a stable
  /// queue with `service_time` explains.
  [[nodiscard]] std::optional<DelayMatch> add_exchange(const Exchange& exchange, FlowId flow_id,
                                                       Rate rate, Duration service_time);

 private:
  struct Sample {
    FlowId flow_id = 0;
    ExchangeTimes times;
  };

  /// The last exchanges, newest first. A host alternates between two flows, and probes others.
  std::array<std::optional<Sample>, 3> recent_samples_;
  double median_reverse_change_ns_ = 0;
};

}  // namespace curlew
