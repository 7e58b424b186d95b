#include "bench/live/tunnel_interface.h"

#include <unordered_map>

#include "bench/emulation/tunnel_packet.h"
#include "bench/live/network_emulator.h"
#include "bench/simulate/ground_truth.h"
#include "bench/simulate/nic_timestamper.h"

namespace curlew {
namespace {

class TunnelInterface final : public HostInterface {
 public:
  TunnelInterface(const RunPlan& plan, const HostMachines& machines, std::size_t server_index,
                  UdpSocket socket)
      : plan_(plan),
        true_clock_(plan.scenario),
        machines_(machines),
        socket_(std::move(socket)),
        uses_nic_(plan.scenario.hardware_timestamps &&
                  !plan.scenario.servers[server_index].needs_max_error()) {}

  [[nodiscard]] std::span<const UdpSocket> get_sockets() const override { return {&socket_, 1}; }

  [[nodiscard]] SocketAddress get_server_address(std::size_t /*host_index*/) const override {
    return socket_.get_local_address();
  }

  [[nodiscard]] bool can_delay_departure() const override { return true; }

  [[nodiscard]] sim::BoundOffsets read_host_bound(std::size_t host_index) const override {
    const std::optional<TimedReading> answer = get_machine(host_index).read_clock();
    return answer ? observe_bound(answer->reading, true_clock_.get_time(answer->time))
                  : sim::BoundOffsets{};
  }

  std::optional<HostRequest> decode_request(std::size_t /*socket_index*/,
                                            const ReceivedDatagram& datagram) override {
    const std::optional<TunnelPacket> packet = decode_tunnel_packet(datagram.bytes);
    if (!packet || !plan_.hosts.contains_host(packet->header.host_index)) {
      return std::nullopt;
    }
    const std::size_t host_index = packet->header.host_index;
    const sim::ScenarioTime now = plan_.clock.read_time();
    const std::optional<sim::ScenarioTime> send_time =
        get_machine(host_index).get_counter(now).find_time(packet->header.wire_time, now);
    if (!send_time) {
      return std::nullopt;
    }
    return HostRequest{host_index, *send_time, packet->header.source_port, packet->payload,
                       find_read_lag(packet->header, *send_time)};
  }

  bool send_reply(const HostReply& reply) override {
    const BootCounter& counter = get_machine(reply.host_index).get_counter(reply.arrival_time);
    if (reply.departure_time < counter.get_start_time()) {
      return true;  // The host lost power during the exchange.
    }
    const ExchangeCounters counters = find_counters(reply, counter);
    encode_tunnel_packet({.host_index = static_cast<std::uint32_t>(reply.host_index),
                          .request_time = static_cast<std::int64_t>(counters.counter_send),
                          .wire_time = static_cast<std::int64_t>(counters.counter_receive),
                          .source_port = reply.source_port},
                         reply.payload, datagram_);
    return socket_.send_datagram(datagram_, reply.host_address);
  }

 private:
  /// A fault of the scenario, such as a pause, can delay a read too, which is no lag of the bench.
  [[nodiscard]] std::optional<Duration> find_read_lag(const TunnelHeader& header,
                                                      sim::ScenarioTime send_time) const {
    const auto [lag_ns, age_ns] = header.context;
    if (lag_ns <= 0 || age_ns < 0 ||
        get_machine(header.host_index).has_fault_between(send_time - Duration{age_ns}, send_time)) {
      return std::nullopt;
    }
    return Duration{lag_ns};
  }

  ExchangeCounters find_counters(const HostReply& reply, const BootCounter& counter) {
    const HostInstant send{reply.departure_time, counter.get_ticks(reply.departure_time)};
    const HostInstant receive{reply.arrival_time, counter.get_ticks(reply.arrival_time)};
    if (!uses_nic_) {
      return {send.counter, receive.counter};
    }
    NicTimestamper& nic =
        nics_.try_emplace(reply.host_index, plan_.scenario, reply.host_index).first->second;
    return nic.convert_exchange({send, send.time + reply.request_host_latency,
                                 receive.time - reply.reply_host_latency, receive.counter},
                                receive);
  }

  [[nodiscard]] const HostMachine& get_machine(std::size_t host_index) const {
    return *machines_[plan_.hosts.get_offset(host_index)];
  }

  const RunPlan& plan_;
  sim::TrueClock true_clock_;
  const HostMachines& machines_;
  UdpSocket socket_;
  /// As in the simulator, a host stamps PTP messages in software.
  bool uses_nic_;
  Bytes datagram_;
  /// By host index.
  std::unordered_map<std::size_t, NicTimestamper> nics_;
};

}  // namespace

Result<UdpSocket> open_tunnel_socket() {
  return UdpSocket::open_bound_socket(make_loopback_address(),
                                      {.receive_buffer_size = kEmulatorBufferSize});
}

std::unique_ptr<HostInterface> make_tunnel_interface(const RunPlan& plan,
                                                     const HostMachines& machines,
                                                     std::size_t server_index, UdpSocket socket) {
  return std::make_unique<TunnelInterface>(plan, machines, server_index, std::move(socket));
}

}  // namespace curlew
