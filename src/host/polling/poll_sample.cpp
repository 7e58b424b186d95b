#include "host/polling/poll_sample.h"

namespace curlew {

PollSample make_poll_sample(const Exchange& exchange, const std::optional<Estimate>& estimate) {
  const double duration_us = to_microseconds(exchange.counter_receive - exchange.counter_send);
  const double rate_factor = 1 - 1e-9 * (estimate ? estimate->rate.ppb : 0);
  const double round_trip_us =
      duration_us * rate_factor -
      to_microseconds(exchange.server_transmit - exchange.server_receive) -
      to_microseconds(exchange.min_delays.forward + exchange.min_delays.reverse);
  const double root_distance_us = to_microseconds(exchange.root_distance);
  if (!estimate) {
    const double delay_us = round_trip_us / 2;
    return {.delays_us = {delay_us, delay_us},
            .root_distance_us = root_distance_us,
            .bound_distances_us = {delay_us + root_distance_us, delay_us + root_distance_us}};
  }
  const Bound& bound = estimate->bound;
  const double forward_us = to_microseconds(exchange.server_receive - estimate->time) -
                            to_microseconds(exchange.counter_send - bound.counter) * rate_factor -
                            to_microseconds(exchange.min_delays.forward);
  // A counter that may be slow raises the latest time, which requests limit.
  return {.delays_us = {forward_us, round_trip_us - forward_us},
          .root_distance_us = root_distance_us,
          .bound_distances_us = {to_microseconds(bound.latest - estimate->time),
                                 to_microseconds(estimate->time - bound.earliest)},
          .growth_rates_ppm = {1e-3 * (estimate->rate.ppb - bound.min_rate.ppb),
                               1e-3 * (bound.max_rate.ppb - estimate->rate.ppb)}};
}

}  // namespace curlew
