#include <random>

#include "host/world/host_fixture.h"

namespace curlew {
namespace {

/// Loads every calibration that the host saves. The parameter is the seed.
class LyingServerSaveTest : public HostFixture, public testing::WithParamInterface<int> {
 public:
  void start_save(ByteView encoded_calibration) override {
    HostFixture::start_save(encoded_calibration);
    ++save_count;
    const Result<Calibration> calibration = decode_calibration(encoded_calibration);
    ASSERT_TRUE(calibration) << calibration.error().message;
    ByteReader reader(calibration->estimator_state);
    const auto estimator = make_feed_forward_estimator({.server_count = servers.size()});
    ASSERT_TRUE(
        estimator->restore_state(reader, {true, calibration->saved_counter, {0, 1, 2, 3, 4, 5}}));
    EXPECT_FALSE(expected_error && reader.has_failed()) << "tolerated liars cost the saved bound";
  }

  /// Returns zero, or a log-uniform error of up to 73 years.
  Duration draw_error() {
    const auto magnitude =
        static_cast<std::int64_t>(random() % (1ULL << (random() % 2 == 0 ? 61 : random() % 62)));
    return Duration{(static_cast<int>(random() % 3) - 1) * magnitude};
  }

  /// Returns a lie with constant errors, or with new ones in each reply.
  std::function<void(ReferenceReading&)> draw_lie() {
    return [this, is_constant = random() % 2 == 0, offset = draw_error(),
            transmit_error = draw_error(),
            dispersion = abs(draw_error()) % kRootDistanceLimit](ReferenceReading& reading) {
      reading.receive += is_constant ? offset : draw_error();
      reading.transmit = reading.receive + (is_constant ? transmit_error : draw_error());
      reading.root_dispersion = dispersion;
    };
  }

  std::mt19937_64 random{static_cast<std::uint64_t>(GetParam())};
  int save_count = 0;
};

TEST_P(LyingServerSaveTest, EverySaveLoads) {
  constexpr std::array<std::size_t, 5> kLiarCounts{1, 2, 2, 3, 6};
  const std::size_t liar_count = kLiarCounts[GetParam() % kLiarCounts.size()];
  if (liar_count > get_tolerated_liar_count(servers.size())) {
    expected_error.reset();
  }
  settings.route_floors = make_route_floors(random() % 2 == 0);
  if (random() % 2 == 0) {
    declare_max_error(0, 5us);
  }
  synchronize_host();
  for (int phase = 0; phase < 8 && !HasFailure(); ++phase) {
    const std::size_t reachable_count = 2 + random() % 5;
    for (int step = 0; step < 15; ++step) {
      for (std::size_t index = 0; index < servers.size(); ++index) {
        servers[index].is_reachable = index < reachable_count;
        servers[index].modify_reading = index < liar_count ? draw_lie() : nullptr;
      }
      run_for(4s);
    }
    if (random() % 2 == 0) {
      const auto saved = host->get_progress().saved_calibration;
      random() % 4 == 0 ? reboot_machine(40s) : kill_host();
      start_host();
      const auto loaded = host->get_progress().loaded_calibration;
      ASSERT_TRUE(loaded);
      EXPECT_GE(loaded->sequence, saved.value_or(*loaded).sequence);
    }
  }
  EXPECT_GT(save_count, 10);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LyingServerSaveTest, testing::Range(0, 30));
// With these seeds, too many liars cause a baseline or a rate that no oscillator has.
INSTANTIATE_TEST_SUITE_P(ExtremeSlopes, LyingServerSaveTest,
                         testing::Values(59, 184, 524, 1008, 1104, 2124));

/// Tolerated liars repeat random cycles of lies beside honest servers that keep replying. The
/// sanitizer builds add the check for overflow.
class ToleratedLiarTest : public LyingServerSaveTest {
 public:
  using Lie = std::function<void(ReferenceReading&)>;

  static constexpr UnixTime kMonthEnd = std::chrono::sys_days{std::chrono::year{2027} / 2 / 1};

  /// Unlike draw_lie(), favors possible exchanges, the ends of the time range and month ends.
  Lie draw_cycle_step() {
    if (random() % 4 == 0) {
      return draw_lie();
    }
    // The last time that an NTP timestamp can stand for.
    constexpr UnixTime kMaxTime{std::chrono::seconds{UINT32_MAX}};
    const std::array<Duration, 8> offsets{0s,
                                          draw_error(),
                                          draw_error() % 1ms,
                                          UnixTime{} - true_time,
                                          kMaxTime - 10min - true_time,
                                          kMonthEnd - 10s - true_time,
                                          -std::chrono::years{55},
                                          std::chrono::years{75}};
    const std::array<Duration, 4> dispersions{0s, 1us, 1us, abs(draw_error()) % 20s};
    const Duration offset = offsets[random() % offsets.size()];
    const Duration transmit_offset =
        random() % 3 == 0 ? offsets[random() % offsets.size()] : offset;
    const Duration dispersion = dispersions[random() % dispersions.size()];
    const auto leap = static_cast<LeapIndicator>(random() % 3 == 0 ? random() % 4 : 0);
    return [=](ReferenceReading& reading) {
      reading.receive += offset;
      reading.transmit += transmit_offset;
      reading.root_dispersion = dispersion;
      reading.leap = leap;
    };
  }

