#include "host/server_error_limit.h"

#include <gmock/gmock.h>

#include "host/server_set.h"
#include "support/known_failure.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;
using testing::Each;
using testing::ElementsAre;

/// One reply a second from a server with a `max_error` of 5 us.
class ServerErrorLimitTest : public testing::Test {
 protected:
  Duration limit_error(Duration distance) {
    reply.root_distance = distance;
    reply.server_receive += 1s;
    return limit.limit_error(reply, 5us, now += 1s);
  }

  std::vector<Duration> limit_errors(std::vector<Duration> distances) {
    for (Duration& distance : distances) {
      distance = limit_error(distance);
    }
    return distances;
  }

  /// Returns the errors from one update of an NTPsec server to the next.
  std::vector<Duration> run_update_interval(std::size_t second_count) {
    std::vector<Duration> errors;
    for (Duration distance = 1ms; errors.size() < second_count; distance += 15us) {
      errors.push_back(limit_error(distance));
    }
    return errors;
  }

  /// Returns the last error of `count` replies.
  Duration repeat_distance(Duration distance, std::size_t count) {
    return limit_errors(std::vector(count, distance)).back();
  }

  void restart_limit() {
    limit = ServerErrorLimit(limit.get_healthy_distance(), limit.get_evidence());
  }

  ServerErrorLimit limit;
  Measurement reply{.reference_id = make_reference_id("GPS"), .stratum = 1};
  CounterTime now;
};

