#include "daemon/history_batcher.h"

#include <gtest/gtest.h>

#include <future>

namespace curlew {
namespace {

TEST(HistoryBatcherTest, FifteenMinutesOfFrequentBlocksFitBehindAStalledTask) {
  HistoryBatcher batcher;
  Bytes expected;
  Bytes written;
  {
    Worker worker;
    std::promise<void> recovery;
    ASSERT_TRUE(worker.post_task([stall = recovery.get_future().share()] { stall.wait(); }));
    for (int second = 0; second < 900; ++second) {
      expected.push_back(static_cast<std::uint8_t>(second));
      if (const auto take_batch =
              batcher.add_blocks({expected.back()}, SteadyTime{std::chrono::seconds{second}})) {
        ASSERT_TRUE(worker.post_task(
            [&written, take_batch] { ByteWriter(written).write_bytes(take_batch()); }));
      }
    }
  }
  EXPECT_EQ(written, expected);
}

TEST(HistoryBatcherTest, BlocksNeverJoinABatchThatWasTakenOrDiscarded) {
  HistoryBatcher batcher;
  ASSERT_TRUE(batcher.add_blocks({1}, {}));
  const auto take_batch = batcher.add_blocks({2}, {});
  ASSERT_TRUE(take_batch);
  EXPECT_EQ(take_batch(), Bytes{2});
  EXPECT_TRUE(batcher.add_blocks({3}, {}));
}

}  // namespace
}  // namespace curlew
