#include "audit/restamp_passes.h"

#include <gtest/gtest.h>

#include <memory>

namespace curlew {
namespace {

/// A history of 1,000 blocks, each with one span that covers 10 values.
class RestampPassesTest : public testing::Test {
 protected:
  static constexpr std::size_t kMaxBlockCount = 100;

  /// The restamper answers with twice the value, if it has kept the value's block.
  RangeRestamper make_restamper(std::int64_t min_value, std::int64_t max_value) {
    const auto kept_ends = std::make_shared<std::vector<CounterTicks>>();
    const auto add_block = [=, this](const HistoryBlock& block) {
      if (std::cmp_greater(block.end_counter, min_value) &&
          std::cmp_less_equal(block.end_counter - 10, max_value)) {
        kept_ends->push_back(block.end_counter);
        max_kept_count = std::max(max_kept_count, kept_ends->size());
      }
    };
    return {add_block, [kept_ends](RestampValue input) {
              const bool is_kept = std::ranges::count(*kept_ends, input.value / 10 * 10 + 10) == 1;
              return Reading{.time_ns = is_kept ? 2 * input.value : -1};
            }};
  }

  void expect_answers(const std::vector<std::int64_t>& inputs) {
    SpillVector<RestampValue> values;
    for (const std::int64_t input : inputs) {
      values.push_back({input});
    }
    const auto read_blocks = [this](const BlockHandler& add_block) -> Result<> {
      ++pass_count;
      HistoryBlock block;
      block.spans.resize(1);
      for (block.end_counter = 10; block.end_counter <= 10'000; block.end_counter += 10) {
        add_block(block);
      }
      return {};
    };
    const Result<ValueConverter> convert_value = prepare_conversion(
        values, {read_blocks, [](const HistoryBlock& block) { return block.end_counter; },
                 std::bind_front(&RestampPassesTest::make_restamper, this),
                 kMaxBlockCount * sizeof(ServedSpan)});
    ASSERT_TRUE(convert_value);
    for (std::size_t index = 0; index < inputs.size(); ++index) {
      ASSERT_EQ((*convert_value)(index, {inputs[index]}).time_ns, 2 * inputs[index]);
    }
    EXPECT_LE(max_kept_count, kMaxBlockCount + 1);
  }

  std::size_t max_kept_count = 0;
  int pass_count = 0;
};

TEST_F(RestampPassesTest, ReadsAShortRangeOnce) {
  expect_answers({5'500, 5'001});
  EXPECT_EQ(pass_count, 1);
}

TEST_F(RestampPassesTest, SkipsTheHistoryBetweenDistantValues) {
  expect_answers({9'995, 5});
  EXPECT_EQ(pass_count, 3);
}

TEST_F(RestampPassesTest, ConvertsUnorderedValuesFromTheWholeHistory) {
  std::vector<std::int64_t> inputs(40'000);
  std::ranges::generate(inputs, [value = 0]() mutable { return value = (value + 7'919) % 10'000; });
  expect_answers(inputs);
}

}  // namespace
}  // namespace curlew
