// A host and a mock hardware clock.

#include <gmock/gmock.h>

#include "ptp/ptp_fixture.h"

namespace curlew {
namespace {

using HardwareClockTest = PtpFixture;

TEST_F(HardwareClockTest, BoundIsTheBracketAndTheErrorOfTheClock) {
  PtpPeer& peer = use_only_peer(SourceKind::kPhc);
  synchronize_host();
  EXPECT_LT(read_clock().get_bound_ns(), 3'000U);
  EXPECT_FALSE(undeclared_bound);
  peer.server.state.master_offset = -40us;
  run_for(3s);
  EXPECT_EQ(get_source().root_distance, 40us + 100ns);
}

TEST_F(HardwareClockTest, IsSilentWithoutEachPieceOfEvidence) {
  PtpPeer& peer = use_only_peer(SourceKind::kPhc);
  start_host();
  const auto expect_silence = [&](const MockPtpState& state, const std::string& expected_reason) {
    peer.server.state = state;
    run_for(100ms);
    EXPECT_EQ(count_exchanges(peer, 5s), 0);
    EXPECT_EQ(get_source().verdict, ServerVerdict::kSilent);
    EXPECT_THAT(get_source().reason, testing::HasSubstr(expected_reason));
    peer.server.state = {};
    EXPECT_GE(count_exchanges(peer, 5s), 3);
  };
  expect_silence({.domain = 1}, "does not answer in domain 0");
  expect_silence({.clock_class = 7}, "clock class is 7");
  expect_silence({.is_utc_offset_valid = false}, "no valid UTC offset");
  expect_silence({.port = {8, 1, "mock0"}}, "UNCALIBRATED");
  expect_silence({.port = {PortProperties::kSlaveState, 0, "mock0"}}, "software timestamps");
  expect_silence({.sync_age = 6s}, "max_reference_age");
  expect_silence({.sync_age = -37s}, "max_reference_age");
}

TEST_F(HardwareClockTest, IsSilentWhileItDriftsFromItsMasterInTheStateSlave) {
  PtpPeer& peer = use_only_peer(SourceKind::kPhc);
  settings.servers[0].ptp.max_master_offset = kMaxError;
  synchronize_host();
  for (const int sign : {1, -1}) {
    // The clock has drifted further since ptp4l measured its offset.
    peer.server.state.master_offset = sign * 30us;
    peer.server.state.time_scale_error = sign * 40us;
    EXPECT_EQ(count_exchanges(peer, 5s), 0);
    EXPECT_EQ(get_source().verdict, ServerVerdict::kSilent);
    EXPECT_THAT(get_source().reason, testing::HasSubstr("30000 ns, and max_error is 1us"));
    peer.server.state = {};
    EXPECT_GE(count_exchanges(peer, 5s), 3);
  }
}

TEST_F(HardwareClockTest, DeviceWithAnErrorBoundNeedsNeitherPtp4lNorMaxError) {
  PtpPeer& peer = use_only_peer(SourceKind::kPhc);
  peer.server.state.is_tai = false;
  peer.loss_share = 1;
  settings.servers[0].ptp.uses_ptp4l = false;
  settings.servers[0].max_error.reset();
  start_host();
  EXPECT_EQ(count_exchanges(peer, 5s), 0);
  device_error_bound = 30us;
  run_for(1min);
  EXPECT_EQ(get_source().root_distance, 30us);
  EXPECT_GE(read_clock().get_bound_ns(), 30'000U);
  EXPECT_FALSE(undeclared_bound);
}

TEST_F(HardwareClockTest, ZeroErrorBoundIsNoEvidenceBesidePtp4l) {
  const PtpPeer& peer = use_only_peer(SourceKind::kPhc);
  settings.servers[0].max_error.reset();
  device_error_bound = 0us;
  start_host();
  EXPECT_EQ(count_exchanges(peer, 5s), 0);
  device_error_bound = 30us;
  EXPECT_GE(count_exchanges(peer, 5s), 3);
}

TEST_F(HardwareClockTest, DevicesWithoutPtp4lDenyNoLeapSecond) {
  for (const std::size_t index : {0, 1, 2, 3}) {
    add_peer(index, SourceKind::kPhc).server.state.is_tai = false;
    settings.servers[index].ptp.uses_ptp4l = false;
  }
  device_error_bound = 30us;
  const UnixTime midnight = std::chrono::sys_days{std::chrono::year{2027} / 7 / 1};
  reboot_machine(midnight - 3min - true_time);
  leap_second = {.leap_time = midnight, .direction = 1};
  synchronize_host();
  run_for(2min);
  EXPECT_EQ(read_clock().status, ClockStatus::kSynchronized);
  EXPECT_FALSE(was_alarm_raised(AlarmKind::kContradiction));
}

}  // namespace
}  // namespace curlew
