#include "daemon/server_link.h"

#include <gmock/gmock.h>

#include <future>
#include <set>

#include "support/known_failure.h"
#include "support/loopback.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;
using Addresses = std::vector<SocketAddress>;

class ServerLinkTest : public testing::Test {
 public:
  void start_link(const TransportOptions& options = {}) {
    link.emplace(config, options, environment);
    finish_lookup();
  }

  void finish_lookup() {
    ServerLookup& lookup = link->get_lookup();
    ASSERT_TRUE(lookup.get_worker().wait_until_idle(std::chrono::steady_clock::now() + 1min));
    completions.run_completions();
    link->set_address(first_address.to_string(), lookup.get_result().addresses.size());
  }

  void send_requests(int count) {
    for (int index = 0; index < count; ++index) {
      link->send_request(0, Bytes(48), now += 1s);
    }
  }

  /// Sends a request, and returns the source that the server sees.
  SocketAddress find_source(FlowId flow_id) {
    link->send_request(flow_id, Bytes(48), now += 1ms);
    return wait_for_datagram(first_server, batch).sender;
  }

  [[nodiscard]] std::vector<pollfd> get_poll_entries() {
    std::vector<pollfd> entries;
    link->append_poll_entries(now + 100ms, entries);
    return entries;
  }

  UdpSocket first_server = UdpSocket::open_bound_socket(make_address("127.0.0.1")).value();
  SocketAddress first_address = first_server.get_local_address();
  SocketAddress second_address = make_address("127.0.0.2", first_address.get_port());
  ReceiveBatch batch{1};
  Result<Addresses> lookup_result = Addresses{first_address, second_address};
  int lookup_count = 0;
  bool can_open_socket = true;
  SteadyTime now{1h};
  Log log{LogLevel::kWarn};
  CompletionQueue completions;
  LinkEnvironment environment{
      log,
      completions,
      [this](const SocketAddress& /*address*/, const TransportOptions& options) {
        return can_open_socket
                   ? open_kernel_transport(first_address, {read_steady_counter}, options)
                   : make_failure("no route");
      },
      {[this](const HostAndPort&) {
        ++lookup_count;
        return lookup_result;
      }}};
  ServerConfig config{.name = "time", .address = {"time.invalid", 123}};
  std::optional<ServerLink> link;
};

TEST_F(ServerLinkTest, BlockedResolverDoesNotBlockRequests) {
  std::promise<Addresses> answer;
  environment.resolver.resolve_name = [&](const HostAndPort&) { return answer.get_future().get(); };
  link.emplace(config, TransportOptions{}, environment);
  link->set_address("");
  send_requests(100);
  EXPECT_TRUE(get_poll_entries().empty());

  answer.set_value({first_address});
  finish_lookup();
  EXPECT_EQ(link->get_status().address, first_address.to_string());
}

TEST_F(ServerLinkTest, AddressFromTheHostIsPolledWhileTheResolverFails) {
  lookup_result = make_failure("resolver timeout");
  start_link();
  send_requests(1);
  EXPECT_EQ(get_poll_entries().size(), 1U);
}

TEST_F(ServerLinkTest, UnpolledNameIsResolvedPeriodicallyUntilItIsStable) {
  start_link();
  const auto refresh_for = [this](Duration duration) {
    for (const SteadyTime end = now + duration; now < end; now += 10s) {
      link->get_lookup().refresh_lookup(now);
      finish_lookup();
    }
  };
  const LookupResult& result = link->get_lookup().get_result();
  refresh_for(kStableLookupDuration);
  EXPECT_EQ(lookup_count, kStableLookupDuration / kLookupInterval);
  EXPECT_FALSE(result.is_stable);
  refresh_for(kLookupInterval);
  EXPECT_TRUE(result.is_stable);

  lookup_result = make_failure("resolver timeout");
  refresh_for(kLookupInterval);
  EXPECT_FALSE(result.is_stable);
  lookup_result = Addresses{second_address};
  refresh_for(2 * kLookupInterval);
  EXPECT_EQ(result, (LookupResult{{second_address.to_string()}}));
}

