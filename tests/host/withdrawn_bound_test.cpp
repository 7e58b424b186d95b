// A reload or a restart must not continue a bound that the host or its operator knows to be wrong.

#include <fmt/core.h>

#include "host/world/host_fixture.h"

namespace curlew {
namespace {

/// The parameter selects a restart instead of a reload.
class CorrectedSettingsTest : public HostFixture, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    set_one_way_delay(500us);
    for (ServerSettings& server : settings.servers) {
      server.address = server.name + ".invalid:123";
    }
  }

  void start_host() override {
    HostFixture::start_host();
    report_addresses();
  }

  void report_addresses() {
    for (std::size_t index = 0; index < std::min(settings.servers.size(), machines.size());
         ++index) {
      host->set_server_lookup(index, {{fmt::format("192.0.2.{}:123", machines[index])}},
                              read_counter());
    }
  }

  /// Puts the first servers near the host, and inside the intervals of the others.
  void add_liars(std::size_t liar_count) {
    set_server_errors(liar_count, 400us);
    for (TestServer& server : std::span(servers).first(liar_count)) {
      server.forward_delay = server.reverse_delay = 20us;
    }
  }

  void declare_delays(MinDelays delays) {
    for (ServerSettings& server : settings.servers) {
      server.min_delays = delays;
    }
  }

  void serve_wrong_time() {
    expected_error.reset();
    synchronize_host();
    ASSERT_GT(read_clock().earliest_ns, get_utc().time_since_epoch().count());
  }

  void apply_settings() {
    if (GetParam()) {
      kill_host();
      start_host();
    } else {
      host->reconfigure(settings, read_counter());
      report_addresses();
    }
  }

  void expect_correction_without_gap() {
    apply_settings();
    run_for(100ms);
    expected_error = 0s;
    run_for(30s);
    EXPECT_EQ(unanswered_probe_count, 0);
    EXPECT_NEAR(read_clock().rate_ppb, kTrueRatePpb, 500);
  }

  std::vector<int> machines = {0, 1, 2, 3, 4, 5};
};

INSTANTIATE_TEST_SUITE_P(ReloadAndRestart, CorrectedSettingsTest, testing::Bool());

TEST_P(CorrectedSettingsTest, MoreServersOutvoteTwoLiars) {
  add_liars(2);
  const HostSettings full_settings = settings;
  settings.servers.resize(3);
  serve_wrong_time();
  settings = full_settings;
  expect_correction_without_gap();
  EXPECT_LT(abs(UnixTime{Duration{read_clock().time_ns}} - get_utc()), 50us);
}

TEST_P(CorrectedSettingsTest, ThreeLiarsAreReplacedUnderTheSameNames) {
  add_liars(3);
  serve_wrong_time();
  machines = {6, 7, 8, 3, 4, 5};
  set_server_errors(3, 0s);
  set_one_way_delay(500us);
  expect_correction_without_gap();
  EXPECT_LT(abs(UnixTime{Duration{read_clock().time_ns}} - get_utc()), 50us);
}

TEST_P(CorrectedSettingsTest, BoundOfReplacedServersIsNotPublishedOnANewPage) {
  add_liars(3);
  serve_wrong_time();
  machines = {6, 7, 8, 3, 4, 5};
  stop_servers(6);
  apply_settings();
  kill_host();
  *page = {};
  start_host();
  EXPECT_EQ(run_until_answer(2s), 2s);
}

TEST_P(CorrectedSettingsTest, ReplacementsThatDoNotResolveInheritNothing) {
  add_liars(3);
  serve_wrong_time();
  for (ServerSettings& server : settings.servers) {
    server.address = "new-" + server.address;
  }
  machines.clear();
  stop_servers(6);
  apply_settings();
  run_for(1600ms);
  EXPECT_FALSE(read_clock().has_time());
}

TEST_P(CorrectedSettingsTest, UnchangedNamesThatDoNotResolveKeepTheHoldover) {
  synchronize_host();
  machines.clear();
  stop_servers(6);
  apply_settings();
  run_for(10s);
  EXPECT_EQ(unanswered_probe_count, 0);
}

TEST_P(CorrectedSettingsTest, ThreeLiarsAreGrouped) {
  add_liars(3);
  serve_wrong_time();
  settings.servers[0].group = settings.servers[1].group = settings.servers[2].group = "antenna";
  apply_settings();
  run_for(100ms);
  expected_error = 0s;
  run_for(30s);
  EXPECT_EQ(read_clock().status, ClockStatus::kSynchronized);
  EXPECT_EQ(get_status().vote_count, 4U);
  EXPECT_EQ(get_status().tolerated_liar_count, 1U);
}