  Lie draw_cycle() {
    std::vector<Lie> steps;
    for (std::size_t step_count = 1 + random() % 6; step_count > 0; --step_count) {
      const std::size_t max_reply_count = random() % 8 == 0 ? 40 : 4;
      const std::size_t reply_count = 1 + random() % max_reply_count;
      steps.insert(steps.end(), reply_count, draw_cycle_step());
    }
    return [steps, index = std::size_t{0}](ReferenceReading& reading) mutable {
      steps[index++ % steps.size()](reading);
    };
  }

  void start_cycles() {
    const Lie shared_cycle = draw_cycle();
    for (TestServer& liar : std::span(servers).first(get_tolerated_liar_count(servers.size()))) {
      liar.modify_reading = random() % 4 == 0 ? draw_cycle() : shared_cycle;
    }
  }

  /// Drops requests at random, but never two in a row, so that loss alone costs no answer.
  void set_loss(TestServer& server, unsigned loss_percent) {
    server.select_route = [this, &server, loss_percent](FlowId /*flow_id*/) {
      server.is_reachable = !server.is_reachable || random() % 100 >= loss_percent;
    };
  }
};

TEST_P(ToleratedLiarTest, CausesNoContradictionAndCostsNoAnswer) {
  constexpr std::array<Duration, 5> kPollIntervals{250ms, 1s, 4s, 8s, 16s};
  settings.poll_interval = kPollIntervals[GetParam() % kPollIntervals.size()];
  settings.route_floors = make_route_floors(GetParam() % 2 == 0);
  settings.seed = random();
  servers.resize(random() % 2 == 0 ? 6 : 3 + random() % 3);
  settings.servers.resize(servers.size());
  if (random() % 2 == 0) {
    declare_max_error(0, 5us);
  }
  const unsigned loss_percent = random() % 2 == 0 ? 0 : 25;
  for (TestServer& server : servers) {
    set_loss(server, loss_percent);
    server.queue_mean = random() % 2 == 0 ? 0us : 20us;
  }
  const MinDelays min_delays = random() % 4 == 0 ? MinDelays{80us, 80us} : MinDelays{};
  for (ServerSettings& server : settings.servers) {
    server.min_delays = min_delays;
  }
  // The month ends in the first phase. Only final denials outvote a false announcement.
  if (loss_percent == 0 && random() % 2 == 0) {
    true_time = kMonthEnd - 130s;
  }
  if (random() % 2 == 0) {
    start_cycles();
  }
  synchronize_host();
  bool expects_answers = true;
  for (int phase = 0; phase < 10 && !HasFailure(); ++phase) {
    start_cycles();
    run_for(20s + std::chrono::milliseconds{random() % 120'000});
    EXPECT_FALSE(was_alarm_raised(AlarmKind::kContradiction)) << "phase " << phase;
    EXPECT_FALSE(expects_answers && unanswered_probe_count != 0) << "phase " << phase;
    if (random() % 4 == 0) {
      const bool is_reboot = random() % 3 == 0;
      is_reboot ? reboot_machine(40s) : kill_host();
      start_host();
      // At the longest interval, a restart beside silent servers can cost answers too.
      expects_answers = settings.poll_interval < kPollIntervals.back();
      if (is_reboot) {
        // Until the drift is measured again, loss alone costs answers.
        run_for(loss_percent == 0 ? 5s : 60s);
        unanswered_probe_count = 0;
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, ToleratedLiarTest, testing::Range(0, 100));

using BaselineLiarTest = HostFixture;

TEST_F(BaselineLiarTest, ToleratedLiarsDoNotSetTheBaselineAtAColdStart) {
  static constexpr int kDriftDivisor = 1000;
  stop_servers(3);
  for (TestServer& liar : std::span(servers).last(2)) {
    liar.modify_reading = [this, start = true_time](ReferenceReading& reading) {
      reading.transmit = reading.receive += (true_time - start) / kDriftDivisor;
      reading.root_dispersion = 500ms;
    };
  }
  start_host();
  run_for(5min);
  ASSERT_TRUE(get_status().local_rate) << "acquisition has not ended";
  EXPECT_NEAR(get_status().baseline_rate.value_or(Rate{kTrueRatePpb}).ppb, kTrueRatePpb, 1000);
  std::fill_n(servers.begin(), 3, TestServer());
  run_for(3min);
  EXPECT_NEAR(get_status().baseline_rate.value_or(Rate{}).ppb, kTrueRatePpb, 100);
}

class LongPollRestartTest : public HostFixture {
 protected:
  /// The envelope permits 1.3 ppm in the 13 s since the last save.
  static constexpr double kMaxGrowthPpb = 3000;

  /// Returns the growth of the rate bound over a restart after `uptime`.
  double measure_restart_growth_ppb(Duration uptime) {
    settings.poll_interval = 16s;
    stop_servers(2);
    start_host();
    run_for(uptime);
    const double rate_bound_ppb = read_clock().rate_bound_ppb;
    kill_host();
    start_host();
    unanswered_probe_count = 0;
    run_for(3s);
    return read_clock().rate_bound_ppb - rate_bound_ppb;
  }
};

TEST_F(LongPollRestartTest, KeepsTheServedGeneration) {
  EXPECT_LT(measure_restart_growth_ppb(205s), kMaxGrowthPpb);
  run_for(1min);
  EXPECT_EQ(unanswered_probe_count, 0);
}

TEST_F(LongPollRestartTest, KeepsAGenerationSavedWithinItsBasicLifetime) {
  EXPECT_LT(measure_restart_growth_ppb(180s + 100ms), kMaxGrowthPpb);
}

}  // namespace
}  // namespace curlew
