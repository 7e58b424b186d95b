// Wrong servers, and a corrected configuration under which every answer must hold true time.
// tests/daemon/settings_change_test.cpp changes each key.

#include "host/world/host_fixture.h"

namespace curlew {
namespace {

/// The parameter selects a restart instead of a reload.
class SettingsCorrectionTest : public HostFixture, public testing::WithParamInterface<bool> {
 protected:
  SettingsCorrectionTest() {
    for (ServerSettings& server : settings.servers) {
      server.address = server.name + ".invalid:123";
      server.lookup = {{server.address}};
    }
  }

  void apply_settings() {
    if (GetParam()) {
      host->request_save(read_counter());
      run_for(1ms);
      kill_host();
      start_host();
    } else {
      host->reconfigure(settings, read_counter());
    }
  }

  /// The first `server_count` servers are near and `error` ahead. The others cannot refute that.
  void synchronize_with_liars(std::size_t server_count, Duration error) {
    set_one_way_delay(error + 50us);
    for (TestServer& server : std::span(servers).first(server_count)) {
      server.forward_delay = server.reverse_delay = 30us;
    }
    set_server_errors(server_count, error);
    synchronize_host();
  }

  void expect_right_answers_after_deadline() {
    run_for(1500ms);
    expected_error = 0s;
    run_for(5s);
  }

  /// Leaves a host whose page rests on servers from which it has no exchange.
  void restart_without_calibration() {
    synchronize_host();
    stop_servers(6);
    kill_host();
    disk.restore_image({});
    start_host();
    run_for(5s);
    ASSERT_EQ(unanswered_probe_count, 0);
  }

