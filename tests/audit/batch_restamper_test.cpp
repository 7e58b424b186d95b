#include "audit/batch_restamper.h"

#include <gmock/gmock.h>

#include <limits>
#include <random>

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
                            .latest_slope = kSlope};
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
    return BatchRestamper(
        IndexedHistory::create_index(
            {.state_directory = directory.get_path(), .value_kind = value_kind, .extent_size = 1})
            .value());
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
  std::vector<RestampValue> values;
  for (std::int64_t value = 0; value < 310 * kSecondNs; value += kSecondNs / 2) {
    values.push_back({value});
    ASSERT_EQ(convert_value(restamper, value), whole.convert_counter(value)) << value;
  }
  std::ranges::shuffle(values, std::mt19937(1));
  const std::span<const Reading> readings = restamper.convert_values(values).value();
  for (std::size_t index = 0; index < values.size(); ++index) {
    ASSERT_EQ(readings[index], whole.convert_counter(values[index].value));
  }
  // 50 to 60 s and 200 to 230 s occurred twice, and a deleted page may have answered until 150 s.
  EXPECT_EQ(std::ranges::count_if(readings, &Reading::has_time), 2 * (300 - 10 - 30 - 50));
}

TEST_F(BatchRestamperTest, SystemTimeThatAStepDuringDowntimeRepeatedIsUnknown) {
  record_seconds(100);
  skip_seconds(600);
  system_offset_ns = -300 * kSecondNs;
  record_seconds(500);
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
  ASSERT_TRUE(std::filesystem::remove(history_directory / "0000000003.history"));
  const std::array<RestampValue, 2> ends = {{{299 * kSecondNs}, {5}}};
  const std::span<const Reading> readings = restamper.convert_values(ends).value();
  EXPECT_EQ(readings[0].time_ns, kEpochNs + 299 * kSecondNs);
  EXPECT_EQ(readings[1].time_ns, kEpochNs + 5);

  std::vector<RestampValue> values(300);
  std::ranges::generate(values,
                        [second = 0]() mutable { return RestampValue{second++ * kSecondNs}; });
  const auto result = restamper.convert_values(values);
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, testing::HasSubstr("0000000003.history"));
}

}  // namespace
}  // namespace curlew
