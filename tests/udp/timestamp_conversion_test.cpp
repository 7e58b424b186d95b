#include "daemon/timestamp_conversion.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/timerfd.h>

#include <cmath>
#include <random>

#include "support/loopback.h"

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

CounterRange convert_event(const SystemClockModel& clock, double event_ns, double end_ns,
                           std::optional<std::uint32_t> max_slew_ppm) {
  const auto take_sample = [&](double time_ns) {
    return ClockReading{
        {get_counter(time_ns - kReadLatencyNs), get_counter(time_ns + kReadLatencyNs)},
        clock.get_time(time_ns).time_since_epoch().count()};
  };
  return convert_kernel_time(clock.get_time(event_ns), take_sample(0), take_sample(end_ns),
                             kTicksPerNanosecond * 1e9, max_slew_ppm);
}

TEST(TimestampConversionTest, RemovesWakeUpLatencyWithASteadyClock) {
  const CounterRange range = convert_event({.slew_rate = 50e-6}, 50'000, 200'000, 100);
  EXPECT_GT(range.earliest, get_counter(49'900));
  EXPECT_LT(range.latest, get_counter(50'100));
}

TEST(TimestampConversionTest, RemovesMostWakeUpLatencyWithoutADeclaredSlew) {
  const CounterRange range = convert_event({.slew_rate = 50e-6}, 500'000, 550'000, std::nullopt);
  // The kernel's limit, 18.4% of 50 us, needs 9.2 us.
  EXPECT_LT(range.latest, get_counter(509'500));
}

TEST(TimestampConversionTest, HoldsTheEventBetweenTwoSlewsThatCancel) {
  constexpr double kEndNs = 2e6;
  for (const double slew_rate : {-0.226, -0.126, -0.1, -0.002, 0.002, 0.1, 0.126, 0.226}) {
    const auto declared_ppm = static_cast<std::uint32_t>(std::ceil(std::abs(slew_rate) * 1e6));
    for (int event_ns = 0; event_ns <= kEndNs; event_ns += 10'000) {
      const UnixTime time{
          round_to_duration(event_ns + slew_rate * std::min<double>(event_ns, kEndNs - event_ns))};
      for (const auto max_slew_ppm : {std::optional<std::uint32_t>{}, {declared_ppm}}) {
        const CounterRange range =
            convert_kernel_time(time, {{get_counter(-1), get_counter(1)}, 0},
                                {{get_counter(kEndNs - 1), get_counter(kEndNs + 1)}, 2'000'000},
                                kTicksPerNanosecond * 1e9, max_slew_ppm);
        ASSERT_LE(range.earliest, get_counter(event_ns)) << slew_rate << " " << event_ns;
        ASSERT_GE(range.latest, get_counter(event_ns)) << slew_rate << " " << event_ns;
      }
    }
  }
}

TEST(TimestampConversionTest, IgnoresATimestampFromBetweenAStepAndItsReversal) {
  std::uint64_t now_ns = 1'000'000;
  std::uint64_t step_count = 0;
  const TransportClocks clocks{.read_counter = [&] { return now_ns; },
                               .read_system_time = [&] { return UnixTime{Duration{now_ns}}; },
                               .count_clock_steps = [&] { return step_count; }};
  const TransportSample before = clocks.take_sample();
  // The packet arrives at 1,700,000, while the system clock is 400 us behind.
  const UnixTime kernel_time{Duration{1'300'000}};
  now_ns = 3'000'000;
  EXPECT_LT(clocks.locate_packet(kernel_time, before).latest, 1'700'000U);
  step_count = 2;
  EXPECT_EQ(clocks.locate_packet(kernel_time, before), (CounterRange{1'000'000, 3'000'000}));

  const TransportSample next_before = clocks.take_sample();
  now_ns = 4'000'000;
  EXPECT_LT(clocks.locate_packet(UnixTime{Duration{3'500'000}}, next_before).latest, 3'600'000U);
}

TEST(TimestampConversionTest, StepCounterCountsEachNotificationOfItsTimerOnce) {
  // The counter gets the lowest free descriptor.
  const int timer_descriptor = open_file("/dev/null", O_RDONLY).value().get();
  const auto count_clock_steps = make_step_counter();
  EXPECT_EQ(count_clock_steps(), 0U);
  // An expiry makes the timer readable, as a step does.
  const itimerspec expiry{.it_value = {.tv_nsec = 1}};
  ASSERT_EQ(::timerfd_settime(timer_descriptor, 0, &expiry, nullptr), 0);
  wait_until_readable(timer_descriptor);
  EXPECT_EQ(count_clock_steps(), 1U);
  EXPECT_EQ(count_clock_steps(), 1U);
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

    const CounterRange range = convert_event(clock, event_ns, end_ns, 0);

    ASSERT_LE(get_counter(-kReadLatencyNs), range.earliest) << iteration;
    ASSERT_LE(range.earliest, get_counter(event_ns)) << iteration;
    ASSERT_LE(get_counter(event_ns), range.latest) << iteration;
    ASSERT_LE(range.latest, get_counter(end_ns + kReadLatencyNs)) << iteration;
  }
}

TEST(TimestampConversionTest, HoldsTheEventWhenAnAdjustmentIsPartlyUndone) {
  // The system clock gains 10 us before the event, and loses 9 us after it.
  const CounterRange range = convert_kernel_time(UnixTime{Duration{110'000}}, {{0, 10}, 0},
                                                 {{200'000, 200'010}, 201'000}, 1e9, 0);
  EXPECT_LE(range.earliest, 100'000U);
  EXPECT_GE(range.latest, 100'000U);
}

TEST(TimestampConversionTest, FallsBackToTheSamplesAfterTwoOppositeSteps) {
  const ClockReading before{{1'000, 1'010}, 50'000};
  const ClockReading after{{2'000, 2'010}, 51'000};
  for (const Duration kernel_time : {Duration{10'000}, Duration{90'000}}) {
    const CounterRange range = convert_kernel_time(UnixTime{kernel_time}, before, after, 1e9, 0);
    EXPECT_EQ(range.earliest, 1'000U);
    EXPECT_EQ(range.latest, 2'010U);
  }
}

}  // namespace
}  // namespace curlew