TEST_F(ServerErrorLimitTest, OnlyACoarseRootDistanceHasAMinimum) {
  reply.root_distance = 1us;
  EXPECT_EQ(ServerErrorLimit().limit_error(reply, std::nullopt, {}), 15'259ns);
  EXPECT_EQ(ServerErrorLimit().limit_error(reply, 5us, {}), 5us);
  reply.has_fine_root_distance = true;
  EXPECT_EQ(ServerErrorLimit().limit_error(reply, std::nullopt, {}), 1us);
  EXPECT_EQ(ServerErrorLimit().limit_error(reply, 5us, {}), 1us);
}

TEST_F(ServerErrorLimitTest, GrowthAboveTheHealthyDistanceCounts) {
  EXPECT_THAT(limit_errors({1200us, 1215us, 1000us, 1015us, 9000us}),
              ElementsAre(1200us, 1215us, 5us, 20us, 8005us));
  limit = ServerErrorLimit(1ms);
  EXPECT_EQ(limit_error(1200us), 205us);
}

TEST_F(ServerErrorLimitTest, ServerThatIsFirstSeenInHoldoverIsNotHealthy) {
  const std::vector<Duration> distances = {5000us, 5015us, 5030us, 5045us, 5060us, 3000us};
  EXPECT_EQ(limit_errors(distances), distances);
}

TEST_F(ServerErrorLimitTest, ConstantDistanceIsReplacedUntilItGrows) {
  EXPECT_THAT(limit_errors({9ms, 9ms, 9ms, 9ms, 10ms}), ElementsAre(9ms, 9ms, 9ms, 5us, 10ms));
}

TEST_F(ServerErrorLimitTest, PauseOfTheHostDoesNotShowAConstantDistance) {
  EXPECT_EQ(limit_error(9ms), 9ms);
  now += 10s;
  EXPECT_THAT(limit_errors({9ms, 9ms, 9ms}), ElementsAre(9ms, 9ms, 5us));
}

TEST_F(ServerErrorLimitTest, OldReferenceTimestampShowsAHoldoverWithConstantDistance) {
  reply.reference_age_s = 3'600;
  EXPECT_THAT(limit_errors({400us, 400us, 400us, 400us, 400us}), Each(400us));
  reply.reference_age_s = 128;
  EXPECT_EQ(limit_error(400us), 5us);
  reply.reference_age_s = 138;
  EXPECT_EQ(limit_error(400us), 155us);

  limit = ServerErrorLimit(400us);
  EXPECT_EQ(limit_error(400us), 155us);
  EXPECT_EQ(limit_error(600us), 205us);
}

TEST_F(ServerErrorLimitTest, ChangeOfResolutionIsNoUpdate) {
  EXPECT_EQ(limit_error(412us), 412us);
  reply.has_fine_root_distance = true;
  EXPECT_THAT(limit_errors({401us, 402us, 403us}), ElementsAre(401us, 402us, 403us));
}

TEST_F(ServerErrorLimitTest, OvertakenReplyIsNoUpdate) {
  reply.has_fine_root_distance = true;
  EXPECT_THAT(limit_errors({401us, 403us}), ElementsAre(401us, 403us));
  reply.server_receive -= 1100ms;
  EXPECT_THAT(limit_errors({402us, 404us}), ElementsAre(402us, 404us));
}

TEST_F(ServerErrorLimitTest, SeveralOvertakenRepliesAreNoUpdate) {
  reply.has_fine_root_distance = true;
  EXPECT_THAT(limit_errors({401us, 405us}), ElementsAre(401us, 405us));
  reply.server_receive -= 3100ms;
  EXPECT_THAT(limit_errors({402us, 403us, 404us, 406us}), ElementsAre(402us, 403us, 404us, 406us));
}

TEST_F(ServerErrorLimitTest, UpdateCountsAfterABackwardStepOfTheServer) {
  EXPECT_EQ(limit_error(1200us), 1200us);
  reply.server_receive -= 1h;
  reply.counter_send = reply.counter_receive = 1;
  EXPECT_EQ(limit_error(1000us), 5us);
}

TEST_F(ServerErrorLimitTest, OrphanWithAReferenceAtAnUnknownTimeHasNoUsefulError) {
  limit = ServerErrorLimit(1ms);
  reply.server_receive = UnixTime{1'800'000'000s};
  reply.reference_id = 0x7f7f'0101;
  reply.stratum = 10;
  EXPECT_GT(limit_error(0us), 15s);
}

TEST_F(ServerErrorLimitTest, ChildOfAnOrphanHasNoUsefulErrorAfterAReferenceAtAnUnknownTime) {
  limit = ServerErrorLimit(1ms);
  reply.server_receive = UnixTime{1'800'000'000s};
  reply.stratum = 2;
  EXPECT_GT(limit_error(0us), 15s);
  EXPECT_EQ(limit_error(1ms), 5us);
}

TEST_F(ServerErrorLimitTest, ConstantDistanceWithoutAReferenceTimestampIsNotHealthy) {
  reply.has_reference_timestamp = false;
  EXPECT_THAT(limit_errors({400us, 400us, 400us, 400us, 400us}), Each(400us));
}

TEST_F(ServerErrorLimitTest, ReferenceTimestampIsOverdueAfterTwiceItsUsualAge) {
  for (const int interval_s : {1, 16}) {
    limit = ServerErrorLimit();
    for (int second = 0; second <= 64; ++second) {
      reply.reference_age_s = second % interval_s;
      EXPECT_EQ(limit_error(400us), second < 3 ? 400us : 5us);
    }
    const int max_age_s = 2 * std::max(interval_s, 2);
    for (reply.reference_age_s = 1; reply.reference_age_s < 50; ++reply.reference_age_s) {
      const Duration growth = std::max(reply.reference_age_s - max_age_s, 0) * 15us;
      EXPECT_EQ(limit_error(400us), std::min<Duration>(5us + growth, 400us));
    }
  }
}

TEST_F(ServerErrorLimitTest, AnotherSourceShowsAHoldoverWithConstantDistance) {
  for (const bool is_stratum_changed : {false, true}) {
    limit = ServerErrorLimit();
    EXPECT_EQ(limit_errors({400us, 400us, 400us, 400us}).back(), 5us);
    if (is_stratum_changed) {
      ++reply.stratum;
    } else {
      reply.reference_id = make_reference_id("HOLD");
    }
    EXPECT_THAT(limit_errors({400us, 400us, 400us, 400us}), Each(400us));
  }
}

TEST_F(ServerErrorLimitTest, HoldoverWithConstantDistanceAndAdvancingReferenceTimestamp) {
  // The server has lost its reference, and drifts at 1 ppm.
  const std::vector<Duration> errors = limit_errors(std::vector<Duration>(100, 400us));
  EXPECT_KNOWN_FAILURE(errors.back() >= 100us, "journal/bug-hidden-server-holdover.md");
}

TEST_F(ServerErrorLimitTest, GrowthBetweenRegularUpdatesIsFreeAndAMissedUpdateIsNot) {
  run_update_interval(16);
  run_update_interval(16);
  EXPECT_THAT(run_update_interval(16), Each(5us));
  // A holdover does not become the regular interval, even if it repeats.
  for (int repetition = 0; repetition < 3; ++repetition) {
    EXPECT_EQ(run_update_interval(57).back(), 5us + 40 * 15us);
  }
}

TEST_F(ServerErrorLimitTest, GrowthThatUpdatesDoNotRemoveIsNeverFree) {
  limit_errors({30us, 20us, 30us, 20us, 30us, 20us});
  for (int update_count = 0; update_count < 10; ++update_count) {
    EXPECT_THAT(limit_errors({530us, 520us}), Each(testing::Gt(450us)));
  }
}

TEST_F(ServerErrorLimitTest, OrphanIsInHoldoverAndLeavesTheHealthyDistance) {
  for (const std::uint32_t reference_id : {0x7f00'0001U, make_reference_id("GPS")}) {
    limit = ServerErrorLimit();
    EXPECT_THAT(limit_errors({1015us, 1000us, 1300us}), ElementsAre(1015us, 5us, 305us));
    const Measurement healthy_reply = reply;
    reply.stratum = 5;
    reply.reference_id = reference_id;
    EXPECT_THAT(limit_errors({0us, 0us}), ElementsAre(320us, 335us));
    reply.stratum = healthy_reply.stratum;
    reply.reference_id = healthy_reply.reference_id;
    EXPECT_EQ(limit_error(1000us), 5us);
  }
}

/// The parameter is the first root distance of a server that then advertises 400 us.
class ConstantDistanceTest : public ServerErrorLimitTest, public testing::WithParamInterface<int> {
 protected:
  ConstantDistanceTest() {
    limit_error(GetParam() * 1us);
    EXPECT_EQ(repeat_distance(400us, 20), 5us);
  }
};

INSTANTIATE_TEST_SUITE_P(FirstDistanceUs, ConstantDistanceTest, testing::Values(400, 450));

TEST_P(ConstantDistanceTest, HealthyServerKeepsItsMaxErrorAcrossARestart) {
  reply.server_receive += 1h;
  restart_limit();
  EXPECT_EQ(repeat_distance(400us, 4), 5us);
  restart_limit();
  reply.has_fine_root_distance = true;
  EXPECT_EQ(repeat_distance(390us, 4), 5us);
}

TEST_P(ConstantDistanceTest, MissingReferenceTimestampShowsAHoldover) {
  reply.has_reference_timestamp = false;
  EXPECT_EQ(limit_error(400us), 400us);
  reply.has_reference_timestamp = true;
  EXPECT_EQ(limit_error(400us), 5us);
}

TEST_P(ConstantDistanceTest, StoppedReferenceTimestampShowsAHoldoverAcrossRestarts) {
  for (reply.reference_age_s = 1; reply.reference_age_s <= 25; ++reply.reference_age_s) {
    const Duration error = limit_error(400us);
    if (reply.reference_age_s % 5 == 0) {
      EXPECT_EQ(error, 5us + (reply.reference_age_s - 4) * 15us);
      restart_limit();
    }
  }
  reply.reference_age_s = 0;
  EXPECT_EQ(repeat_distance(400us, 4), 5us);
}

TEST_P(ConstantDistanceTest, JitterDoesNotHideAStoppedReferenceTimestamp) {
  for (reply.reference_age_s = 1; reply.reference_age_s <= 25; ++reply.reference_age_s) {
    EXPECT_GE(limit_error(400us + reply.reference_age_s % 2 * 1us),
              (reply.reference_age_s - 5) * 15us);
  }
}

TEST_P(ConstantDistanceTest, SourceThatChangesDuringARestartShowsAHoldover) {
  const ServerErrorLimit healthy_limit = limit;
  for (const std::uint8_t stratum : {std::uint8_t{1}, std::uint8_t{2}}) {
    limit = healthy_limit;
    restart_limit();
    reply.stratum = stratum;
    reply.reference_id = stratum == 1 ? make_reference_id("OCXO") : make_reference_id("GPS");
    EXPECT_EQ(repeat_distance(400us, 10), 400us);
    EXPECT_EQ(limit_error(390us), 5us);
  }
}

TEST_P(ConstantDistanceTest, DistanceThatGrowsDuringARestartShowsAHoldover) {
  restart_limit();
  EXPECT_GE(repeat_distance(415us, 10), 20us);
}

TEST_P(ConstantDistanceTest, GrowthCountsInEveryHoldover) {
  const ServerErrorLimit healthy_limit = limit;
  for (const bool is_reference_stopped : {false, true}) {
    for (const Duration step : {4us, 15us}) {
      limit = healthy_limit;
      for (int holdover_index = 0; holdover_index < 6; ++holdover_index) {
        for (int age_s = 1; age_s <= 80; ++age_s) {
          reply.reference_age_s = is_reference_stopped ? age_s : 0;
          ASSERT_GE(limit_error(400us + age_s * step), 5us + age_s * step) << holdover_index;
        }
        reply.reference_age_s = 0;
        EXPECT_EQ(repeat_distance(400us, 10), 5us);
      }
    }
  }
}

TEST_P(ConstantDistanceTest, GrowthCountsAfterAHoldoverThatEndsInTwoSteps) {
  limit_errors({600us, 800us, 600us});
  EXPECT_EQ(repeat_distance(400us, 10), 5us);
  EXPECT_THAT(limit_errors({450us, 500us}), ElementsAre(55us, 105us));
}

TEST_P(ConstantDistanceTest, RestartKeepsTheLowestDistance) {
  limit_error(900us);
  restart_limit();
  EXPECT_EQ(limit_errors({900us, 800us}).back(), 405us);
}

TEST_P(ConstantDistanceTest, HealthyRepliesAreNoNewEvidence) {
  EXPECT_TRUE(limit.take_evidence_change());
  repeat_distance(400us, 100);
  EXPECT_FALSE(limit.take_evidence_change());
}

TEST_F(ServerErrorLimitTest, GrowingDistanceAccountsForIrregularUpdates) {
  // chronyd adds about 1 us for each second, and skips the updates that its filters reject.
  reply.has_fine_root_distance = true;
  limit_error(210us);
  for (const int interval_s : {2, 2, 2, 64, 1, 1, 30, 2, 100}) {
    for (reply.reference_age_s = 0; reply.reference_age_s < interval_s; ++reply.reference_age_s) {
      const Duration growth = reply.reference_age_s * 1us;
      EXPECT_LE(limit_error(200us + growth), 5us + growth);
    }
  }
}

TEST_F(ServerErrorLimitTest, InitialBurstOfUpdatesDoesNotMakeRegularUpdatesOverdue) {
  for (const bool has_fine_distance : {false, true}) {
    limit = ServerErrorLimit(400us);
    reply.has_fine_root_distance = has_fine_distance;
    const Duration resolution = has_fine_distance ? 1us : kRootDistanceResolution;
    Duration last_error{};
    // chronyd with `iburst` and a poll interval of 32 s.
    for (const int interval_s : {2, 2, 2, 32, 32}) {
      for (reply.reference_age_s = 0; reply.reference_age_s < interval_s; ++reply.reference_age_s) {
        if (has_fine_distance && reply.reference_age_s == 10) {
          restart_limit();
        }
        last_error = limit_error(400us + reply.reference_age_s * 1us / resolution * resolution);
      }
    }
    EXPECT_KNOWN_FAILURE(last_error <= 50us, "journal/bug-chronyd-restart-loses-max-error.md");
  }
}

/// One name with two addresses. Their headers cannot show whether they are one machine.
class FailoverErrorLimitTest : public ServerErrorLimitTest {
 protected:
  FailoverErrorLimitTest() {
    select_address(0);
    EXPECT_EQ(repeat_distance(400us, 20), 5us);
    select_address(1);
  }

  void select_address(std::size_t index) {
    identity.address = identity.lookup.addresses[index];
    servers.get_server(0).error_limit = limit;
    servers.set_identities({&identity, 1});
    limit = servers.get_server(0).error_limit;
  }

  ServerIdentity identity{.name = "time", .lookup = {{"192.0.2.1:123", "192.0.2.2:123"}}};
  ServerSet servers{HostSettings{.servers = {{.name = "time", .max_error = 5us}}}, {}};
};

TEST_F(FailoverErrorLimitTest, UnchangedPrimaryRegainsItsMaxError) {
  reply.reference_id = make_reference_id("PPS");
  repeat_distance(450us, 20);
  select_address(0);
  reply.reference_id = make_reference_id("GPS");
  EXPECT_EQ(repeat_distance(400us, 4), 5us);
}

TEST_F(FailoverErrorLimitTest, ChangedPrimaryShowsAHoldover) {
  repeat_distance(450us, 20);
  select_address(0);
  EXPECT_EQ(repeat_distance(450us, 20), 450us);
}

TEST_F(FailoverErrorLimitTest, ChangedPrimaryShowsAHoldoverInTheOtherResolution) {
  reply.has_fine_root_distance = true;
  repeat_distance(450us, 20);
  select_address(0);
  EXPECT_EQ(repeat_distance(450us, 20), 450us);
}

TEST_F(FailoverErrorLimitTest, HealthyStandbyWithAnotherDistanceGetsItsMaxError) {
  EXPECT_KNOWN_FAILURE(repeat_distance(450us, 20) == 5us,
                       "journal/bug-failover-inherits-baseline.md");
  for (int update_count = 0; update_count < 8; ++update_count) {
    run_update_interval(8);
  }
  EXPECT_KNOWN_FAILURE(limit_error(1ms) == 5us, "journal/bug-failover-inherits-baseline.md");
}

TEST_F(ServerErrorLimitTest, EvidenceWithoutABaselineStillShowsAHoldover) {
  const auto restore_limit = [this](Duration distance, std::uint8_t stratum, Duration excess) {
    limit = ServerErrorLimit(std::nullopt, {ReferencedReply{{}, distance, stratum, excess}});
  };
  reply.reference_age_s = 60;
  restore_limit(400us, 1, 0us);
  EXPECT_EQ(repeat_distance(400us, 4), 5us);
  restore_limit(300us, 1, 0us);
  EXPECT_EQ(repeat_distance(400us, 4), 400us);
  restore_limit(400us, 2, 0us);
  EXPECT_EQ(repeat_distance(400us, 4), 400us);
  restore_limit(400us, 1, 100us);
  for (; reply.reference_age_s < 70; ++reply.reference_age_s) {
    EXPECT_EQ(limit_error(400us), 400us);
  }
  reply.reference_age_s = 0;
  EXPECT_EQ(limit_error(400us), 5us);
}

}  // namespace
}  // namespace curlew
