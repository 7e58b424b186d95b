#include <gmock/gmock.h>

#include "apps/curlewctl/advice/bound_diagnosis.h"
#include "host/server_error_limit.h"
#include "host/world/host_fixture.h"

namespace curlew {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

/// Returns the errors for one reply a second, with a `max_error` of 5 us.
std::vector<Duration> limit_errors(std::vector<Duration> distances,
                                   ServerErrorLimit limit = ServerErrorLimit()) {
  CounterTime now;
  for (Duration& distance : distances) {
    distance = limit.limit_error(distance, false, 5us, now += 1s);
  }
  return distances;
}

TEST(ServerErrorLimitTest, OnlyACoarseRootDistanceHasAMinimum) {
  EXPECT_EQ(ServerErrorLimit().limit_error(1us, false, std::nullopt, {}), 15'259ns);
  EXPECT_EQ(ServerErrorLimit().limit_error(1us, true, std::nullopt, {}), 1us);
  EXPECT_EQ(ServerErrorLimit().limit_error(1us, true, 5us, {}), 1us);
  EXPECT_THAT(limit_errors({0us}), ElementsAre(5us));
}

TEST(ServerErrorLimitTest, GrowthAboveTheHealthyDistanceCounts) {
  EXPECT_THAT(limit_errors({1200us, 1215us, 1000us, 1015us, 9000us}),
              ElementsAre(1200us, 1215us, 5us, 20us, 8005us));
  EXPECT_THAT(limit_errors({1200us}, ServerErrorLimit(1ms)), ElementsAre(205us));
}

TEST(ServerErrorLimitTest, ServerThatIsFirstSeenInHoldoverIsNotHealthy) {
  const std::vector<Duration> distances = {5000us, 5015us, 5030us, 5045us, 5060us, 3000us};
  EXPECT_EQ(limit_errors(distances), distances);
}

TEST(ServerErrorLimitTest, ConstantDistanceIsReplacedUntilItGrows) {
  EXPECT_THAT(limit_errors({9ms, 9ms, 9ms, 9ms, 10ms}), ElementsAre(9ms, 9ms, 9ms, 5us, 10ms));
}

using DeclarationTest = HostFixture;

TEST_F(DeclarationTest, StatusNamesMaxErrorWhenTheRootDistancePreventsAnAnswer) {
  servers.assign(6, TestServer{[](ReferenceReading& reading) { reading.root_dispersion = 1ms; }});
  start_host();
  EXPECT_EQ(run_until_answer(10s), 10s);
  EXPECT_EQ(get_status().limit, ServiceLimit::kRootDistance);
  EXPECT_THAT(diagnose_bound(describe_paths(get_status()), 2).value().remedy,
              HasSubstr("max_error"));

  for (ServerSettings& server : settings.servers) {
    server.max_error = 5us;
  }
  host->reconfigure(settings, read_counter());
  EXPECT_LT(run_until_answer(), 4s);
}

TEST_F(DeclarationTest, ReloadKeepsTheVerdictsUntilTheNextReplies) {
  start_host();
  run_for(1min);
  servers[1].is_reachable = false;
  host->reconfigure(settings, read_counter());
  EXPECT_EQ(get_status().servers[0].verdict, ServerVerdict::kAccepted);
  run_for(1min);
  EXPECT_EQ(get_status().servers[1].verdict, ServerVerdict::kSilent);
}

TEST_F(DeclarationTest, DisprovedDeclarationRaisesAnAlarmUntilItIsCorrected) {
  settings.servers[3].min_delays = {150us, 150us};
  start_host();
  run_for(2s);
  ASSERT_TRUE(is_alarm_active(AlarmKind::kDeclarationDisproved));
  EXPECT_THAT(alarms.at(0).message, testing::EndsWith("for b2"));

  settings.servers[3].min_delays = {90us, 90us};
  host->reconfigure(settings, read_counter());
  run_for(2s);
  EXPECT_FALSE(is_alarm_active(AlarmKind::kDeclarationDisproved));
}

TEST_F(DeclarationTest, FewerToleratedLiarsNeedFewerServers) {
  settings.tolerated_liars = 1;
  stop_servers(4);
  synchronize_host();
  EXPECT_EQ(get_status().tolerated_liar_count, 1U);
}

}  // namespace
}  // namespace curlew