TEST_F(ServerLinkTest, AnsweringServerIsResolvedOnce) {
  start_link();
  for (int round = 0; round < 20; ++round) {
    finish_lookup();
    link->record_exchange();
    send_requests(4);
  }
  EXPECT_EQ(lookup_count, 1);
  EXPECT_FALSE(link->take_address_failure());
}

TEST_F(ServerLinkTest, SilenceAsksForTheNextAddressEvenIfTheResolverFails) {
  start_link();
  lookup_result = make_failure("resolver timeout");
  send_requests(SilenceDetector::kMinUnansweredCount + 1);
  finish_lookup();
  EXPECT_TRUE(link->take_address_failure());
  EXPECT_EQ(link->get_status().error, "resolver timeout");
  EXPECT_TRUE(link->get_lookup().get_result().has_address(second_address.to_string()));
}

TEST_F(ServerLinkTest, EachAddressWithoutARouteIsTriedOnce) {
  can_open_socket = false;
  start_link();
  for (const bool has_next_address : {true, false}) {
    send_requests(1);
    EXPECT_EQ(link->take_address_failure(), has_next_address);
    EXPECT_EQ(link->get_status().error, has_next_address ? "" : "no route");
  }
}

TEST_F(ServerLinkTest, NtsAddressWithoutARouteIsSkippedAtOnce) {
  NtsClientPool nts_clients;
  environment.nts_clients = &nts_clients;
  // No key server listens on the loopback port of a UDP socket.
  config.nts = NtsSettings{.server_name = "time.invalid", .key_port = first_address.get_port()};
  start_link();
  for (const bool has_route : {true, false}) {
    can_open_socket = has_route;
    send_requests(1);
    EXPECT_EQ(link->take_address_failure(), !has_route);
  }
  link.reset();
}

TEST_F(ServerLinkTest, SilenceReplacesTheSourcePort) {
  start_link();
  const SocketAddress source = find_source(0);
  for (int count = 1; count < SilenceDetector::kMinUnansweredCount; ++count) {
    EXPECT_EQ(find_source(0), source);
  }
  now += 1s;
  EXPECT_NE(find_source(0), source);
  EXPECT_EQ(get_poll_entries().size(), 1U);
}

TEST_F(ServerLinkTest, RecentFlowsKeepTheirSourcePorts) {
  start_link();
  const SocketAddress first_source = find_source(100);
  std::set<std::uint16_t> ports{first_source.get_port()};
  for (FlowId flow_id = 1; flow_id < kMaxFlowCount; ++flow_id) {
    EXPECT_TRUE(ports.insert(find_source(flow_id).get_port()).second);
  }
  for (FlowId flow_id = 10; flow_id < 30; ++flow_id) {
    EXPECT_EQ(find_source(100), first_source);
    EXPECT_NE(find_source(flow_id), first_source);
    EXPECT_EQ(get_poll_entries().size(), kMaxFlowCount);
  }
}

TEST_F(ServerLinkTest, NewFlowWithoutAFreeDescriptorUsesTheLatestSocket) {
  start_link();
  const SocketAddress source = find_source(0);
  can_open_socket = false;
  EXPECT_EQ(find_source(1), source);
}

TEST_F(ServerLinkTest, RequestsLeaveFromTheSourceAddress) {
  start_link({.source_address = make_address("127.0.0.3")});
  const SocketAddress source = find_source(0);
  EXPECT_EQ(source, make_address("127.0.0.3", source.get_port()));
}

TEST_F(ServerLinkTest, SocketIsAwaitedUntilBothRequestsOfAPairAreAnswered) {
  start_link();
  std::ignore = find_source(0);
  const SocketAddress source = find_source(0);
  for (const std::size_t expected_entry_count : {1, 0}) {
    const int descriptor = get_poll_entries().at(0).fd;
    ASSERT_TRUE(first_server.send_datagram(Bytes(48), source));
    while (!link->receive_reply(descriptor)) {
      wait_until_readable(descriptor);
    }
    link->record_exchange();
    EXPECT_EQ(get_poll_entries().size(), expected_entry_count);
  }
}

