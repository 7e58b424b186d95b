#include "bench/live/network_emulator.h"

#include <algorithm>
#include <functional>
#include <map>
#include <unordered_map>

#include "bench/emulation/relay_page.h"
#include "bench/emulation/tunnel_packet.h"
#include "bench/live/request_window.h"
#include "bench/sim/network_path.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;
using sim::Direction;
using sim::ScenarioTime;

/// A request enters the queue this long after its modelled arrival, so that requests which the
/// network emulator receives out of order enter it in order.
constexpr Duration kReorderWindow = 1ms;

/// Traffic counts are recorded this often, so that an interrupted run has them too.
constexpr Duration kTrafficInterval = 1s;

/// The network emulator alternates between handling due packets and reading its sockets. It takes
/// fewer new requests than it can complete, so an overload cannot build an unbounded backlog in
/// memory.
constexpr std::size_t kDueBatchSize = 256;
constexpr std::size_t kRequestBatchSize = kDueBatchSize / 4;

/// Requests that leave this close to the end may find their server's shard stopped.
constexpr Duration kShutdownMargin = 1s;

/// No daemon accepts a reply to an older request.
constexpr Duration kMaxExchangeDuration = 5min;

/// This many tunneled requests with the extension field fit an Ethernet frame.
constexpr std::size_t kMaxBundledCount = 11;
static_assert(kMaxBundledCount * (kTunnelHeaderSize + kNtpHeaderSize + kFineRootFieldSize) < 1400);

/// Outstanding requests to one server from all shards. A network interface queues 1,000 datagrams.
constexpr std::size_t kMaxOutstandingCount = 1000 * kMaxBundledCount;

/// A request behind this many for each host is seconds late, and of no use to its host.
constexpr std::size_t kMaxQueuedCountPerHost = 4;

RequestWindow make_request_window(const RunPlan& plan, const HostInterface& hosts) {
  const std::size_t host_count = plan.hosts.get_host_count();
  const std::size_t fleet_size = plan.scenario.get_host_count();
  return RequestWindow(
      {.outstanding_count = std::max(kMaxOutstandingCount * host_count / fleet_size, 1UL),
       .queued_count = std::max(kMaxQueuedCountPerHost * host_count, kMaxOutstandingCount),
       // Kernel timestamps would include the wait for the bundle.
       .bundled_count = hosts.can_delay_departure() ? kMaxBundledCount : 1});
}

struct Path {
  sim::NetworkPath network;
  /// Tells the network emulator what the server process will do.
  sim::ServerModel server;
  SocketAddress host_address;
  Bytes previous_reply;
  /// The send times of recent held requests by departure time, unless the host learns the latter.
  std::map<ScenarioTime, ScenarioTime> send_times;
};

enum class Stage : std::uint8_t { kRequest, kReply, kDuplicate };

struct Packet {
  Stage stage = Stage::kRequest;
  std::size_t host_index = 0;
  /// When the request left the host.
  ScenarioTime departure_time{};
  /// When this packet reaches the server or the host.
  ScenarioTime arrival_time{};
  sim::SourcePort source_port = 0;
  Duration request_host_latency{};
  Duration reply_host_latency{};
  Bytes payload;
};

class NetworkEmulator final : public Emulator {
 public:
  NetworkEmulator(RunContext& context, const ServerEndpoint& server, HostInterface& hosts,
                  sim::ServerQueue& queue, UdpSocket server_socket)
      : context_(context),
        plan_(context.plan),
        server_(server),
        hosts_(hosts),
        server_socket_(std::move(server_socket)),
        queue_(queue),
        window_(make_request_window(plan_, hosts)),
        traffic_time_(plan_.scenario.warmup) {
    const sim::Scenario& scenario = plan_.scenario;
    if (scenario.servers[server.server_index].is_relay()) {
      relay_uptime_.emplace(scenario, server.server_index);
    }
    for (const std::size_t index : plan_.hosts.get_indexes()) {
      if (scenario.servers[server.server_index].serves_site(scenario.get_site_index(index))) {
        paths_.emplace(index, Path{.network = {scenario, index, server.server_index},
                                   .server = {scenario, index, server.server_index}});
      }
    }
  }

