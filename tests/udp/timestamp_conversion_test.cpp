#include "daemon/timestamp_conversion.h"

#include <gtest/gtest.h>

#include <cmath>
#include <random>

namespace curlew {
namespace {

constexpr double kTicksPerNanosecond = 2.5;
constexpr double kReadLatencyNs = 20;
// Too large for a double to hold exactly.
constexpr std::uint64_t kCounterOrigin = (std::uint64_t{1} << 62) + 1;

/// A system clock as a function of the counter's nanoseconds since the first sample.
struct SystemClockModel {
  double slew_rate = 0;
  double step_ns = 0;
  double adjustment_time_ns = 0;

  [[nodiscard]] UnixTime get_time(double time_ns) const {
    const double elapsed_ns = time_ns - adjustment_time_ns;
    return UnixTime{std::chrono::seconds{1'800'000'000}} +
           round_to_duration(time_ns + (elapsed_ns < 0 ? 0 : step_ns + slew_rate * elapsed_ns));
  }
};

std::uint64_t get_counter(double time_ns) {
  return kCounterOrigin + std::llround(time_ns * kTicksPerNanosecond);
}

CounterRange convert_event(const SystemClockModel& clock, double event_ns, double end_ns) {
  const auto take_sample = [&](double time_ns) {
    return ClockSample{
        {get_counter(time_ns - kReadLatencyNs), get_counter(time_ns + kReadLatencyNs)},
        clock.get_time(time_ns).time_since_epoch().count()};
  };
  return convert_kernel_time(clock.get_time(event_ns), take_sample(0), take_sample(end_ns),
                             kTicksPerNanosecond * 1e9);
}

TEST(TimestampConversionTest, RemovesWakeUpLatencyWithASteadyClock) {
  const CounterRange range = convert_event({.slew_rate = 50e-6}, 50'000, 200'000);
  EXPECT_GT(range.earliest, get_counter(49'900));
  EXPECT_LT(range.latest, get_counter(50'100));
}

TEST(TimestampConversionTest, HoldsTheEventUnderAnyStepOrSlew) {
  std::mt19937_64 generator(1);
  std::uniform_real_distribution<double> uniform;
  for (int iteration = 0; iteration < 500'000; ++iteration) {
    const double end_ns = std::pow(10, 3 + 7 * uniform(generator));
    const double event_ns = end_ns * uniform(generator);
    const double sign = iteration % 2 == 0 ? 1 : -1;
    // Slews reach the kernel's limit of 10%, and steps reach 3 years.
    const SystemClockModel clock{
        .slew_rate = iteration % 3 == 0 ? 0 : sign * std::pow(10, -1 - 6 * uniform(generator)),
        .step_ns = iteration % 3 == 1 ? 0 : sign * std::pow(10, 17 * uniform(generator)),
        .adjustment_time_ns = end_ns * (1.5 * uniform(generator) - 0.5)};

    const CounterRange range = convert_event(clock, event_ns, end_ns);

    ASSERT_LE(get_counter(-kReadLatencyNs), range.earliest) << iteration;
    ASSERT_LE(range.earliest, get_counter(event_ns)) << iteration;
    ASSERT_LE(get_counter(event_ns), range.latest) << iteration;
    ASSERT_LE(range.latest, get_counter(end_ns + kReadLatencyNs)) << iteration;
  }
}

TEST(TimestampConversionTest, HoldsTheEventWhenAnAdjustmentIsPartlyUndone) {
  // The system clock gains 10 us before the event, and loses 9 us after it.
  const CounterRange range = convert_kernel_time(UnixTime{Duration{110'000}}, {{0, 10}, 0},
                                                 {{200'000, 200'010}, 201'000}, 1e9);
  EXPECT_LE(range.earliest, 100'000U);
  EXPECT_GE(range.latest, 100'000U);
}

TEST(TimestampConversionTest, FallsBackToTheSamplesAfterTwoOppositeSteps) {
  const ClockSample before{{1'000, 1'010}, 50'000};
  const ClockSample after{{2'000, 2'010}, 51'000};
  for (const Duration kernel_time : {Duration{10'000}, Duration{90'000}}) {
    const CounterRange range = convert_kernel_time(UnixTime{kernel_time}, before, after, 1e9);
    EXPECT_EQ(range.earliest, 1'000U);
    EXPECT_EQ(range.latest, 2'010U);
  }
}

}  // namespace
}  // namespace curlew
