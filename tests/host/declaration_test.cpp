#include <gmock/gmock.h>

#include "apps/curlewctl/advice/bound_diagnosis.h"
#include "host/world/host_fixture.h"

namespace curlew {
namespace {

using testing::HasSubstr;

using DeclarationTest = HostFixture;

TEST_F(DeclarationTest, StatusNamesMaxErrorWhenTheRootDistancePreventsAnAnswer) {
  servers.assign(6, TestServer{[](ReferenceReading& reading) { reading.root_dispersion = 1ms; }});
  start_host();
  EXPECT_EQ(run_until_answer(10s), 10s);
  EXPECT_EQ(get_status().limit, ServiceLimit::kRootDistance);
  EXPECT_THAT(diagnose_bound(describe_paths(get_status()), 2).value().remedy,
              HasSubstr("max_error"));

  for (std::size_t index = 0; index < servers.size(); ++index) {
    declare_max_error(index, 5us);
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