  [[nodiscard]] std::vector<int> list_descriptors() const override {
    std::vector<int> descriptors;
    for (const UdpSocket& socket : hosts_.get_sockets()) {
      descriptors.push_back(socket.get_descriptor());
    }
    descriptors.push_back(server_socket_.get_descriptor());
    return descriptors;
  }

  Duration handle_packets(std::span<const pollfd> entries) override {
    const bool has_backlog = receive_packets(entries);
    const Duration wait_time = process_due_packets();
    send_requests();
    if (plan_.clock.read_time() >= traffic_time_ + kTrafficInterval) {
      record_traffic();
    }
    return has_backlog ? 0ns : wait_time;
  }

  void finish_emulation() override {
    record_traffic();
    record_losses();
  }

 private:
  /// Returns whether a socket may have further datagrams.
  bool receive_packets(std::span<const pollfd> descriptors) {
    bool has_backlog = false;
    const std::span<const UdpSocket> sockets = hosts_.get_sockets();
    for (std::size_t index = 0; index < sockets.size(); ++index) {
      if (descriptors[index].revents == 0) {
        continue;
      }
      const std::span datagrams = request_batch_.receive_datagrams(sockets[index]);
      has_backlog |= datagrams.size() == kRequestBatchSize;
      for (const ReceivedDatagram& datagram : datagrams) {
        const std::optional<HostRequest> request = hosts_.decode_request(index, datagram);
        if (request && paths_.contains(request->host_index)) {
          paths_.at(request->host_index).host_address = datagram.sender;
          schedule_request(*request);
        }
      }
    }
    if (descriptors.back().revents != 0) {
      const std::span datagrams = reply_batch_.receive_datagrams(server_socket_);
      has_backlog |= datagrams.size() == kDueBatchSize;
      for (const ReceivedDatagram& datagram : datagrams) {
        if (datagram.sender == server_.get_address()) {
          std::ranges::for_each(split_bundle(datagram.bytes),
                                std::bind_front(&NetworkEmulator::receive_reply, this));
        }
      }
    }
    return has_backlog;
  }

  void schedule_request(const HostRequest& request) {
    Path& path = paths_.at(request.host_index);
    traffic_.request_count += is_scored(request.send_time) ? 1 : 0;
    if (request.read_lag) {
      context_.read_lag.record_lag(*request.read_lag);
    }
    Packet packet{.host_index = request.host_index,
                  .departure_time = path.network.draw_departure_time(request.send_time),
                  .source_port = request.source_port,
                  .payload = {request.payload.begin(), request.payload.end()}};
    const sim::Arrival arrival =
        path.network.draw_arrival(Direction::kForward, packet.departure_time, request.source_port);
    packet.arrival_time = arrival.time;
    packet.request_host_latency = arrival.host_latency;
    if (packet.arrival_time == sim::kNever) {
      return;
    }
    if (packet.departure_time > request.send_time && !hosts_.can_delay_departure()) {
      path.send_times.erase(path.send_times.begin(),
                            path.send_times.lower_bound(request.send_time - kMaxExchangeDuration));
      path.send_times.emplace(packet.departure_time, request.send_time);
    }
    const ScenarioTime due_time = packet.arrival_time + kReorderWindow;
    pending_packets_.emplace(due_time, std::move(packet));
  }

  /// Returns the time until the next packet is due.
  Duration process_due_packets() {
    for (std::size_t count = 0; count < kDueBatchSize; ++count) {
      if (pending_packets_.empty()) {
        return Duration::max();
      }
      const Duration lag = plan_.clock.read_time() - pending_packets_.begin()->first;
      if (lag < 0ns) {
        return -lag;
      }
      const Packet packet = std::move(pending_packets_.extract(pending_packets_.begin()).mapped());
      if (packet.stage == Stage::kRequest) {
        if (const std::optional<Duration> wait = enqueue_request(packet.arrival_time)) {
          forward_request(packet, packet.arrival_time + *wait);
        }
      } else {
        context_.packet_lag.record_lag(lag);
        deliver_reply(packet);
      }
    }
    return 0ns;
  }

