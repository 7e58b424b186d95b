#include <gtest/gtest.h>

#include "bench/emulation/ptp_tunnel.h"
#include "bench/emulation/tunnel_handler.h"
#include "bench/emulation/tunnel_transport.h"
#include "ntp/client_association.h"
#include "support/loopback.h"

namespace curlew {
namespace {

TEST(TunnelTransportTest, SuppliesBothCounters) {
  const UdpSocket peer = UdpSocket::open_bound_socket(make_address("127.0.0.1")).value();
  ReceiveBatch batch(1);
  const auto transport =
      open_tunnel_transport(peer.get_local_address(), {[] { return 900U; }}, {42}).value();
  const Bytes payload{1, 2, 3};
  transport->set_flow_id(7);
  ASSERT_TRUE(transport->send_request(payload));
  const ReceivedDatagram request = wait_for_datagram(peer, batch);
  EXPECT_EQ(request.bytes.size(), kTunnelHeaderSize + payload.size());
  const std::uint16_t port = request.sender.get_port();
  EXPECT_EQ(decode_tunnel_packet(request.bytes).value().header,
            (TunnelHeader{42, 900, 900, {}, port}));

  const auto deliver_tunnel_packet = [&](const TunnelHeader& header) {
    Bytes datagram;
    encode_tunnel_packet(header, payload, datagram);
    EXPECT_TRUE(peer.send_datagram(datagram, request.sender));
    return wait_for_reply(*transport);
  };
  const ReceivedReply reply = deliver_tunnel_packet({42, 700, 800, {}, port});
  EXPECT_TRUE(std::ranges::equal(reply.bytes, payload));
  EXPECT_EQ(reply.counter_send, 700U);
  EXPECT_EQ(reply.counter_receive, 800U);
  EXPECT_TRUE(deliver_tunnel_packet({43, 700, 800, {}, port}).bytes.empty());
  EXPECT_TRUE(deliver_tunnel_packet({42, 700, 901, {}, port}).bytes.empty());

  for (FlowId flow_id = 8; flow_id < 8 + kMaxFlowCount; ++flow_id) {
    EXPECT_FALSE(deliver_tunnel_packet({42, 700, 800, {}, port}).bytes.empty());
    transport->set_flow_id(flow_id);
  }
  EXPECT_TRUE(deliver_tunnel_packet({42, 700, 800, {}, port}).bytes.empty());
}

class TunnelTimingTest : public testing::TestWithParam<SourceKind> {
 protected:
  static constexpr std::int64_t kMillisecond = 1'000'000;

  void open_transport(Duration max_read_delay) {
    const TransportClocks clocks{[this] { return now; }};
    const TunnelSettings settings{.max_read_delay = max_read_delay};
    const SocketAddress address = peer.get_local_address();
    transport = (GetParam() == SourceKind::kNtp
                     ? open_tunnel_transport(address, clocks, settings)
                     : open_ptp_tunnel(address, {.kind = GetParam()}, clocks, settings))
                    .value();
    transport->set_flow_id(0);
  }

  TunnelHeader send_request() {
    EXPECT_TRUE(transport->send_request(Bytes(1)));
    const ReceivedDatagram request = wait_for_datagram(peer, batch);
    host_address = request.sender;
    return decode_tunnel_packet(request.bytes).value().header;
  }

  void send_reply(const TunnelHeader& header) {
    Bytes reply;
    encode_tunnel_packet(header, Bytes(1), reply);
    EXPECT_TRUE(peer.send_datagram(reply, host_address));
  }

