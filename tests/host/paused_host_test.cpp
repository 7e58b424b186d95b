#include "host/world/host_fixture.h"

namespace curlew {
namespace {

/// The parameter is the duration of the pause.
class PausedHostTest : public HostFixture, public testing::WithParamInterface<Duration> {};

INSTANTIATE_TEST_SUITE_P(Durations, PausedHostTest, testing::Values(5s, 25s, 100s));

// The first reply after the pause completes an exchange from before it.
TEST_P(PausedHostTest, InterleavedServersStayAccepted) {
  set_one_way_delay(5us);
  for (ServerSettings& server : settings.servers) {
    server.association.use_interleaved_mode = true;
  }
  start_host();
  run_for(15s);
  is_paused = true;
  run_for(GetParam());
  is_paused = false;
  run_for(5s);
  EXPECT_FALSE(was_alarm_raised(AlarmKind::kContradiction));
  for (const ServerStatus& server : get_status().servers) {
    EXPECT_EQ(server.verdict, ServerVerdict::kAccepted);
  }
}

}  // namespace
}  // namespace curlew
