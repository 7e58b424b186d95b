// Lookups, failovers and NTS redirects move a host's entries between machines.

#include <fmt/core.h>

#include "host/world/host_fixture.h"

namespace curlew {
namespace {

/// Six names have two addresses each, and a detour prevents a new bound.
class AddressChangeTest : public HostFixture {
 protected:
  void SetUp() override {
    for (ServerSettings& server : settings.servers) {
      server.address = server.name;
      server.lookup.addresses = {server.name + ".1", server.name + ".2"};
    }
    synchronize_host();
    for (TestServer& server : servers) {
      server.forward_delay += 3ms;
    }
    run_for(5s);
  }

  void remove_polled_address(std::size_t server_index) {
    host->set_server_lookup(server_index, {{settings.servers[server_index].name + ".2"}},
                            read_counter());
  }
};

TEST_F(AddressChangeTest, RemovalOfOneEntryKeepsTheAnswers) {
  settings.servers.pop_back();
  host->reconfigure(settings, read_counter());
  run_for(20s);
  EXPECT_EQ(unanswered_probe_count, 0);
}

TEST_F(AddressChangeTest, AnswersEndOnlyWhenNoMoreMachinesRemainThanMayLie) {
  for (const std::size_t server_index : {5U, 4U, 3U}) {
    remove_polled_address(server_index);
    run_for(5s);
  }
  EXPECT_EQ(unanswered_probe_count, 0);
  remove_polled_address(2);
  run_for(2s);
  EXPECT_FALSE(read_clock().has_time());
}

TEST_F(AddressChangeTest, TwoPolledAddressesOfOneMachineCountOnceInTheEarlierExchanges) {
  for (const std::size_t server_index : {5U, 4U, 3U}) {
    remove_polled_address(server_index);
  }
  run_for(2s);
  ASSERT_TRUE(read_clock().has_time());
  const std::vector<ServerIdentity>& identities = host->get_server_identities();
  settings.servers[0].lookup.addresses = {identities[0].address, identities[1].address};
  for (const std::size_t server_index : {5U, 4U, 3U}) {
    settings.servers[server_index].lookup = identities[server_index].lookup;
  }
  host->reconfigure(settings, read_counter());
  run_for(2s);
  EXPECT_FALSE(read_clock().has_time());
}

TEST_F(AddressChangeTest, PathsOutlastMovesDuringAnOutage) {
  const std::vector<ServerIdentity> expected = host->get_server_identities();
  for (std::size_t step = 0; step < 4 * servers.size(); ++step) {
    host->select_next_address(step % servers.size(), read_counter());
  }
  EXPECT_EQ(host->get_server_identities(), expected);
  run_for(20s);
  EXPECT_EQ(unanswered_probe_count, 0);
}

/// Each entry is redirected to a member of a pool, and the first two members are near liars.
class RedirectedLiarTest : public HostFixture {
 protected:
  void SetUp() override {
    for (std::size_t index = 0; index < servers.size(); ++index) {
      ServerSettings& server = settings.servers[index];
      server.address = server.name;
      server.lookup = {{server.name + ".1"}, {fmt::format("member{}", index)}};
      set_member(index, index);
    }
    synchronize_host();
  }

  void set_member(std::size_t server_index, std::size_t member_index) {
    TestServer& server = servers[server_index];
    server.forward_delay = server.reverse_delay = member_index < 2 ? 10us : 400us;
    server.server_error = member_index < 2 ? 350us : 0us;
  }

