#include "bench/simulate/nic_timestamper.h"

#include <optional>

namespace curlew {

ExchangeCounters NicTimestamper::convert_exchange(const ExchangeInstants& exchange,
                                                  HostInstant now) {
  // The clock model repeats the reading that was taken before the request.
  const ClockReading before = read_clock(exchange.software_send);
  map_.add_reading(read_clock(now));
  const auto locate_packet = [&](sim::ScenarioTime time) {
    const std::optional<std::int64_t> timestamp = clock_.find_timestamp(time);
    return timestamp ? map_.locate_timestamp(*timestamp, before) : std::nullopt;
  };
  return apply_hardware_timestamps(
      {exchange.software_send.counter, exchange.software_receive_counter},
      locate_packet(exchange.nic_send_time), locate_packet(exchange.nic_receive_time));
}

ClockReading NicTimestamper::read_clock(HostInstant instant) {
  const sim::NicRead read = clock_.read_clock(instant.time);
  return {{instant.counter - static_cast<std::uint64_t>(read.time_before_latch.count()),
           instant.counter + static_cast<std::uint64_t>(read.time_after_latch.count())},
          read.nic_time_ns};
}

}  // namespace curlew
