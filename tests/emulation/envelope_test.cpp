#include <gtest/gtest.h>

#include "bench/emulation/envelope_handler.h"
#include "bench/emulation/envelope_transport.h"
#include "ntp/client_association.h"
#include "support/loopback.h"

namespace curlew {
namespace {

TEST(EnvelopeTransportTest, SuppliesBothCounters) {
  const UdpSocket peer = UdpSocket::open_bound_socket(make_address("127.0.0.1")).value();
  ReceiveBatch batch(1);
  const auto transport =
      open_envelope_transport(peer.get_local_address(), {[] { return 900U; }}, 42).value();
  const Bytes payload{1, 2, 3};
  ASSERT_TRUE(transport->send_request(payload));
  const ReceivedDatagram request = wait_for_datagram(peer, batch);
  EXPECT_EQ(request.bytes.size(), kWireEnvelopeSize + payload.size());
  EXPECT_EQ(decode_envelope(request.bytes).value().envelope, (WireEnvelope{42, 900, 900}));

  const auto deliver_envelope = [&](const WireEnvelope& envelope) {
    Bytes datagram;
    encode_envelope(envelope, payload, datagram);
    EXPECT_TRUE(peer.send_datagram(datagram, request.sender));
    return wait_for_reply(*transport);
  };
  const ReceivedReply reply = deliver_envelope({42, 700, 800});
  EXPECT_TRUE(std::ranges::equal(reply.bytes, payload));
  EXPECT_EQ(reply.counter_send, 700U);
  EXPECT_EQ(reply.counter_receive, 800U);
  EXPECT_TRUE(deliver_envelope({.host_index = 43, .wire_time = 800}).bytes.empty());
  EXPECT_TRUE(deliver_envelope({.host_index = 42, .wire_time = 901}).bytes.empty());
}

class EnvelopeHandlerTest : public testing::Test {
 protected:
  static constexpr Duration kServiceTime{30};

  Bytes make_request(const WireEnvelope& envelope) {
    Bytes request;
    encode_envelope(envelope, client.make_request(0, nonce_source).get_bytes(), request);
    return request;
  }

  ByteView answer_request(ByteView request) {
    return handler->answer_request(request, {now, now + std::chrono::seconds{1}}, statistics).bytes;
  }

  UnixTime now = read_system_clock();
  std::unique_ptr<RequestHandler> handler = make_envelope_handler(
      {},
      [this](const WireEnvelope& /*envelope*/) {
        return ReferenceReading{now, now + kServiceTime};
      },
      kServiceTime);
  ServerStatistics statistics;
  ClientAssociation client;
  SecureNonceSource nonce_source;
};

TEST_F(EnvelopeHandlerTest, EchoesTheEnvelopeAndAddsItsServiceTime) {
  WireEnvelope envelope{.host_index = 5, .request_time = 6, .wire_time = 7, .context = {8, 9}};
  const EnvelopedPacket reply = decode_envelope(answer_request(make_request(envelope))).value();
  const auto [status, measurement] = client.process_reply(reply.payload, 1000);
  ASSERT_EQ(status, ReplyStatus::kMeasured);
  EXPECT_EQ(measurement.server_transmit - measurement.server_receive, kServiceTime);
  envelope.wire_time += kServiceTime.count();
  EXPECT_EQ(reply.envelope, envelope);
}

TEST_F(EnvelopeHandlerTest, AnswersTheValidPacketsOfABundleInOneDatagram) {
  Bytes bundle;
  for (const std::uint32_t host_index : {5, 6}) {
    append_to_bundle(make_request({.host_index = host_index}), bundle);
    append_to_bundle(Bytes(3), bundle);
  }
  const std::vector<ByteView> replies = split_bundle(answer_request(bundle));
  ASSERT_EQ(replies.size(), 2U);
  EXPECT_EQ(decode_envelope(replies[0]).value().envelope.host_index, 5U);
  EXPECT_EQ(decode_envelope(replies[1]).value().envelope.host_index, 6U);
  EXPECT_EQ(statistics.malformed_count, 2U);
}

}  // namespace
}  // namespace curlew