  void expect_end_of_answers() {
    run_for(1500ms + 1us);
    EXPECT_FALSE(read_clock().has_time());
  }
};

INSTANTIATE_TEST_SUITE_P(ReloadAndRestart, SettingsCorrectionTest, testing::Bool());

TEST_P(SettingsCorrectionTest, AddedMaxErrorWidensEarlierExchanges) {
  expected_error.reset();
  synchronize_with_liars(4, 400us);
  for (std::size_t index = 0; index < 4; ++index) {
    declare_max_error(index, 500us);
  }
  apply_settings();
  expect_right_answers_after_deadline();
  EXPECT_EQ(unanswered_probe_count, 0);
}

TEST_P(SettingsCorrectionTest, AddedKeyEndsAForgedTime) {
  expected_error.reset();
  set_server_errors(4, 5ms);
  synchronize_host();
  for (ServerSettings& server : std::span(settings.servers).first(4)) {
    server.association.key = SymmetricKey{1, Bytes(kAes128KeySize, 7)};
  }
  apply_settings();
  expect_end_of_answers();
}

TEST_P(SettingsCorrectionTest, SplitGroupKeepsOneVoteForItsEarlierLie) {
  for (ServerSettings& server : std::span(settings.servers).first(3)) {
    server.group = "antenna";
  }
  synchronize_with_liars(3, 300us);
  stop_servers(3);
  for (ServerSettings& server : settings.servers) {
    server.group.clear();
  }
  apply_settings();
  run_for(1min);
  EXPECT_EQ(unanswered_probe_count, 0);
}

TEST_P(SettingsCorrectionTest, ServerThatLosesItsExchangesKeepsItsShiftMargin) {
  set_one_way_delay(400us);
  synchronize_host();
  set_server_errors(1, 300us);
  run_for(5s);
  ASSERT_GT(get_status().servers[0].diagnostics.shift_margin, 200us);
  settings.is_relay = true;
  apply_settings();
  run_for(5s);
  EXPECT_GT(get_status().servers[0].diagnostics.shift_margin, 200us);
  EXPECT_EQ(unanswered_probe_count, 0);
}

TEST_P(SettingsCorrectionTest, AnswersResumeWhenTheMarginsOfAForgedTimeExpire) {
  expected_error.reset();
  set_server_errors(4, -5ms);
  synchronize_host();
  const SymmetricKey key{1, Bytes(kAes128KeySize, 7)};
  set_server_keys({&key, 1});
  set_server_errors(4, 0ms);
  for (ServerSettings& server : std::span(settings.servers).first(4)) {
    server.association.key = key;
  }
  apply_settings();
  run_for(1500ms);
  expected_error = 0s;
  EXPECT_LT(run_until_answer(), 185s);
}

// The servers' own drift limits are those of the lie, so their true time looks like repeated
// shifts.
TEST_P(SettingsCorrectionTest, AnswersResumeWhenTheMarginsOfADriftExpire) {
  expected_error.reset();
  set_one_way_delay(15us);
  start_host();
  for (int step = 0; step < 400; ++step) {
    set_server_errors(6, 2us * step);
    run_for(100ms);
  }
  set_server_errors(6, 0us);
  settings.is_relay = true;
  apply_settings();
  run_for(1500ms);
  expected_error = 0s;
  unanswered_probe_count = 0;
  run_for(10min);
  EXPECT_LT(unanswered_probe_count * 20ms, 200s);
}

TEST_P(SettingsCorrectionTest, LoweredLiarCountKeepsTheCorrection) {
  settings.tolerated_liars = 1;
  expected_error.reset();
  synchronize_with_liars(2, 300us);
  stop_servers(2);
  settings.tolerated_liars = 2;
  apply_settings();
  expect_right_answers_after_deadline();
  settings.tolerated_liars = 1;
  apply_settings();
  run_for(1min);
  EXPECT_EQ(unanswered_probe_count, 0);
}

TEST_P(SettingsCorrectionTest, ReplacedEntriesEndAnInheritedPage) {
  restart_without_calibration();
  for (ServerSettings& server : settings.servers) {
    server.address = "new-" + server.address;
    server.lookup = {};
  }
  apply_settings();
  expect_end_of_answers();
}

TEST_P(SettingsCorrectionTest, MovedNamesEndAnInheritedPage) {
  restart_without_calibration();
  for (ServerSettings& server : settings.servers) {
    server.lookup = {{"new-" + server.address}};
  }
  apply_settings();
  expect_end_of_answers();
}

TEST_P(SettingsCorrectionTest, UnresolvedNamesKeepAnInheritedPage) {
  restart_without_calibration();
  for (ServerSettings& server : settings.servers) {
    server.lookup = {};
  }
  disk.restore_image({});
  disk.set_fault_mode(sim::DiskFaultMode::kFull);
  apply_settings();
  run_for(5s);
  EXPECT_EQ(unanswered_probe_count, 0);
}

TEST_P(SettingsCorrectionTest, LargerQuietMarginEndsTheAnswersOfTheSmallerOne) {
  settings.route_floors = {RouteFloorsMode::kQuietDirection, 100us};
  synchronize_host();
  for (TestServer& server : servers) {
    server.forward_delay += 3ms;
  }
  run_for(5min);
  ASSERT_TRUE(read_clock().route_compensated);
  settings.route_floors = kQuietRouteFloors;
  apply_settings();
  expect_end_of_answers();
}

/// The files are as release 0.6.0 leaves them.
class UpgradeTest : public HostFixture {
 protected:
  void upgrade_silent_host() {
    stop_servers(6);
    kill_host();
    Calibration calibration = CalibrationStore(disk).load_calibrations().generations.at(0);
    calibration.route_floors.reset();
    for (SavedServer& server : calibration.servers) {
      server.terms.reset();
    }
    Bytes bytes;
    encode_calibration(calibration, bytes);
    disk.restore_image({{"calibration", bytes}});
    settings.settings_record = Bytes{'0', '\n'};
    start_host();
    run_for(5s);
  }
};

TEST_F(UpgradeTest, UnauthenticatedExchangesKeepTheAnswers) {
  synchronize_host();
  upgrade_silent_host();
  EXPECT_EQ(unanswered_probe_count, 0);
}

TEST_F(UpgradeTest, ExchangesOfARelayWithKeysKeepTheAnswers) {
  const SymmetricKey key{1, Bytes(kAes128KeySize, 7)};
  set_server_keys({&key, 1});
  settings.is_relay = true;
  for (ServerSettings& server : settings.servers) {
    server.association.key = key;
  }
  synchronize_host();
  upgrade_silent_host();
  EXPECT_EQ(unanswered_probe_count, 0);
}

}  // namespace
}  // namespace curlew
