#include "audit/batch_restamper.h"

#include <gmock/gmock.h>

#include <limits>
#include <random>

#include "history/history_writer.h"
#include "support/temporary_directory.h"

namespace curlew {
namespace {

/// A history of a 1 GHz counter, with one block, one span and one clock sample a second.
class BatchRestamperTest : public testing::Test {
 protected:
  static constexpr std::int64_t kSecondNs = 1'000'000'000;
  static constexpr std::int64_t kEpochNs = 1'800'000'000 * kSecondNs;

  void record_seconds(int second_count) {
    constexpr std::uint64_t kSlope = std::uint64_t{1} << kFractionBits;
    for (int index = 0; index < second_count; ++index) {
      const std::int64_t time_ns = kEpochNs + elapsed_ns;
      const Segment segment{.start_counter = counter,
                            .span_ticks = std::exchange(starts_page, false) ? 0UL : 20 * kSecondNs,
                            .target_time_ns = time_ns,
                            .target_slope = kSlope,
                            .earliest_ns = time_ns - 1000,
                            .earliest_slope = kSlope,
                            .latest_ns = time_ns + 1000,
                            .latest_slope = kSlope,
                            .fresh_ticks = kSecondNs};
      skip_seconds(1);
      const std::int64_t system_time_ns = kEpochNs + elapsed_ns + system_offset_ns;
      blocks.push_back({.counter_identity = {"machine", "boot", "tsc", kSecondNs},
                        .run_id = run_id,
                        .end_counter = counter,
                        .system_time = UnixTime{Duration{system_time_ns}},
                        .spans = {{segment.start_counter, counter, segment}},
                        .clock_samples = {{{counter, counter}, system_time_ns, elapsed_ns}},
                        .max_slew_ppm = 10});
    }
  }

  void skip_seconds(int second_count) {
    counter += second_count * kSecondNs;
    elapsed_ns += second_count * kSecondNs;
  }

  /// Writes files of 64 blocks or fewer, and indexes each block as one extent.
  BatchRestamper open_history(ValueKind value_kind) {
    HistoryWriter writer(history_directory, std::uint64_t{16} << 14);
    Bytes bytes;
    for (const HistoryBlock& block : blocks) {
      append_history_block(block, bytes);
      if (bytes.size() > 15'000 || &block == &blocks.back()) {
        EXPECT_TRUE(writer.append_blocks(std::exchange(bytes, {})));
      }
    }
    return BatchRestamper(create_index(value_kind));
  }

  IndexedHistory create_index(ValueKind value_kind) {
    return IndexedHistory::create_index({.state_directory = directory.get_path(),
                                         .value_kind = value_kind,
                                         .extent_size = 1})
        .value();
  }

  /// Records 100 s, a pause of 20 s in which the counter loses `jump_seconds`, and 100 s more.
  void record_backward_jump(int jump_seconds) {
    record_seconds(100);
    skip_seconds(20);
    counter -= jump_seconds * kSecondNs;
    run_id += jump_seconds > 20 ? 1 : 0;
    record_seconds(100);
  }

  void add_discontinuity_alarm(std::size_t block_index) {
    HistoryBlock& block = blocks[block_index];
    block.alarms.push_back(
        {block.spans.front().begin_counter, {AlarmKind::kCounterDiscontinuity, true, ""}});
  }

  static Reading convert_value(BatchRestamper& restamper, std::int64_t value) {
    return restamper.convert_values(std::array{RestampValue{value}}).value().front();
  }

