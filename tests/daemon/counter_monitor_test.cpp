#include "daemon/counter_monitor.h"

#include <gtest/gtest.h>

#include <fstream>

#include "daemon/counter_file.h"
#include "support/temporary_directory.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

constexpr CounterSample kFirstCounterSample{0s, CounterTime{100s}, 0s};

TEST(CounterMonitorTest, FindsAJumpAfterTheCounterPassedItsLastValue) {
  const CounterSample sample{20s, CounterTime{119s}, 20s};
  EXPECT_TRUE(has_counter_lost_time(kFirstCounterSample, sample));
  EXPECT_EQ(get_max_counter_advance(kFirstCounterSample, sample), 20400ms);
}

TEST(CounterMonitorTest, FindsAnyDecrease) {
  EXPECT_TRUE(has_counter_lost_time(kFirstCounterSample, {0s, CounterTime{100s - 1ns}, 0s}));
}

TEST(CounterMonitorTest, IgnoresFrequencyErrorAndPreemption) {
  EXPECT_FALSE(has_counter_lost_time(kFirstCounterSample, {100s, CounterTime{199s}, 100s}));
  EXPECT_FALSE(has_counter_lost_time(kFirstCounterSample, {1s, CounterTime{101s}, 9s}));
  EXPECT_FALSE(has_counter_lost_time({0s, CounterTime{108s}, 8s}, {9s, CounterTime{109s}, 9s}));
}

TEST(CounterFileTest, KeepsTheTicksAcrossAChangeOfNominalFrequency) {
  const TemporaryDirectory directory;
  CounterFile(directory.get_path(), {}).write_sample({5s, CounterTime{100s}, 6s});
  const CounterSample sample =
      CounterFile(directory.get_path(), {.ticks_per_second = 2'000'000'000}).read_sample().value();
  EXPECT_EQ(sample.raw_before, 5s);
  EXPECT_EQ(sample.counter, CounterTime{50s});
  EXPECT_EQ(sample.raw_after, 6s);
}

TEST(CounterFileTest, RejectsAnotherBootAnotherCounterAndACorruptFile) {
  const TemporaryDirectory directory;
  const CounterFile file(directory.get_path(), {});
  EXPECT_FALSE(file.read_sample());
  file.write_sample(kFirstCounterSample);
  EXPECT_FALSE(CounterFile(directory.get_path(), {.boot_id = {1}}).read_sample());
  EXPECT_FALSE(CounterFile(directory.get_path(), {.kind = CounterKind::kTsc}).read_sample());
  const std::filesystem::path path = directory.get_path() / "counter";
  for (int offset = 0; offset < 36; ++offset) {
    file.write_sample(kFirstCounterSample);
    ASSERT_TRUE(file.read_sample());
    std::fstream(path).seekp(offset).put('?');
    EXPECT_FALSE(file.read_sample()) << offset;
    std::filesystem::resize_file(path, offset);
    EXPECT_FALSE(file.read_sample()) << offset;
  }
}

}  // namespace
}  // namespace curlew
