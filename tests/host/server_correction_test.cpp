// A change of at most the tolerated number of votes keeps the answers that the other servers
// support, and no others.

#include <fmt/core.h>

#include "host/world/host_fixture.h"
#include "support/open_bug.h"

namespace curlew {
namespace {

/// The parameter selects a restart instead of a reload.
class ServerCorrectionTest : public HostFixture, public testing::WithParamInterface<bool> {
 protected:
  ServerCorrectionTest() { settings.route_floors = kCarriedRouteFloors; }

  void apply_settings() {
    if (GetParam()) {
      kill_host();
      start_host();
    } else {
      host->reconfigure(settings, read_counter());
    }
  }

  /// A server's name is also its address.
  void replace_server(std::size_t index) { settings.servers[index].name += "-new"; }

  void start_detour(std::size_t first_index = 0) {
    for (TestServer& server : std::span(servers).subspan(first_index)) {
      server.forward_delay += 3ms;
    }
  }

  /// The stored exchanges of the remaining servers all precede the lie.
  void correct_lie_after_outage() {
    set_one_way_delay(300us);
    synchronize_host();
    expected_error.reset();
    for (TestServer& server : std::span(servers).subspan(3)) {
      server.is_reachable = false;
    }
    for (Duration error{}; error < 800us; error += 5us) {
      set_server_errors(3, error);
      run_for(1s);
    }
    ASSERT_GT(UnixTime{Duration{read_clock().earliest_ns}}, get_utc());
    for (TestServer& server : std::span(servers).subspan(2)) {
      server = servers[5];
      server.is_reachable = true;
      server.root_distance = 400us;
    }
    replace_server(2);
    apply_settings();
  }
};

INSTANTIATE_TEST_SUITE_P(ReloadAndRestart, ServerCorrectionTest, testing::Bool());

TEST_P(ServerCorrectionTest, ReplacementEarlyInADetourKeepsTheAnswers) {
  synchronize_host();
  start_detour();
  run_for(15s);
  replace_server(5);
  apply_settings();
  run_for(5min);
  EXPECT_EQ(unanswered_probe_count, 0);
}

TEST_P(ServerCorrectionTest, RemovalOfASilentServerInADetourKeepsTheAnswers) {
  synchronize_host();
  start_detour(2);
  servers[4].is_reachable = servers[5].is_reachable = false;
  run_for(15s);
  settings.servers.pop_back();
  apply_settings();
  run_for(5min);
  EXPECT_EQ(unanswered_probe_count, 0);
}

TEST_P(ServerCorrectionTest, LowerLiarCountInADetourKeepsTheAnswers) {
  synchronize_host();
  start_detour();
  run_for(3min);
  settings.servers.resize(4);
  apply_settings();
  run_for(1min);
  settings.tolerated_liars = 0;
  apply_settings();
  run_for(1min);
  EXPECT_EQ(unanswered_probe_count, 0);
}

TEST_P(ServerCorrectionTest, EndedLiesDoNotCountUnderALowerLiarCount) {
  for (const Duration error : {-400us, -100us, 100us, 400us}) {
    for (const Duration detour : {0ms, 3ms}) {
      reboot_machine(1min);
      disk.restore_image({});
      settings.servers = {{"a"}, {"b"}, {"c"}, {"d"}, {"e"}, {"f"}};
      set_one_way_delay(abs(error) + 50us);
      for (TestServer& server : std::span(servers).first(2)) {
        server.forward_delay = server.reverse_delay = 10us;
      }
      set_server_errors(2, error);
      synchronize_host();
      set_server_errors(2, 0us);
      for (TestServer& server : servers) {
        server.forward_delay += detour;
      }
      settings.servers.resize(4);
      apply_settings();
      run_for(5min);
    }
  }
}

TEST_P(ServerCorrectionTest, DistantHostKeepsItsAnswers) {
  set_one_way_delay(800us);
  synchronize_host();
  replace_server(5);
  apply_settings();
  run_for(1min);
  EXPECT_EQ(unanswered_probe_count, 0);
}

TEST_P(ServerCorrectionTest, ImpreciseServersCauseNoGap) {
  servers[0].root_distance = servers[1].root_distance = 5ms;
  synchronize_host();
  for (settings.seed = 0; settings.seed < 12; ++settings.seed) {
    // The second kind of change ends the old bound.
    settings.envelope.max_nominal_error.ppb += static_cast<double>(settings.seed % 2);
    replace_server(5);
    apply_settings();
    for (int step = 0; step < 300; ++step) {
      run_for(1ms);
    }
    run_for(20s);
  }
  EXPECT_EQ(unanswered_probe_count, 0);
}

TEST_P(ServerCorrectionTest, ErrorOfAThirdLiarEndsWithItsRemovalInADetour) {
  for (const Duration error : {150us, -150us, 400us, -400us}) {
    reboot_machine(1min);
    disk.restore_image({});
    for (std::size_t index = 0; index < servers.size(); ++index) {
      const Duration delay = index < 3 ? 10us : abs(error) + 50us;
      servers[index].forward_delay = servers[index].reverse_delay = delay;
    }
    set_server_errors(3, error);
    expected_error.reset();
    synchronize_host();
    start_detour();
    run_for(10s);
    const Reading reading = read_clock();
    ASSERT_TRUE(reading.has_time());
    ASSERT_GT(abs(UnixTime{Duration{reading.time_ns}} - get_utc()),
              Duration{reading.get_bound_ns()});

    replace_server(2);
    servers[2] = servers[3];
    apply_settings();
    run_for(1500ms);
    expected_error = 0s;
    run_for(5min);
  }
}

TEST_P(ServerCorrectionTest, FalseMaxErrorIsRemovedInPairs) {
  for (const Duration detour : {0ms, 3ms}) {
    for (const Duration interval : {100ms, 4'000ms, 30'000ms}) {
      reboot_machine(1min);
      disk.restore_image({});
      set_one_way_delay(60us);
      set_server_errors(6, 300us);
      for (std::size_t index = 0; index < servers.size(); ++index) {
        servers[index].root_distance = 400us;
        declare_max_error(index, 5us);
      }
      expected_error.reset();
      synchronize_host();
      for (TestServer& server : servers) {
        server.forward_delay += detour;
      }
      for (const std::size_t index : {0U, 2U}) {
        run_for(interval);
        settings.servers[index].max_error = settings.servers[index + 1].max_error = std::nullopt;
        apply_settings();
      }
      run_for(1500ms);
      expected_error = 0s;
      run_for(3min);
    }
  }
}

TEST_P(ServerCorrectionTest, RaisedMaxErrorAppliesToOrphans) {
  set_server_errors(6, 300us);
  for (TestServer& server : servers) {
    server.root_distance = 400us;
  }
  const auto set_source = [this](std::uint8_t stratum, std::uint32_t reference_id) {
    for (TestServer& server : servers) {
      server.modify_reading = [=](ReferenceReading& reading) {
        reading.stratum = stratum;
        reading.reference_id = reference_id;
      };
    }
  };
  set_source(1, make_reference_id("GPS"));
  for (std::size_t index = 0; index < servers.size(); ++index) {
    declare_max_error(index, 5us);
  }
  expected_error.reset();
  synchronize_host();
  host->request_save(read_counter());
  set_source(10, 0x7f7f'0101);
  for (std::size_t index = 0; index < servers.size(); ++index) {
    servers[index].root_distance = 0us;
    settings.servers[index].max_error = 350us;
  }
  run_for(1s);
  apply_settings();
  run_for(1500ms);
  expected_error = 0s;
  run_for(10s);
  set_source(1, make_reference_id("GPS"));
  run_for(3s);
  EXPECT_TRUE(read_clock().has_time());
}

/// The servers' limits are too wide to serve, but not so wide that they are useless.
TEST_P(ServerCorrectionTest, RemovalOfAnHonestServerInAShortDetourKeepsTheAnswers) {
  const std::vector<ServerSettings> all_servers = settings.servers;
  for (const bool use_route_floors : {false, true}) {
    for (const Duration detour : {400us, 600us, 700us, 1000us, 1300us, 1600us}) {
      for (const Duration delay : {1s, 20s, 60s}) {
        reboot_machine(1min);
        disk.restore_image({});
        // One server less than five lowers the liar count, which discards the stored limits.
        settings.servers.assign(all_servers.begin(), all_servers.end() - (delay == 20s ? 1 : 0));
        settings.route_floors = make_route_floors(use_route_floors);
        set_one_way_delay(100us);
        synchronize_host();
        for (TestServer& server : servers) {
          server.forward_delay += detour;
        }
        run_for(delay);
        settings.servers.pop_back();
        apply_settings();
        // A proved bound reaches 1 ms after about 80 s.
        run_for((use_route_floors ? 300s : 70s) - delay);
        ASSERT_EQ(unanswered_probe_count, 0)
            << use_route_floors << " " << detour.count() << " " << delay.count();
      }
    }
  }
}

/// Only three near servers prove a narrow bound, and one of them is replaced.
TEST_P(ServerCorrectionTest, BoundWidensOnceToWhatTheRemainingServersProve) {
  settings.route_floors = {};
  for (std::size_t index = 0; index < servers.size(); ++index) {
    servers[index].forward_delay = servers[index].reverse_delay = index < 3 ? 20us : 220us;
  }
  synchronize_host();
  start_detour();
  replace_server(2);
  // A restart has only the saved exchanges. The last one is up to a poll interval older.
  const double age_s = (GetParam() ? to_seconds(get_status().last_save_age.value()) : 0) + 2.5;
  apply_settings();
  run_for(1500ms);
  ASSERT_TRUE(read_clock().has_time());
  // The remaining servers prove 235 us, which limits the rate to 9.7 ppm, plus 0.1 ppm/s.
  EXPECT_GT(read_clock().get_bound_ns(), 235'000);
  EXPECT_LT(read_clock().get_bound_ns(), 235'000 + (10'000 + 50 * age_s) * age_s);
  EXPECT_LT(read_clock().get_bound_ns(), 350'000);
}

TEST_P(ServerCorrectionTest, ErrorOfAThirdLiarEndsAfterAnOutageOfTheHonestServers) {
  correct_lie_after_outage();
  run_for(1500ms);
  expected_error = 0s;
  run_for(1min);
}

TEST_P(ServerCorrectionTest, KillAfterACorrectionDoesNotRestoreTheErrorOfAThirdLiar) {
  correct_lie_after_outage();
  // The save that a correction requests precedes the replies to its burst.
  run_for(1ms);
  host->request_save(read_counter());
  run_for(1ms);
  kill_host();
  start_host();
  run_for(1500ms);
  expected_error = 0s;
  run_for(1min);
}

TEST_P(ServerCorrectionTest, ReplacementInSeveralStepsEndsTheOldAnswers) {
  synchronize_host();
  stop_servers(6);
  for (const std::size_t index : {0U, 2U}) {
    run_for(2s);
    ASSERT_TRUE(read_clock().has_time());
    replace_server(index);
    replace_server(index + 1);
    apply_settings();
  }
  run_for(1600ms);
  EXPECT_FALSE(read_clock().has_time());
}

TEST_P(ServerCorrectionTest, CarriedAnswersEndWithRouteFloors) {
  synchronize_host();
  start_detour();
  run_for(5min);
  ASSERT_TRUE(read_clock().route_compensated);
  settings.route_floors = {};
  apply_settings();
  run_for(1500ms);
  EXPECT_FALSE(read_clock().has_time());
}

TEST_P(ServerCorrectionTest, ReplacementOfAllServersInADetour) {
  synchronize_host();
  start_detour();
  run_for(1min);
  for (std::size_t index = 0; index < servers.size(); ++index) {
    replace_server(index);
  }
  apply_settings();
  run_for(1min);
  EXPECT_OPEN_BUG(get_status().limit, testing::Eq(ServiceLimit::kNone),
                  testing::Eq(ServiceLimit::kBoundTooWide),
                  "journal/bug-large-change-in-detour.md");
}

TEST_F(HostFixture, FailoverToAnotherAddressKeepsTheRouteThroughADetour) {
  settings.route_floors = kCarriedRouteFloors;
  for (std::size_t index = 0; index < servers.size(); ++index) {
    ServerSettings& server = settings.servers[index];
    server.address = server.name + ".invalid:123";
    server.lookup = {
        {fmt::format("192.0.2.{}:123", index), fmt::format("[2001:db8::{}]:123", index)}};
  }
  synchronize_host();
  for (std::size_t index = 0; index < servers.size(); ++index) {
    servers[index].forward_delay += 3ms;
    host->select_next_address(index, read_counter());
    ASSERT_EQ(host->get_server_identities()[index].address,
              settings.servers[index].lookup.addresses[1]);
  }
  run_for(5min);
  EXPECT_EQ(unanswered_probe_count, 0);
  EXPECT_LT(abs(UnixTime{Duration{read_clock().time_ns}} - get_utc()), 10us);
}

}  // namespace
}  // namespace curlew
