// Which address an entry polls after a periodic lookup.

#include "daemon/server_links.h"

#include <gtest/gtest.h>

#include <map>

#include "host/world/host_fixture.h"
#include "support/loopback.h"

namespace curlew {
namespace {

/// The entry a.invalid has answered at 192.0.2.1, and its name now has 192.0.2.3.
class PeriodicLookupTest : public HostFixture {
 protected:
  void start_links(std::uint16_t other_port) {
    config.servers = {{.name = "a", .address = {"a.invalid", 123}},
                      {.name = "b", .address = {"b.invalid", other_port}}};
    settings.servers.resize(2);
    for (std::size_t index = 0; index < 2; ++index) {
      settings.servers[index].lookup = {};
    }
    start_host();
    links.start_lookups(config);
    links.assign_servers(config);
    apply_lookups();
    run_for(20s);
    ASSERT_EQ(get_address(), "192.0.2.1:123");
    std::ignore = links.refresh_lookups(now, kLookupInterval);
    addresses_by_name["a.invalid"] = "192.0.2.3";
  }

  void apply_lookups() {
    links.wait_for_lookups(std::chrono::steady_clock::now() + 1min);
    links.synchronize_addresses(*host, read_counter());
  }

  void run_periodic_lookups() {
    for (int index = 0; index < 2; ++index) {
      std::ignore = links.refresh_lookups(now += kLookupInterval, kLookupInterval);
      apply_lookups();
    }
  }

  [[nodiscard]] std::string get_address() const { return host->get_server_identities()[0].address; }

  std::map<std::string, const char*> addresses_by_name{{"a.invalid", "192.0.2.1"},
                                                       {"b.invalid", "192.0.2.2"}};
  DaemonConfig config;
  SteadyTime now{1h};
  Log log{LogLevel::kWarn};
  CompletionQueue completions;
  ServerLinks links{{log, completions, nullptr, {[this](const HostAndPort& name) {
                       return std::vector{make_address(addresses_by_name.at(name.host), name.port)};
                     }}}};
};

TEST_F(PeriodicLookupTest, EntryKeepsAnAnsweringAddressThatNoOtherEntryHas) {
  start_links(4460);
  run_periodic_lookups();
  EXPECT_EQ(get_address(), "192.0.2.1:123");
}

TEST_F(PeriodicLookupTest, EntryLeavesTheTargetOfAnotherEntrysRedirect) {
  start_links(4460);
  addresses_by_name["b.invalid"] = "192.0.2.1";
  EXPECT_TRUE(links[1].get_lookup().set_redirect(make_address("192.0.2.1", 4460),
                                                 {.ntp_address = make_address("192.0.2.1", 123)}));
  run_periodic_lookups();
  EXPECT_EQ(get_address(), "192.0.2.3:123");
}

TEST_F(PeriodicLookupTest, EntryLeavesTheMachineOfAPtpEntry) {
  start_links(319);
  addresses_by_name["b.invalid"] = "192.0.2.1";
  run_periodic_lookups();
  EXPECT_EQ(get_address(), "192.0.2.3:123");
}

}  // namespace
}  // namespace curlew
