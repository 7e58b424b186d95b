// The addresses and servers to which a disproof applies.

#include <gmock/gmock.h>

#include "audit/late_evidence_fixture.h"

namespace curlew {
namespace {

class DisproofScopeTest : public LateEvidenceTest {
 public:
  DisproofScopeTest() { set_addresses("192.0.2"); }

  void set_addresses(std::string_view subnet, std::size_t first_index = 0) {
    for (std::size_t index = first_index; index < addresses.size(); ++index) {
      addresses[index] = fmt::format("{}.{}:123", subnet, index);
      settings.servers[index].lookup = {{addresses[index]}};
    }
  }

  void move_servers(std::string_view subnet = "198.51.100", std::size_t first_index = 0) {
    set_addresses(subnet, first_index);
    host->reconfigure(settings, read_counter());
  }

  /// The server holds each reply for `residence`, and reports `overstatement` more.
  void set_residence(std::size_t index, Duration residence, Duration overstatement = 0us) {
    servers[index].draw_queue_delay = [residence] { return residence; };
    servers[index].modify_reading = [=](ReferenceReading& reading) {
      reading.receive -= overstatement / 2;
      reading.transmit += residence + overstatement / 2;
    };
  }

  void shorten_route(std::size_t index) {
    servers[index].forward_delay -= 50us;
    servers[index].reverse_delay -= 50us;
  }

  /// Disproves two declarations twice. The reload in between appends `name_suffix` to their names.
  void disprove_two_servers_twice(std::string_view name_suffix) {
    set_one_way_delay(150us);
    declare_delays(145us);
    record_audited_minute();
    shorten_route(0);
    shorten_route(1);
    run_for(20s);
    for (ServerSettings& server : std::span(settings.servers).first(2)) {
      server.name += name_suffix;
      server.min_delays = {95us, 95us};
    }
    host->reconfigure(settings, read_counter());
    run_for(20s);
    shorten_route(0);
    shorten_route(1);
    run_for(1min);
  }
};

TEST_F(DisproofScopeTest, NearerAddressesWithUnchangedDeclarationsKeepEarlierAnswers) {
  records_undeclared_bound = true;
  declare_delays(95us);
  record_audited_minute();
  move_servers();
  set_one_way_delay(50us);
  run_for(1min);
  ASSERT_TRUE(is_alarm_active(AlarmKind::kDeclarationDisproved));
  EXPECT_EQ(audit_minute(Grade::kProved), 1min);
}

TEST_F(DisproofScopeTest, QueueThatDrainsAtARenumberingContradictsEarlierAnswers) {
  record_false_declarations();
  move_servers();
  set_one_way_delay(100us);
  run_for(1min);
  EXPECT_EQ(audit_minute(Grade::kContradicted), 1min);
}

TEST_F(DisproofScopeTest, LaterShorterRouteToNewAddressesKeepsEarlierAnswers) {
  records_undeclared_bound = true;
  declare_delays(95us);
  record_audited_minute();
  move_servers();
  run_for(5s);
  set_one_way_delay(50us);
  run_for(1min);
  EXPECT_EQ(audit_minute(Grade::kProved), 1min);
}

TEST_F(DisproofScopeTest, QueueThatDrainsAfterRenumberingContradictsEarlierAnswers) {
  record_false_declarations();
  move_servers();
  run_for(5s);
  set_one_way_delay(100us);
  run_for(1min);
  EXPECT_EQ(audit_minute(Grade::kContradicted), 1min);
}

TEST_F(DisproofScopeTest, ShortRoundTripsBeforeRenumberingContradictEarlierAnswers) {
  set_residence(4, 1ms);
  set_residence(5, 1ms);
  record_false_declarations();
  shorten_route(4);
  shorten_route(5);
  run_for(2min);
  move_servers("198.51.100", 4);
  shorten_route(0);
  run_for(1min);
  EXPECT_EQ(audit_minute(Grade::kContradicted), 1min);
}

TEST_F(DisproofScopeTest, DisproofAfterAReturnToTheOldAddressesContradictsEarlierAnswers) {
  record_false_declarations();
  move_servers();
  set_one_way_delay(100us);
  run_for(1min);
  move_servers("192.0.2");
  run_for(1min);
  EXPECT_EQ(audit_minute(Grade::kContradicted), 1min);
}

TEST_F(DisproofScopeTest, TwoLiarsAfterAnOldDisproofKeepEarlierAnswers) {
  records_undeclared_bound = true;
  set_one_way_delay(150us);
  declare_delays(145us);
  record_audited_minute();
  shorten_route(0);
  run_for(210s);
  set_residence(4, 0us, 100us);
  set_residence(5, 0us, 100us);
  run_for(1min);
  EXPECT_EQ(audit_minute(Grade::kProved), 1min);
}

// The timestamps are those of the previous test, apart from a constant offset.
TEST_F(DisproofScopeTest, TwoDrainedQueuesAfterAnOldDisproofContradictEarlierAnswers) {
  record_false_declarations();
  shorten_route(0);
  run_for(210s);
  for (const std::size_t index : {4, 5}) {
    shorten_route(index);
    set_residence(index, 100us);
  }
  run_for(1min);
  EXPECT_EQ(audit_minute(Grade::kContradicted), 1min);
}

TEST_F(DisproofScopeTest, RepeatedDisproofsOfTwoServersKeepEarlierAnswers) {
  disprove_two_servers_twice("");
  EXPECT_EQ(audit_minute(Grade::kProved), 1min);
}

TEST_F(DisproofScopeTest, RepeatedDisproofsOfTwoRenamedServersKeepEarlierAnswers) {
  disprove_two_servers_twice("-renamed");
  EXPECT_EQ(audit_minute(Grade::kProved), 1min);
  EXPECT_EQ(get_duration(audit_history({}), Grade::kContradicted), 0s);
}

}  // namespace
}  // namespace curlew