  TemporaryDirectory directory;
  std::filesystem::path history_directory = directory.get_path() / kHistoryDirectoryName;
  std::vector<HistoryBlock> blocks;
  CounterTicks counter = 0;
  std::int64_t elapsed_ns = 0;
  std::int64_t system_offset_ns = 0;
  std::uint64_t run_id = 1;
  bool starts_page = false;
};

TEST_F(BatchRestamperTest, CountersGetTheAnswersOfTheWholeHistoryAloneAndInAnyOrder) {
  record_seconds(100);
  skip_seconds(30);
  starts_page = true;
  record_seconds(100);
  // Two restarts of the counter repeat values. The second also repeats the first run's ID.
  counter = 200 * kSecondNs;
  run_id = 2;
  record_seconds(100);
  counter = 50 * kSecondNs;
  run_id = 1;
  record_seconds(10);
  BatchRestamper restamper = open_history(ValueKind::kCounter);
  Restamper whole(0, std::numeric_limits<CounterTicks>::max());
  for (const HistoryBlock& block : blocks) {
    whole.add_block(block);
  }
  const IndexedHistory history = create_index(ValueKind::kCounter);
  // The second restart, between samples 1 s apart, may repeat every value from 51 - 1.3 s on.
  const auto get_expected_reading = [&whole](CounterTicks value) {
    return value < 50 * kSecondNs ? whole.convert_counter(value)
                                  : Reading{.counter = value, .status = ClockStatus::kUnknown};
  };
  int unique_count = 0;
  std::vector<RestampValue> values;
  for (std::int64_t value = 0; value < 310 * kSecondNs; value += kSecondNs / 2) {
    values.push_back({value});
    const Reading reading = history.load_counters({value, value}).value().convert_counter(value);
    ASSERT_EQ(reading, whole.convert_counter(value)) << value;
    unique_count += reading.has_time() ? 1 : 0;
    ASSERT_EQ(convert_value(restamper, value), get_expected_reading(value)) << value;
  }
  std::ranges::shuffle(values, std::mt19937(1));
  const std::span<const Reading> readings = restamper.convert_values(values).value();
  for (std::size_t index = 0; index < values.size(); ++index) {
    ASSERT_EQ(readings[index], get_expected_reading(values[index].value));
  }
  // 50 to 60 s and 200 to 230 s occurred twice, and a deleted page may have answered until 150 s.
  EXPECT_EQ(unique_count, 2 * (300 - 10 - 30 - 50));
}

TEST_F(BatchRestamperTest, CountersGetTheAnswersAcrossRunsAndADeletedPageAloneAndInAnyOrder) {
  record_seconds(100);
  skip_seconds(30);
  starts_page = true;
  record_seconds(100);
  // Two restarts of the counter repeat values. The second also repeats the first run's ID.
  counter = 200 * kSecondNs;
  run_id = 2;
  record_seconds(100);
  counter = 290 * kSecondNs;
  run_id = 1;
  record_seconds(30);
  BatchRestamper restamper = open_history(ValueKind::kCounter);
  Restamper whole(0, std::numeric_limits<CounterTicks>::max());
  for (const HistoryBlock& block : blocks) {
    whole.add_block(block);
  }
  // The counter may have advanced by 1.3 s between the last sample of a run and the restart.
  const auto get_expected_reading = [&whole](CounterTicks value) {
    const bool is_in_margin = (230 * kSecondNs <= value && value <= 231 * kSecondNs) ||
                              (300 * kSecondNs <= value && value <= 301 * kSecondNs);
    return is_in_margin ? Reading{.counter = value, .status = ClockStatus::kUnknown}
                        : whole.convert_counter(value);
  };
  std::vector<RestampValue> values;
  for (std::int64_t value = 0; value < 330 * kSecondNs; value += kSecondNs / 2) {
    values.push_back({value});
    ASSERT_EQ(convert_value(restamper, value), get_expected_reading(value)) << value;
  }
  std::ranges::shuffle(values, std::mt19937(1));
  const std::span<const Reading> readings = restamper.convert_values(values).value();
  for (std::size_t index = 0; index < values.size(); ++index) {
    ASSERT_EQ(readings[index], get_expected_reading(values[index].value));
  }
  // 290 to 300 s and 200 to 230 s occurred twice, and a deleted page may have answered until 150 s.
  // Each of the two margins has three values.
  EXPECT_EQ(std::ranges::count_if(readings, &Reading::has_time), 2 * (320 - 10 - 30 - 50) - 6);
}

TEST_F(BatchRestamperTest, SystemTimeJustAfterACounterJumpGetsNoAnswerOfTheEarlierRun) {
  constexpr std::int64_t kMillisecondNs = 1'000'000;
  record_seconds(100);
  skip_seconds(1);
  counter -= 5 * kSecondNs;
  run_id = 2;
  const ClockSample first_sample{{counter, counter}, kEpochNs + elapsed_ns, elapsed_ns};
  record_seconds(100);
  // The new run's first span begins 3 ms after its first clock sample.
  HistoryBlock& block = blocks[100];
  block.clock_samples.insert(block.clock_samples.begin(), first_sample);
  block.spans.front().begin_counter += 3 * kMillisecondNs;
  BatchRestamper restamper = open_history(ValueKind::kSystemTime);
  EXPECT_TRUE(convert_value(restamper, kEpochNs + 150 * kSecondNs).has_time());
  const std::int64_t time_ns = first_sample.system_time_ns + kMillisecondNs;
  const Reading reading = convert_value(restamper, time_ns);
  EXPECT_EQ(reading.status, ClockStatus::kUnknown);
}

TEST_F(BatchRestamperTest, ValuesThatTheCounterMayHaveReachedBeforeAJumpAreUnknown) {
  record_backward_jump(10);
  BatchRestamper restamper = open_history(ValueKind::kCounter);
  for (int second = 100; second < 200; ++second) {
    EXPECT_EQ(convert_value(restamper, second * kSecondNs).has_time(), second > 127) << second;
  }
}

TEST_F(BatchRestamperTest, ValuesThatTheCounterMayPassUnrecordedAfterAJumpAreUnknown) {
  record_backward_jump(70);
  blocks.resize(110);
  BatchRestamper restamper = open_history(ValueKind::kCounter);
  for (int second = 0; second < 100; ++second) {
    EXPECT_EQ(convert_value(restamper, second * kSecondNs).has_time(), second < 24) << second;
  }
}

TEST_F(BatchRestamperTest, AlarmRevealsAJumpThatASlewCouldExplain) {
  record_backward_jump(3);
  // The alarm precedes or follows the first sample after the jump.
  for (const std::size_t block_index : {100, 101}) {
    add_discontinuity_alarm(block_index);
    BatchRestamper restamper = open_history(ValueKind::kCounter);
    EXPECT_FALSE(convert_value(restamper, 120 * kSecondNs - 1).has_time()) << block_index;
    EXPECT_TRUE(convert_value(restamper, 128 * kSecondNs).has_time()) << block_index;
    blocks[block_index].alarms.clear();
    std::filesystem::remove_all(history_directory);
  }
}

TEST_F(BatchRestamperTest, SmallJumpWithinADowntimeMakesTheRepeatedValuesUnknown) {
  record_backward_jump(3);
  BatchRestamper restamper = open_history(ValueKind::kCounter);
  for (int second = 100; second < 200; ++second) {
    EXPECT_EQ(convert_value(restamper, second * kSecondNs).has_time(), second > 121) << second;
  }
}

TEST_F(BatchRestamperTest, StepsSlewsTimeNamespacesAndRestoredBlocksAreNoCounterJumps) {
  record_seconds(50);
  system_offset_ns = 1000 * kSecondNs;
  record_seconds(150);
  for (std::int64_t index = 100; index < 200; ++index) {
    ClockSample& sample = blocks[index].clock_samples.front();
    const std::int64_t slew_ns = (index - 100) * kSecondNs / 5;
    sample.system_time_ns += slew_ns;
    sample.monotonic_time_ns += slew_ns + 500 * kSecondNs;
  }
  const std::vector<HistoryBlock> backup(blocks.begin(), blocks.begin() + 10);
  blocks.insert(blocks.begin() + 30, backup.begin(), backup.end());
  BatchRestamper restamper = open_history(ValueKind::kCounter);
  EXPECT_TRUE(convert_value(restamper, 100 * kSecondNs).has_time());
  const IndexedHistory history = create_index(ValueKind::kCounter);
  for (int second = 0; second < 200; ++second) {
    EXPECT_FALSE(history.get_counter_jumps().may_repeat_value(second * kSecondNs)) << second;
  }
}

TEST_F(BatchRestamperTest, SystemTimeThatAStepDuringDowntimeRepeatedIsUnknown) {
  record_seconds(100);
  skip_seconds(600);
  system_offset_ns = -300 * kSecondNs;
  record_seconds(500);
  // The timer that the service manager kept reports one step.
  blocks[100].clock_samples.push_back(blocks[100].clock_samples.back());
  BatchRestamper restamper = open_history(ValueKind::kSystemTime);
  // The system clock may have shown 400 to 700 s before the step too.
  for (int second = 410; second < 890; second += 20) {
    const Reading reading = convert_value(restamper, kEpochNs + second * kSecondNs);
    EXPECT_EQ(reading.has_time(), second > 700) << second;
    if (reading.has_time()) {
      EXPECT_LE(std::abs(reading.time_ns - kEpochNs - (second + 300) * kSecondNs), 2);
    }
  }
}

TEST_F(BatchRestamperTest, ReadsOnlyTheFilesOfItsValuesAndReportsADeletedOne) {
  record_seconds(300);
  BatchRestamper restamper = open_history(ValueKind::kCounter);
  const std::filesystem::path path = list_history_files(history_directory).value().at(2).path;
  ASSERT_TRUE(std::filesystem::remove(path));
  const std::array<RestampValue, 2> ends = {{{299 * kSecondNs}, {5}}};
  const std::span<const Reading> readings = restamper.convert_values(ends).value();
  EXPECT_EQ(readings[0].time_ns, kEpochNs + 299 * kSecondNs);
  EXPECT_EQ(readings[1].time_ns, kEpochNs + 5);

  std::vector<RestampValue> values(300);
  std::ranges::generate(values,
                        [second = 0]() mutable { return RestampValue{second++ * kSecondNs}; });
  const auto result = restamper.convert_values(values);
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, testing::HasSubstr(path.string()));
}

}  // namespace
}  // namespace curlew
