#include "bench/live/boot_counter.h"

#include <gtest/gtest.h>

#include "bench/sim/host_counter.h"
#include "support/test_scenario.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

std::vector<BootCounter> build_counters(std::string_view events) {
  return BootCounter::build_counters(make_test_scenario(events, R"(duration = "100s")"), 0, 10s);
}

TEST(BootCounterTest, FollowsTheOscillatorModel) {
  const sim::Scenario scenario = make_test_scenario(
      R"({at = "20s", kind = "temperature_step", celsius = 10})", R"(duration = "100s")");
  const BootCounter counter = BootCounter::build_counters(scenario, 3, 10s).at(0);
  sim::HostCounter model(scenario, 3);
  for (sim::ScenarioTime time = 10s; time < 100s; time += 377ms) {
    EXPECT_LE(std::abs(static_cast<std::int64_t>(counter.get_ticks(time) - model.get_ticks(time))),
              13);
    EXPECT_NEAR(counter.get_rate(time).ppb, model.get_rate(time).ppb, 0.01);
  }
}

TEST(BootCounterTest, FindsTheTimeOfAReadHoweverLateTheQueryIs) {
  const BootCounter counter = build_counters("").at(0);
  const sim::ScenarioTime read_time = 31'415'926'535ns;
  for (const Duration delay : {Duration{0}, Duration{3ms}, Duration{45s}}) {
    const auto time = counter.find_time(counter.get_ticks(read_time), read_time + delay);
    EXPECT_LE(std::chrono::abs(time.value() - read_time), 1ns);
  }
}

TEST(BootCounterTest, FindsNoTimeForAFutureValue) {
  const BootCounter counter = build_counters("").at(0);
  EXPECT_EQ(counter.find_time(counter.get_ticks(31s), 30s), std::nullopt);
}

TEST(BootCounterTest, KeepsTheOldBootRunningPastAPowerLoss) {
  const auto counters =
      build_counters(R"({at = "50s", kind = "restart", mode = "reboot", duration = "5s"})");
  const BootCounter uninterrupted = build_counters("").at(0);
  ASSERT_EQ(counters.size(), 2U);
  EXPECT_EQ(counters[1].get_start_time(), 50s);
  EXPECT_NE(counters[1].get_ticks(51s), counters[0].get_ticks(51s));
  EXPECT_LE(std::abs(static_cast<std::int64_t>(counters[0].get_ticks(51s) -
                                               uninterrupted.get_ticks(51s))),
            10);
}

TEST(BootCounterTest, StopsDuringAFreeze) {
  const BootCounter counter =
      build_counters(R"({at = "50.3s", kind = "freeze", duration = "5.1s"})").at(0);
  EXPECT_EQ(counter.get_ticks(50'300ms), counter.get_ticks(55'400ms));
  EXPECT_EQ(counter.find_time(counter.get_ticks(52s), 52s), std::nullopt);
  EXPECT_LE(
      std::chrono::abs(counter.find_time(counter.get_ticks(55'401ms), 57s).value() - 55'401ms),
      1ns);
}

TEST(BootCounterTest, JumpsWithinOneNanosecond) {
  const BootCounter counter =
      build_counters(R"({at = "50.3s", kind = "counter_jump", step = "7s"})").at(0);
  const auto step = counter.get_ticks(50'300ms) - counter.get_ticks(50'300ms - 1ns);
  EXPECT_NEAR(static_cast<double>(step), 7e9, 3);
}

}  // namespace
}  // namespace curlew
