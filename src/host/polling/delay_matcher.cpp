#include "host/polling/delay_matcher.h"

#include <algorithm>

namespace curlew {
namespace {

/// In service times. Waits that differ by less count as equal.
constexpr double kMinMatchTolerance = 0.25;
/// The factor by which one exchange moves the estimate of the median.
constexpr double kMedianStep = 1.125;
/// Below saturation, waits differ by less than this many service times, or than this time.
constexpr double kMaxStableQueueLength = 64;
constexpr double kMaxStableChangeNs = 5e6;

}  // namespace

std::optional<DelayMatch> DelayMatcher::add_exchange(const Exchange& exchange, FlowId flow_id,
                                                     Rate rate, Duration service_time) {
  const auto previous = std::ranges::find_if(recent_samples_, [flow_id](const auto& sample) {
    return sample && sample->flow_id == flow_id;
  });
  std::optional<DelayChange> change;
  if (previous != recent_samples_.end()) {
    change = compute_delay_change((*previous)->times, exchange, rate);
  }
  std::shift_right(recent_samples_.begin(), recent_samples_.end(), 1);
  recent_samples_.front() = {flow_id, ExchangeTimes(exchange)};
  if (!change) {
    return DelayMatch{};
  }
  const double service_time_ns = to_nanoseconds(service_time);
  if (std::max(change->forward_ns, change->reverse_ns) >
      std::max(kMaxStableQueueLength * service_time_ns, kMaxStableChangeNs)) {
    return std::nullopt;
  }
  const double tolerance_ns =
      std::max(median_reverse_change_ns_, kMinMatchTolerance * service_time_ns);
  const DelayMatch match{.is_forward_matched = change->forward_ns <= tolerance_ns,
                         .is_reverse_matched = change->reverse_ns <= tolerance_ns,
                         .relative_service_time = service_time_ns / tolerance_ns};
  median_reverse_change_ns_ =
      match.is_reverse_matched ? tolerance_ns / kMedianStep : tolerance_ns * kMedianStep;
  return match;
}

}  // namespace curlew
