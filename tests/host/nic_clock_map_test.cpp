#include "host/nic_clock_map.h"

#include <gtest/gtest.h>

#include <cmath>
#include <random>

namespace curlew {
namespace {

/// A NIC clock that the test slews and steps, on a 2.5 GHz counter.
class NicClockMapTest : public testing::Test {
 protected:
  struct Event {
    std::uint64_t counter = 0;
    std::int64_t nic_time_ns = 0;
  };

  Event advance_time(double duration_ns) {
    counter_ns_ += duration_ns;
    nic_ns_ += duration_ns * (1 + slew_rate);
    return {(std::uint64_t{1} << 62) + std::llround(2.5 * counter_ns_),
            1'800'000'000'000'000'000 + step_ns + static_cast<std::int64_t>(nic_ns_)};
  }

  /// The NIC latches its time after the fraction `latch_fraction` of a 1 us read.
  ClockReading read_clock(double latch_fraction = 0.5) {
    const std::uint64_t earliest = advance_time(0).counter;
    const std::int64_t nic_time_ns = advance_time(1'000 * latch_fraction).nic_time_ns;
    const ClockReading reading{{earliest, advance_time(1'000 * (1 - latch_fraction)).counter},
                               nic_time_ns};
    map.add_reading(reading);
    return reading;
  }

  /// Returns the range of an arrival 500 us after one reading and `wake_up_ns` before the next.
  std::optional<CounterRange> locate_arrival(double wake_up_ns, double latch_fraction = 0.5) {
    const ClockReading before = read_clock(latch_fraction);
    const Event arrival = advance_time(500'000);
    advance_time(wake_up_ns);
    read_clock(latch_fraction);
    return locate_and_check(arrival, before);
  }

  std::optional<CounterRange> locate_and_check(const Event& event, const ClockReading& before) {
    const auto range = map.locate_timestamp(event.nic_time_ns, before);
    if (range) {
      EXPECT_LE(range->earliest, event.counter);
      EXPECT_GE(range->latest, event.counter);
    }
    return range;
  }

  double draw_uniform() { return std::uniform_real_distribution<double>()(generator_); }
  double draw_sign() { return draw_uniform() < 0.5 ? -1 : 1; }

  void SetUp() override {
    read_clock();
    advance_time(1e9);
  }

  double slew_rate = 40e-6;
  std::int64_t step_ns = 0;
  NicClockMap map{2.5e9};

 private:
  std::mt19937_64 generator_{1};
  double counter_ns_ = 0;
  double nic_ns_ = 0;
};

TEST_F(NicClockMapTest, RangeHasTheWholeBracketOfAOneSidedRead) {
  for (const double latch_fraction : {0.0, 1.0}) {
    const double width_ns =
        static_cast<double>(locate_arrival(50'000, latch_fraction).value().get_width()) / 2.5;
    EXPECT_GE(width_ns, 1'000);
    EXPECT_LT(width_ns, 2'100);
  }
}

TEST_F(NicClockMapTest, HoldsOrRefusesUnderAStepAndChangesOfFrequency) {
  int located_count = 0;
  for (int iteration = 0; iteration < 100'000 && !HasFailure(); ++iteration) {
    slew_rate = draw_sign() * kMaxNicRateError * 0.99;
    const ClockReading before = read_clock(draw_uniform());
    std::vector<Event> events;
    const bool has_step = iteration % 2 == 0;
    for (int index = 0; index < 4; ++index) {
      events.push_back(advance_time(200'000 * draw_uniform()));
      if (!has_step) {
        slew_rate = draw_sign() * kMaxNicSlew;
      } else if (index == iteration / 2 % 4) {
        step_ns += std::llround(draw_sign() * std::pow(10, 10 * draw_uniform()));
      }
    }
    read_clock(draw_uniform());
    for (const Event& event : events) {
      located_count += locate_and_check(event, before) ? 1 : 0;
    }
    slew_rate = 0;
    advance_time(20e6);
  }
  EXPECT_GT(located_count, 100'000);
}

TEST_F(NicClockMapTest, RefusesAFastSlewThatReversesDuringTheExchange) {
  slew_rate = 0.06;
  read_clock();
  advance_time(125e6);
  const ClockReading before = read_clock();
  const Event arrival = advance_time(500'000);
  slew_rate = -0.06;
  advance_time(500'000);
  read_clock();
  EXPECT_FALSE(map.locate_timestamp(arrival.nic_time_ns, before));
  slew_rate = 0;
  advance_time(1e9);
  EXPECT_TRUE(locate_arrival(50'000));
}

TEST_F(NicClockMapTest, RefusesAfterAPauseAndForATimeOutsideTheReadings) {
  EXPECT_FALSE(locate_arrival(200e6));
  const ClockReading before = read_clock();
  advance_time(500'000);
  const ClockReading after = read_clock();
  for (const std::int64_t time_ns : {INT64_MIN, before.value - 1, after.value + 1, INT64_MAX}) {
    EXPECT_FALSE(map.locate_timestamp(time_ns, before));
  }
}

TEST(ApplyHardwareTimestampsTest, UsesEachTimestampThatNarrowsTheSoftwareOnes) {
  const ExchangeCounters software{1'000, 9'000};
  EXPECT_EQ(apply_hardware_timestamps(software, {{2'000, 2'100}}, {{7'000, 7'100}}),
            (ExchangeCounters{2'000, 7'100, true, true}));
  EXPECT_EQ(apply_hardware_timestamps(software, std::nullopt, {{7'000, 7'100}}),
            (ExchangeCounters{1'000, 7'100, false, true}));
  EXPECT_EQ(apply_hardware_timestamps(software, {{2'000, 2'100}}, {{8'950, 9'050}}),
            (ExchangeCounters{2'000, 9'000, true, false}));
}

TEST(ApplyHardwareTimestampsTest, RejectsBothIfOneIsImpossible) {
  const ExchangeCounters software{1'000, 9'000};
  EXPECT_EQ(apply_hardware_timestamps(software, {{800, 900}}, {{7'000, 7'100}}), software);
  EXPECT_EQ(apply_hardware_timestamps(software, {{2'000, 2'100}}, {{9'100, 9'200}}), software);
  EXPECT_EQ(apply_hardware_timestamps(software, {{9'100, 9'200}}, std::nullopt), software);
  EXPECT_EQ(apply_hardware_timestamps(software, std::nullopt, {{800, 900}}), software);
  EXPECT_EQ(apply_hardware_timestamps(software, {{7'000, 7'100}}, {{2'000, 2'100}}), software);
}

TEST(HostLatencyLimitTest, UndoneStepRemovesNoMoreThanTheUsualLatency) {
  const ExchangeCounters software{1'000, 900'000};
  const ExchangeCounters usual{3'000, 890'000, true, true};
  HostLatencyLimit limit;
  EXPECT_EQ(limit.limit_counters(software, usual), (ExchangeCounters{1'000, 900'000, true, true}));
  for (int round = 0; round < 20; ++round) {
    EXPECT_EQ(limit.limit_counters(software, usual), usual);
    EXPECT_EQ(limit.limit_counters(software, {103'000, 790'000, true, true}), usual);
    const ExchangeCounters fast{2'000, 895'000, true, true};
    EXPECT_EQ(limit.limit_counters(software, usual), usual);
    EXPECT_EQ(limit.limit_counters(software, fast), fast);
    EXPECT_EQ(limit.limit_counters(software, software), software);
  }
}

/// The documented limit of a false `trust_nic_clock`.
TEST_F(NicClockMapTest, UndoneStepMovesOnlyItsOwnTimestampAndByAtMostItsSize) {
  const ClockReading before = read_clock();
  step_ns -= 100'000;
  const Event arrival = advance_time(500'000);
  step_ns += 100'000;
  advance_time(50'000);
  read_clock();
  const std::optional<CounterRange> range = map.locate_timestamp(arrival.nic_time_ns, before);
  ASSERT_TRUE(range);
  // The step is 250,000 ticks.
  const auto miss_ticks = static_cast<std::int64_t>(arrival.counter - range->latest);
  EXPECT_GT(miss_ticks, 0);
  EXPECT_LE(miss_ticks, 250'000);

  const ClockReading next_before = read_clock();
  const Event next_arrival = advance_time(500'000);
  advance_time(50'000);
  read_clock();
  const CounterRange next_range =
      map.locate_timestamp(next_arrival.nic_time_ns, next_before).value();
  EXPECT_LE(next_range.earliest, next_arrival.counter);
  EXPECT_GE(next_range.latest, next_arrival.counter);
}

}  // namespace
}  // namespace curlew