  /// Returns the wait, or std::nullopt if the server's buffer is full. A request that missed the
  /// reorder window gets its predecessor's, because queueing it behind later arrivals would turn
  /// the bench's lag into modelled delay.
  std::optional<Duration> enqueue_request(ScenarioTime arrival_time) {
    if (arrival_time >= last_arrival_time_) {
      last_arrival_time_ = arrival_time;
      const ScenarioTime dequeue_time = queue_.enqueue_request(arrival_time);
      last_wait_ =
          dequeue_time == sim::kNever ? std::nullopt : std::optional{dequeue_time - arrival_time};
    }
    if (last_wait_) {
      queue_waits_.emplace_back(arrival_time, *last_wait_);
    }
    return last_wait_;
  }

  void forward_request(const Packet& packet, ScenarioTime dequeue_time) {
    sim::ServerModel& model = paths_.at(packet.host_index).server;
    const sim::BoundOffsets bound = model.is_adaptive(dequeue_time)
                                        ? hosts_.read_host_bound(packet.host_index)
                                        : sim::BoundOffsets{};
    const Duration stamped_wait = plan_.scenario.servers[server_.server_index].stamps_on_arrival()
                                      ? dequeue_time - packet.arrival_time
                                      : Duration{};
    encode_tunnel_packet(
        {.host_index = static_cast<std::uint32_t>(packet.host_index),
         .request_time = packet.departure_time.count(),
         .wire_time = dequeue_time.count(),
         .context = {bound.earliest.count(), bound.latest.count()},
         .source_port = packet.source_port,
         .request_host_latency_ns = static_cast<std::uint32_t>(
             std::min<std::int64_t>(packet.request_host_latency.count(), UINT32_MAX)),
         .stamped_wait_ns =
             static_cast<std::uint32_t>(std::min<std::int64_t>(stamped_wait.count(), UINT32_MAX))},
        packet.payload, datagram_);
    std::optional<RequestWindow::RequestId> id;
    if (!model.draw_response({dequeue_time, dequeue_time}).is_down &&
        (!relay_uptime_ || relay_uptime_->find_boot(dequeue_time))) {
      id = {packet.host_index, packet.departure_time};
      expected_reply_count_ += is_reply_counted(packet.departure_time) ? 1 : 0;
    }
    window_.enqueue_request(id, datagram_);
  }

  void send_requests() {
    while (const std::optional<Bytes> bundle = window_.take_bundle(plan_.clock.read_time())) {
      server_socket_.send_datagram(*bundle, server_.get_address());
    }
  }

  void receive_reply(ByteView bytes) {
    const std::optional<TunnelPacket> reply = decode_tunnel_packet(bytes);
    if (!reply || !paths_.contains(reply->header.host_index)) {
      return;
    }
    const ScenarioTime transmit_time{reply->header.wire_time};
    if (transmit_time < 0ns || transmit_time >= plan_.scenario.duration) {
      return;
    }
    Packet packet{.stage = Stage::kReply,
                  .host_index = reply->header.host_index,
                  .departure_time = ScenarioTime{reply->header.request_time},
                  .source_port = reply->header.source_port,
                  .request_host_latency = Duration{reply->header.request_host_latency_ns}};
    reply_count_ += is_reply_counted(packet.departure_time) ? 1 : 0;
    window_.record_reply({packet.host_index, packet.departure_time});

    Path& path = paths_.at(packet.host_index);
    if (!path.server.draw_response({transmit_time, transmit_time}).replays_packet) {
      path.previous_reply.assign(reply->payload.begin(), reply->payload.end());
    }
    packet.payload = path.previous_reply;
    const sim::Arrival arrival =
        path.network.draw_arrival(Direction::kReverse, transmit_time, packet.source_port);
    packet.arrival_time = arrival.time;
    packet.reply_host_latency = arrival.host_latency;
    if (packet.arrival_time == sim::kNever || packet.payload.empty()) {
      return;
    }
    pending_packets_.emplace(packet.arrival_time, packet);
    if (const std::optional<Duration> delay = path.network.draw_duplicate_delay(transmit_time)) {
      packet.stage = Stage::kDuplicate;
      packet.arrival_time += *delay;
      pending_packets_.emplace(packet.arrival_time, packet);
    }
  }

