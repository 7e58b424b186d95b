// A whole host counts machines and groups, however its servers are listed.

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <set>

#include "host/world/host_fixture.h"
#include "support/known_failure.h"

namespace curlew {
namespace {

/// Sends each request to the machine at the server's address. Machine M has the addresses "M.0",
/// "M.1" and "[M]".
class ServerVotesTest : public HostFixture {
 protected:
  void send_packet(std::size_t server_index, FlowId flow_id, ByteView packet) override {
    if (const std::string& address = host->get_server_identities()[server_index].address;
        !address.empty()) {
      servers.resize(kMaxServerCount);
      TestServer& machine = machines.at(address[is_ipv6_address(address) ? 1 : 0] - '0');
      servers[server_index] = machine;
      ++machine.request_count;
      HostFixture::send_packet(server_index, flow_id, packet);
    }
  }

  /// Lists one name for each digit of `machine_indexes`.
  void list_machines(std::string_view machine_indexes) {
    settings.servers.clear();
    for (const char machine : machine_indexes) {
      const std::string name = std::to_string(settings.servers.size());
      settings.servers.push_back(
          {.name = name, .address = name, .lookup = {{fmt::format("{}.0", machine)}}});
    }
  }

  /// Machines 0 and 1 lie, and must have three votes, which prove a wrong bound.
  void synchronize_to_liars() {
    settings.tolerated_liars = 2;
    for (std::size_t index = 0; index < machines.size(); ++index) {
      machines[index].forward_delay = machines[index].reverse_delay = index < 2 ? 20us : 500us;
      machines[index].server_error = index < 2 ? 400us : 0us;
    }
    expected_error.reset();
    synchronize_host();
    ASSERT_GT(read_clock().earliest_ns, get_utc().time_since_epoch().count());
  }

  void expect_corrected_bound() {
    run_for(1500ms);
    for (int second = 0; second < 30; ++second) {
      ASSERT_TRUE(read_clock().has_time());
      ASSERT_LE(read_clock().earliest_ns, get_utc().time_since_epoch().count());
      run_for(1s);
    }
  }

