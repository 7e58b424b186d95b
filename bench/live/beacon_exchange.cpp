#include "bench/live/beacon_exchange.h"

#include <poll.h>

#include "bench/console/progress_display.h"
#include "bench/store/run_recorder.h"
#include "platform/udp/datagram_batch.h"

namespace curlew {
namespace {

constexpr std::chrono::milliseconds kBeaconInterval{100};

void broadcast_beacon(const UdpSocket& socket, const ShardLayout& layout, const Beacon& beacon) {
  const Bytes bytes = encode_beacon(beacon);
  for (std::size_t index = 0; index < layout.get_shard_count(); ++index) {
    if (index != layout.get_own_index()) {
      socket.send_datagram(bytes, layout.get_beacon_address(index));
    }
  }
}

/// Waits up to one beacon interval. Ignores a datagram that is not from its shard's address.
std::optional<Beacon> receive_beacon(const UdpSocket& socket, const ShardLayout& layout) {
  pollfd request{.fd = socket.get_descriptor(), .events = POLLIN};
  poll(&request, 1, kBeaconInterval.count());
  ReceiveBatch batch(1);
  for (const ReceivedDatagram& datagram : batch.receive_datagrams(socket)) {
    std::optional<Beacon> beacon = decode_beacon(datagram.bytes);
    if (beacon && beacon->shard_index < layout.get_shard_count() &&
        datagram.sender == layout.get_beacon_address(beacon->shard_index)) {
      return beacon;
    }
  }
  return std::nullopt;
}

Result<RunStart> wait_for_start(const UdpSocket& socket, const ShardLayout& layout,
                                const Beacon& own_beacon, Duration timeout) {
  ProgressDisplay progress("Waiting for shards");
  StartAgreement agreement(layout.get_own_index(), layout.get_shard_count(), timeout);
  const RunClock clock(Duration::zero());
  Duration next_beacon_time{};
  for (Duration now{}; !agreement.should_start_run(now); now = clock.read_time()) {
    if (now >= next_beacon_time) {
      next_beacon_time = now + kBeaconInterval;
      broadcast_beacon(socket, layout, own_beacon);
      const std::size_t ready_count = agreement.count_waiting_shards(now);
      progress.show_progress(
          static_cast<double>(ready_count) / static_cast<double>(layout.get_shard_count()),
          fmt::format("{} of {} ready", ready_count, layout.get_shard_count()));
    }
    const std::optional<Beacon> beacon = receive_beacon(socket, layout);
    if (!beacon) {
      continue;
    }
    if (beacon->configuration_digest != own_beacon.configuration_digest) {
      broadcast_beacon(socket, layout, own_beacon);
      return make_input_error(
          "shard {} at {} has another scenario, --hosts, --seed, --weights or shard count",
          beacon->shard_index, layout.get_beacon_address(beacon->shard_index).to_string());
    }
    if (beacon->start) {
      return *beacon->start;
    }
    agreement.record_waiting_shard(beacon->shard_index, now);
  }
  return RunStart{.run_id = generate_run_id()};
}

}  // namespace

Result<AgreedStart> agree_on_start(const ShardLayout& layout, std::uint32_t configuration_digest,
                                   Duration timeout) {
  if (layout.get_shard_count() == 1) {
    return AgreedStart{generate_run_id(), RunClock(Duration::zero())};
  }
  CURLEW_ASSIGN_OR_RETURN(UdpSocket socket, UdpSocket::open_bound_socket(
                                                layout.get_beacon_address(layout.get_own_index())));
  Beacon beacon{configuration_digest, static_cast<std::uint32_t>(layout.get_own_index())};
  CURLEW_ASSIGN_OR_RETURN(beacon.start, wait_for_start(socket, layout, beacon, timeout));
  const RunClock clock(beacon.start->elapsed);
  auto announce_start = [=, socket = std::move(socket)](const std::stop_token& stop_token) mutable {
    while (!stop_token.stop_requested()) {
      beacon.start->elapsed = clock.read_time();
      broadcast_beacon(socket, layout, beacon);
      std::this_thread::sleep_for(kBeaconInterval);
    }
  };
  return AgreedStart{beacon.start->run_id, clock, std::jthread(std::move(announce_start))};
}

}  // namespace curlew
