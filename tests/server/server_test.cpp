#include "server/server.h"

#include <gmock/gmock.h>
#include <poll.h>

#include <mutex>

#include "common/system_clock.h"
#include "ntp/client_association.h"
#include "server/server_worker.h"
#include "server/system_reference.h"
#include "support/loopback.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

/// Serves the system clock. A test blocks the server by holding `mutex`.
class BlockingReference final : public ReferenceClock {
 public:
  explicit BlockingReference(std::mutex& mutex) : mutex_(mutex) {}

  std::optional<ReferenceReading> read_reference(const RequestTiming& timing) override {
    const std::scoped_lock lock(mutex_);
    return ReferenceReading{timing.system_receive, timing.system_transmit};
  }

 private:
  std::mutex& mutex_;
};

class ServerTest : public testing::Test {
 protected:
  Result<std::unique_ptr<NtpServer>> make_server() {
    return NtpServer::start_serving(
        settings, [this] { return std::make_unique<BlockingReference>(reference_mutex); });
  }

  void start_server() {
    server = make_server().value();
    address = server->get_addresses().front();
  }

  NtpPacket make_request() { return client.make_request(read_steady_counter(), nonce_source); }

  /// Returns the statistics once they account for `packet_count` packets, or after a timeout.
  ServerStatistics wait_for_statistics(std::uint64_t packet_count) {
    const auto deadline = std::chrono::steady_clock::now() + 60s;
    while (true) {
      const ServerStatistics counts = server->get_statistics();
      const std::uint64_t total_count = counts.answered_count + counts.malformed_count +
                                        counts.authentication_failure_count + counts.overflow_count;
      if (total_count >= packet_count || std::chrono::steady_clock::now() > deadline) {
        return counts;
      }
      std::this_thread::sleep_for(1ms);
    }
  }

  NtpServerSettings settings{.listen_addresses = {make_address("127.0.0.1")},
                             .thread_count = 2,
                             .keys = {{7, Bytes(kAes128KeySize, 1)}}};
  std::mutex reference_mutex;
  std::unique_ptr<NtpServer> server;
  SocketAddress address;
  UdpSocket socket = UdpSocket::open_bound_socket(make_address("127.0.0.1")).value();
  ReceiveBatch batch{1};
  ClientAssociation client;
  SecureNonceSource nonce_source;
};

// Stacked devices give several timestamps for each reply, and they occupy the receive buffer.
TEST_F(ServerTest, OneWakeUpReadsMoreTransmitTimestampsThanABatchOfRequests) {
  UdpSocket server_socket =
      UdpSocket::open_bound_socket(make_address("127.0.0.1"), {.use_kernel_timestamps = true})
          .value();
  SendBatch send_batch{1};
  for (int index = 0; index < 130; ++index) {
    send_batch.add_datagram(Bytes(kNtpHeaderSize), socket.get_local_address(),
                            {.request_timestamp = true});
    ASSERT_EQ(send_batch.send_datagrams(server_socket), 0);
  }
  pollfd entry{.fd = server_socket.get_descriptor()};
  ASSERT_EQ(::poll(&entry, 1, 0), 1);
  InterleavedTable table{256};
  ServerWorker worker(std::make_unique<NtpRequestHandler>(
      NtpServerSettings{}, std::make_unique<SystemReference>(SystemReferenceSettings{}), &table));
  worker.add_socket(std::move(server_socket));
  // `socket` is readable, so the worker stops after its first wake-up.
  worker.serve_requests(socket.get_descriptor());
  EXPECT_EQ(::poll(&entry, 1, 0), 0);
}

TEST_F(ServerTest, InterleavedRepliesExcludeTheServersSendLatency) {
  settings.is_single_link = true;
  start_server();
  for (const auto& key : {std::optional<SymmetricKey>(), std::optional(settings.keys.front())}) {
    client = ClientAssociation({.key = key, .use_interleaved_mode = true});
    const auto transport = open_kernel_transport(address, {read_steady_counter}).value();
    std::array<UnixTime, 4> release_times;
    ReplyResult result;
    for (UnixTime& release_time : release_times) {
      {
        // The server reads its basic transmit timestamp and then blocks here.
        const std::scoped_lock lock(reference_mutex);
        ASSERT_TRUE(transport->send_request(make_request().get_bytes()));
        std::this_thread::sleep_for(5ms);
        release_time = read_system_clock();
      }
      const ReceivedReply reply = wait_for_reply(*transport);
      result = client.process_reply(reply.bytes, reply.counter_receive, reply.counter_send);
    }
    ASSERT_EQ(result.status, ReplyStatus::kMeasured);
    EXPECT_GT(result.measurement.server_transmit, release_times[2]);
    EXPECT_LT(result.measurement.server_transmit, release_times[3] - 5ms);
  }
}