  const UdpSocket peer = UdpSocket::open_bound_socket(make_address("127.0.0.1")).value();
  ReceiveBatch batch{1};
  std::int64_t now = 0;
  std::unique_ptr<ClientTransport> transport;
  SocketAddress host_address;
};

INSTANTIATE_TEST_SUITE_P(Protocols, TunnelTimingTest,
                         testing::Values(SourceKind::kNtp, SourceKind::kPtp));

TEST_P(TunnelTimingTest, OnlyAFollowUpLeavesAtTheModelledArrivalOfTheReply) {
  for (const auto& [read_delay_ms, lag_ms, is_follow_up, expected_ms] : {std::array{0, 6, 1, 0},
                                                                         {0, 6, 0, 7},
                                                                         {0, 150, 1, 151},
                                                                         {0, 500, 1, 501},
                                                                         {200, 250, 1, 0},
                                                                         {200, 150, 0, 151},
                                                                         {200, 500, 1, 501}}) {
    open_transport(std::chrono::milliseconds{read_delay_ms});
    EXPECT_EQ(transport->get_max_read_delay(), std::chrono::milliseconds{read_delay_ms});
    const TunnelHeader header = send_request();
    EXPECT_EQ(header.wire_time, now);
    send_reply(header);
    now += lag_ms * kMillisecond;
    EXPECT_FALSE(wait_for_reply(*transport).bytes.empty());
    if (is_follow_up != 0) {
      transport->prepare_follow_up();
    }
    now += kMillisecond;
    const TunnelHeader next_header = send_request();
    EXPECT_EQ(next_header.wire_time - header.wire_time, expected_ms * kMillisecond);
    EXPECT_EQ(next_header.context, (std::array{lag_ms * kMillisecond, expected_ms * kMillisecond}));
    EXPECT_EQ(send_request().wire_time, now);
  }
}

TEST_P(TunnelTimingTest, ReadsEveryQueuedPacketAndReportsTheLargestLag) {
  constexpr std::int64_t kPacketCount = 21;
  open_transport({});
  TunnelHeader header = send_request();
  for (header.wire_time = 1; header.wire_time <= kPacketCount; ++header.wire_time) {
    send_reply(header);
  }
  now = 100;
  for (std::int64_t arrival = 1; arrival <= kPacketCount; ++arrival) {
    const ReceivedReply reply = wait_for_reply(*transport);
    EXPECT_EQ(reply.counter_receive, arrival);
    EXPECT_EQ(reply.has_successor, arrival < kPacketCount);
    if (arrival == 5) {
      transport->prepare_follow_up();
    }
  }
  header = send_request();
  EXPECT_EQ(header.wire_time, 5);
  EXPECT_EQ(header.context, (std::array<std::int64_t, 2>{99, 4}));
}

class PtpTunnelTest : public TunnelTimingTest {};

INSTANTIATE_TEST_SUITE_P(Protocols, PtpTunnelTest, testing::Values(SourceKind::kPtp));

TEST_P(PtpTunnelTest, ResponseToAFollowUpPrecedesALaterSync) {
  open_transport(std::chrono::milliseconds{200});
  std::ignore = send_request();
  send_reply({.wire_time = 10});
  send_reply({.wire_time = 50});
  now = 100;
  EXPECT_EQ(wait_for_reply(*transport).counter_receive, 10U);
  transport->prepare_follow_up();
  EXPECT_FALSE(transport->receive_reply());
  EXPECT_EQ(send_request().wire_time, 10);
  send_reply({.wire_time = 20});
  EXPECT_EQ(wait_for_reply(*transport).counter_receive, 20U);
  EXPECT_EQ(wait_for_reply(*transport).counter_receive, 50U);
}

class TunnelHandlerTest : public testing::Test {
 protected:
  static constexpr Duration kServiceTime{30};
  static constexpr Duration kTransmitLatency{500};

  Bytes make_request(const TunnelHeader& header) {
    Bytes request;
    encode_tunnel_packet(header, client.make_request(0, nonce_source).get_bytes(), request);
    return request;
  }

  ByteView answer_request(ByteView request) {
    return handler->answer_request(request, {now, now + std::chrono::seconds{1}}, statistics).bytes;
  }

  UnixTime now = read_system_clock();
  std::unique_ptr<RequestHandler> handler =
      make_tunnel_handler({},
                          [this](const TunnelHeader& /*header*/) {
                            return ReferenceReading{now, now + kServiceTime};
                          },
                          {.service_time = kServiceTime, .transmit_latency = kTransmitLatency});
  ServerStatistics statistics;
  ClientAssociation client;
  SecureNonceSource nonce_source;
};

TEST_F(TunnelHandlerTest, EchoesTheHeaderAndAddsItsResidenceTime) {
  TunnelHeader header{.host_index = 5,
                      .request_time = 6,
                      .wire_time = 7,
                      .context = {8, 9},
                      .source_port = 10,
                      .request_host_latency_ns = 11};
  const TunnelPacket reply = decode_tunnel_packet(answer_request(make_request(header))).value();
  const auto [status, measurement] = client.process_reply(reply.payload, 1000);
  ASSERT_EQ(status, ReplyStatus::kMeasured);
  EXPECT_EQ(measurement.server_transmit - measurement.server_receive, kServiceTime);
  header.wire_time += (kServiceTime + kTransmitLatency).count();
  EXPECT_EQ(reply.header, header);
}

TEST_F(TunnelHandlerTest, ReportsTheDepartureOfThePreviousReplyInInterleavedMode) {
  client = ClientAssociation({.use_interleaved_mode = true});
  ReplyResult result;
  for (int count = 0; count < 4; ++count) {
    now += std::chrono::seconds{1};
    result = client.process_reply(
        decode_tunnel_packet(answer_request(make_request({}))).value().payload, 1000);
  }
  ASSERT_EQ(result.status, ReplyStatus::kMeasured);
  EXPECT_NEAR(
      to_nanoseconds(result.measurement.server_transmit - result.measurement.server_receive),
      to_nanoseconds(kServiceTime + kTransmitLatency), 1);
}

TEST_F(TunnelHandlerTest, AnswersTheValidPacketsOfABundleInOneDatagram) {
  Bytes bundle;
  for (const std::uint32_t host_index : {5, 6}) {
    append_to_bundle(make_request({.host_index = host_index}), bundle);
    append_to_bundle(Bytes(3), bundle);
  }
  const std::vector<ByteView> replies = split_bundle(answer_request(bundle));
  ASSERT_EQ(replies.size(), 2U);
  EXPECT_EQ(decode_tunnel_packet(replies[0]).value().header.host_index, 5U);
  EXPECT_EQ(decode_tunnel_packet(replies[1]).value().header.host_index, 6U);
  EXPECT_EQ(statistics.malformed_count, 2U);
}

}  // namespace
}  // namespace curlew
