#include "daemon/server_link.h"

#include <fcntl.h>
#include <gmock/gmock.h>

#include <cerrno>
#include <future>
#include <set>

#include "support/loopback.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;
using SocketAddresses = std::vector<SocketAddress>;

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
  Result<SocketAddresses> lookup_result = SocketAddresses{first_address, second_address};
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
  std::promise<SocketAddresses> answer;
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

TEST_F(ServerLinkTest, UnpolledNameIsResolvedPeriodically) {
  start_link();
  const auto refresh_for = [this](Duration duration) {
    for (const SteadyTime end = now + duration; now < end; now += 10s) {
      link->get_lookup().refresh_lookup(now);
      finish_lookup();
    }
  };
  refresh_for(1h);
  EXPECT_EQ(lookup_count, 1h / kLookupInterval);
  lookup_result = SocketAddresses{second_address};
  refresh_for(kLookupInterval);
  EXPECT_EQ(link->get_lookup().get_result(), (LookupResult{{second_address.to_string()}}));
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

TEST_F(ServerLinkTest, FailoverWithoutASocketReturnsToTheOpenOne) {
  start_link();
  const SocketAddress source = find_source(0);
  can_open_socket = false;
  link->set_address(second_address.to_string(), 2);
  send_requests(1);
  EXPECT_TRUE(get_poll_entries().empty());
  EXPECT_TRUE(link->take_address_failure());
  link->set_address(first_address.to_string(), 2);
  link->send_request(0, Bytes(48), now);
  ASSERT_EQ(get_poll_entries().size(), 1U);
  EXPECT_EQ(wait_for_datagram(first_server, batch).sender, source);
}

TEST_F(ServerLinkTest, FailoverAtTheDescriptorLimitReusesThePreviousDescriptor) {
  start_link();
  send_requests(1);
  const int descriptor = get_poll_entries().at(0).fd;
  environment.open_transport = [&](const SocketAddress& address, const TransportOptions& options) {
    const bool is_free = ::fcntl(descriptor, F_GETFD) < 0;
    auto result = is_free ? open_kernel_transport(address, {read_steady_counter}, options)
                          : make_failure("too many open files");
    errno = EMFILE;
    return result;
  };
  link->set_address(second_address.to_string(), 2);
  send_requests(1);
  EXPECT_EQ(get_poll_entries().size(), 1U);
  EXPECT_FALSE(link->take_address_failure());
}

TEST_F(ServerLinkTest, PtpServerThatSendsNoUsableTimeFailsOver) {
  environment.open_transport = [](const SocketAddress& address, const TransportOptions&) {
    return open_kernel_transport(address, {read_steady_counter});
  };
  start_link({.kind = SourceKind::kPtp});
  for (const bool is_usable : {true, false}) {
    const SocketAddress source = find_source(0);
    const int descriptor = get_poll_entries().at(0).fd;
    const SteadyTime start_time = std::chrono::steady_clock::now();
    ASSERT_TRUE(first_server.send_datagram(Bytes(48), source));
    while (!link->receive_reply(descriptor)) {
      wait_until_readable(descriptor);
    }
    link->review_source(false, start_time + ServerLink::kUnusableSourceTimeout - 1s);
    EXPECT_FALSE(link->take_address_failure());
    link->review_source(is_usable,
                        std::chrono::steady_clock::now() + ServerLink::kUnusableSourceTimeout);
    finish_lookup();
    EXPECT_EQ(link->take_address_failure(), !is_usable);
    EXPECT_EQ(lookup_count, is_usable ? 1 : 2);
  }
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

/// The key server has redirected the requests to 192.0.2.1, by a name.
class RedirectLookupTest : public ServerLinkTest {
 public:
  RedirectLookupTest() {
    start_link();
    lookup_result = SocketAddresses{session.ntp_address};
    EXPECT_TRUE(link->get_lookup().set_redirect(first_address, session));
    finish_lookup();
  }

  /// Returns the redirect's addresses after its name has resolved to `hosts`.
  Addresses resolve_redirect_to(std::initializer_list<const char*> hosts) {
    lookup_result->clear();
    for (const char* const host : hosts) {
      lookup_result->push_back(make_address(host, 123));
    }
    link->get_lookup().start_lookup();
    finish_lookup();
    return link->get_lookup().get_result().redirect_addresses;
  }

  NtsSession session{.ntp_address = make_address("192.0.2.1", 123), .ntp_host = "ntp.invalid"};
};

TEST_F(RedirectLookupTest, LatestLookupGivesTheOtherAddresses) {
  EXPECT_EQ(resolve_redirect_to({"192.0.2.3", "192.0.2.1", "192.0.2.2"}),
            (Addresses{"192.0.2.1:123", "192.0.2.2:123", "192.0.2.3:123"}));
  EXPECT_FALSE(link->get_lookup().set_redirect(first_address, session));
  EXPECT_EQ(resolve_redirect_to({"192.0.2.1"}), Addresses{"192.0.2.1:123"});
  EXPECT_FALSE(link->get_lookup().take_redirect_move());
}

TEST_F(RedirectLookupTest, RenumberedTargetGivesAnAliasAtOnceAndThenNewKeys) {
  EXPECT_EQ(resolve_redirect_to({"192.0.2.2"}), (Addresses{"192.0.2.1:123", "192.0.2.2:123"}));
  EXPECT_FALSE(link->get_lookup().take_redirect_move());
  resolve_redirect_to({"192.0.2.2"});
  EXPECT_TRUE(link->get_lookup().take_redirect_move());
  EXPECT_FALSE(link->get_lookup().take_redirect_move());
}

TEST_F(RedirectLookupTest, FailedQueriesAndRotationsAreNoMove) {
  for (int index = 0; index < 20; ++index) {
    resolve_redirect_to(
        {index < 10 ? "2001:db8::1" : (index % 2 == 0 ? "192.0.2.2" : "192.0.2.3")});
    EXPECT_FALSE(link->get_lookup().take_redirect_move());
  }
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
