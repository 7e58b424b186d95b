#include "daemon/server_link.h"

#include <gtest/gtest.h>

#include <future>

#include "daemon/server_identities.h"
#include "support/loopback.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;
using Addresses = std::vector<SocketAddress>;

class ServerLinkTest : public testing::Test {
 public:
  void finish_lookup(ServerLink& link) {
    ASSERT_TRUE(link.get_worker().wait_until_idle(std::chrono::steady_clock::now() + 1min));
    completions.run_completions();
  }

  void send_requests(ServerLink& link, int count) {
    for (int index = 0; index < count; ++index) {
      link.send_request(Bytes(48), now += 1s);
    }
  }

  UdpSocket first_server = UdpSocket::open_bound_socket(make_address("127.0.0.1")).value();
  UdpSocket second_server = UdpSocket::open_bound_socket(make_address("127.0.0.1")).value();
  SocketAddress first_address = first_server.get_local_address();
  SocketAddress second_address = second_server.get_local_address();
  Result<Addresses> lookup_result = Addresses{first_address, second_address};
  int lookup_count = 0;
  SteadyTime now;
  Log log{LogLevel::kWarn};
  CompletionQueue completions;
  LinkEnvironment environment{log, completions,
                              [](const SocketAddress& address) {
                                return open_kernel_transport(address, {read_steady_counter});
                              },
                              [](std::size_t, const Addresses&) {},
                              [this](const HostAndPort&) {
                                ++lookup_count;
                                return lookup_result;
                              }};
  ServerConfig config{.name = "time", .address = {"time.invalid", 123}};
};

TEST_F(ServerLinkTest, BlockedResolverDoesNotBlockRequests) {
  std::promise<Addresses> answer;
  environment.resolve_name = [&](const HostAndPort&) { return answer.get_future().get(); };
  ServerLink link(0, config, environment);
  send_requests(link, 100);
  EXPECT_LT(link.get_awaited_descriptor(), 0);

  answer.set_value({first_address});
  finish_lookup(link);
  EXPECT_EQ(link.get_status().address, first_address.to_string());
}

TEST_F(ServerLinkTest, AnsweringServerIsResolvedOnce) {
  ServerLink link(0, config, environment);
  for (int round = 0; round < 20; ++round) {
    finish_lookup(link);
    link.record_exchange();
    send_requests(link, 4);
  }
  EXPECT_EQ(lookup_count, 1);
  EXPECT_EQ(link.get_status().address, first_address.to_string());
}

TEST_F(ServerLinkTest, SilenceSelectsTheNextAddressEvenIfTheResolverFails) {
  ServerLink link(0, config, environment);
  finish_lookup(link);
  lookup_result = make_failure("resolver timeout");
  send_requests(link, SilenceDetector::kMinUnansweredCount + 1);
  finish_lookup(link);

  EXPECT_EQ(link.get_status().error, "resolver timeout");
  ReceiveBatch batch(1);
  EXPECT_EQ(wait_for_datagram(second_server, batch).bytes.size(), 48U);
}

TEST_F(ServerLinkTest, SilenceKeepsTheSourcePortOfEachAddress) {
  for (const Addresses& addresses : {Addresses{first_address}, {first_address, second_address}}) {
    lookup_result = addresses;
    ServerLink link(0, config, environment);
    finish_lookup(link);
    send_requests(link, 120);
    finish_lookup(link);

    ReceiveBatch batch(1);
    const SocketAddress source = wait_for_datagram(first_server, batch).sender;
    int request_count = 1;
    for (auto datagrams = batch.receive_datagrams(first_server); !datagrams.empty();
         datagrams = batch.receive_datagrams(first_server), ++request_count) {
      EXPECT_EQ(datagrams.front().sender, source);
    }
    EXPECT_GT(request_count, 40);
  }
}

