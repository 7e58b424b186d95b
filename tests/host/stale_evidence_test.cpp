// Old replies, conflicts and disproofs must not count as current ones.

#include <gmock/gmock.h>

#include "host/world/host_fixture.h"

namespace curlew {
namespace {

class StaleEvidenceTest : public HostFixture {
 protected:
  void set_reachable(bool is_reachable) {
    for (TestServer& server : servers) {
      server.is_reachable = is_reachable;
    }
  }

  void handle_probe(const Reading& reading) override {
    holdover_count += reading.status == ClockStatus::kHoldover ? 1 : 0;
  }

  int holdover_count = 0;
};

TEST_F(StaleEvidenceTest, LossDoesNotProlongTheFreshness) {
  synchronize_host();
  for (int gap_count = 0; gap_count < 6; ++gap_count) {
    set_reachable(false);
    run_for(5s);
    set_reachable(true);
    run_for(1200ms);
  }
  ASSERT_EQ(read_clock().status, ClockStatus::kSynchronized);
  set_reachable(false);
  run_for(4100ms);
  EXPECT_EQ(read_clock().status, ClockStatus::kHoldover);
}

TEST_F(StaleEvidenceTest, FreshnessFollowsAShortPollInterval) {
  settings.poll_interval = 100ms;
  synchronize_host();
  holdover_count = 0;
  run_for(1min);
  EXPECT_EQ(holdover_count, 0);
  set_reachable(false);
  run_for(410ms);
  EXPECT_EQ(read_clock().status, ClockStatus::kHoldover);
}

TEST_F(StaleEvidenceTest, ServerIsSilentAfterItsLastInvalidReply) {
  synchronize_host();
  servers[0].modify_reading = [](ReferenceReading& reading) {
    reading.leap = LeapIndicator::kUnsynchronized;
  };
  run_for(20s);
  EXPECT_EQ(get_status().servers[0].verdict, ServerVerdict::kInvalidReplies);
  servers[0].is_reachable = false;
  run_for(16s);
  EXPECT_EQ(get_status().servers[0].verdict, ServerVerdict::kSilent);
}

TEST_F(StaleEvidenceTest, DenialDoesNotKeepATimingLoopFresh) {
  synchronize_host();
  for (TestServer& server : std::span(servers).subspan(1)) {
    server.modify_reading = [](ReferenceReading& reading) {
      reading.stratum = 12;
      reading.reference_id = make_reference_id("CRLW");
    };
  }
  run_for(10s);
  ASSERT_EQ(read_clock().status, ClockStatus::kSynchronized);
  servers[0].modify_reading = [](ReferenceReading& reading) {
    reading.stratum = 0;
    reading.reference_id = make_reference_id("DENY");
  };
  run_for(15s);
  EXPECT_EQ(read_clock().status, ClockStatus::kHoldover);
}

TEST_F(StaleEvidenceTest, OldConflictsDoNotAddToThatOfOneLiar) {
  set_one_way_delay(400us);
  for (ServerSettings& server : settings.servers) {
    server.min_delays = {380us, 380us};
  }
  synchronize_host();
  for (TestServer& server : std::span(servers).subspan(4)) {
    server.forward_delay = 100us;
    server.reverse_delay = 700us;
  }
  run_for(4min);
  set_server_errors(1, -250us);
  run_for(5s);
  EXPECT_EQ(get_status().contradiction_count, 0U);
  EXPECT_EQ(get_status().servers[1].declaration_state, DeclarationState::kTrusted);
}

TEST_F(StaleEvidenceTest, OldDisproofsDoNotAddToThatOfOneLiar) {
  settings.route_floors = kCarriedRouteFloors;
  settings.servers[0].min_delays = {100us, 100us};
  settings.servers[4].min_delays = settings.servers[5].min_delays = {600us, 600us};
  synchronize_host();
  for (TestServer& server : std::span(servers).subspan(1)) {
    server.forward_delay += 3ms;
  }
  run_for(2min);
  servers[0].modify_reading = [](ReferenceReading& reading) { reading.transmit += 30us; };
  run_for(1min);
  EXPECT_EQ(get_status().servers[0].declaration_state, DeclarationState::kSuspect);
  EXPECT_EQ(unanswered_probe_count, 0);
}

}  // namespace
}  // namespace curlew