TEST_F(ServerLinkTest, PoolChangesItsPreferredFamilyOnlyIfJustTheOtherHasARoute) {
  config.is_pool = true;
  const SocketAddress ipv6_address = make_address("::1", first_address.get_port());
  for (const Addresses& order :
       {Addresses{ipv6_address, first_address}, Addresses{first_address, ipv6_address},
        Addresses{first_address, second_address}}) {
    for (const Addresses& routable :
         {Addresses{}, Addresses{order[0]}, Addresses{order[1]}, order}) {
      lookup_result = order;
      start_link();
      environment.resolver.has_route = [routable](const SocketAddress& address) {
        return std::ranges::count(routable, address) != 0;
      };
      lookup_result = Addresses{order[1], order[0]};
      link->get_lookup().start_lookup();
      finish_lookup();
      const bool expects_change =
          order[0].get_family() != order[1].get_family() && routable == Addresses{order[1]};
      EXPECT_EQ(link->get_lookup().get_result().addresses.front(),
                order[expects_change ? 1 : 0].to_string());
    }
  }
}

/// A dual-stack pool whose IPv6 routes were missing for 15 s, and have returned.
class PoolRouteFlapTest : public ServerLinkTest {
 public:
  PoolRouteFlapTest() {
    config.is_pool = true;
    environment.resolver.has_route = [this](const SocketAddress& address) {
      return address != ipv6_address || lookup_result->front() == ipv6_address;
    };
    lookup_result = Addresses{ipv6_address, first_address};
    start_link();
    link->record_exchange();
    lookup_result = Addresses{first_address, ipv6_address};
    send_requests(15);
    finish_lookup();
    lookup_result = Addresses{ipv6_address, first_address};
  }

  [[nodiscard]] bool resolves_to_ipv6() {
    link->get_lookup().start_lookup();
    finish_lookup();
    return link->get_lookup().get_result().addresses.front() == ipv6_address.to_string();
  }

  SocketAddress ipv6_address = make_address("::1", first_address.get_port());
};

TEST_F(PoolRouteFlapTest, SilentPoolsReturnToThePreferredFamily) {
  EXPECT_TRUE(resolves_to_ipv6());
}

TEST_F(PoolRouteFlapTest, OneSilentMemberDoesNotChangeTheFamily) {
  ServerLink other_link({.name = "other", .address = {"127.0.0.2", 123}, .is_pool = true}, {},
                        environment);
  for (int poll_count = 0; poll_count < 60; ++poll_count) {
    other_link.record_exchange();
    send_requests(1);
  }
  EXPECT_FALSE(resolves_to_ipv6());
  send_requests(10);
  EXPECT_TRUE(resolves_to_ipv6());
}

TEST_F(PoolRouteFlapTest, AnsweringPoolsKeepTheFamilyOfTheirLearnedPaths) {
  link->record_exchange();
  EXPECT_KNOWN_FAILURE(resolves_to_ipv6(), "journal/bug-route-flap-moves-pools.md");
}

class AliasTest : public ServerLinkTest {
 public:
  AliasTest() { config.address = {"::1", ipv6_address.get_port()}; }

  SocketAddress ipv6_address = make_address("::1", first_address.get_port());
  Addresses dual_stack_pair{ipv6_address, first_address};
};

TEST_F(AliasTest, LookupIsRepeatedUntilItGivesOneAddressOfEachFamily) {
  Addresses aliases;
  environment.resolver.find_aliases = [&](const SocketAddress&) { return aliases; };
  start_link();
  for (const Addresses& answer :
       {Addresses{first_address}, Addresses{ipv6_address, first_address, second_address},
        dual_stack_pair}) {
    EXPECT_EQ(link->get_lookup().get_result().alias, "");
    EXPECT_EQ(link->get_lookup().get_result().other_family_aliases.size(),
              aliases.size() == 3 ? 2 : 0);
    aliases = answer;
    for (const Duration delay : {Duration{}, kLookupInterval}) {
      link->get_lookup().refresh_lookup(now += delay);
    }
    finish_lookup();
  }
  EXPECT_EQ(link->get_lookup().get_result().alias, first_address.to_string());
}

