#include "estimator/bound/previous_bound.h"

#include <algorithm>

namespace curlew {

PreviousBound::PreviousBound(const BoundSnapshot& snapshot, const OscillatorEnvelope& envelope,
                             std::span<const SourceMonitor> monitors)
    : snapshot_(snapshot), integrator_(envelope, snapshot.counter) {
  integrator_.reset_drift(snapshot.drift);
  std::ranges::transform(monitors, support_expiries_.begin(), &SourceMonitor::get_reply_deadline);
}

bool PreviousBound::excludes_interval(const TimeInterval& interval, CounterTime counter) const {
  const CounterTime now = std::max(counter, snapshot_.counter);
  return now - std::min(counter, snapshot_.counter) <= kMaxIntegrationStep &&
         !interval.advance_by(integrator_.get_elapsed(counter, now))
              .overlaps_with(snapshot_.time.advance_by(integrator_.get_increment(now)));
}

void PreviousBound::add_exchange(const Exchange& exchange, CounterTime fresh_until) {
  const std::size_t index = exchange.server_index;
  const TimeInterval limits{
      exchange.server_transmit,
      exchange.server_receive +
          integrator_.get_elapsed(exchange.counter_send, exchange.counter_receive).high};
  excluded_servers_[index] =
      excludes_interval(limits.widen_by(get_max_honest_error(exchange)), exchange.counter_receive);
  if (!excluded_servers_[index]) {
    returned_servers_[index] = true;
    support_expiries_[index] = fresh_until;
  } else if (!returned_servers_[index]) {
    support_expiries_[index] = {};
  }
}

bool PreviousBound::has_counter_jump(const VoteMap& votes, CounterTime now) const {
  return votes.has_quorum([&](std::size_t index) { return excluded_servers_[index]; }) &&
         votes.has_too_few_witnesses(
             [&](std::size_t index) { return now < support_expiries_[index]; });
}

}  // namespace curlew
