#include "client/system_clock_map.h"

#include <gtest/gtest.h>
#include <malloc.h>
#include <poll.h>
#include <sys/timerfd.h>

#include <cmath>
#include <random>
#include <thread>

#include "curlew/system_time_converter.h"
#include "support/temporary_directory.h"
#include "support/test_page.h"

namespace curlew {
namespace {

/// A system clock that the test slews and steps, on a 2.5 GHz counter.
class SystemClockMapTest : public testing::Test {
 protected:
  struct Event {
    std::uint64_t counter = 0;
    std::int64_t system_time_ns = 0;
  };

  Event advance_time(double duration_ns) {
    counter_ns_ += duration_ns;
    monotonic_ns_ += duration_ns * (1 + 30e-6 + slew_rate);
    return {(std::uint64_t{1} << 62) + std::llround(2.5 * counter_ns_),
            kTestEpochNs + step_ns + std::llround(monotonic_ns_)};
  }

  void take_sample() {
    const std::uint64_t earliest = advance_time(10).counter;
    const std::int64_t system_time_ns = advance_time(10 + 100 * draw_uniform()).system_time_ns;
    advance_time(10 + 100 * draw_uniform());
    const std::int64_t monotonic_ns = std::llround(monotonic_ns_);
    map.add_sample(
        {{earliest, advance_time(10).counter}, system_time_ns, monotonic_ns + namespace_offset_ns},
        false, recorded_slew_ppm);
  }

  /// Returns the width of the range, after checking that it holds `event`.
  std::optional<double> measure_range_ns(const Event& event, std::uint32_t resolution_ns = 1) {
    const std::int64_t time_ns = event.system_time_ns / resolution_ns * resolution_ns;
    const std::optional<SampleInterval> interval = map.find_interval(time_ns, resolution_ns);
    if (!interval) {
      return std::nullopt;
    }
    const CounterRange range = interval->locate_time(time_ns);
    EXPECT_LE(range.earliest, event.counter);
    EXPECT_GE(range.latest, event.counter);
    return static_cast<double>(range.get_width()) / 2.5;
  }

  /// Returns an event at a random time in each of `interval_count` sampled intervals.
  std::vector<Event> run_intervals(int interval_count, double interval_ns) {
    std::vector<Event> events;
    for (int index = 0; index < interval_count; ++index) {
      const double fraction = draw_uniform();
      events.push_back(advance_time(fraction * interval_ns));
      advance_time((1 - fraction) * interval_ns);
      take_sample();
    }
    return events;
  }

  double draw_uniform() { return std::uniform_real_distribution<double>()(generator_); }
  double draw_sign() { return draw_uniform() < 0.5 ? -1 : 1; }
  void SetUp() override {
    map.declare_max_slew(10);
    take_sample();
  }