  void redirect_server(std::size_t server_index, std::size_t member_index) {
    set_member(server_index, member_index);
    host->set_server_lookup(server_index,
                            {.addresses = settings.servers[server_index].lookup.addresses,
                             .redirect_addresses = {fmt::format("member{}", member_index)}},
                            read_counter());
  }
};

TEST_F(RedirectedLiarTest, RedirectedLiarsDoNotVoteThroughTheirPreviousEntries) {
  redirect_server(0, 6);
  redirect_server(2, 0);
  run_for(1min);
  EXPECT_EQ(unanswered_probe_count, 0);
}

TEST_F(RedirectedLiarTest, LearnedPathKeepsItsMemberUntilTheFirstReplyAfterAReload) {
  for (ServerSettings& server : settings.servers) {
    server.lookup = {.addresses = server.lookup.addresses, .is_redirect_pending = true};
  }
  host->reconfigure(settings, read_counter());
  stop_servers(1);
  redirect_server(1, 1);
  redirect_server(2, 0);
  const std::vector<ServerIdentity>& identities = host->get_server_identities();
  EXPECT_EQ(identities[1].path_address, identities[1].address);
  EXPECT_TRUE(identities[2].is_duplicate);
  run_for(1min);
  EXPECT_EQ(unanswered_probe_count, 0);
}

TEST_F(RedirectedLiarTest, RenamedEntryDoesNotTakeThePathOfAnUnknownRedirect) {
  settings.servers[0].address = "renamed";
  settings.servers[0].lookup.redirect_addresses.clear();
  host->reconfigure(settings, read_counter());
  redirect_server(0, 6);
  redirect_server(2, 0);
  run_for(1min);
  EXPECT_TRUE(read_clock().has_time());
}

/// No server is near enough to confirm the first entry's declaration.
class MovedDeclarationTest : public HostFixture {
 protected:
  void SetUp() override {
    ServerSettings& server = settings.servers[0];
    server.address = server.name;
    server.lookup.addresses = {"192.0.2.1:123"};
    server.min_delays = {400us, 400us};
    set_one_way_delay(400us);
    synchronize_host();
  }

  [[nodiscard]] DeclarationState get_declaration_state() const {
    return get_status().servers[0].declaration_state;
  }

  void shorten_round_trips_briefly() {
    servers[0].modify_reading = [](ReferenceReading& reading) { reading.transmit += 30us; };
    run_for(10s);
    ASSERT_EQ(get_declaration_state(), DeclarationState::kSuspect);
    servers[0].modify_reading = nullptr;
  }

  void replace_machine() { host->set_server_lookup(0, {{"192.0.2.2:123"}}, read_counter()); }

  DeclarationState get_state_after_replacement() {
    replace_machine();
    run_for(170s);
    EXPECT_EQ(get_declaration_state(), DeclarationState::kSuspect);
    run_for(130s);
    return get_declaration_state();
  }
};

TEST_F(MovedDeclarationTest, NewMachineEndsASuspicionFromResidenceTimes) {
  shorten_round_trips_briefly();
  run_for(5min);
  ASSERT_EQ(get_declaration_state(), DeclarationState::kSuspect);
  EXPECT_EQ(get_state_after_replacement(), DeclarationState::kTrusted);
  EXPECT_FALSE(is_alarm_active(AlarmKind::kDeclarationDisproved));
}

TEST_F(MovedDeclarationTest, ShortRoundTripOfTheNewMachineKeepsTheSuspicion) {
  shorten_round_trips_briefly();
  replace_machine();
  shorten_round_trips_briefly();
  run_for(5min);
  EXPECT_EQ(get_declaration_state(), DeclarationState::kSuspect);
}

TEST_F(MovedDeclarationTest, NewMachineBehindAQueueKeepsTheSuspicion) {
  shorten_round_trips_briefly();
  servers[0].reverse_delay += 100us;
  EXPECT_EQ(get_state_after_replacement(), DeclarationState::kSuspect);
}

TEST_F(MovedDeclarationTest, ChangedAsymmetryKeepsTheSuspicion) {
  shorten_round_trips_briefly();
  servers[0].forward_delay = 100us;
  servers[0].reverse_delay = 700us;
  // This narrows the bound enough to show the change, but not enough to confirm a declaration.
  for (const Duration delay : {200us, 400us}) {
    for (TestServer& server : std::span(servers).subspan(1)) {
      server.forward_delay = server.reverse_delay = delay;
    }
    run_for(10min);
  }
  EXPECT_EQ(get_state_after_replacement(), DeclarationState::kSuspect);
}

}  // namespace
}  // namespace curlew
