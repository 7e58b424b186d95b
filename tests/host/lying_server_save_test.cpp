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
  settings.use_route_floors = random() % 2 == 0;
  settings.servers[0].max_error = random() % 2 == 0 ? std::optional<Duration>{5us} : std::nullopt;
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

}  // namespace
}  // namespace curlew