  double slew_rate = 0;
  std::int64_t step_ns = 0;
  std::int64_t namespace_offset_ns = 0;
  std::optional<std::uint32_t> recorded_slew_ppm;
  SystemClockMap map{2'500'000'000};

 private:
  std::mt19937_64 generator_{1};
  double counter_ns_ = 0;
  double monotonic_ns_ = 0;
};

TEST_F(SystemClockMapTest, RecordedDeclarationNarrowsOnlyTheIntervalsThatHadIt) {
  map = SystemClockMap(2'500'000'000);
  run_intervals(10, 1e9);
  recorded_slew_ppm = 10;
  const auto run_interval = [this] {
    const Event event = advance_time(5e8);
    run_intervals(1, 5e8);
    return event;
  };
  const Event partly_declared_event = run_interval();
  const std::vector<Event> declared_events = run_intervals(1'000, 1e9);
  recorded_slew_ppm = 1'000;
  const Event raised_event = run_interval();
  for (const Event& event : declared_events) {
    ASSERT_LT(measure_range_ns(event).value(), 26'000);
  }
  EXPECT_GT(measure_range_ns(partly_declared_event).value(), 140e6);
  EXPECT_GT(measure_range_ns(raised_event).value(), 1e6);
}

TEST_F(SystemClockMapTest, IntervalContainsNoTimeThatTheClockShowedTwice) {
  run_intervals(100, 1e6);
  step_ns = -10'500'000;
  const std::int64_t end_ns = run_intervals(100, 1e6).back().system_time_ns;
  for (std::int64_t time_ns = kTestEpochNs; time_ns < end_ns; time_ns += 100'000) {
    if (const auto interval = map.find_interval(time_ns, 1'000)) {
      for (const std::int64_t limit_ns : {interval->min_time_ns, interval->max_time_ns}) {
        ASSERT_EQ(map.find_interval(limit_ns, 1'000).value().locate_time(limit_ns),
                  interval->locate_time(limit_ns));
      }
    }
  }
}

TEST_F(SystemClockMapTest, SteadyClockGivesANarrowRangeAtAnySampleRate) {
  for (const double interval_ns : {1e4, 1e6, 1e9}) {
    run_intervals(500, interval_ns);
    for (const Event& event : run_intervals(1'000, interval_ns)) {
      ASSERT_LT(measure_range_ns(event).value(), 4'000 + 22e-6 * interval_ns);
      ASSERT_TRUE(measure_range_ns(event, 1'000));
    }
  }
}

TEST_F(SystemClockMapTest, RecentEventIsNarrowAfterAnHourWithoutSamples) {
  slew_rate = 0.08;
  advance_time(1e9);
  slew_rate = 0;
  const Event event = advance_time(3'600e9);
  advance_time(50'000);
  take_sample();
  // The kernel's limits, 29.2% and 18.4% of 50 us, need 23.8 us.
  EXPECT_LT(measure_range_ns(event).value(), 25'000);
}

TEST_F(SystemClockMapTest, CounterRateNarrowsAPauseAndStillCoversAnUndeclaredSlew) {
  map.set_counter_rate(-30'000, 2'000);
  const Event event = advance_time(4e9);
  advance_time(4e9);
  take_sample();
  // Each side has 4 s at the declared 10 ppm and the rate's 2 ppm.
  EXPECT_LT(measure_range_ns(event).value(), 100'000);
  // This slew makes the mean rate of its interval the nominal one.
  slew_rate = -0.08;
  const Event slewed_event = advance_time(3e6);
  slew_rate = 0;
  advance_time(8e9);
  take_sample();
  EXPECT_TRUE(measure_range_ns(slewed_event));
}

TEST_F(SystemClockMapTest, HoldsEveryEventUnderSlewsThatStartAndEndAtAnyTime) {
  for (int iteration = 0; iteration < 5'000 && !HasFailure(); ++iteration) {
    const double interval_ns = std::pow(10, 6 + 3 * draw_uniform());
    run_intervals(2, interval_ns);
    std::vector<Event> events = {advance_time(draw_uniform() * interval_ns / 3)};
    slew_rate = draw_sign() * std::pow(10, -1 - 5 * draw_uniform());
    std::ranges::copy(run_intervals(iteration % 3, interval_ns), std::back_inserter(events));
    events.push_back(advance_time(draw_uniform() * interval_ns / 3));
    slew_rate = 0;
    events.push_back(run_intervals(1, interval_ns / 3)[0]);
    for (const Event& event : events) {
      EXPECT_TRUE(measure_range_ns(event)) << iteration;
    }
  }
}

TEST_F(SystemClockMapTest, HoldsEveryEventWhileTheFastestSlewReversesBetweenSamples) {
  std::vector<Event> events;
  slew_rate = 0.1;
  for (int index = 0; index < 200'000; ++index) {
    events.push_back(advance_time(1e6 * draw_uniform()));
    slew_rate *= draw_uniform() < 0.1 ? -1 : 1;
    if (draw_uniform() < 0.1) {
      take_sample();
    }
  }
  take_sample();
  for (auto event = events.begin(); event != events.end() && !HasFailure(); ++event) {
    EXPECT_TRUE(measure_range_ns(*event));
  }
}

TEST_F(SystemClockMapTest, HoldsAnEventBetweenTwoSlewsThatCancel) {
  for (const std::uint32_t slew_ppm : {100, 1'000, 100'000}) {
    for (const bool is_declared : {false, true}) {
      map = SystemClockMap(2'500'000'000);
      if (is_declared) {
        map.declare_max_slew(slew_ppm);
      }
      run_intervals(10, 1e8);
      slew_rate = draw_sign() * slew_ppm * 1e-6;
      const Event event = advance_time(5e7);
      slew_rate = -slew_rate;
      run_intervals(1, 5e7);
      slew_rate = 0;
      run_intervals(10, 1e8);
      EXPECT_TRUE(measure_range_ns(event));
    }
  }
}

TEST_F(SystemClockMapTest, HoldsAnEventBetweenTheKernelsFastestOppositeSlews) {
  for (const double first_slew_rate : {-0.226, 0.226}) {
    for (const double first_duration_ns : {1e4, 1e6, 1.9e6}) {
      map = SystemClockMap(2'500'000'000);
      run_intervals(10, 2e6);
      slew_rate = first_slew_rate;
      const Event event = advance_time(first_duration_ns);
      slew_rate = -slew_rate;
      advance_time(first_duration_ns);
      slew_rate = 0;
      take_sample();
      EXPECT_TRUE(measure_range_ns(event));
      EXPECT_TRUE(measure_range_ns(event, 1'000));
    }
  }
}

TEST_F(SystemClockMapTest, TenSecondsOfBurstsStayWithinTheMemoryLimit) {
  const std::size_t initial_byte_count = mallinfo2().uordblks;
  map = SystemClockMap(2'500'000'000);
  for (int index = 0; index < 195'000; ++index) {
    take_sample();
    take_sample();
    advance_time(51'000);
  }
  EXPECT_LT(mallinfo2().uordblks, initial_byte_count + (8U << 20));
}

TEST_F(SystemClockMapTest, CloseSamplesDoNotWidenTheNeighboringIntervals) {
  for (int iteration = 0; iteration < 50; ++iteration) {
    const std::vector<Event> events = run_intervals(5, 1e9);
    run_intervals(1, 1.5e6);
    for (const Event& event : events) {
      ASSERT_LT(measure_range_ns(event).value(), 26'000);
    }
  }
}

TEST_F(SystemClockMapTest, AnotherTimeNamespaceCostsOnlyTheTimesAroundTheChange) {
  constexpr std::int64_t kDayNs = 86'400'000'000'000;
  std::vector<Event> events;
  for (const std::int64_t offset_ns : {std::int64_t{0}, kDayNs, std::int64_t{0}}) {
    namespace_offset_ns = offset_ns;
    events.push_back(run_intervals(10, 1e9)[5]);
  }
  for (const Event& event : events) {
    EXPECT_TRUE(measure_range_ns(event));
  }
  map.discard_before(23'000'000'000);
  EXPECT_FALSE(measure_range_ns(events[1]));
  EXPECT_TRUE(measure_range_ns(events[2]));
}

TEST_F(SystemClockMapTest, FrequentSamplesGiveANarrowRangeWithoutADeclaration) {
  map = SystemClockMap(2'500'000'000);
  take_sample();
  for (const Event& event : run_intervals(10'000, 5e3)) {
    ASSERT_LT(measure_range_ns(event).value(), 11'000);
  }
}

TEST_F(SystemClockMapTest, HoldsOrRefusesEveryEventUnderStepsOfAnySize) {
  std::vector<Event> events;
  for (int iteration = 0; iteration < 400; ++iteration) {
    events.push_back(advance_time(1e6 * draw_uniform()));
    step_ns += std::llround(draw_sign() * std::pow(10, 14 * draw_uniform()));
    std::ranges::copy(run_intervals(50, 1e6), std::back_inserter(events));
  }
  const auto answer_count = std::ranges::count_if(
      events, [this](const Event& event) { return !HasFailure() && measure_range_ns(event); });
  EXPECT_GT(answer_count, std::ssize(events) * 3 / 4);
}

TEST_F(SystemClockMapTest, RefusesATimeThatTheClockShowedTwiceUntilTheFirstIsDiscarded) {
  run_intervals(100, 1e9);
  step_ns = -100'000'000'000;
  const Event event = run_intervals(30, 1e9).back();
  EXPECT_FALSE(measure_range_ns(event));
  map.discard_before(120'000'000'000);
  EXPECT_TRUE(measure_range_ns(event));
}

TEST(SystemTimeConverterTest, ConvertsOnlyPastTimesAfterItsCreation) {
  const TemporaryDirectory directory;
  const Clock clock(directory.get_path());
  SystemTimeConverter early_converter(clock);
  const std::int64_t early_ns = read_posix_clock_ns(CLOCK_REALTIME);
  EXPECT_EQ(early_converter.convert_system_time(early_ns).status, ClockStatus::kUnsynchronized);
  TestPage page(directory.get_path());
  page.publish_time();

  SystemTimeConverter converter(clock);
  const Reading before = clock.read();
  const std::int64_t time_ns = read_posix_clock_ns(CLOCK_REALTIME);
  const Reading after = clock.read();
  const Reading reading = converter.convert_system_time(time_ns);
  ASSERT_TRUE(reading.has_time());
  EXPECT_LE(reading.earliest_ns, after.earliest_ns);
  EXPECT_GE(reading.latest_ns, before.latest_ns);
  for (const std::int64_t other_ns :
       {INT64_MIN, early_ns, time_ns + 3'600'000'000'000, INT64_MAX}) {
    EXPECT_EQ(converter.convert_system_time(other_ns).status, ClockStatus::kUnknown);
    EXPECT_EQ(early_converter.convert_system_time(other_ns).status, ClockStatus::kUnknown);
  }
  EXPECT_TRUE(early_converter.convert_system_time(read_posix_clock_ns(CLOCK_REALTIME)).has_time());
}

TEST(SystemTimeConverterTest, FirstCallConvertsIfTheDaemonStartedAfterTheConverter) {
  const TemporaryDirectory directory;
  const Clock clock(directory.get_path());
  SystemTimeConverter converter(clock);
  converter.declare_max_slew(10);
  TestPage page(directory.get_path());
  page.publish_time();
  std::this_thread::sleep_for(std::chrono::milliseconds{10});
  EXPECT_TRUE(converter.convert_system_time(read_posix_clock_ns(CLOCK_REALTIME)).has_time());
}

TEST(SystemTimeConverterTest, IsUnsynchronizedWhileItsClockIsMovedFrom) {
  const TemporaryDirectory directory;
  TestPage page(directory.get_path());
  page.publish_time();
  Clock clock(directory.get_path());
  SystemTimeConverter converter(clock);
  Clock destination(std::move(clock));
  EXPECT_EQ(converter.convert_system_time(read_posix_clock_ns(CLOCK_REALTIME)).status,
            ClockStatus::kUnsynchronized);
  clock = std::move(destination);
  EXPECT_EQ(converter.convert_system_time(0).status, ClockStatus::kUnknown);
}

TEST(SystemTimeConverterTest, OnlyADeclarationLocatesATimeFarFromEverySample) {
  const TemporaryDirectory directory;
  TestPage page(directory.get_path());
  page.publish_time();
  const Clock clock(directory.get_path());
  SystemTimeConverter converter(clock);
  std::this_thread::sleep_for(std::chrono::milliseconds{10});
  const std::int64_t time_ns = read_posix_clock_ns(CLOCK_REALTIME);
  std::this_thread::sleep_for(std::chrono::milliseconds{10});
  EXPECT_EQ(converter.convert_system_time(time_ns).status, ClockStatus::kUnsynchronized);
  converter.declare_max_slew(10);
  EXPECT_TRUE(converter.convert_system_time(time_ns).has_time());
}

TEST(SystemTimeConverterTest, BatchGivesTheAnswersOfSingleConversions) {
  const TemporaryDirectory directory;
  TestPage page(directory.get_path());
  const Clock clock(directory.get_path());
  SystemTimeConverter converter(clock);
  const auto wait_and_sample = [&](int duration_ms) {
    std::this_thread::sleep_for(std::chrono::milliseconds{duration_ms});
    std::ignore = converter.convert_system_time(0);
  };
  std::vector<std::int64_t> times_ns = {INT64_MIN, INT64_MAX};
  const std::int64_t start_ns = read_posix_clock_ns(CLOCK_REALTIME);
  // The times span a page without an answer, several segments, and a long gap between samples.
  for (int index = 0; index < 20; ++index) {
    wait_and_sample(index == 10 ? 20 : 1);
    page.publish_time(index % 2 == 0 ? 5'000 : -5'000);
  }
  const std::int64_t end_ns = read_posix_clock_ns(CLOCK_REALTIME);
  // Later samples do not replace the ones around the times.
  wait_and_sample(1);
  wait_and_sample(1);
  for (std::int64_t time_ns = start_ns - 1'000'000; time_ns < end_ns;
       time_ns += (end_ns - start_ns) / 2'000) {
    times_ns.push_back(time_ns);
  }
  std::shuffle(times_ns.begin(), times_ns.begin() + 600, std::mt19937(1));

  std::vector<Stamp> stamps(times_ns.size(), {1, 1, 1});
  std::vector<ClockStatus> statuses(times_ns.size());
  const std::size_t unanswered_count =
      converter.convert_system_times(times_ns, stamps, statuses, 1'000);
  std::size_t expected_count = 0;
  for (std::size_t index = 0; index < times_ns.size(); ++index) {
    const Reading expected = converter.convert_system_time(times_ns[index], 1'000);
    ASSERT_EQ(statuses[index], expected.status) << index;
    ASSERT_EQ(stamps[index], expected.get_stamp().value_or(Stamp{})) << index;
    expected_count += expected.has_time() ? 0 : 1;
  }
  EXPECT_EQ(unanswered_count, expected_count);
  for (const ClockStatus status :
       {ClockStatus::kSynchronized, ClockStatus::kUnsynchronized, ClockStatus::kUnknown}) {
    EXPECT_NE(std::ranges::count(statuses, status), 0) << get_status_name(status);
  }
}

TEST(SystemTimeConverterTest, RefusesAtOnceAndLongAfterAStepThatNoSampleShows) {
  const TemporaryDirectory directory;
  TestPage page(directory.get_path());
  page.publish_time();
  const Clock clock(directory.get_path());
  // The converter gets the lowest free descriptor.
  const int timer_descriptor = open_file("/dev/null", O_RDONLY).value().get();
  SystemTimeConverter converter(clock);
  const auto convert_current_time = [&] {
    return converter.convert_system_time(read_posix_clock_ns(CLOCK_REALTIME)).status;
  };
  ASSERT_NE(convert_current_time(), ClockStatus::kUnknown);
  // An expiry makes the timer readable, as a step does.
  const itimerspec expiry{.it_value = {.tv_nsec = 1}};
  ASSERT_EQ(::timerfd_settime(timer_descriptor, 0, &expiry, nullptr), 0);
  pollfd entry{timer_descriptor, POLLIN};
  ASSERT_EQ(::poll(&entry, 1, -1), 1);
  EXPECT_EQ(convert_current_time(), ClockStatus::kUnknown);
  std::this_thread::sleep_for(std::chrono::milliseconds{300});
  EXPECT_EQ(convert_current_time(), ClockStatus::kUnknown);
}

// No poll(2) distinguishes these descriptors from the timer. A step also advances the coarse clock.
TEST(SystemTimeConverterTest, RefusesAfterAnIdleDescriptorReplacedItsTimerAndTheCoarseClockMoved) {
  const TemporaryDirectory directory;
  TestPage page(directory.get_path());
  const Clock clock(directory.get_path());
  std::array<int, 2> pipe_numbers{};
  ASSERT_EQ(::pipe(pipe_numbers.data()), 0);
  const FileDescriptor read_end = adopt_descriptor(pipe_numbers[0], "pipe");
  const FileDescriptor write_end = adopt_descriptor(pipe_numbers[1], "pipe");
  const FileDescriptor timer =
      adopt_descriptor(::timerfd_create(CLOCK_REALTIME, 0), "timerfd_create");
  for (const int replacement : {read_end.get(), timer.get()}) {
    page.publish_time();
    const int timer_descriptor = open_file("/dev/null", O_RDONLY).value().get();
    SystemTimeConverter converter(clock);
    const auto convert_current_time = [&] {
      return converter.convert_system_time(read_posix_clock_ns(CLOCK_REALTIME)).status;
    };
    ASSERT_NE(convert_current_time(), ClockStatus::kUnknown);
    const FileDescriptor reused = adopt_descriptor(::dup2(replacement, timer_descriptor), "dup2");
    const std::int64_t coarse_time_ns = read_posix_clock_ns(CLOCK_MONOTONIC_COARSE);
    while (read_posix_clock_ns(CLOCK_MONOTONIC_COARSE) == coarse_time_ns) {
    }
    EXPECT_EQ(convert_current_time(), ClockStatus::kUnknown);
    EXPECT_GE(::fcntl(reused.get(), F_GETFD), 0);
  }
}

}  // namespace
}  // namespace curlew