TEST_F(AliasTest, PairOutlastsAFailedLookupAndGainsASecondIpv4Address) {
  Addresses aliases = dual_stack_pair;
  environment.resolver.find_aliases = [&](const SocketAddress&) { return aliases; };
  start_link();
  ServerLookup& lookup = link->get_lookup();
  for (const Addresses& answer :
       {Addresses{}, Addresses{ipv6_address, first_address, second_address}}) {
    EXPECT_EQ(lookup.get_result().alias, first_address.to_string());
    aliases = answer;
    lookup.start_lookup();
    finish_lookup();
  }
  EXPECT_THAT(lookup.get_result().reverse_aliases,
              testing::ElementsAre(first_address.to_string(), second_address.to_string()));
}

TEST_F(AliasTest, ResultWithoutIpv4AddressesCountsAsAFailedLookup) {
  Addresses aliases;
  environment.resolver.find_aliases = [&](const SocketAddress&) { return aliases; };
  start_link();
  ServerLookup& lookup = link->get_lookup();
  const auto run_lookup = [&](const Addresses& answer) {
    aliases = answer;
    lookup.start_lookup();
    finish_lookup();
    return lookup.get_result();
  };
  for (const Addresses& answer :
       {Addresses{}, dual_stack_pair, Addresses{ipv6_address, first_address, second_address}}) {
    const LookupResult expected = run_lookup(answer);
    EXPECT_EQ(run_lookup({ipv6_address}), expected) << answer.size();
  }
}

TEST_F(AliasTest, AliasLastsWhileTheReverseNameHasIt) {
  Addresses aliases = dual_stack_pair;
  environment.resolver.find_aliases = [&](const SocketAddress&) { return aliases; };
  start_link();
  aliases.push_back(second_address);
  link->get_lookup().start_lookup();
  finish_lookup();
  EXPECT_EQ(link->get_lookup().get_result().alias, first_address.to_string());
}

TEST_F(AliasTest, ChangedPairIsNotStable) {
  environment.resolver.find_aliases = [this](const SocketAddress&) { return dual_stack_pair; };
  start_link();
  ServerLookup& lookup = link->get_lookup();
  for (const SteadyTime end = now + kStableLookupDuration; now <= end; now += kLookupInterval) {
    lookup.refresh_lookup(now);
    finish_lookup();
  }
  ASSERT_TRUE(lookup.get_result().is_stable);
  dual_stack_pair.back() = second_address;
  lookup.refresh_lookup(now);
  finish_lookup();
  EXPECT_EQ(lookup.get_result().alias, second_address.to_string());
  EXPECT_FALSE(lookup.get_result().is_stable);
}

TEST_F(AliasTest, BlockedLookupDelaysTheFirstRequestBriefly) {
  std::promise<Addresses> answer;
  environment.resolver.find_aliases = [&](const SocketAddress&) {
    return answer.get_future().get();
  };
  link.emplace(config, TransportOptions{}, environment);
  link->set_address(ipv6_address.to_string());
  send_requests(1);
  EXPECT_TRUE(get_poll_entries().empty());
  send_requests(1);
  EXPECT_EQ(get_poll_entries().size(), 1U);

  answer.set_value(dual_stack_pair);
  finish_lookup();
  EXPECT_EQ(link->get_lookup().get_result().alias, first_address.to_string());
}

TEST(SilenceDetectorTest, BacksOffToTheMaximumTimeout) {
  SilenceDetector detector;
  int timeout_count = 0;
  for (Duration elapsed{}; elapsed < 2h; elapsed += 1s) {
    timeout_count += detector.record_request(SteadyTime{elapsed}) && elapsed >= 1h ? 1 : 0;
  }
  EXPECT_EQ(timeout_count, 1h / SilenceDetector::kMaxTimeout);
}

}  // namespace
}  // namespace curlew
