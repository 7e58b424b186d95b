#include "audit/relay_evidence.h"

#include <gtest/gtest.h>

#include <random>

#include "audit/fleet_evidence.h"
#include "audit/late_evidence_fixture.h"
#include "estimator/bound/fault_model.h"
#include "ntp/relay_identity.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

UnixTime to_minute_time(int minute) { return UnixTime{1'800'000'000s + 1min * minute}; }
Period make_minutes(int begin, int end) { return {to_minute_time(begin), to_minute_time(end)}; }

/// A host with f = 2 and six servers, whose first ones are relays with their indexes as tags.
class RelayEvidenceTest : public testing::Test {
 protected:
  void poll_relays(std::uint32_t relay_count) {
    block = {.declarations = HostDeclarations{.tolerated_liar_count = 2}};
    for (std::uint32_t index = 0; index < 6; ++index) {
      block.servers.push_back({.name = std::to_string(index),
                               .address = "192.0.2." + std::to_string(index),
                               .stratum = index < relay_count ? kRelayStratum : std::uint8_t{1},
                               .reference_id = encode_relay_identity({.tag = index})});
    }
  }

  void record_minutes(int begin, int end) {
    for (int minute = begin; minute < end; ++minute) {
      tracker.add_block(block, make_minutes(minute, minute + 1));
    }
  }

  void contradict_relay(std::uint32_t tag, const Period& period,
                        FailureCause cause = FailureCause::kFaultModel) {
    HostEvidence relay{.relay_tags = {tag}};
    relay.contradicted_periods[cause].add_period(period);
    evidence.add_relay(relay);
  }

  bool is_doubted(int minute, FailureCause cause = FailureCause::kFaultyRelay) const {
    return evidence.find_doubted_periods(tracker.get_uses())[cause].contains(
        to_minute_time(minute));
  }

  HistoryBlock block;
  RelayTracker tracker;
  RelayEvidence evidence;
};

TEST_F(RelayEvidenceTest, HostIsInDoubtExactlyWhileMoreThanTwoRelaysCountAsLiars) {
  std::mt19937 random(1);
  poll_relays(6);
  record_minutes(0, 100);
  EXPECT_EQ(tracker.get_uses().size(), 6U);
  int doubted_count = 0;
  for (int trial = 0; trial < 100; ++trial) {
    evidence = {};
    std::vector<Period> faults;
    for (std::uint32_t tag = 0; tag < 6; ++tag) {
      const auto begin = static_cast<int>(random() % 60);
      contradict_relay(tag, faults.emplace_back(
                                make_minutes(begin, begin + 1 + static_cast<int>(random() % 30))));
    }
    for (int minute = 0; minute < 100; ++minute) {
      const UnixTime time = to_minute_time(minute);
      const bool is_expected = std::ranges::count_if(faults, [time](const Period& fault) {
                                 return fault.begin <= time && time < fault.end + kLiarWindow;
                               }) > 2;
      ASSERT_EQ(is_doubted(minute), is_expected) << trial << " " << minute;
      doubted_count += is_expected ? 1 : 0;
    }
  }
  EXPECT_GT(doubted_count, 500);
}

TEST_F(RelayEvidenceTest, FaultBeforeTheHostPolledTheRelaysDoesNotCount) {
  poll_relays(6);
  record_minutes(20, 40);
  for (std::uint32_t tag = 0; tag < 6; ++tag) {
    contradict_relay(tag, make_minutes(0, 19));
  }
  EXPECT_TRUE(evidence.find_doubted_periods(tracker.get_uses()).empty());
}

TEST_F(RelayEvidenceTest, RelaysOfOneGroupAreOneVote) {
  poll_relays(6);
  block.servers[0].group = block.servers[1].group = "rack";
  record_minutes(0, 20);
  for (std::uint32_t tag = 0; tag < 4; ++tag) {
    EXPECT_FALSE(is_doubted(5));
    contradict_relay(tag, make_minutes(0, 10));
  }
  EXPECT_TRUE(is_doubted(5));
}

TEST_F(RelayEvidenceTest, FaultyRelaysCountTogetherWithTheHostsOwnLiars) {
  poll_relays(2);
  record_minutes(0, 10);
  block.statuses = {{.verdicts = std::vector(6, ServerVerdict::kAccepted)}};
  block.statuses[0].verdicts[5] = ServerVerdict::kFalseticker;
  record_minutes(10, 20);
  contradict_relay(0, make_minutes(0, 20));
  contradict_relay(1, make_minutes(0, 20));
  EXPECT_FALSE(is_doubted(5));
  EXPECT_TRUE(is_doubted(15));
  evidence.add_relay(
      {.steps = {{.doubted_period = make_minutes(4, 6), .servers = {{"192.0.2.4"}}}}});
  EXPECT_TRUE(is_doubted(5));
}

TEST_F(RelayEvidenceTest, FaultyRelaysCountTogetherWithTheHostsFalseDeclarations) {
  poll_relays(2);
  block.servers[5].declarations.min_delays = {100us, 100us};
  record_minutes(0, 20);
  contradict_relay(0, make_minutes(0, 20));
  contradict_relay(1, make_minutes(0, 20));
  for (const Duration round_trip : {200us, 300us}) {
    const std::vector<HostEvidence> hosts{
        {.disproofs = {{.addresses = {"192.0.2.5"}, .declared_round_trip = round_trip}}}};
    PeriodsByCause doubted = evidence.find_doubted_periods(
        FleetEvidence(hosts).mark_false_declarations(tracker.get_uses()));
    EXPECT_EQ(doubted[FailureCause::kFalseDeclarations].contains(to_minute_time(5)),
              round_trip == 200us);
    EXPECT_TRUE(doubted[FailureCause::kFaultyRelay].is_empty());
  }
}

TEST_F(RelayEvidenceTest, FalseDeclarationsOfRelaysLeaveTheBoundWithoutDeclarations) {
  poll_relays(6);
  record_minutes(0, 40);
  for (std::uint32_t tag = 0; tag < 3; ++tag) {
    contradict_relay(tag, make_minutes(0, 30), FailureCause::kFalseDeclarations);
    contradict_relay(tag, make_minutes(10, 12));
  }
  for (const int minute : {5, 11, 25}) {
    EXPECT_EQ(is_doubted(minute), minute == 11);
    EXPECT_EQ(is_doubted(minute, FailureCause::kFalseDeclarations), minute != 11);
  }
}

using RelayedHistoryTest = LateEvidenceTest;

TEST_F(RelayedHistoryTest, TimeFromDeclaredRelaysNeedsDeclarations) {
  records_undeclared_bound = true;
  for (const bool is_declared : {false, true}) {
    for (TestServer& server : servers) {
      server.modify_reading = [is_declared](ReferenceReading& reading) {
        reading.stratum = kRelayStratum;
        reading.reference_id = encode_relay_identity({.rests_on_declaration = is_declared});
      };
    }
    record_audited_minute();
    const GradeDurations durations =
        audit_history({true_time - 2min, true_time - 1min, 200us}).host.durations;
    EXPECT_EQ(Duration{durations.get_duration(Grade::kProved)}, 1min);
    EXPECT_EQ(Duration{durations.get_proved_without_declarations()}, is_declared ? 0min : 1min);
  }
}

}  // namespace
}  // namespace curlew