TEST_F(ServerLinkTest, SocketIsAwaitedWhileAReplyMayBeOutstanding) {
  ServerLink link(0, config, environment);
  finish_lookup(link);
  for (const int request_count : {1, 2, 1}) {
    send_requests(link, request_count);
    EXPECT_GE(link.get_awaited_descriptor(), 0);
    link.record_exchange();
    EXPECT_EQ(link.get_awaited_descriptor() >= 0, request_count > 1);
  }
}

class AliasTest : public ServerLinkTest {
 public:
  AliasTest() {
    config.address = {"::1", ipv6_address.get_port()};
    environment.open_transport = [this](const SocketAddress&) {
      return open_kernel_transport(first_address, {read_steady_counter});
    };
    environment.handle_addresses = [this](std::size_t, const Addresses& addresses) {
      known_addresses = addresses;
    };
  }

  SocketAddress ipv6_address = make_address("::1", first_address.get_port());
  Addresses dual_stack_pair{ipv6_address, first_address};
  Addresses known_addresses;
};

TEST_F(AliasTest, LookupIsRepeatedUntilItGivesOneAddressOfEachFamily) {
  Addresses aliases;
  environment.find_aliases = [&](const SocketAddress&) { return aliases; };
  ServerLink link(0, config, environment);
  finish_lookup(link);
  finish_lookup(link);
  for (const Addresses& answer :
       {Addresses{first_address}, Addresses{ipv6_address, first_address, second_address},
        dual_stack_pair}) {
    EXPECT_EQ(known_addresses, Addresses{ipv6_address});
    aliases = answer;
    for (const Duration delay : {0min, 5min}) {
      link.send_request(Bytes(48), now += delay);
      link.record_exchange();
    }
    finish_lookup(link);
  }
  EXPECT_EQ(known_addresses, dual_stack_pair);
}

TEST_F(AliasTest, BlockedLookupDelaysTheFirstRequestBriefly) {
  std::promise<Addresses> answer;
  environment.find_aliases = [&](const SocketAddress&) { return answer.get_future().get(); };
  ServerLink link(0, config, environment);
  completions.run_completions();
  send_requests(link, 1);
  EXPECT_LT(link.get_awaited_descriptor(), 0);
  send_requests(link, 1);
  EXPECT_GE(link.get_awaited_descriptor(), 0);

  answer.set_value(dual_stack_pair);
  finish_lookup(link);
  EXPECT_EQ(known_addresses, dual_stack_pair);
}

TEST(SilenceDetectorTest, BacksOffToTheMaximumTimeout) {
  SilenceDetector detector;
  int timeout_count = 0;
  for (Duration elapsed{}; elapsed < 2h; elapsed += 1s) {
    timeout_count += detector.record_request(SteadyTime{elapsed}) && elapsed >= 1h ? 1 : 0;
  }
  EXPECT_EQ(timeout_count, 1h / SilenceDetector::kMaxTimeout);
}

TEST(ServerIdentitiesTest, DualStackNameJoinsBothOfItsAddressesInAnyOrder) {
  const SocketAddress ipv4 = make_address("127.0.0.1", 123);
  const SocketAddress ipv6 = make_address("::1", 123);
  const std::array<Addresses, 4> lookups{
      {{ipv4}, {ipv6}, {ipv6, ipv4}, {make_address("127.0.0.1", 124)}}};
  std::array<std::size_t, 4> order{0, 1, 2, 3};
  for (bool has_order = true; has_order; has_order = std::ranges::next_permutation(order).found) {
    ServerIdentities identities(lookups.size());
    for (const std::size_t index : order) {
      identities.set_addresses(index, lookups[index]);
    }
    EXPECT_EQ(identities.find_identity(1), identities.find_identity(0));
    EXPECT_EQ(identities.find_identity(2), identities.find_identity(0));
    EXPECT_NE(identities.find_identity(3), identities.find_identity(0));

    identities.set_addresses(2, lookups[3]);
    EXPECT_NE(identities.find_identity(1), identities.find_identity(0));
    EXPECT_EQ(identities.find_identity(2), identities.find_identity(3));
  }
}

}  // namespace
}  // namespace curlew
