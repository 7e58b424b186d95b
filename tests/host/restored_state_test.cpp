// What a restart keeps besides the rate and the bound.

#include "host/replay.h"
#include "host/world/host_fixture.h"
#include "support/fixture_file.h"
#include "support/saved_sources.h"

namespace curlew {
namespace {

class RestoredStateTest : public HostFixture {
 protected:
  void restart_host() {
    kill_host();
    start_host();
  }

  void set_first_source(std::uint8_t stratum, std::uint32_t reference_id) {
    servers[0].modify_reading = [=](ReferenceReading& reading) {
      reading.stratum = stratum;
      reading.reference_id = reference_id;
    };
  }

  /// The fixture is the last save of synchronize_host().
  void expect_resumed_bound(const std::string& fixture_name, std::uint32_t version) {
    const Bytes bytes = read_fixture(fixture_name);
    const Calibration saved = decode_calibration(bytes).value();
    ASSERT_EQ(saved.format_version, version);
    synchronize_host();
    kill_host();
    disk.restore_image({{"calibration", bytes}});
    // The daemon of such a calibration wrote no epochs into this record.
    settings.distrust_record.clear();
    stop_servers(6);
    start_host();
    run_for(11s);
    EXPECT_EQ(host->get_progress().loaded_calibration.value().rate, saved.rate);
    EXPECT_TRUE(get_status().bound_terms);
    EXPECT_EQ(unanswered_probe_count, 0);
  }
};

TEST_F(RestoredStateTest, FrequentRestartsStillAcquireARate) {
  start_host();
  for (int restart_count = 0; restart_count < 10; ++restart_count) {
    run_for(3s);
    host->request_save(read_counter());
    run_for(1ms);
    restart_host();
  }
  EXPECT_NEAR(get_status().local_rate.value_or(Rate{}).ppb, kTrueRatePpb, 500);
}

TEST_F(RestoredStateTest, FrequentRestartsKeepTheAnswersThroughADetour) {
  settings.route_floors = kCarriedRouteFloors;
  synchronize_host();
  for (TestServer& server : servers) {
    server.forward_delay += 3ms;
  }
  for (int restart_count = 0; restart_count < 100; ++restart_count) {
    run_for(3s);
    host->request_save(read_counter());
    run_for(1ms);
    restart_host();
  }
  EXPECT_EQ(unanswered_probe_count, 0);
}

TEST_F(RestoredStateTest, Version3CalibrationResumesTheBoundInItsBoot) {
  expect_resumed_bound("host/fixtures/calibration-v3-six-servers", 3);
}

TEST_F(RestoredStateTest, Version4CalibrationResumesTheBoundInItsBoot) {
  expect_resumed_bound("host/fixtures/calibration-v4-six-servers", 4);
}

TEST_F(RestoredStateTest, Version4CalibrationOfAShiftedServerResumesTheBoundInItsBoot) {
  expect_resumed_bound("host/fixtures/calibration-v4-shifted-server", 4);
}

TEST_F(RestoredStateTest, Version5CalibrationResumesTheBoundInItsBoot) {
  expect_resumed_bound("host/fixtures/calibration-v5-shifted-server", 5);
}

TEST_F(RestoredStateTest, Version6CalibrationResumesTheBoundInItsBoot) {
  expect_resumed_bound("host/fixtures/calibration-v6-shifted-server", 6);
}

TEST_F(RestoredStateTest, DisproofByAFirstExchangeDropsAnInheritedInterval) {
  expect_resumed_bound("host/fixtures/calibration-v5-shifted-server", 5);
  // A change of the settings would drop the interval too, so both records get the declaration.
  const MinDelays delays = settings.servers[0].min_delays = {150us, 150us};
  const auto declare_delays = [&delays](Calibration calibration) {
    calibration.servers[0].min_delays = delays;
    Bytes bytes;
    encode_calibration(calibration, bytes);
    return bytes;
  };
  disk.restore_image(
      {{"calibration", declare_delays(CalibrationStore(disk).load_calibrations().generations[0])}});
  settings.settings_record =
      declare_delays(decode_calibration(settings.settings_record.value()).value());
  restart_host();
  host->request_save(read_counter());
  run_for(1s);
  restart_host();
  run_for(2s);
  ASSERT_TRUE(read_clock().has_time());
  servers[0].is_reachable = true;
  run_for(5s);
  ASSERT_EQ(get_status().servers[0].declaration_state, DeclarationState::kDisproved);
  EXPECT_FALSE(read_clock().has_time());
}

TEST_F(RestoredStateTest, DisproofInTheDistrustRecordOverridesASavedSuspicion) {
  settings.servers[0].min_delays = {150us, 150us};
  synchronize_host();
  ASSERT_EQ(get_status().servers[0].declaration_state, DeclarationState::kDisproved);
  Calibration calibration = CalibrationStore(disk).load_calibrations().generations.at(0);
  calibration.servers[0].declaration_state = DeclarationState::kSuspect;
  Bytes bytes;
  encode_calibration(calibration, bytes);
  disk.restore_image({{"calibration", bytes}});
  restart_host();
  EXPECT_EQ(get_status().servers[0].declaration_state, DeclarationState::kDisproved);
}

void expect_complete_estimator_state(const std::string& fixture_name) {
  SCOPED_TRACE(fixture_name);
  const Calibration saved = decode_calibration(read_fixture(fixture_name)).value();
  const auto estimator = make_feed_forward_estimator({.server_count = 6});
  ByteReader reader(saved.estimator_state);
  ASSERT_TRUE(estimator->restore_state(reader, {.is_same_boot = true,
                                                .now = saved.saved_counter,
                                                .saved_server_indexes = {0, 1, 2, 3, 4, 5},
                                                .format_version = saved.format_version}));
  EXPECT_EQ(reader.get_remaining_size(), 0U);
  const EstimatorDiagnostics diagnostics = estimator->get_diagnostics(saved.saved_counter);
  EXPECT_EQ(diagnostics.acquisition_state, AcquisitionState::kAcquired);
  EXPECT_NEAR(diagnostics.baseline_rate.value().ppb, HostFixture::kTrueRatePpb, 10);
}

TEST_F(RestoredStateTest, Version4EstimatorStateIsReadToItsEnd) {
  expect_complete_estimator_state("host/fixtures/calibration-v4-six-servers");
  expect_complete_estimator_state("host/fixtures/calibration-v4-shifted-server");
}

TEST_F(RestoredStateTest, Version5EstimatorStateIsReadToItsEnd) {
  expect_complete_estimator_state("host/fixtures/calibration-v5-shifted-server");
}

TEST_F(RestoredStateTest, Version6EstimatorStateIsReadToItsEnd) {
  expect_complete_estimator_state("host/fixtures/calibration-v6-shifted-server");
}

// In this fixture, the first server stepped by 150 us at 90 s of a run of 120 s.
TEST_F(RestoredStateTest, Version5EstimatorStateHasTheShiftMargins) {
  const Calibration saved =
      decode_calibration(read_fixture("host/fixtures/calibration-v5-shifted-server")).value();
  const std::vector<SavedSource> sources = decode_saved_sources(saved.estimator_state, 5);
  ASSERT_EQ(sources.size(), 6U);
  EXPECT_NEAR(to_microseconds(sources[0].shifts.margin), 150, 15);
  EXPECT_GT(sources[0].shifts.expiry, saved.saved_counter + 2min);
  EXPECT_EQ(sources[1].shifts.margin, 0us);
  EXPECT_NEAR(to_microseconds(sources[1].shifts.round_trips.at(15)), 200, 40);
}

TEST_F(RestoredStateTest, ContradictionBeforeTheFirstAnswerOutlastsAKill) {
  set_server_errors(3, 200ms);
  start_host();
  run_for(10s);
  ASSERT_TRUE(is_alarm_active(AlarmKind::kContradiction));
  servers[5].is_reachable = false;
  restart_host();
  EXPECT_EQ(run_until_answer(1min), 1min);
  set_server_errors(3, 0s);
  EXPECT_LT(run_until_answer(), 10s);
}

TEST_F(RestoredStateTest, ServerThatContradictedItselfStaysMarked) {
  synchronize_host();
  set_server_errors(1, 5ms);
  run_for(3s);
  set_server_errors(1, 0s);
  run_for(11s);
  restart_host();
  run_for(5s);
  EXPECT_EQ(get_status().servers[0].verdict, ServerVerdict::kSelfContradictory);
}

TEST_F(RestoredStateTest, RenamedServerKeepsItsDenial) {
  settings.servers[0].address = "denying.invalid:123";
  settings.servers[0].lookup = {{"192.0.2.1:123"}};
  set_first_source(0, make_reference_id("DENY"));
  synchronize_host();
  settings.servers[0].name = "renamed";
  host->reconfigure(settings, read_counter());
  EXPECT_EQ(get_status().servers[0].verdict, ServerVerdict::kKissCode);
}

TEST(ReplayRangeTest, DropsARootDistanceOf16Seconds) {
  EXPECT_TRUE(Exchange{.root_distance = 16s - 1ns}.is_in_range());
  EXPECT_FALSE(Exchange{.root_distance = 16s}.is_in_range());
}

TEST(ReplayRestartTest, KeepsDisprovedDeclarations) {
  const UnixTime start{1'800'000'000s};
  Trace trace{.vote_indexes = {0},
              .queries = {CounterTime{40s}},
              .restarts = {{CounterTime{30s}, CounterTime{29s}}},
              .min_counter = CounterTime{}};
  for (Duration time{}; time < 40s; time += 1s) {
    // Only the first round trips are below the declared sum.
    const Duration forward_delay = time < 5s ? 100us : 700us;
    const UnixTime server_time = start + time + forward_delay;
    trace.exchanges.push_back({.counter_send = CounterTime{time},
                               .server_receive = server_time,
                               .server_transmit = server_time,
                               .counter_receive = CounterTime{time + forward_delay + 100us},
                               .min_delays = {380us, 380us}});
  }
  Reading reading;
  replay_trace(trace, {}, [&](const ReplayAnswer& answer) { reading = answer.reading; });
  ASSERT_TRUE(reading.has_time());
  EXPECT_LE(UnixTime{Duration{reading.earliest_ns}}, start + 40s);
}

}  // namespace
}  // namespace curlew
