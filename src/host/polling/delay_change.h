#pragma once

#include <cmath>

#include "estimator/exchange.h"

namespace curlew {

/// The four timestamps of an Exchange.
struct ExchangeTimes {
  ExchangeTimes() = default;
  explicit ExchangeTimes(const Exchange& exchange)
      : counter_send(exchange.counter_send),
        server_receive(exchange.server_receive),
        server_transmit(exchange.server_transmit),
        counter_receive(exchange.counter_receive) {}

  CounterTime counter_send;
  UnixTime server_receive;
  UnixTime server_transmit;
  CounterTime counter_receive;
};

/// The absolute differences between the one-way delays of two exchanges.
struct DelayChange {
  double forward_ns = 0;
  double reverse_ns = 0;
};

/// `rate` is that of the counter.
[[nodiscard]] inline DelayChange compute_delay_change(const ExchangeTimes& previous,
                                                      const Exchange& exchange, Rate rate) {
  const auto get_change_ns = [rate](Duration server_interval, Duration counter_interval) {
    return std::abs(to_nanoseconds(server_interval) * (1 + 1e-9 * rate.ppb) -
                    to_nanoseconds(counter_interval));
  };
  return {get_change_ns(exchange.server_receive - previous.server_receive,
                        exchange.counter_send - previous.counter_send),
          get_change_ns(exchange.server_transmit - previous.server_transmit,
                        exchange.counter_receive - previous.counter_receive)};
}

}  // namespace curlew
