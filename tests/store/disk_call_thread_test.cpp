#include "bench/store/disk_call_thread.h"

#include <gtest/gtest.h>

#include <future>

namespace curlew {
namespace {

using std::chrono::milliseconds;

class DiskCallThreadTest : public testing::Test {
 protected:
  /// Returns a call that blocks until `disk_recovery` is set.
  auto make_stalled_call() {
    return [recovery = disk_recovery.get_future().share()]() -> Result<int> {
      recovery.wait();
      return 1;
    };
  }

  std::promise<void> disk_recovery;
  std::stop_source stop_source;
  DiskCallThread thread{"results.db", stop_source.get_token()};
};

TEST_F(DiskCallThreadTest, ReturnsTheResultOfACall) {
  EXPECT_EQ(thread.run_call([]() -> Result<int> { return 7; }, {}), 7);
  EXPECT_EQ(thread.run_call([]() -> Result<> { return make_failure("full"); }, {}).error().message,
            "full");
}

TEST_F(DiskCallThreadTest, AbandonsAStalledCallAndStillRunsTheLastTask) {
  EXPECT_FALSE(thread.run_call(make_stalled_call(), {.before_stop = milliseconds{100}}));
  EXPECT_FALSE(thread.run_call([]() -> Result<int> { return 7; }, {}));

  const auto closing = std::make_shared<std::promise<void>>();
  const std::future<void> closed = closing->get_future();
  thread.finish_calls([closing] { closing->set_value(); }, {});
  EXPECT_EQ(closed.wait_for(milliseconds{0}), std::future_status::timeout);
  disk_recovery.set_value();
  closed.wait();
}

TEST_F(DiskCallThreadTest, StopRequestShortensTheTimeout) {
  stop_source.request_stop();
  EXPECT_FALSE(thread.run_call(make_stalled_call(), {.after_stop = milliseconds{100}}));
  disk_recovery.set_value();
}

}  // namespace
}  // namespace curlew
