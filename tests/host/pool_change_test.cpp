// A member that several pool names list belongs only to the entry that polls it.

#include <fmt/core.h>

#include "host/world/host_fixture.h"

namespace curlew {
namespace {

/// Six pool names list the same members, and a detour prevents a new bound.
class PoolChangeTest : public HostFixture {
 protected:
  void SetUp() override {
    for (ServerSettings& server : settings.servers) {
      server.address = server.name;
      server.is_pool = true;
      for (int index = 0; index < 12; ++index) {
        server.lookup.addresses.push_back(fmt::format("192.0.2.{}:123", index + 1));
      }
    }
    synchronize_host();
    for (TestServer& server : servers) {
      server.forward_delay += 3ms;
    }
    run_for(5s);
  }

  void remove_polled_member(std::size_t server_index) {
    LookupResult lookup = settings.servers[server_index].lookup;
    std::erase(lookup.addresses, host->get_server_identities()[server_index].address);
    host->set_server_lookup(server_index, lookup, read_counter());
  }
};

TEST_F(PoolChangeTest, RemovalOfOneEntryKeepsTheAnswers) {
  settings.servers.pop_back();
  host->reconfigure(settings, read_counter());
  run_for(20s);
  EXPECT_EQ(unanswered_probe_count, 0);
}

TEST_F(PoolChangeTest, AnswersEndOnlyWhenMoreMembersLeaveThanMayLie) {
  for (const std::size_t server_index : {5U, 4U}) {
    remove_polled_member(server_index);
    run_for(5s);
  }
  EXPECT_EQ(unanswered_probe_count, 0);
  remove_polled_member(3);
  run_for(2s);
  EXPECT_FALSE(read_clock().has_time());
}

TEST_F(PoolChangeTest, AnswersEndWhenTwoPolledMembersAreOneMachine) {
  const std::vector<ServerIdentity>& identities = host->get_server_identities();
  settings.servers[0].is_pool = false;
  settings.servers[0].lookup.addresses = {identities[0].address, identities[1].address};
  host->reconfigure(settings, read_counter());
  run_for(2s);
  EXPECT_FALSE(read_clock().has_time());
}

}  // namespace
}  // namespace curlew
