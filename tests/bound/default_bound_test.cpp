#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "bound/bound_driver.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

/// Returns whether every bound holds true time while a 3 ms queue of the requests drains, and one
/// of the replies fills, at `change_per_second`.
bool run_equal_opposite_ramps(const EstimatorSettings& settings, Duration change_per_second) {
  BoundDriver driver(settings);
  driver.checks_coverage = false;
  driver.run_for(5min);
  driver.add_delay_to_all_paths(3ms, 0ms);
  driver.run_for(1min);
  bool is_covered = true;
  for (Duration moved{}; moved < 2ms; moved += change_per_second) {
    driver.add_delay_to_all_paths(-change_per_second, change_per_second);
    driver.run_for(1s);
    is_covered &= driver.is_covered();
  }
  return is_covered;
}

TEST(DefaultBoundTest, HoldsTrueTimeThroughEqualOppositeRamps) {
  for (const Duration change_per_second : {1us, 3us, 4us, 5us, 6us}) {
    EXPECT_TRUE(run_equal_opposite_ramps({.server_count = 6}, change_per_second));
  }
}

TEST(CarriedAssumptionTest, EqualOppositeRampsMoveACarriedEndByAtMostTheirSizeUntilTheyEnd) {
  BoundDriver driver;
  driver.run_for(5min);
  driver.add_delay_to_all_paths(3ms, 0ms);
  driver.run_for(1min);
  driver.checks_coverage = false;
  Duration moved{};
  Duration max_miss{};
  while (moved < 2ms) {
    moved += 3us;
    driver.add_delay_to_all_paths(-3us, 3us);
    driver.run_for(1s);
    ASSERT_LE(driver.get_miss(), moved);
    ASSERT_TRUE(driver.is_covered() || driver.bound->route_compensated);
    max_miss = std::max(max_miss, driver.get_miss());
  }
  EXPECT_GT(max_miss, 0us);

  driver.add_delay_to_all_paths(moved - 3ms, -moved);
  driver.run_for(5s);
  driver.checks_coverage = true;
  EXPECT_EQ(driver.run_for(5min), 0);
}

// The driver checks the time and the rate at every update.
TEST(DefaultBoundTest, HoldsTrueTimeThroughAnyDelaysAndOscillator) {
  for (unsigned seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    std::uniform_real_distribution<double> share(-1, 1);
    BoundDriver driver({.server_count = 6});
    if (seed % 2 == 0) {
      driver.set_on_all_paths(&ScriptedPath::min_delays, {.forward = 150us, .reverse = 150us});
    }
    const double baseline_ppb = driver.rate.ppb;
    driver.run_for(2min);
    driver.add_delay_to_all_paths(3ms, 0ms);
    for (int phase = 0; phase < 8; ++phase) {
      const Duration forward_change = round_to_duration(6e3 * share(random));
      const Duration reverse_change =
          random() % 2 == 0 ? -forward_change : round_to_duration(6e3 * share(random));
      const double rate_change_ppb = 90 * share(random);
      driver.advance_time(std::chrono::seconds{random() % 10});
      driver.run_for(std::chrono::seconds{20 + random() % 300}, [&] {
        driver.rate.ppb =
            std::clamp(driver.rate.ppb + rate_change_ppb, baseline_ppb - 14e3, baseline_ppb + 14e3);
        for (ScriptedPath& path : driver.paths) {
          path.forward_delay = std::max<Duration>(150us, path.forward_delay + forward_change);
          path.reverse_delay = std::max<Duration>(150us, path.reverse_delay + reverse_change);
        }
        EXPECT_FALSE(driver.bound && driver.bound->route_compensated);
      });
    }
  }
}

}  // namespace
}  // namespace curlew
