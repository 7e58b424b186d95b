#pragma once

#include <map>
#include <random>

#include "bench/ptp_mock/mock_ptp.h"
#include "host/world/host_fixture.h"

namespace curlew {

/// A mock PTP server or hardware clock, and the path to it.
struct PtpPeer {
  /// Its `state` also applies to a hardware clock.
  MockPtpServer server;
  Duration delay = 10us;
  /// For each packet. A held one overtakes others by up to `max_hold_time`.
  double loss_share = 0;
  double copy_share = 0;
  double held_share = 0;
  Duration max_hold_time = 300ms;
  int exchange_count = 0;
  int grant_request_count = 0;
  int delay_request_count = 0;
};

/// A HostFixture in which some servers are PTP sources. Unless a source has a `time_scale_error`,
/// each of its exchanges must hold true time.
class PtpFixture : public HostFixture {
 public:
  static constexpr Duration kMaxError = 1us;

  PtpPeer& add_peer(std::size_t index, SourceKind kind = SourceKind::kPtp) {
    settings.servers[index].kind = kind;
    settings.servers[index].max_error = kMaxError;
    return peers[index];
  }

  PtpPeer& use_only_peer(SourceKind kind = SourceKind::kPtp) {
    settings.servers.resize(1);
    return add_peer(0, kind);
  }

  [[nodiscard]] ServerStatus get_source(std::size_t index = 0) const {
    return get_status().servers[index];
  }

  /// Returns the exchanges with `peer` in that time.
  int count_exchanges(const PtpPeer& peer, Duration duration) {
    const int start_count = peer.exchange_count;
    run_for(duration);
    return peer.exchange_count - start_count;
  }

  void send_packet(std::size_t index, FlowId flow_id, ByteView packet) override {
    if (settings.servers[index].kind == SourceKind::kNtp) {
      HostFixture::send_packet(index, flow_id, packet);
      return;
    }
    const PtpMessage message = decode_ptp_message(packet).value();
    peers[index].delay_request_count += message.type == PtpMessageType::kDelayRequest ? 1 : 0;
    peers[index].grant_request_count += static_cast<int>(message.unicast_tlvs.size());
    transmit_packet(index, true_time, [this, index, message](UnixTime time) {
      MockPtpServer& server = peers[index].server;
      const Bytes bytes = encode_ptp_message(message);
      send_replies(index, time,
                   settings.servers[index].kind == SourceKind::kPtp
                       ? server.handle_message(bytes, get_utc_at(time))
                       : MockPtp4l{server.state}.handle_message(bytes, get_utc_at(time)));
    });
  }

  void read_hardware_clock(std::size_t index, const PhcRequest& request) override {
    const PhcReading reading{.request_index = request.request_index,
                             .counter_before = read_counter(),
                             .clock_time = peers[index].server.state.get_timestamp(get_utc()),
                             .counter_after = read_counter() + 500,
                             .error_bound = device_error_bound};
    events_.emplace(true_time + 1us, [this, index, reading](UnixTime /*time*/) {
      host->handle_clock_reading(index, reading, read_counter());
    });
  }

  void handle_exchange(const Exchange& exchange) override {
    const auto peer = peers.find(exchange.server_index);
    if (peer == peers.end()) {
      return;
    }
    ++peer->second.exchange_count;
    last_exchange = exchange;
    if (peer->second.server.state.time_scale_error == Duration{}) {
      EXPECT_GE(exchange.server_receive + kMaxError, get_utc_at(exchange.counter_send));
      EXPECT_LE(exchange.server_transmit - kMaxError, get_utc_at(exchange.counter_receive));
    }
  }

  void handle_withdrawal() override { ++withdrawal_count; }

  [[nodiscard]] bool needs_undeclared_bound() const override { return true; }
  void handle_undeclared_bound(const std::optional<UndeclaredBound>& bound) override {
    undeclared_bound = bound;
  }

  void send_replies(std::size_t index, UnixTime time, const std::vector<Bytes>& messages) {
    for (const Bytes& message : messages) {
      transmit_packet(index, time, [this, index, message](UnixTime arrival_time) {
        const Duration age = true_time - arrival_time;
        host->handle_packet(
            index, message,
            read_counter() - (age + round_to_duration(to_seconds(age) * counter_rate_ppb)).count(),
            read_counter());
      });
    }
  }

  /// Packets wait for this call, as in a socket, and keep their arrival times.
  void handle_probe(const Reading& /*reading*/) override {
    for (auto& [index, peer] : peers) {
      const UnixTime time = true_time - 1ms;
      send_replies(index, time, peer.server.handle_timer(get_utc_at(time)));
    }
    while (host && !events_.empty() && events_.begin()->first <= true_time) {
      const auto event = events_.extract(events_.begin());
      event.mapped()(event.key());
    }
  }

  std::map<std::size_t, PtpPeer> peers;
  std::optional<Duration> device_error_bound;
  std::optional<UndeclaredBound> undeclared_bound;
  Exchange last_exchange;
  int withdrawal_count = 0;
  std::mt19937 generator{1};

 private:
  void transmit_packet(std::size_t index, UnixTime time,
                       const std::function<void(UnixTime)>& deliver_packet) {
    const PtpPeer& peer = peers[index];
    const auto draw_fraction = [this] { return std::generate_canonical<double, 32>(generator); };
    for (int count = draw_fraction() < peer.copy_share ? 2 : 1; count > 0; --count) {
      const double hold_ns = draw_fraction() < peer.held_share
                                 ? draw_fraction() * to_nanoseconds(peer.max_hold_time)
                                 : 0;
      if (draw_fraction() >= peer.loss_share) {
        events_.emplace(time + peer.delay + round_to_duration(hold_ns), deliver_packet);
      }
    }
  }

  [[nodiscard]] UnixTime get_utc_at(UnixTime time) const {
    const UnixTime leap_start = leap_second.leap_time - (leap_second.direction < 0 ? 1s : 0s);
    return time - (time >= leap_start ? leap_second.direction : 0) * 1s;
  }

  [[nodiscard]] UnixTime get_utc_at(CounterTime counter) const {
    const Duration age = CounterTime{Duration(read_counter())} - counter;
    return get_utc_at(true_time - age + round_to_duration(to_seconds(age) * counter_rate_ppb));
  }

  std::multimap<UnixTime, std::function<void(UnixTime)>> events_;
};

}  // namespace curlew
