#include "estimator/point/path_history.h"

#include <gtest/gtest.h>

#include <functional>

#include "support/open_bug.h"

namespace curlew::point {
namespace {

class PathHistoryTest : public testing::Test {
 protected:
  /// Polls eight times a second. Returns the number of blocks of 8 s with a forward step.
  int count_stepped_blocks(int block_count, const std::function<double(int)>& get_delay_us) {
    int stepped_count = 0;
    for (int block_index = 0; block_index < block_count; ++block_index) {
      for (int count = 0; count < 64; ++count, ++poll_index) {
        history.add_sample(
            {.time_s = poll_index / 8.0, .delays_us = {get_delay_us(poll_index), 100}}, 0);
      }
      stepped_count += history.get_open_block().directions[kForward].has_stepped ? 1 : 0;
      history.close_block(0, {}, {100, 100});
    }
    return stepped_count;
  }

  PathHistory history;
  int poll_index = 0;
};

// Each false step widens a carried end, and frequent ones end the answers in a detour.
TEST_F(PathHistoryTest, QueuesThatLastForManyFastPollsAreNoSteps) {
  const auto get_delay_us = [](int index) { return index % 24 < 12 ? 100.0 : 400.0; };
  count_stepped_blocks(2, get_delay_us);
  EXPECT_OPEN_BUG(count_stepped_blocks(60, get_delay_us), 0, testing::Le(60),
                  "journal/bug-fast-polls-end-carried-answers.md");
}

}  // namespace
}  // namespace curlew::point
