// The merge of stamps whose host's history is beside them.

#include <random>
#include <sstream>

#include "history/history_writer.h"
#include "stream/host_history.h"
#include "stream/merge_fixture.h"
#include "support/test_page.h"

namespace curlew {
namespace {

/// Records 20 minutes of a 1 GHz counter. The bound grows by 2 us a second between random proofs.
class RefinedMergeTest : public MergeFixture {
 protected:
  static constexpr std::int64_t kSecondNs = 1'000'000'000;

  void SetUp() override {
    Bytes bytes;
    std::int64_t bound_ns = 100'000;
    for (CounterTicks counter = 0; counter < 1200 * kSecondNs; counter += kSecondNs) {
      const std::int64_t time_ns = kTestEpochNs + static_cast<std::int64_t>(counter);
      bound_ns =
          std::min(bound_ns + 2'000, std::uniform_int_distribution(20'000L, 400'000L)(random));
      Publication publication = make_test_publication(counter, time_ns);
      publication.earliest_ns = time_ns - bound_ns;
      publication.latest_ns = time_ns + bound_ns;
      const Segment segment = build_segment({.counter = counter}, publication, 1);
      HistoryBlock block;
      block.counter_identity = {"machine", "boot", "tsc", kSecondNs};
      block.end_counter = counter + kSecondNs;
      block.system_time = UnixTime{Duration{time_ns + kSecondNs}};
      block.spans.push_back({counter, block.end_counter, segment});
      append_history_block(block, bytes);
      const Reading reading = evaluate_recorded_segment(segment, counter + kSecondNs / 2);
      rows.push_back(
          fmt::format("{},{},{}\n", reading.time_ns, reading.earliest_ns, reading.latest_ns));
    }
    HistoryWriter writer(directory.get_path() / kHistoryDirectoryName, 1 << 30);
    ASSERT_TRUE(writer.append_blocks(bytes));
  }

  /// Divides the rows among `input_count` files, and returns the three times of each merged row.
  std::vector<std::string> merge_rows(std::size_t input_count, const MergeOptions& options) {
    std::vector<std::string> inputs(input_count);
    for (std::size_t index = 0; index < rows.size(); ++index) {
      inputs[index % input_count] += rows[index];
    }
    paths.clear();
    std::ranges::for_each(inputs, [this](const std::string& input) { add_rows(input); });
    std::istringstream output(merge_files(options));
    std::vector<std::string> stamps;
    std::string line;
    for (std::getline(output, line); std::getline(output, line);) {
      stamps.push_back(line.substr(0, rows[0].size() - 1));
    }
    return stamps;
  }

  std::mt19937 random{1};
  std::vector<std::string> rows;
};

TEST_F(RefinedMergeTest, IntervalsDependOnNeitherTheFilesNorTheOrderNorTheSlice) {
  const std::vector<std::string> expected_stamps = merge_rows(1, {});
  ASSERT_EQ(expected_stamps.size(), rows.size());
  EXPECT_THAT(summary.sources[0].warnings, testing::IsEmpty());
  EXPECT_NE(merge_rows(1, {.keeps_served_bounds = true}), expected_stamps);
  EXPECT_EQ(merge_rows(7, {}), expected_stamps);
  EXPECT_THAT(merge_rows(3, {.slice = {.first_ns = kTestEpochNs + 777 * kSecondNs}}),
              testing::ElementsAreArray(std::span(expected_stamps).subspan(777)));
  std::ranges::shuffle(rows, random);
  EXPECT_EQ(merge_rows(2, {.max_disorder = std::chrono::hours{1}}), expected_stamps);
}

TEST_F(RefinedMergeTest, InputsOfOneHostShareALimitedNumberOfLoadedRanges) {
  HostHistory history(directory.get_path(), {});
  const auto load_second = [&history](int second) {
    const std::int64_t first_ns = kTestEpochNs + second * kSecondNs;
    return history.load_stamps({first_ns, first_ns + kSecondNs - 1}, 2).value();
  };
  const auto first_refiner = load_second(1);
  const auto second_refiner = load_second(2);
  EXPECT_EQ(load_second(1), first_refiner);
  EXPECT_NE(load_second(3), second_refiner);
  EXPECT_EQ(load_second(2), second_refiner);
  EXPECT_NE(load_second(1), first_refiner);
}

}  // namespace
}  // namespace curlew
