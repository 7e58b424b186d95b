#include "estimator/bound/previous_bound.h"

#include <algorithm>

namespace curlew {

PreviousBound::PreviousBound(const BoundSnapshot& snapshot, const OscillatorEnvelope& envelope,
                             std::span<const SourceMonitor> monitors)
    : snapshot_(snapshot), integrator_(envelope, snapshot.counter) {
  integrator_.reset_drift(snapshot.drift);
  for (std::size_t index = 0; index < monitors.size(); ++index) {
    servers_[index].support_expiry = monitors[index].get_reply_deadline();
  }
}

bool PreviousBound::excludes_interval(const TimeInterval& interval, CounterTime counter) const {
  const CounterTime now = std::max(counter, snapshot_.counter);
  return now - std::min(counter, snapshot_.counter) <= kMaxIntegrationStep &&
         !interval.advance_by(integrator_.get_elapsed(counter, now))
              .overlaps_with(snapshot_.time.advance_by(integrator_.get_increment(now)));
}

void PreviousBound::add_exchange(const Exchange& exchange, CounterTime fresh_until) {
  const TimeInterval limits =
      TimeInterval{
          exchange.server_transmit,
          exchange.server_receive +
              integrator_.get_elapsed(exchange.counter_send, exchange.counter_receive).high}
          .widen_by(get_max_honest_error(exchange));
  const Interval<Duration> elapsed = integrator_.get_increment(exchange.counter_receive);
  const Duration mean = elapsed.low + elapsed.get_width() / 2;
  Server& server = servers_[exchange.server_index];
  server.last_limits = {limits.low - mean, limits.high - mean};
  if (!excludes_interval(limits, exchange.counter_receive)) {
    // One delayed exchange must not end the support of the fast ones before it.
    const bool is_kept = server.supporting_limits &&
                         exchange.counter_receive < server.limits_expiry &&
                         server.supporting_limits->get_width() < server.last_limits.get_width();
    if (!is_kept) {
      server.supporting_limits = server.last_limits;
      server.limits_expiry = fresh_until;
    }
    server.excluded_period.reset();
    server.support_expiry = fresh_until;
    return;
  }
  const CounterTime counter = exchange.counter_receive;
  server.excluded_period =
      server.excluded_period.value_or(Interval<CounterTime>{counter, counter}).extend_to(counter);
  // One exchange may fall into the server's turn by chance.
  if (server.excluded_period->get_width() > Duration::zero() && !server.supporting_limits) {
    server.support_expiry = {};
  }
}

bool PreviousBound::has_simultaneous_quorum(const VoteMap& votes) const {
  return std::ranges::any_of(servers_, [&](const Server& last_to_leave) {
    return last_to_leave.excluded_period && votes.has_quorum([&](std::size_t index) {
      const std::optional<Interval<CounterTime>>& period = servers_[index].excluded_period;
      return period && period->low <= last_to_leave.excluded_period->low &&
             last_to_leave.excluded_period->low < period->high;
    });
  });
}

// A server whose limits are wide enough for both times supports neither.
bool PreviousBound::has_counter_jump(std::size_t server_index, const VoteMap& votes,
                                     CounterTime now) const {
  const TimeInterval& new_limits = servers_[server_index].last_limits;
  return excludes_server(server_index) && has_simultaneous_quorum(votes) &&
         votes.has_too_few_witnesses([&](std::size_t index) {
           const Server& server = servers_[index];
           return now < server.support_expiry &&
                  !(server.supporting_limits &&
                    server.supporting_limits->overlaps_with(new_limits));
         });
}

}  // namespace curlew