  void deliver_reply(const Packet& packet) {
    const Path& path = paths_.at(packet.host_index);
    const auto held = path.send_times.find(packet.departure_time);
    if (!hosts_.send_reply(
            {.host_index = packet.host_index,
             .host_address = path.host_address,
             .source_port = packet.source_port,
             .send_time = held != path.send_times.end() ? held->second : packet.departure_time,
             .departure_time = packet.departure_time,
             .arrival_time = packet.arrival_time,
             .request_host_latency = packet.request_host_latency,
             .reply_host_latency = packet.reply_host_latency,
             .payload = packet.payload})) {
      ++send_failure_count_;
    } else if (packet.stage == Stage::kReply && is_scored(packet.arrival_time)) {
      ++traffic_.exchange_count;
    }
  }

  void record_traffic() {
    const ScenarioTime now =
        std::clamp(plan_.clock.read_time(), traffic_time_, plan_.scenario.duration);
    traffic_.path_count = std::ssize(paths_);
    traffic_.elapsed = now - std::exchange(traffic_time_, now);
    context_.update_tally([&](Tally& tally) {
      tally.record_traffic(std::exchange(traffic_, {}));
      for (const auto& [arrival_time, wait] : std::exchange(queue_waits_, {})) {
        tally.record_queue_wait(static_cast<std::uint32_t>(server_.server_index), arrival_time,
                                wait);
      }
    });
  }

  void record_losses() {
    std::int64_t drop_count =
        std::max<std::int64_t>(expected_reply_count_ - reply_count_, 0) + send_failure_count_;
    for (const UdpSocket& socket : hosts_.get_sockets()) {
      drop_count += socket.get_drop_count();
    }
    context_.update_tally([&](Tally& tally) {
      tally.record_metric("dropped_packet_count", drop_count, MetricMerge::kSum);
      if (exceeds_miss_limit(drop_count, expected_reply_count_)) {
        tally.record_invalid_reason(fmt::format(
            "the shard of host {} lost {} of {} exchanges with server {} at {}, outside the "
            "scenario",
            plan_.hosts.get_indexes().front(), drop_count, reply_count_ + drop_count,
            plan_.scenario.servers[server_.server_index].name, server_.get_address().to_string()));
      }
    });
  }

  [[nodiscard]] bool is_scored(ScenarioTime time) const {
    return time >= plan_.scenario.warmup && time < plan_.scenario.duration;
  }

  [[nodiscard]] bool is_reply_counted(ScenarioTime departure_time) const {
    return departure_time < plan_.scenario.duration - kShutdownMargin;
  }

  RunContext& context_;
  const RunPlan& plan_;
  const ServerEndpoint& server_;
  HostInterface& hosts_;
  UdpSocket server_socket_;
  ReceiveBatch request_batch_{kRequestBatchSize};
  ReceiveBatch reply_batch_{kDueBatchSize};
  Bytes datagram_;

  /// By host index.
  std::unordered_map<std::size_t, Path> paths_;
  /// By due time.
  std::multimap<ScenarioTime, Packet> pending_packets_;
  std::optional<RelayUptime> relay_uptime_;
  sim::ServerQueue& queue_;
  RequestWindow window_;
  ScenarioTime last_arrival_time_{};
  std::optional<Duration> last_wait_;

  /// The observations since `traffic_time_`.
  ObservedTraffic traffic_;
  std::vector<std::pair<ScenarioTime, Duration>> queue_waits_;
  ScenarioTime traffic_time_;
  std::int64_t expected_reply_count_ = 0;
  std::int64_t reply_count_ = 0;
  std::int64_t send_failure_count_ = 0;
};

}  // namespace

Result<EmulatorFactory> prepare_network_emulator(RunContext& context, const ServerEndpoint& server,
                                                 HostInterface& host_interface,
                                                 sim::ServerQueue& queue) {
  CURLEW_ASSIGN_OR_RETURN(
      UdpSocket socket, UdpSocket::open_bound_socket(server.emulator_address,
                                                     {.receive_buffer_size = kEmulatorBufferSize}));
  return [&, shared_socket = std::make_shared<UdpSocket>(std::move(socket))] {
    return std::make_unique<NetworkEmulator>(context, server, host_interface, queue,
                                             std::move(*shared_socket));
  };
}

}  // namespace curlew
