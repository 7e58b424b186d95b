#include "bench/simulate/daemon_inbox.h"

#include <optional>
#include <variant>

namespace curlew {

DaemonInbox::DaemonInbox(Host& host, const sim::Scenario& scenario, std::size_t host_index)
    : host_(host),
      nic_(scenario.hardware_timestamps ? std::make_unique<NicTimestamper>(scenario, host_index)
                                        : nullptr) {}

void DaemonInbox::receive_reply(const IncomingReply& reply, HostInstant now,
                                bool is_daemon_running) {
  if (is_daemon_running) {
    deliver_reply(reply, now.counter, now);
  } else {
    buffered_replies_.emplace_back(reply, now.counter);
  }
}

void DaemonInbox::receive_ptp_result(PtpDelivery delivery, HostInstant now,
                                     bool is_daemon_running) {
  if (is_daemon_running) {
    deliver_ptp_result(delivery, now.counter, now);
  } else {
    buffered_ptp_results_.emplace_back(std::move(delivery), now.counter);
  }
}

void DaemonInbox::deliver_buffered_events(HostInstant now) {
  for (const auto& [reply, receive_counter] : std::exchange(buffered_replies_, {})) {
    deliver_reply(reply, receive_counter, now);
  }
  for (const auto& [delivery, receive_counter] : std::exchange(buffered_ptp_results_, {})) {
    deliver_ptp_result(delivery, receive_counter, now);
  }
}

void DaemonInbox::deliver_reply(const IncomingReply& reply, CounterTicks receive_counter,
                                HostInstant now) {
  std::optional<CounterTicks> transmit_counter;
  if (nic_) {
    const ExchangeCounters counters = nic_->convert_exchange(
        {reply.request_departure, reply.request_departure.time + reply.request_host_latency,
         reply.arrival.time - reply.arrival.host_latency, receive_counter},
        now);
    transmit_counter = counters.counter_send;
    receive_counter = counters.counter_receive;
  } else if (reply.was_request_held) {
    transmit_counter = reply.request_departure.counter;
  }
  host_.handle_packet(reply.path_index, reply.packet.get_bytes(), receive_counter, now.counter,
                      transmit_counter);
}

void DaemonInbox::deliver_ptp_result(const PtpDelivery& delivery, CounterTicks receive_counter,
                                     HostInstant now) {
  if (const auto* reading = std::get_if<PhcReading>(&delivery.contents)) {
    host_.handle_clock_reading(delivery.path_index, *reading, now.counter);
  } else {
    host_.handle_packet(delivery.path_index, std::get<Bytes>(delivery.contents), receive_counter,
                        now.counter, delivery.transmit_counter);
  }
}

}  // namespace curlew
