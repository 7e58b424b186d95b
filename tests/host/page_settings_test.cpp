// A start on a page that rests on other settings, during a detour that only the saved bound spans.

#include "host/world/host_fixture.h"

namespace curlew {
namespace {

class PageSettingsTest : public HostFixture {
 protected:
  void SetUp() override {
    for (ServerSettings& server : settings.servers) {
      server.address = server.name + ".invalid:123";
      server.lookup = {{server.address}};
    }
    declare_delays(6, 20us);
    synchronize_host();
    for (TestServer& server : servers) {
      server.forward_delay += 3ms;
    }
    run_for(5s);
  }

  void declare_delays(std::size_t server_count, Duration delay) {
    for (ServerSettings& server : std::span(settings.servers).first(server_count)) {
      server.min_delays = {delay, delay};
    }
  }

  /// Completes the save that is due, before any reply arrives.
  void reload_settings() {
    host->reconfigure(settings, read_counter());
    run_for(1us);
  }

  void restart_host() {
    kill_host();
    start_host();
  }

  void expect_continuous_answers() {
    run_for(10s);
    EXPECT_EQ(unanswered_probe_count, 0);
  }
};

TEST_F(PageSettingsTest, RestartBeforeTheFirstPublicationOfAReloadKeepsTheBound) {
  declare_delays(6, 30us);
  reload_settings();
  restart_host();
  expect_continuous_answers();
}

TEST_F(PageSettingsTest, RestartAfterACorrectionOfOneServerKeepsTheBound) {
  declare_delays(1, 0us);
  reload_settings();
  restart_host();
  expect_continuous_answers();
}

TEST_F(PageSettingsTest, SeveralChangesWithinOneSaveIntervalKeepTheBound) {
  declare_delays(6, 30us);
  reload_settings();
  for (const Duration delay : {40us, 50us}) {
    run_for(500ms);
    declare_delays(6, delay);
    restart_host();
  }
  expect_continuous_answers();
}

TEST_F(PageSettingsTest, RestartAfterACorrectionOfAllServersServesTheUndeclaredBound) {
  stop_servers(6);
  // Each path takes 100 us in each direction.
  ASSERT_GT(UnixTime{Duration{read_clock().earliest_ns}}, get_utc() - 115us);
  declare_delays(6, 0us);
  reload_settings();
  restart_host();
  run_for(1600ms);
  ASSERT_TRUE(read_clock().has_time());
  EXPECT_LT(UnixTime{Duration{read_clock().earliest_ns}}, get_utc() - 125us);
}

TEST_F(PageSettingsTest, CalibrationThatIsOlderThanThePageReplacesItsAnswers) {
  disk.set_fault_mode(sim::DiskFaultMode::kFull);
  declare_delays(6, 95us);
  for (TestServer& server : servers) {
    server.forward_delay -= 3ms;
  }
  reload_settings();
  run_for(3s);
  ASSERT_LT(read_clock().get_bound_ns(), 50'000);
  stop_servers(6);
  declare_delays(6, 20us);
  restart_host();
  run_for(1600ms);
  EXPECT_GT(read_clock().get_bound_ns(), 95'000);
  expect_continuous_answers();
}

}  // namespace
}  // namespace curlew
