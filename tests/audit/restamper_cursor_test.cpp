#include <gtest/gtest.h>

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

}  // namespace
}  // namespace curlew