  std::vector<TestServer> machines{8};
};

TEST_F(ServerVotesTest, LiarWithThreeNamesHasOneVote) {
  list_machines("000123");
  machines[0].server_error = 200ms;
  synchronize_host();
  const HostStatus status = get_status();
  EXPECT_EQ(status.servers[0].verdict, ServerVerdict::kFalseticker);
  EXPECT_EQ(status.servers[1].verdict, ServerVerdict::kDuplicate);
  EXPECT_EQ(status.servers[1].request_count + status.servers[2].request_count, 0U);
  EXPECT_EQ(status.vote_count, 4U);
}

TEST_F(ServerVotesTest, NamesThatOmitTheirCommonAddressShareAVoteUntilTheLookupsAreStable) {
  list_machines("001234");
  settings.servers[0].lookup = {{"0.0", "0.2"}};
  settings.servers[1].lookup = {{"0.1", "0.2"}};
  synchronize_host();
  const auto omit_common_address = [this](bool is_stable) {
    for (const std::size_t index : {0U, 1U}) {
      settings.servers[index].lookup = {.addresses = {fmt::format("0.{}", index)},
                                        .is_stable = is_stable};
      host->set_server_lookup(index, settings.servers[index].lookup, read_counter());
    }
    run_for(1min);
  };
  omit_common_address(false);
  EXPECT_EQ(get_status().vote_count, 5U);
  kill_host();
  synchronize_host();
  EXPECT_EQ(get_status().vote_count, 5U);
  omit_common_address(true);
  EXPECT_EQ(get_status().vote_count, 6U);
}

TEST_F(ServerVotesTest, NamesThatAllResolvedToOneWrongAddressSeparateAtOnce) {
  list_machines("777777");
  start_host();
  run_for(10s);
  for (std::size_t index = 0; index < settings.servers.size(); ++index) {
    host->set_server_lookup(index, {{fmt::format("{}.0", index)}}, read_counter());
  }
  EXPECT_LT(run_until_answer(), 3s);
  EXPECT_EQ(get_status().vote_count, 6U);
}

/// The parameter is the number of names that have a common record at first.
class WithdrawnRecordTest : public ServerVotesTest,
                            public testing::WithParamInterface<std::size_t> {};

TEST_P(WithdrawnRecordTest, JoinsVotesOnlyIfAQuorumRemains) {
  const std::size_t name_count = GetParam();
  list_machines("012345");
  for (std::size_t index = 0; index < name_count; ++index) {
    settings.servers[index].lookup.addresses.emplace_back("7.0");
  }
  start_host();
  for (std::size_t index = 0; index < name_count; ++index) {
    run_for(2s);
    host->set_server_lookup(index, {{fmt::format("{}.0", index)}}, read_counter());
  }
  run_for(10s);
  EXPECT_TRUE(read_clock().has_time());
  EXPECT_EQ(get_status().vote_count, name_count <= 4 ? 7 - name_count : 6);
}

INSTANTIATE_TEST_SUITE_P(NameCounts, WithdrawnRecordTest, testing::Values(3, 4, 5, 6));

TEST_F(ServerVotesTest, TwoWithdrawnRecordsLeaveAQuorum) {
  list_machines("012345");
  for (std::size_t index = 0; index < 6; ++index) {
    settings.servers[index].lookup.addresses.emplace_back(index < 3 ? "6.0" : "7.0");
  }
  start_host();
  for (std::size_t index = 0; index < 6; ++index) {
    host->set_server_lookup(index, {{fmt::format("{}.0", index)}}, read_counter());
  }
  run_for(10s);
  EXPECT_KNOWN_FAILURE(read_clock().has_time(),
                       "journal/bug-two-withdrawn-records-leave-no-quorum.md");
}

TEST_F(ServerVotesTest, RedirectNamesThatLoseACommonAddressSeparateAtOnce) {
  list_machines("012345");
  synchronize_host();
  const auto count_votes_after_lookups = [this](LookupResult lookup) {
    for (std::size_t index = 0; index < 6; ++index) {
      lookup.addresses = {fmt::format("{}.0", index)};
      host->set_server_lookup(index, lookup, read_counter());
    }
    run_for(10s);
    return get_status().vote_count;
  };
  ASSERT_EQ(count_votes_after_lookups({.possible_aliases = {"7.0"}}), 1U);
  EXPECT_EQ(count_votes_after_lookups({}), 1U);
  EXPECT_EQ(count_votes_after_lookups({.has_redirect_lookup = true}), 6U);
  EXPECT_TRUE(read_clock().has_time());
}

/// The parameter is the number of machines that are listed by name and by IPv4 address.
class FailedAQueryTest : public ServerVotesTest, public testing::WithParamInterface<std::size_t> {};

TEST_P(FailedAQueryTest, KeepsTheAnswersInADetour) {
  const std::size_t name_count = GetParam();
  list_machines(std::string("012345", name_count) + "012345");
  settings.tolerated_liars = 2;
  settings.use_route_floors = true;
  std::vector<LookupResult> full_lookups(settings.servers.size());
  std::vector<LookupResult> partial_lookups(settings.servers.size());
  for (std::size_t index = 0; index < name_count; ++index) {
    partial_lookups[index] = {{fmt::format("[{}]", index)}};
    settings.servers[index].lookup.addresses.push_back(partial_lookups[index].addresses[0]);
    full_lookups[index] = settings.servers[index].lookup;
  }
  synchronize_host();
  for (TestServer& machine : machines) {
    machine.forward_delay += 3ms;
  }
  run_for(3min);
  host->set_server_lookups(partial_lookups, read_counter());
  run_for(1min);
  EXPECT_EQ(unanswered_probe_count, 0);
  host->set_server_lookups(full_lookups, read_counter());
  run_for(2min);
  EXPECT_EQ(unanswered_probe_count, 0);
}

INSTANTIATE_TEST_SUITE_P(NameCounts, FailedAQueryTest, testing::Values(3, 6));

TEST_F(ServerVotesTest, DuplicatesDoNotLowerTheLiarCount) {
  list_machines("0120120");
  start_host();
  run_for(1min);
  EXPECT_EQ(get_status().tolerated_liar_count, 3U);
  EXPECT_FALSE(read_clock().has_time());

  settings.tolerated_liars = 1;
  host->reconfigure(settings, read_counter());
  EXPECT_LT(run_until_answer(), 5s);
}

TEST_F(ServerVotesTest, RenumberedLiarIsPolledTwiceAndHasOneVote) {
  list_machines("001");
  synchronize_host();
  host->set_server_lookup(0, {{"0.1"}}, read_counter());
  run_for(10s);
  EXPECT_TRUE(read_clock().has_time());
  run_for(1min);
  kill_host();
  settings.servers[0].lookup = {{"0.1"}};
  start_host();
  machines[0].server_error = 5ms;
  run_for(5min);
  EXPECT_GT(get_status().servers[1].exchange_count, 0U);
  EXPECT_THAT(get_status().servers[1].reason, testing::HasSubstr("recently led to 0.0"));
}

TEST_F(ServerVotesTest, AliasInTheOtherFamilyOutlastsARestart) {
  list_machines("012");
  settings.servers[0].lookup.other_family_aliases = {"1.0"};
  synchronize_host();
  kill_host();
  list_machines("012");
  start_host();
  EXPECT_EQ(get_status().vote_count, 2U);
}

TEST_F(ServerVotesTest, ReverseAliasesShareAVoteUntilAStableReverseLookupLacksThem) {
  list_machines("01234");
  settings.servers[0].lookup = {.addresses = {"[0]"},
                                .other_family_aliases = {"1.0", "2.0"},
                                .reverse_aliases = {"1.0", "2.0"},
                                .has_reverse_name = true};
  synchronize_host();
  kill_host();
  settings.servers[0].lookup = {{"[0]"}};
  settings.servers[1].lookup.is_stable = settings.servers[2].lookup.is_stable = true;
  start_host();
  EXPECT_EQ(get_status().vote_count, 3U);
  for (const bool has_reverse_name : {false, true}) {
    for (const bool is_stable : {false, true}) {
      host->set_server_lookup(
          0, {.addresses = {"[0]"}, .has_reverse_name = has_reverse_name, .is_stable = is_stable},
          read_counter());
      EXPECT_EQ(get_status().vote_count, has_reverse_name && is_stable ? 5U : 3U);
    }
  }
}

TEST_F(ServerVotesTest, GroupCannotAnnounceALeapSecond) {
  list_machines("01234");
  true_time = UnixTime{1'814'400'000s} - 10min;
  reboot_machine(0s);
  for (std::size_t index = 0; index < 3; ++index) {
    settings.servers[index].group = "antenna";
    machines[index].modify_reading = [](ReferenceReading& reading) {
      reading.leap = LeapIndicator::kInsertSecond;
    };
  }
  synchronize_host();
  EXPECT_EQ(get_status().pending_leap_direction, 0);
}

TEST_F(ServerVotesTest, GroupCountsOnceForAnImplausibleTime) {
  list_machines("01234");
  settings.servers[0].group = settings.servers[1].group = settings.servers[2].group = "antenna";
  settings.system_time = true_time - 1h;
  machines[4].is_reachable = false;
  start_host();
  run_for(10s);
  EXPECT_EQ(get_status().limit, ServiceLimit::kImplausibleTime);
}

TEST_F(ServerVotesTest, DenialBelongsToTheMachine) {
  list_machines("0");
  settings.servers[0].lookup = {{"0.0", "0.1"}};
  start_host();
  machines[0].modify_reading = [](ReferenceReading& reading) {
    reading.leap = LeapIndicator::kUnsynchronized;
    reading.stratum = 0;
    reading.reference_id = 0x4445'4e59;  // "DENY"
  };
  run_for(10s);
  ASSERT_EQ(get_status().servers[0].verdict, ServerVerdict::kKissCode);
  const int request_count = machines[0].request_count;
  host->select_next_address(0, read_counter());
  run_for(10s);
  EXPECT_EQ(machines[0].request_count, request_count);

  settings.servers[0].lookup = {{"1.0"}};
  host->reconfigure(settings, read_counter());
  run_for(3s);
  EXPECT_EQ(get_status().servers[0].verdict, ServerVerdict::kAccepted);
}

void set_rate_code(ReferenceReading& reading) {
  reading.stratum = 0;
  reading.reference_id = make_reference_id("RATE");
}

TEST_F(ServerVotesTest, RateLimitOutlastsARotationOfTheNamesAddresses) {
  list_machines("0");
  start_host();
  machines[0].modify_reading = set_rate_code;
  const auto count_requests_during_rotation = [this] {
    for (int minute = 0; minute < 10; ++minute) {
      host->set_server_lookup(0, {{fmt::format("0.{}", minute % 2)}}, read_counter());
      run_for(1min);
    }
    return std::exchange(machines[0].request_count, 0);
  };
  count_requests_during_rotation();
  EXPECT_LE(count_requests_during_rotation(), 10);

  host->set_server_lookup(0, {{"1.0"}}, read_counter());
  run_for(3s);
  EXPECT_GE(machines[1].request_count, 2);
  EXPECT_EQ(get_status().servers[0].poll_interval, settings.poll_interval);

  host->set_server_lookup(0, {.addresses = {"1.0"}, .is_stable = true}, read_counter());
  host->set_server_lookup(0, {{"0.0"}}, read_counter());
  EXPECT_EQ(get_status().servers[0].poll_interval, settings.poll_interval);
}

TEST_F(ServerVotesTest, RateLimitOutlastsARotationOfAPoolsMembers) {
  list_machines("0");
  settings.servers[0].is_pool = true;
  start_host();
  machines[0].modify_reading = set_rate_code;
  run_for(5min);
  ASSERT_GT(get_status().servers[0].poll_interval, settings.poll_interval);
  for (const char* const address : {"1.0", "0.0"}) {
    host->set_server_lookup(0, {{address}}, read_counter());
  }
  EXPECT_KNOWN_FAILURE(get_status().servers[0].poll_interval > settings.poll_interval,
                       "journal/bug-rotating-pool-forgets-rate-limit.md");
}

TEST_F(ServerVotesTest, DeadServersBecomeSilent) {
  list_machines("012");
  synchronize_host();
  for (TestServer& machine : machines) {
    machine.is_reachable = false;
  }
  for (const Duration duration : {16s, 600s}) {
    run_for(duration);
    for (const ServerStatus& server : get_status().servers) {
      EXPECT_EQ(server.verdict, ServerVerdict::kSilent);
    }
  }
}

/// The parameter is a lookup that makes server 1 a duplicate after it has voted.
class LateDuplicateTest : public ServerVotesTest,
                          public testing::WithParamInterface<LookupResult> {};

INSTANTIATE_TEST_SUITE_P(Lookups, LateDuplicateTest,
                         testing::Values(LookupResult{.addresses = {"[0]", "0.0"}},
                                         LookupResult{.addresses = {"[0]"}, .alias = "0.0"},
                                         LookupResult{
                                             .addresses = {"[0]"},
                                             .other_family_aliases = {"0.0", "2.0", "3.0"}}),
                         [](const auto& parameter) { return std::to_string(parameter.index); });

TEST_P(LateDuplicateTest, BoundFromBothVotesIsWithdrawn) {
  list_machines("0012345");
  settings.servers[1].lookup = {{"[0]"}};
  ASSERT_NO_FATAL_FAILURE(synchronize_to_liars());
  host->set_server_lookup(1, GetParam(), read_counter());
  expect_corrected_bound();
}

/// The lookups that show that servers 0 and 1 may have polled one machine. Server 1 is a pool.
struct PoolMemberLookups {
  std::string name;
  std::vector<LookupResult> lookups;
};

/// The second parameter is whether the lookups change during a restart.
class LatePoolMemberTest : public ServerVotesTest,
                           public testing::WithParamInterface<std::tuple<PoolMemberLookups, bool>> {
};

INSTANTIATE_TEST_SUITE_P(
    Lookups, LatePoolMemberTest,
    testing::Combine(
        testing::Values(PoolMemberLookups{"Duplicate", {{{"[0]"}}, {{"0.0", "2.0", "[0]", "[2]"}}}},
                        PoolMemberLookups{"OtherFamily",
                                          {{{"[0]"}}, {{"0.0", "6.0", "[0]", "[6]"}}}},
                        PoolMemberLookups{"Alias", {{{"[0]"}, "0.0"}, {{"0.0", "6.0"}}}},
                        PoolMemberLookups{
                            "ReverseAliases",
                            {{{"[0]"}, "", {}, {"0.0", "0.1"}, {"0.0", "0.1"}}, {{"0.0", "6.0"}}}}),
        testing::Bool()),
    [](const auto& parameter) {
      return std::get<0>(parameter.param).name + (std::get<1>(parameter.param) ? "AtRestart" : "");
    });

TEST_P(LatePoolMemberTest, BoundFromBothVotesIsWithdrawn) {
  const auto& [change, has_restart] = GetParam();
  list_machines("0012345");
  settings.servers[0].lookup = {{"[0]"}};
  settings.servers[1].is_pool = true;
  ASSERT_NO_FATAL_FAILURE(synchronize_to_liars());
  if (has_restart) {
    run_for(2min);
    kill_host();
    settings.servers[0].lookup = change.lookups[0];
    settings.servers[1].lookup = change.lookups[1];
    start_host();
  } else {
    std::vector<LookupResult> lookups = change.lookups;
    lookups.resize(settings.servers.size());
    host->set_server_lookups(lookups, read_counter());
  }
  expect_corrected_bound();
}

/// Two of the machines lie, and have shorter paths than the others. Every configuration has all
/// of the first five machines, and lists the liars several times. The parameters are the seed, and
/// whether the liar count is the default one, which changes with the number of entries.
class RandomServerChangeTest : public ServerVotesTest,
                               public testing::WithParamInterface<std::tuple<int, bool>> {
 protected:
  LookupResult draw_lookup(std::size_t machine) {
    LookupResult lookup{{fmt::format("{}.0", machine), fmt::format("{}.1", machine)}};
    lookup.addresses.resize(1 + random() % 2);
    std::ranges::shuffle(lookup.addresses, random);
    return lookup;
  }

  void draw_configuration() {
    machine_indexes = {0, 1, 2, 3, 4};
    for (std::size_t count = random() % 7; count > 0; --count) {
      machine_indexes.push_back(random() % (count % 2 == 0 ? 2 : machines.size()));
    }
    std::ranges::shuffle(machine_indexes, random);
    settings.servers.resize(machine_indexes.size());
    for (std::size_t index = 0; index < machine_indexes.size(); ++index) {
      // A name that has not resolved yet keeps its machine, or is new.
      const std::size_t machine = machine_indexes[index];
      settings.servers[index] = {
          .name = std::to_string(index),
          .address = fmt::format("{}-{}", machine, index),
          .lookup = random() % 4 == 0 ? LookupResult{} : draw_lookup(machine)};
    }
  }

  void apply_random_event() {
    const std::size_t index = random() % machine_indexes.size();
    const auto kind = random() % 8;
    if (kind < 2) {
      draw_configuration();
    }
    if (kind == 0 || kind == 2) {
      host->reconfigure(settings, read_counter());
    } else if (kind == 1 || kind == 3) {
      kill_host();
      start_host();
    } else if (kind == 4) {
      host->select_next_address(index, read_counter());
    } else {
      host->set_server_lookup(index, draw_lookup(machine_indexes[index]), read_counter());
    }
  }

  std::mt19937 random{static_cast<unsigned>(std::get<0>(GetParam()))};
  std::vector<std::size_t> machine_indexes;
};

INSTANTIATE_TEST_SUITE_P(Seeds, RandomServerChangeTest,
                         testing::Combine(testing::Range(0, 4), testing::Bool()));

TEST_P(RandomServerChangeTest, EveryAnswerContainsTrueTime) {
  for (std::size_t index = 0; index < machines.size(); ++index) {
    machines[index].forward_delay = machines[index].reverse_delay = index < 2 ? 20us : 300us;
    machines[index].server_error = index < 2 ? 250us : 0us;
  }
  if (!std::get<1>(GetParam())) {
    settings.tolerated_liars = 2;
  }
  draw_configuration();
  start_host();
  int checked_step_count = 0;
  for (int step = 0; step < 300 && !HasFailure(); ++step) {
    SCOPED_TRACE(step);
    const Duration duration = 20ms * (1 << random() % 10);
    run_for(duration);
    // A name that has not resolved is a silent vote, and can cost the quorum.
    if (duration > 2s &&
        std::ranges::count(host->get_server_identities(), "", &ServerIdentity::address) == 0) {
      // No lookup lowers the liar count, so eleven entries of five machines have no quorum.
      const std::size_t machine_count =
          std::set(machine_indexes.begin(), machine_indexes.end()).size();
      EXPECT_EQ(read_clock().has_time(),
                machine_count > settings.tolerated_liars.value_or(
                                    get_tolerated_liar_count(machine_indexes.size())));
      ++checked_step_count;
    }
    apply_random_event();
  }
  EXPECT_GT(checked_step_count, 0);
}

}  // namespace
}  // namespace curlew
