#include <gtest/gtest.h>

#include <array>
#include <limits>

#include "audit/restamper.h"

namespace curlew {
namespace {

/// Returns a block whose one span answers with `time_ns`.
HistoryBlock make_constant_block(std::uint64_t run_id, CounterTicks begin_counter,
                                 CounterTicks end_counter, std::int64_t time_ns) {
  HistoryBlock block;
  block.run_id = run_id;
  block.spans.push_back({begin_counter, end_counter,
                         Segment{.start_counter = begin_counter,
                                 .span_ticks = 1000,
                                 .target_time_ns = time_ns,
                                 .earliest_ns = time_ns,
                                 .latest_ns = time_ns}});
  return block;
}

TEST(RestamperCursorTest, EndsAtTheNextSpanGapOrOverlappingRun) {
  Restamper restamper(0, std::numeric_limits<CounterTicks>::max());
  restamper.add_block(make_constant_block(1, 1, 3, 1));
  restamper.add_block(make_constant_block(1, 3, 5, 2));
  restamper.add_block(make_constant_block(1, 7, 14, 3));
  restamper.add_block(make_constant_block(2, 9, 12, 4));
  const std::string expected = "01122003300033000";
  Restamper::Cursor cursor;
  std::string forward(expected.size(), '?');
  std::string backward = forward;
  for (std::size_t counter = 0; counter < expected.size(); ++counter) {
    forward[counter] = static_cast<char>('0' + restamper.convert_counter(counter, cursor).time_ns);
  }
  for (std::size_t counter = expected.size(); counter-- > 0;) {
    backward[counter] = static_cast<char>('0' + restamper.convert_counter(counter, cursor).time_ns);
  }
  EXPECT_EQ(forward, expected);
  EXPECT_EQ(backward, expected);
}

TEST(RestamperCursorTest, ChangeOfCounterAndBackKeepsEarlierAnswers) {
  std::array blocks{make_constant_block(0, 300, 310, 7), make_constant_block(0, 110, 120, 8),
                    make_constant_block(0, 400, 410, 0)};
  blocks[0].counter_identity.source_name = blocks[2].counter_identity.source_name = "tsc";
  blocks[1].counter_identity.source_name = "monotonic_raw";
  blocks[2].spans[0].segment.span_ticks = 0;
  Restamper restamper(0, std::numeric_limits<CounterTicks>::max());
  for (const HistoryBlock& block : blocks) {
    restamper.add_block(block);
  }
  EXPECT_EQ(restamper.convert_counter(305).time_ns, 7);
  EXPECT_EQ(restamper.convert_counter(115).time_ns, 8);
  EXPECT_EQ(restamper.convert_counter(125).status, ClockStatus::kUnknown);
}

}  // namespace
}  // namespace curlew
