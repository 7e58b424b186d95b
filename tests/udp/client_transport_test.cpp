#include "daemon/client_transport.h"

#include <gtest/gtest.h>

#include <thread>

#include "common/system_clock.h"
#include "ntp/packet.h"
#include "support/loopback.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

class ClientTransportTest : public testing::TestWithParam<const char*> {
 protected:
  struct ObservedExchange {
    ReceivedReply reply;
    std::uint64_t counter_before_request = 0;
    std::uint64_t counter_at_server = 0;
    std::uint64_t counter_before_read = 0;
  };

  void SetUp() override {
    auto socket = UdpSocket::open_bound_socket(make_address(GetParam()));
    if (!socket) {
      GTEST_SKIP() << socket.error().message;
    }
    peer = std::move(*socket);
    const auto read_system_time = [this] { return read_system_clock() + system_clock_offset; };
    transport = open_kernel_transport(peer->get_local_address(),
                                      {read_steady_counter, 1e9, read_system_time})
                    .value();
  }

  /// Steps the injected system clock between the reply's arrival and its reading.
  ObservedExchange run_exchange(Duration step) {
    ObservedExchange exchange{.counter_before_request = read_steady_counter()};
    NtpPacket packet;
    encode_header({.transmit = ++nonce}, packet);
    EXPECT_TRUE(transport->send_request(packet.get_bytes()));
    client_address = wait_for_datagram(*peer, batch).sender;
    exchange.counter_at_server = read_steady_counter();
    send_reply(nonce);
    wait_until_readable(transport->get_descriptor());
    system_clock_offset += step;
    std::this_thread::sleep_for(2ms);
    exchange.counter_before_read = read_steady_counter();
    exchange.reply = wait_for_reply(*transport);
    system_clock_offset = 0ns;
    return exchange;
  }

  void send_reply(NtpTimestamp origin) {
    NtpPacket packet;
    encode_header({.mode = NtpMode::kServer, .origin = origin}, packet);
    EXPECT_TRUE(peer->send_datagram(packet.get_bytes(), client_address));
  }

  std::optional<UdpSocket> peer;
  ReceiveBatch batch{1};
  Duration system_clock_offset{};
  std::unique_ptr<ClientTransport> transport;
  SocketAddress client_address;
  NtpTimestamp nonce = 0;
};

TEST_P(ClientTransportTest, ReceiveCounterExcludesTheWaitInTheSocket) {
  // The kernel enables receive timestamps asynchronously.
  for (int attempt = 0; attempt < 10'000; ++attempt) {
    const ObservedExchange exchange = run_exchange(0ns);
    if (Duration(exchange.counter_before_read - exchange.reply.counter_receive) > 1ms) {
      return;
    }
  }
  FAIL() << "no reply had a kernel timestamp";
}

TEST_P(ClientTransportTest, StaysCausalWhenTheSystemClockSteps) {
  for (const Duration step : std::initializer_list<Duration>{0ns, 1ms, -1ms, 1h, -1h}) {
    const ObservedExchange exchange = run_exchange(step);
    EXPECT_LE(exchange.counter_before_request, exchange.reply.counter_send.value());
    EXPECT_LE(exchange.reply.counter_send.value(), exchange.counter_at_server);
    EXPECT_LE(exchange.counter_at_server, exchange.reply.counter_receive);
    EXPECT_LE(exchange.reply.counter_receive, read_steady_counter());
  }
}

TEST_P(ClientTransportTest, LateReplyGetsTheTransmitCounterOfItsOwnRequest) {
  const ObservedExchange first = run_exchange(0ns);
  const ObservedExchange second = run_exchange(0ns);
  send_reply(1);
  EXPECT_EQ(wait_for_reply(*transport).counter_send, first.reply.counter_send);
  EXPECT_LT(first.reply.counter_send.value(), second.counter_before_request);
  send_reply(3);
  EXPECT_EQ(wait_for_reply(*transport).counter_send, std::nullopt);
  EXPECT_FALSE(transport->receive_reply().has_value());
}

TEST_P(ClientTransportTest, OversizedReplyIsEmpty) {
  run_exchange(0ns);
  ASSERT_TRUE(peer->send_datagram(Bytes(kMaxDatagramSize + 1), client_address));
  EXPECT_TRUE(wait_for_reply(*transport).bytes.empty());
}

INSTANTIATE_TEST_SUITE_P(Loopback, ClientTransportTest, testing::Values("127.0.0.1", "::1"));

}  // namespace
}  // namespace curlew
