#include "bench/live/ptp_emulator.h"

#include <algorithm>
#include <map>
#include <set>

#include "bench/simulate/ptp_network.h"

namespace curlew {
namespace {

/// The socket is read after this many events.
constexpr std::size_t kPtpBatchSize = 256;
constexpr std::size_t kPtpRequestBatchSize = kPtpBatchSize / 8;

class PtpEmulator final : public Emulator {
 public:
  PtpEmulator(RunContext& context, std::size_t server_index, HostInterface& hosts)
      : context_(context), hosts_(hosts), tally_(context.plan.description) {
    const sim::Scenario& scenario = context.plan.scenario;
    // The networks count in scenario time, which `hosts` converts to each host's counter.
    const auto to_ticks = [](sim::ScenarioTime time) {
      return static_cast<CounterTicks>(time.count());
    };
    for (const std::size_t index : context.plan.hosts.get_indexes()) {
      const std::vector indexes = scenario.get_server_indexes(scenario.get_site_index(index));
      if (const auto match = std::ranges::find(indexes, server_index); match != indexes.end()) {
        clients_.emplace(index, Client{static_cast<std::size_t>(match - indexes.begin()),
                                       PtpNetwork(scenario, index, to_ticks, [&hosts, index] {
                                         return hosts.read_host_bound(index);
                                       })});
      }
    }
  }

  [[nodiscard]] std::vector<int> list_descriptors() const override {
    return {hosts_.get_sockets().front().get_descriptor()};
  }

  Duration handle_packets(std::span<const pollfd> entries) override {
    const std::span datagrams = entries.front().revents != 0
                                    ? batch_.receive_datagrams(hosts_.get_sockets().front())
                                    : std::span<const ReceivedDatagram>{};
    std::ranges::for_each(datagrams, std::bind_front(&PtpEmulator::receive_request, this));
    const Duration wait_time = run_due_events();
    return datagrams.size() == kPtpRequestBatchSize ? Duration{} : wait_time;
  }

  void finish_emulation() override {
    const UdpSocket& socket = hosts_.get_sockets().front();
    context_.update_tally([&](Tally& tally) {
      tally.merge_from(tally_);
      tally.record_metric("dropped_packet_count", socket.get_drop_count(), MetricMerge::kSum);
    });
  }

 private:
  struct Client {
    std::size_t path_index;
    PtpNetwork network;
    /// The daemon reads the clock through a second socket.
    SocketAddress message_address;
    SocketAddress clock_address;
  };

  void receive_request(const ReceivedDatagram& datagram) {
    const std::optional<HostRequest> request = hosts_.decode_request(0, datagram);
    if (!request || !clients_.contains(request->host_index)) {
      return;
    }
    if (request->read_lag) {
      context_.read_lag.record_lag(*request->read_lag);
    }
    Client& client = clients_.at(request->host_index);
    due_times_.erase({client.network.get_next_time(), request->host_index});
    if (request->source_port == 0) {
      client.message_address = datagram.sender;
      client.network.send_message(client.path_index, request->payload, request->send_time);
    } else {
      client.clock_address = datagram.sender;
      client.network.read_clock(client.path_index, {request->source_port}, request->send_time);
    }
    due_times_.emplace(client.network.get_next_time(), request->host_index);
  }

  /// Returns the time until the next event is due.
  Duration run_due_events() {
    for (std::size_t count = 0; count < kPtpBatchSize; ++count) {
      const sim::ScenarioTime now = context_.plan.clock.read_time();
      const sim::ScenarioTime due_time =
          due_times_.empty() ? sim::kNever : due_times_.begin()->first;
      if (due_time > now) {
        return due_time == sim::kNever ? Duration::max() : due_time - now;
      }
      const std::size_t host_index = due_times_.extract(due_times_.begin()).value().second;
      PtpNetwork& network = clients_.at(host_index).network;
      if (const std::optional<PtpDelivery> delivery = network.run_next_event(tally_)) {
        context_.packet_lag.record_lag(now - due_time);
        deliver_result(host_index, *delivery, due_time);
      }
      due_times_.emplace(network.get_next_time(), host_index);
    }
    return {};
  }

  void deliver_result(std::size_t host_index, const PtpDelivery& delivery, sim::ScenarioTime time) {
    const auto to_time = [](CounterTicks ticks) {
      return sim::ScenarioTime{static_cast<std::int64_t>(ticks)};
    };
    const Client& client = clients_.at(host_index);
    HostReply reply{
        .host_index = host_index,
        .host_address = client.message_address,
        .departure_time = delivery.transmit_counter ? to_time(*delivery.transmit_counter) : time,
        .arrival_time = time};
    Bytes clock_bytes;
    if (const auto* const reading = std::get_if<PhcReading>(&delivery.contents)) {
      if (reading->error.empty()) {
        ByteWriter(clock_bytes).write_number<std::int64_t>(reading->clock_time.count());
      }
      reply.host_address = client.clock_address;
      reply.source_port = static_cast<sim::SourcePort>(reading->request_index);
      reply.departure_time = to_time(reading->counter_before);
      reply.payload = clock_bytes;
    } else {
      reply.payload = std::get<Bytes>(delivery.contents);
    }
    hosts_.send_reply(reply);
  }

  RunContext& context_;
  HostInterface& hosts_;
  Tally tally_;
  ReceiveBatch batch_{kPtpRequestBatchSize};
  /// By host index.
  std::map<std::size_t, Client> clients_;
  /// Each client's next event, with its host index.
  std::set<std::pair<sim::ScenarioTime, std::size_t>> due_times_;
};

}  // namespace

EmulatorFactory prepare_ptp_emulator(RunContext& context, std::size_t server_index,
                                     HostInterface& hosts) {
  return [&context, server_index, &hosts] {
    return std::make_unique<PtpEmulator>(context, server_index, hosts);
  };
}

}  // namespace curlew
