// Routes that stop matching their declared minimum delays, and faults that look the same.

#include <gmock/gmock.h>

#include "host/declaration_monitor.h"
#include "host/world/host_fixture.h"

namespace curlew {
namespace {

using testing::Each;
using testing::ElementsAre;

constexpr DeclarationState kTrusted = DeclarationState::kTrusted;
constexpr DeclarationState kSuspect = DeclarationState::kSuspect;
constexpr DeclarationState kDisproved = DeclarationState::kDisproved;

/// Two near servers, and four with 400 us each way, of which 380 us are declared.
class DeclaredRouteTest : public HostFixture {
 protected:
  DeclaredRouteTest() {
    set_one_way_delay(20us);
    declare_remote_paths(2);
  }

  void declare_remote_paths(std::size_t first_index) {
    set_delays(first_index, 400us, 400us);
    for (ServerSettings& server : std::span(settings.servers).subspan(first_index)) {
      server.min_delays = {380us, 380us};
    }
  }

  void set_delays(std::size_t first_index, Duration forward_delay, Duration reverse_delay) {
    for (TestServer& server : std::span(servers).subspan(first_index)) {
      server.forward_delay = forward_delay;
      server.reverse_delay = reverse_delay;
    }
  }

  void add_third_near_server() {
    servers[2] = servers[0];
    settings.servers[2].min_delays = {};
  }

  /// The freeze is shorter than the declared round trips.
  void freeze_briefly() {
    expected_error.reset();
    freeze_machine(200us);
    run_for(3s);
    expected_error = 0s;
  }

  [[nodiscard]] std::vector<DeclarationState> get_states() const {
    std::vector<DeclarationState> states;
    for (const ServerStatus& server : get_status().servers) {
      states.push_back(server.declaration_state);
    }
    return states;
  }

