// A member that several pool names list belongs only to the entry that polls it.

#include <fmt/core.h>

#include "host/world/host_fixture.h"
#include "support/known_failure.h"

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

TEST_F(PoolChangeTest, PathsOutlastMovesDuringAnOutage) {
  const std::vector<ServerIdentity> expected = host->get_server_identities();
  for (std::size_t step = 0; step < 3 * servers.size(); ++step) {
    host->select_next_address(step % servers.size(), read_counter());
  }
  for (std::size_t index = 0; index < servers.size(); ++index) {
    host->select_path_address(index, read_counter());
  }
  EXPECT_EQ(host->get_server_identities(), expected);
  run_for(20s);
  EXPECT_EQ(unanswered_probe_count, 0);
}

/// Each pool name has two addresses, and the first two entries poll near liars.
class PoolLiarTest : public HostFixture {
 protected:
  void start_pools(bool has_redirects) {
    for (std::size_t index = 0; index < servers.size(); ++index) {
      ServerSettings& server = settings.servers[index];
      server.address = server.name;
      server.is_pool = true;
      server.lookup.addresses = {server.name + ".1", server.name + ".2"};
      server.lookup.possible_aliases.assign(has_redirects ? 1 : 0, fmt::format("member{}", index));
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
                             .possible_aliases = {fmt::format("member{}", member_index)}},
                            read_counter());
  }
};

TEST_F(PoolLiarTest, LimitsOfASilentMemberEndWithTheFirstReplyOfTheNext) {
  start_pools(false);
  for (const std::size_t index : {0U, 1U}) {
    host->select_next_address(index, read_counter());
    set_member(index, 6 + index);
  }
  run_for(2s);
  set_member(2, 0);
  set_member(3, 1);
  run_for(1min);
  EXPECT_EQ(unanswered_probe_count, 0);
}

TEST_F(PoolLiarTest, RedirectedLiarsDoNotVoteThroughTheirPreviousEntries) {
  start_pools(true);
  redirect_server(0, 6);
  redirect_server(2, 0);
  run_for(1min);
  EXPECT_EQ(unanswered_probe_count, 0);
}

TEST_F(PoolLiarTest, LearnedPathKeepsItsMemberUntilTheFirstReplyAfterAReload) {
  start_pools(true);
  for (ServerSettings& server : settings.servers) {
    server.lookup = {.addresses = server.lookup.addresses, .is_redirect_pending = true};
  }
  host->reconfigure(settings, read_counter());
  stop_servers(1);
  redirect_server(1, 1);
  redirect_server(2, 0);
  const std::vector<ServerIdentity>& identities = host->get_server_identities();
  EXPECT_EQ(identities[1].path_address, identities[1].address);
  EXPECT_EQ(identities[2].vote_index, identities[0].vote_index);
  run_for(1min);
  EXPECT_EQ(unanswered_probe_count, 0);
}

TEST_F(PoolLiarTest, RenamedEntryDoesNotTakeThePathOfAnUnknownRedirect) {
  start_pools(true);
  settings.servers[0].address = "renamed";
  settings.servers[0].is_pool = false;
  settings.servers[0].lookup.possible_aliases.clear();
  host->reconfigure(settings, read_counter());
  redirect_server(0, 6);
  redirect_server(2, 0);
  run_for(1min);
  EXPECT_TRUE(read_clock().has_time());
}

/// No server is near enough to confirm the pool's declaration.
class PoolDeclarationTest : public HostFixture {
 protected:
  void SetUp() override {
    ServerSettings& pool = settings.servers[0];
    pool.address = pool.name;
    pool.is_pool = true;
    pool.lookup.addresses = {"192.0.2.1:123", "192.0.2.2:123"};
    pool.min_delays = {400us, 400us};
    set_one_way_delay(400us);
    synchronize_host();
  }

  [[nodiscard]] DeclarationState get_pool_state() const {
    return get_status().servers[0].declaration_state;
  }

  void shift_timestamps_briefly(Duration receive_error, Duration transmit_error) {
    servers[0].modify_reading = [=](ReferenceReading& reading) {
      reading.receive += receive_error;
      reading.transmit += transmit_error;
    };
    run_for(10s);
    ASSERT_EQ(get_pool_state(), DeclarationState::kSuspect);
    servers[0].modify_reading = nullptr;
  }

  DeclarationState get_state_after_failover() {
    host->select_next_address(0, read_counter());
    run_for(170s);
    EXPECT_EQ(get_pool_state(), DeclarationState::kSuspect);
    run_for(130s);
    return get_pool_state();
  }
};

TEST_F(PoolDeclarationTest, NewMemberEndsASuspicionFromResidenceTimes) {
  shift_timestamps_briefly(0us, 30us);
  EXPECT_EQ(get_state_after_failover(), DeclarationState::kTrusted);
  EXPECT_FALSE(is_alarm_active(AlarmKind::kDeclarationDisproved));
}

TEST_F(PoolDeclarationTest, MemberFromANewLookupEndsTheSuspicion) {
  shift_timestamps_briefly(0us, 30us);
  run_for(5min);
  ASSERT_EQ(get_pool_state(), DeclarationState::kSuspect);
  host->set_server_lookup(0, {{"192.0.2.3:123"}}, read_counter());
  run_for(5min);
  EXPECT_EQ(get_pool_state(), DeclarationState::kTrusted);
}

TEST_F(PoolDeclarationTest, ShortRoundTripOfTheNewMemberKeepsTheSuspicion) {
  shift_timestamps_briefly(0us, 30us);
  host->select_next_address(0, read_counter());
  shift_timestamps_briefly(0us, 30us);
  run_for(5min);
  EXPECT_EQ(get_pool_state(), DeclarationState::kSuspect);
}

TEST_F(PoolDeclarationTest, NewMemberBehindAQueueKeepsTheSuspicion) {
  shift_timestamps_briefly(0us, 30us);
  servers[0].reverse_delay += 100us;
  EXPECT_EQ(get_state_after_failover(), DeclarationState::kSuspect);
}

TEST_F(PoolDeclarationTest, ChangedAsymmetryKeepsTheSuspicion) {
  shift_timestamps_briefly(0us, 30us);
  servers[0].forward_delay = 100us;
  servers[0].reverse_delay = 700us;
  // This narrows the bound enough to show the change, but not enough to confirm a declaration.
  for (const Duration delay : {200us, 400us}) {
    for (TestServer& server : std::span(servers).subspan(1)) {
      server.forward_delay = server.reverse_delay = delay;
    }
    run_for(10min);
  }
  EXPECT_EQ(get_state_after_failover(), DeclarationState::kSuspect);
}

TEST_F(PoolDeclarationTest, NewMemberEndsASuspicionFromAnOffset) {
  shift_timestamps_briefly(600us, 600us);
  const DeclarationState state = get_state_after_failover();
  EXPECT_KNOWN_FAILURE(state == DeclarationState::kTrusted,
                       "journal/bug-pool-member-inherits-suspicion.md");
}

}  // namespace
}  // namespace curlew
