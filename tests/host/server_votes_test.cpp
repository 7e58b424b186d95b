// A whole host counts machines and groups, however its servers are listed.

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <set>

#include "host/world/host_fixture.h"

namespace curlew {
namespace {

/// Sends each request to the machine at the server's address. Machine M has the addresses "M.0",
/// "M.1" and "[M]".
class ServerVotesTest : public HostFixture {
 protected:
  void send_packet(std::size_t server_index, FlowId flow_id, ByteView packet) override {
    if (const std::string& address = host->get_server_identities()[server_index].get_destination();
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
  EXPECT_TRUE(is_alarm_active(AlarmKind::kDuplicateServer));
}

TEST_F(ServerVotesTest, GroupRaisesNoAlarm) {
  list_machines("0012");
  settings.servers[1].lookup = {{"0.1"}};
  settings.servers[0].group = settings.servers[1].group = "machine";
  synchronize_host();
  EXPECT_EQ(get_status().vote_count, 3U);
  EXPECT_FALSE(was_alarm_raised(AlarmKind::kDuplicateServer));
}

// The limit in docs/guarantees.md: these packets equal those of three lying machines.
TEST_F(ServerVotesTest, MachineWithUnrelatedAddressesHasSeveralVotesUntilItGetsAGroup) {
  list_machines("0012345");
  settings.servers[1].lookup = {{"0.1"}};
  ASSERT_NO_FATAL_FAILURE(synchronize_to_liars());
  EXPECT_EQ(get_status().vote_count, 7U);
  settings.servers[0].group = settings.servers[1].group = "machine";
  host->reconfigure(settings, read_counter());
  expect_corrected_bound();
}

TEST_F(ServerVotesTest, NamesThatAllResolvedToOneWrongAddressSeparateAtOnce) {
  list_machines("777777");
  start_host();
  run_for(10s);
  std::vector<LookupResult> lookups(settings.servers.size());
  for (std::size_t index = 0; index < lookups.size(); ++index) {
    lookups[index] = {{fmt::format("{}.0", index)}};
  }
  host->set_server_lookups(lookups, read_counter());
  EXPECT_LT(run_until_answer(), 3s);
  EXPECT_EQ(get_status().vote_count, 6U);
}

// The renumbering of one machine with six names gives the same lookups.
TEST_F(ServerVotesTest, NamesThatLeaveOneAddressInTurnSeparateAfterTheBoundsWindow) {
  list_machines("777777");
  start_host();
  for (std::size_t index = 0; index < settings.servers.size(); ++index) {
    run_for(10s);
    host->set_server_lookup(index, {{fmt::format("{}.0", index)}}, read_counter());
  }
  EXPECT_EQ(get_status().vote_count, 1U);
  run_for(3min + 15s);
  EXPECT_TRUE(read_clock().has_time());
  EXPECT_EQ(get_status().vote_count, 6U);
}

/// The parameter is the number of names that have a common record at first.
class WithdrawnRecordTest : public ServerVotesTest,
                            public testing::WithParamInterface<std::size_t> {};

TEST_P(WithdrawnRecordTest, VotesReturnAtOnce) {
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
  EXPECT_EQ(get_status().vote_count, 6U);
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
  EXPECT_TRUE(read_clock().has_time());
}

TEST_F(ServerVotesTest, RedirectsToOtherEntriesCostOnlyTheirOwnVotes) {
  list_machines("012345");
  synchronize_host();
  host->set_server_lookup(0, {{"0.0"}, {"2.0"}}, read_counter());
  host->set_server_lookup(1, {{"1.0"}, {"1.0", "3.0", "4.0", "5.0"}}, read_counter());
  run_for(5min);
  EXPECT_EQ(get_status().vote_count, 4U);
  EXPECT_EQ(unanswered_probe_count, 0);
  EXPECT_TRUE(is_alarm_active(AlarmKind::kDuplicateServer));

  host->set_server_lookup(0, {{"0.0"}}, read_counter());
  host->set_server_lookup(1, {{"1.0"}}, read_counter());
  EXPECT_EQ(get_status().vote_count, 6U);
  EXPECT_FALSE(is_alarm_active(AlarmKind::kDuplicateServer));
}

/// The parameter is the number of machines that are listed by name and by IPv4 address.
class FailedAQueryTest : public ServerVotesTest, public testing::WithParamInterface<std::size_t> {};

TEST_P(FailedAQueryTest, KeepsTheAnswersInADetour) {
  const std::size_t name_count = GetParam();
  list_machines(std::string("012345", name_count) + "012345");
  settings.tolerated_liars = 2;
  settings.route_floors = kCarriedRouteFloors;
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

TEST_F(ServerVotesTest, RenumberedLiarHasOneVoteForTheBoundsWindow) {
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
  run_for(100s);
  EXPECT_GT(get_status().servers[1].exchange_count, 0U);
  EXPECT_THAT(get_status().servers[1].reason, testing::HasSubstr("recently led to 0.0"));

  machines[0].server_error = 0ms;
  run_for(30s);
  EXPECT_EQ(get_status().vote_count, 3U);
  EXPECT_FALSE(is_alarm_active(AlarmKind::kDuplicateServer));
}

TEST_F(ServerVotesTest, RedirectOutlastsARestartUntilTheKeyServerAnswers) {
  list_machines("012");
  settings.servers[0].lookup.redirect_addresses = {"1.0"};
  synchronize_host();
  kill_host();
  settings.servers[0].lookup = {.addresses = {"0.0"}, .is_redirect_pending = true};
  start_host();
  EXPECT_EQ(get_status().vote_count, 2U);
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
}

TEST_F(ServerVotesTest, RateLimitOutlastsARotationOfAPoolsMembers) {
  list_machines("0");
  start_host();
  machines[0].modify_reading = set_rate_code;
  run_for(5min);
  ASSERT_GT(get_status().servers[0].poll_interval, settings.poll_interval);
  for (const char* const address : {"1.0", "0.0"}) {
    host->set_server_lookup(0, {{address}}, read_counter());
  }
  EXPECT_GT(get_status().servers[0].poll_interval, settings.poll_interval);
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

/// The parameters are a lookup that makes server 1 a duplicate after it has voted, and whether the
/// lookup changes during a restart.
class LateDuplicateTest : public ServerVotesTest,
                          public testing::WithParamInterface<std::tuple<LookupResult, bool>> {};

INSTANTIATE_TEST_SUITE_P(
    Lookups, LateDuplicateTest,
    testing::Combine(testing::Values(LookupResult{{"0.1", "0.0"}}, LookupResult{{"0.0"}},
                                     LookupResult{{"0.1"}, {"0.0"}},
                                     LookupResult{{"0.1"}, {"0.1", "0.0", "2.0", "3.0"}}),
                     testing::Bool()),
    [](const auto& parameter) { return std::to_string(parameter.index); });

TEST_P(LateDuplicateTest, BoundFromBothVotesIsWithdrawn) {
  const auto& [lookup, has_restart] = GetParam();
  list_machines("0012345");
  settings.servers[1].lookup = {{"0.1"}};
  ASSERT_NO_FATAL_FAILURE(synchronize_to_liars());
  if (has_restart) {
    run_for(2min);
    kill_host();
    settings.servers[1].lookup = lookup;
    start_host();
  } else {
    host->set_server_lookup(1, lookup, read_counter());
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