  /// The server holds each reply for `residence`, and reports `overstatement` more.
  void set_residence(std::size_t index, Duration residence, Duration overstatement) {
    servers[index].draw_queue_delay = [residence] { return residence; };
    servers[index].modify_reading = [=](ReferenceReading& reading) {
      reading.receive -= overstatement / 2;
      reading.transmit += residence + overstatement / 2;
    };
  }
};

// The packets are also those of a freeze beside two near liars, so nothing is disproved.
TEST_F(DeclaredRouteTest, OneDirectionSuspendsASharedCircuitBeforeAnyWrongAnswer) {
  synchronize_host();
  set_delays(2, 100us, 700us);
  run_for(5min);
  EXPECT_THAT(get_states(),
              ElementsAre(kTrusted, kTrusted, kSuspect, kSuspect, kSuspect, kSuspect));
  EXPECT_EQ(get_status().contradiction_count, 1U);
  EXPECT_TRUE(read_clock().has_time());
}

TEST_F(DeclaredRouteTest, ThreeNearServersDisproveASharedCircuitBeforeAnyWrongAnswer) {
  add_third_near_server();
  synchronize_host();
  set_delays(3, 100us, 700us);
  run_for(5min);
  EXPECT_THAT(get_states(),
              ElementsAre(kTrusted, kTrusted, kTrusted, kDisproved, kDisproved, kDisproved));
  EXPECT_EQ(get_status().contradiction_count, 1U);
  EXPECT_TRUE(read_clock().has_time());
}

TEST_F(DeclaredRouteTest, LiarsThatMatchFalseDeclarationsDoNotRestoreThem) {
  synchronize_host();
  set_delays(2, 100us, 700us);
  servers[0].is_reachable = servers[1].is_reachable = false;
  run_for(4min);
  const std::vector<DeclarationState> states = get_states();
  ASSERT_THAT(states, ElementsAre(kTrusted, kTrusted, kSuspect, kSuspect, kSuspect, kSuspect));
  for (const std::size_t index : {0, 1}) {
    servers[index].is_reachable = true;
    servers[index].server_error = -300us;
    run_for(4min);
    EXPECT_EQ(get_states(), states);
  }
}

TEST_F(DeclaredRouteTest, NearLiarsDoNotDisproveTrueDeclarationsAfterAFreeze) {
  synchronize_host();
  set_server_errors(2, 200us);
  run_for(10s);
  freeze_briefly();
  run_for(4min);
  EXPECT_EQ(get_status().contradiction_count, 1U);
  EXPECT_THAT(get_states(), Each(testing::Ne(kDisproved)));
}

TEST_F(DeclaredRouteTest, DeclarationsStayIgnoredWithoutANearServerAndAcrossAReboot) {
  declare_remote_paths(0);
  synchronize_host();
  set_delays(0, 100us, 700us);
  run_for(5min);
  reboot_machine(1min);
  start_host();
  run_for(5min);
  EXPECT_THAT(get_states(), Each(kSuspect));
  EXPECT_TRUE(is_alarm_active(AlarmKind::kDeclarationDisproved));
  EXPECT_TRUE(read_clock().has_time());
}

TEST_F(DeclaredRouteTest, TwoChangedPathsDoNotUseUpTheToleranceForLiars) {
  settings.route_floors = kCarriedRouteFloors;
  synchronize_host();
  set_delays(4, 100us, 700us);
  run_for(5min);
  EXPECT_THAT(get_states(),
              ElementsAre(kTrusted, kTrusted, kTrusted, kTrusted, kSuspect, kSuspect));
  // These two now agree with the false declarations.
  set_server_errors(2, -300us);
  run_for(2min);
  EXPECT_EQ(unanswered_probe_count, 0);
}

TEST_F(DeclaredRouteTest, SuccessiveLiarsGetTheirDeclarationsBack) {
  synchronize_host();
  for (const std::size_t first_index : {2, 4}) {
    servers[first_index].server_error = servers[first_index + 1].server_error = 200us;
    run_for(1min);
    EXPECT_EQ(get_states()[first_index], kSuspect);
    set_server_errors(6, 0us);
    run_for(4min);
    EXPECT_THAT(get_states(), Each(kTrusted));
  }
  EXPECT_EQ(get_status().contradiction_count, 0U);
  EXPECT_EQ(unanswered_probe_count, 0);
  EXPECT_LT(read_clock().get_bound_ns(), 50'000);
}

TEST_F(DeclaredRouteTest, SavedSuspicionDoesNotReturnAfterAConfirmation) {
  synchronize_host();
  servers[2].server_error = 200us;
  run_for(1min);
  host->reconfigure(settings, read_counter());
  ASSERT_EQ(get_states()[2], kSuspect);
  set_server_errors(6, 0us);
  run_for(4min);
  ASSERT_THAT(get_states(), Each(kTrusted));
  // The daemon calls it at each timeout of a silent server.
  host->select_next_address(5, read_counter());
  EXPECT_THAT(get_states(), Each(kTrusted));
}

TEST_F(DeclaredRouteTest, DisproofOfOnePathToAServerLeavesItsOtherPath) {
  settings.servers[3].address = settings.servers[2].name;
  settings.servers[3].lookup = {{settings.servers[2].name}};
  settings.servers[3].source_address = "second";
  servers[3].forward_delay = servers[3].reverse_delay = 200us;
  synchronize_host();
  const std::vector expected{kTrusted, kTrusted, kTrusted, kDisproved, kTrusted, kTrusted};
  ASSERT_EQ(get_states(), expected);
  host->reconfigure(settings, read_counter());
  EXPECT_EQ(get_states(), expected);
}

TEST_F(DeclaredRouteTest, ThreeNearServersConfirmTheDeclarationsAfterAShortFreeze) {
  add_third_near_server();
  synchronize_host();
  freeze_briefly();
  run_for(1min);
  EXPECT_THAT(get_states(), Each(kTrusted));
  EXPECT_EQ(get_status().contradiction_count, 1U);
  EXPECT_LT(read_clock().get_bound_ns(), 50'000);
}

// The packets are also those of a reroute beside two near liars.
TEST_F(DeclaredRouteTest, TwoNearServersDoNotConfirmTheDeclarationsAfterAShortFreeze) {
  synchronize_host();
  freeze_briefly();
  run_for(10min);
  EXPECT_THAT(get_states(),
              ElementsAre(kTrusted, kTrusted, kSuspect, kSuspect, kSuspect, kSuspect));
  EXPECT_LT(read_clock().get_bound_ns(), 450'000);
}

TEST_F(DeclaredRouteTest, LongFreezeIsNoEvidenceAgainstTheDeclarations) {
  declare_remote_paths(0);
  synchronize_host();
  expected_error.reset();
  freeze_machine(1s);
  run_for(20s);
  EXPECT_TRUE(was_alarm_raised(AlarmKind::kContradiction));
  EXPECT_FALSE(was_alarm_raised(AlarmKind::kDeclarationDisproved));
}

// Beside two outvoted servers, the first honest reply after the freeze is the contradiction.
TEST_F(DeclaredRouteTest, LongFreezeBesideTwoLiarsIsNoEvidenceAgainstTheDeclarations) {
  synchronize_host();
  set_server_errors(2, 90us);
  run_for(4min);
  servers[0].is_reachable = servers[1].is_reachable = false;
  expected_error.reset();
  freeze_machine(1s);
  run_for(20s);
  EXPECT_TRUE(was_alarm_raised(AlarmKind::kContradiction));
  EXPECT_THAT(get_states(), Each(kTrusted));
}

TEST_F(DeclaredRouteTest, ShorterRouteIsDisprovedFromItsStepOn) {
  synchronize_host();
  set_delays(2, 200us, 200us);
  run_for(10s);
  set_delays(2, 400us, 400us);
  run_for(5min);
  const HostStatus status = get_status();
  for (const ServerStatus& server : std::span(status.servers).subspan(2)) {
    EXPECT_EQ(server.declaration_state, kDisproved);
  }
  EXPECT_EQ(get_status().contradiction_count, 0U);
}

TEST_F(DeclaredRouteTest, ShorterRouteThatExcludesTheBoundShowsAnOlderFault) {
  declare_remote_paths(0);
  set_delays(0, 0us, 800us);
  expected_error.reset();
  synchronize_host();
  set_delays(0, 10us, 10us);
  run_for(3s);
  expected_error = 0s;
  run_for(10s);
  EXPECT_THAT(get_states(), Each(kDisproved));
}

TEST_F(DeclaredRouteTest, StepOfTheOtherDirectionDisprovesAFalseDeclaration) {
  servers[5].forward_delay = 700us;
  servers[5].reverse_delay = 100us;
  synchronize_host();
  servers[5].forward_delay = 100us;
  run_for(3s);
  EXPECT_EQ(get_states()[5], kDisproved);
}

TEST_F(DeclaredRouteTest, ShortPathsThatChangeAlikeDoNotConfirmEachOther) {
  for (const Duration shift : std::to_array<Duration>({-65us, -55us, 55us, 65us})) {
    SCOPED_TRACE(shift.count());
    set_one_way_delay(70us);
    // A changed value is trusted again.
    for (ServerSettings& server : settings.servers) {
      server.min_delays = {65us + shift / 100, 65us};
    }
    reboot_machine(1min);
    synchronize_host();
    ASSERT_THAT(get_states(), Each(kTrusted));
    set_delays(0, 70us + shift, 70us - shift);
    run_for(5min);
    EXPECT_THAT(get_states(), Each(kSuspect));
    EXPECT_TRUE(read_clock().has_time());
  }
}

TEST_F(DeclaredRouteTest, SuccessiveOverstatedResidenceTimesDisproveNothing) {
  synchronize_host();
  for (const std::size_t first_index : {2, 4}) {
    set_residence(first_index, 0us, 100us);
    set_residence(first_index + 1, 50us, 700us);
    run_for(1min);
    EXPECT_EQ(get_states()[first_index], kSuspect);
    set_residence(first_index, 0us, 0us);
    set_residence(first_index + 1, 0us, 0us);
    run_for(2min);
    EXPECT_EQ(get_states()[first_index], kSuspect);
    run_for(3min);
    EXPECT_THAT(get_states(), Each(kTrusted));
  }
  EXPECT_EQ(unanswered_probe_count, 0);
  EXPECT_LT(read_clock().get_bound_ns(), 50'000);
}

TEST_F(DeclaredRouteTest, ShorterSharedRouteIsDisprovedDespiteLongResidenceTimes) {
  for (std::size_t index = 2; index < 6; ++index) {
    set_residence(index, 1ms, 0us);
  }
  synchronize_host();
  set_delays(2, 200us, 200us);
  run_for(10s);
  EXPECT_THAT(get_states(),
              ElementsAre(kTrusted, kTrusted, kDisproved, kDisproved, kDisproved, kDisproved));
}

/// Returns how far true time is outside the answer, which is negative if it is inside.
Duration measure_miss(const Reading& reading, UnixTime true_utc) {
  EXPECT_TRUE(reading.has_time());
  return std::max(UnixTime{Duration{reading.earliest_ns}} - true_utc,
                  true_utc - UnixTime{Duration{reading.latest_ns}});
}

// A limit: the packets are those of a true declaration beside near paths of unequal directions.
TEST_F(DeclaredRouteTest, SmallFalseDeclarationMissesByAtMostItsErrorUntilItIsCorrected) {
  set_delays(2, 350us, 450us);
  expected_error.reset();
  synchronize_host();
  EXPECT_GT(measure_miss(read_clock(), get_utc()), 0us);
  EXPECT_LE(measure_miss(read_clock(), get_utc()), 30us);

  for (ServerSettings& server : std::span(settings.servers).subspan(2)) {
    server.min_delays.forward = 330us;
  }
  host->reconfigure(settings, read_counter());
  run_for(200ms);
  expected_error = 0s;
  run_for(5min);
  EXPECT_EQ(unanswered_probe_count, 0);
}

class UndeclaredBoundTest : public DeclaredRouteTest {
 protected:
  [[nodiscard]] bool needs_undeclared_bound() const override { return true; }

  void handle_undeclared_bound(const std::optional<UndeclaredBound>& bound) override {
    ASSERT_TRUE(bound);
    EXPECT_EQ(bound->counter, read_counter());
    EXPECT_LE(bound->earliest, get_utc());
    EXPECT_GE(bound->latest, get_utc());
    EXPECT_LE(bound->min_rate.ppb, kTrueRatePpb);
    EXPECT_GE(bound->max_rate.ppb, kTrueRatePpb);
    width = bound->latest - bound->earliest;
  }

  Duration width{};
};

TEST_F(UndeclaredBoundTest, HoldsTrueTimeWhileAFalseDeclarationMakesAnswersWrong) {
  set_delays(2, 350us, 450us);
  expected_error.reset();
  synchronize_host();
  kill_host();
  start_host();
  run_for(5min);
  EXPECT_GT(measure_miss(read_clock(), get_utc()), 0us);
  // The third shortest round trip is 800 us.
  EXPECT_NEAR(to_microseconds(width), 850, 50);
}

// The servers advertise less than their errors, as some appliances do in holdover.
TEST_F(UndeclaredBoundTest, KeepsAMaxErrorAboveTheAdvertisedRootDistance) {
  for (std::size_t index = 0; index < servers.size(); ++index) {
    servers[index].server_error = 500us;
    declare_max_error(index, 550us);
  }
  synchronize_host();
  EXPECT_GT(width, 1100us);
}

// A limit: the packets are those of two near liars and a counter that gains 1 ppm.
TEST_F(DeclaredRouteTest, SlowlyFalseDeclarationMissesByAtMostItsErrorUntilItIsRemoved) {
  synchronize_host();
  expected_error.reset();
  for (Duration shift = 0us; shift <= 300us; shift += 1us) {
    set_delays(2, 400us - shift, 400us + shift);
    run_for(1s);
  }
  run_for(1min);
  EXPECT_EQ(get_status().servers[0].verdict, ServerVerdict::kFalseticker);
  EXPECT_GT(measure_miss(read_clock(), get_utc()), 0us);
  EXPECT_LE(measure_miss(read_clock(), get_utc()), 280us);

  for (ServerSettings& server : settings.servers) {
    server.min_delays = {};
  }
  host->reconfigure(settings, read_counter());
  run_for(200ms);
  expected_error = 0s;
  run_for(5min);
  EXPECT_EQ(unanswered_probe_count, 0);
}

TEST(DeclarationMonitorTest, ImpossibleResidenceTimeIsNoEvidence) {
  const auto find_state = [](Duration elapsed, Duration residence) {
    DeclarationMonitor monitor({.server_count = 1});
    std::ignore = monitor.check_exchange({.server_transmit = UnixTime{residence},
                                          .counter_receive = CounterTime{elapsed},
                                          .min_delays = {140us, 100us}});
    return monitor.get_state(0);
  };
  EXPECT_EQ(find_state(300us, 5ms), kTrusted);
  EXPECT_EQ(find_state(300us, 100us), kDisproved);
  EXPECT_EQ(find_state(200us, 5ms), kDisproved);
}

TEST(DeclarationMonitorTest, PathsOfOneGroupCountAsOneLiar) {
  DeclarationMonitor monitor({.server_count = 4, .vote_indexes = {0, 0, 1, 2}});
  // Only the residence time makes the round trip short, so one vote can only become suspect.
  const auto refute_path = [&](std::size_t index) {
    std::ignore = monitor.check_exchange({.server_index = index,
                                          .server_transmit = UnixTime{100us},
                                          .counter_receive = CounterTime{300us},
                                          .min_delays = {140us, 100us}});
    return monitor.get_state(index);
  };
  EXPECT_EQ(refute_path(0), kSuspect);
  EXPECT_EQ(refute_path(1), kSuspect);
  EXPECT_EQ(refute_path(2), kDisproved);
  EXPECT_EQ(monitor.get_state(0), kDisproved);
}

}  // namespace
}  // namespace curlew