TEST_P(CorrectedSettingsTest, WrongSplitIsRemoved) {
  declare_delays({0us, 950us});
  serve_wrong_time();
  declare_delays({});
  expect_correction_without_gap();
}

TEST_P(CorrectedSettingsTest, WrongSplitIsRemovedInPairs) {
  declare_delays({0us, 950us});
  serve_wrong_time();
  settings.servers[0].min_delays = settings.servers[1].min_delays = {};
  apply_settings();
  run_for(5min);
  settings.servers[2].min_delays = settings.servers[3].min_delays = {};
  expect_correction_without_gap();
}

TEST_P(CorrectedSettingsTest, OneOfThreeLiarsIsReplaced) {
  add_liars(3);
  serve_wrong_time();
  machines[2] = 6;
  servers[2] = servers[3];
  expect_correction_without_gap();
}

TEST_P(CorrectedSettingsTest, FalseMaxErrorIsRaised) {
  add_liars(3);
  for (std::size_t index = 0; index < 3; ++index) {
    servers[index].root_distance = 600us;
    declare_max_error(index, 1us);
  }
  serve_wrong_time();
  for (std::size_t index = 0; index < servers.size(); ++index) {
    declare_max_error(index, 400us);
  }
  expect_correction_without_gap();
}

TEST_P(CorrectedSettingsTest, WrongAnswersAreCorrectedWithoutAnyReply) {
  add_liars(2);
  settings.tolerated_liars = 0;
  serve_wrong_time();
  settings.tolerated_liars.reset();
  stop_servers(6);
  apply_settings();
  run_for(1600ms);
  expected_error = 0s;
  run_for(1s);
  apply_settings();
  run_for(10s);
}

TEST_P(CorrectedSettingsTest, WiderEnvelopeAppliesToTheEarlierExchanges) {
  synchronize_host();
  settings.envelope.rate_change_limit_ppb_per_s *= 4;
  apply_settings();
  run_for(300ms);
  // A bound of width w limits the rate to sqrt(2 w a), which is 28.7 ppm for 1,030 us.
  EXPECT_GT(read_clock().rate_bound_ppb, 28'000);
  EXPECT_LT(read_clock().rate_bound_ppb, 40'000);
  EXPECT_EQ(unanswered_probe_count, 0);
}

TEST_P(CorrectedSettingsTest, TwoWithdrawnDeclarationsKeepTheHoldover) {
  declare_delays({480us, 480us});
  synchronize_host();
  settings.servers[0].min_delays = settings.servers[1].min_delays = {};
  stop_servers(6);
  apply_settings();
  run_for(10s);
  EXPECT_EQ(unanswered_probe_count, 0);
}

TEST_P(CorrectedSettingsTest, DisproofOutlastsTheEstimator) {
  declare_delays({1ms, 1ms});
  synchronize_host();
  // From here on, no round trip is below the declared sum.
  for (TestServer& server : servers) {
    server.forward_delay += 1500us;
  }
  apply_settings();
  run_for(15s);
  for (ServerSettings& server : settings.servers) {
    server.name += "-renamed";
  }
  apply_settings();
  run_for(15s);
  machines[0] = 6;
  report_addresses();
  run_for(15s);
  reboot_machine(1min);
  start_host();
  run_for(15s);
  EXPECT_TRUE(is_alarm_active(AlarmKind::kDeclarationDisproved));
}

class StaleBoundTest : public HostFixture {
 protected:
  /// Restarts without servers, on a calibration from before a freeze that the host then detected.
  void restart_after_freeze(Duration recovery_duration) {
    synchronize_host();
    const auto image = disk.get_image();
    expected_error.reset();
    freeze_machine(500us);
    run_for(recovery_duration);
    ASSERT_TRUE(was_alarm_raised(AlarmKind::kContradiction));
    expected_error = 0s;
    kill_host();
    disk.restore_image(image);
    stop_servers(6);
    unanswered_probe_count = 0;
    start_host();
    run_for(5s);
  }
};

TEST_F(StaleBoundTest, DoesNotEndTheWithholdingAfterAContradiction) {
  restart_after_freeze(1500ms);
  EXPECT_FALSE(read_clock().has_time());
}

TEST_F(StaleBoundTest, DoesNotReplaceTheReacquiredTime) {
  restart_after_freeze(9s);
  EXPECT_EQ(unanswered_probe_count, 0);
}

}  // namespace
}  // namespace curlew