TEST_F(ServerTest, RepliesFromTheAddressThatWasAsked) {
  settings.listen_addresses = {make_address("0.0.0.0")};
  start_server();
  for (const char* host : {"127.0.0.2", "127.0.0.3"}) {
    const SocketAddress destination = make_address(host, address.get_port());
    ASSERT_TRUE(socket.send_datagram(make_request().get_bytes(), destination));
    EXPECT_EQ(wait_for_datagram(socket, batch).sender, destination);
  }
}

TEST_F(ServerTest, DropsABroadcastRequest) {
  settings.listen_addresses = {make_address("0.0.0.0")};
  start_server();
  const int is_enabled = 1;
  setsockopt(socket.get_descriptor(), SOL_SOCKET, SO_BROADCAST, &is_enabled, sizeof is_enabled);
  ASSERT_TRUE(socket.send_datagram(make_request().get_bytes(),
                                   make_address("127.255.255.255", address.get_port())));
  // Each socket on the port receives a copy.
  const ServerStatistics statistics = wait_for_statistics(settings.thread_count);
  EXPECT_GE(statistics.malformed_count, settings.thread_count);
  EXPECT_EQ(statistics.answered_count, 0U);
}

TEST_F(ServerTest, AnswersOnTheIpv6WildcardAddress) {
  const auto ipv6_socket = UdpSocket::open_bound_socket(make_address("::1"));
  if (!ipv6_socket) {
    GTEST_SKIP() << ipv6_socket.error().message;
  }
  settings.listen_addresses = {make_address("::")};
  start_server();
  const SocketAddress destination = make_address("::1", address.get_port());
  ASSERT_TRUE(ipv6_socket->send_datagram(make_request().get_bytes(), destination));
  EXPECT_EQ(wait_for_datagram(*ipv6_socket, batch).sender, destination);
}

TEST_F(ServerTest, RefusesAnAddressThatAnotherServerUses) {
  start_server();
  settings.listen_addresses = {address};
  const auto second_server = make_server();
  ASSERT_FALSE(second_server);
  EXPECT_THAT(second_server.error().message, testing::HasSubstr(address.to_string()));
}

TEST_F(ServerTest, CountsAndDropsInvalidRequests) {
  start_server();
  ClientAssociation wrong_client({.key = SymmetricKey{7, Bytes(kAes128KeySize, 2)}});
  socket.send_datagram(wrong_client.make_request(0, nonce_source).get_bytes(), address);
  for (const std::size_t size : {0, 47, 50, 2'000}) {
    socket.send_datagram(Bytes(size, 0x23), address);
  }
  socket.send_datagram(make_request().get_bytes(), address);

  const ByteView first_reply = wait_for_datagram(socket, batch).bytes;
  EXPECT_EQ(client.process_reply(first_reply, read_steady_counter()).status,
            ReplyStatus::kMeasured);
  const ServerStatistics statistics = wait_for_statistics(6);
  EXPECT_EQ(statistics.answered_count, 1U);
  EXPECT_EQ(statistics.malformed_count, 4U);
  EXPECT_EQ(statistics.authentication_failure_count, 1U);
}

TEST_F(ServerTest, QueuesAWholeFleetWithDebiansSocketBufferLimit) {
  constexpr std::size_t kHostCount = 4'000;
  settings.socket_buffer_size = 212'992;
  start_server();
  socket = UdpSocket::open_bound_socket(make_address("0.0.0.0")).value();
  {
    const std::scoped_lock lock(reference_mutex);
    SendBatch send_batch(1);
    for (std::size_t index = 0; index < kHostCount; ++index) {
      const auto source = make_address(fmt::format("127.1.{}.{}", index / 256, index % 256));
      send_batch.add_datagram(make_request().get_bytes(), address, {.source = source});
      ASSERT_EQ(send_batch.send_datagrams(socket), 0U);
    }
  }
  const ServerStatistics statistics = wait_for_statistics(kHostCount);
  EXPECT_EQ(statistics.answered_count, kHostCount);
  EXPECT_EQ(statistics.overflow_count, 0U);
  EXPECT_EQ(statistics.send_failure_count, 0U);
}

}  // namespace
}  // namespace curlew
