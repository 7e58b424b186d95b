#include "audit/counter_jump_index.h"

#include <gtest/gtest.h>

namespace curlew {
namespace {

HistoryBlock make_source_block(const char* source_name, CounterTicks begin_counter,
                               CounterTicks end_counter, bool is_continued) {
  return {.counter_identity = {"machine", "boot", source_name, 1'000'000'000},
          .end_counter = end_counter,
          .spans = {{begin_counter, end_counter, {.span_ticks = 100}}},
          .is_continued = is_continued};
}

TEST(CounterJumpIndexTest, NewSourceMayRepeatTheValuesThatItHasNotRecordedYet) {
  for (const bool is_running : {true, false}) {
    CounterJumpIndex index;
    index.add_block(make_source_block("tsc", 0, 2600, false));
    index.add_block(make_source_block("monotonic_raw", 1000, 1100, is_running));
    EXPECT_FALSE(index.may_repeat_value(999));
    EXPECT_TRUE(index.may_repeat_value(1150));
    EXPECT_EQ(index.may_repeat_value(2000), is_running);
    EXPECT_FALSE(index.may_repeat_value(2700));
  }
}

}  // namespace
}  // namespace curlew
