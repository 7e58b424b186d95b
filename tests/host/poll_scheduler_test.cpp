#include "host/polling/poll_scheduler.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

namespace curlew {
namespace {

using namespace std::chrono_literals;

/// Returns the times of the polls of server 0.
std::vector<Duration> collect_polls(std::size_t server_count, std::uint64_t seed,
                                    Duration duration) {
  PollScheduler scheduler(server_count, 1s, seed, {});
  std::vector<Duration> times;
  for (CounterTime now; (now = scheduler.get_next_due()) < CounterTime{duration};) {
    if (scheduler.take_due_poll(now).server_index == 0) {
      times.push_back(now.time_since_epoch());
    }
  }
  return times;
}

TEST(PollSchedulerTest, EachRoundPollsEachServerOnce) {
  for (std::size_t server_count = 1; server_count <= 16; ++server_count) {
    PollScheduler scheduler(server_count, 1s, server_count, {});
    std::vector<int> poll_counts(server_count);
    for (int round_count = 1; round_count <= 10; ++round_count) {
      for (std::size_t slot_index = 0; slot_index < server_count; ++slot_index) {
        ++poll_counts.at(scheduler.take_due_poll(scheduler.get_next_due()).server_index);
      }
      ASSERT_EQ(poll_counts, std::vector<int>(server_count, round_count));
    }
  }
}

TEST(PollSchedulerTest, HalvedServersAreDueInEverySecondRound) {
  PollScheduler scheduler(6, 1s, 1, {});
  for (std::size_t server_index = 0; server_index < 5; ++server_index) {
    scheduler.set_plan(server_index, {.is_halved = true}, {}, {});
  }
  std::vector<int> poll_counts(6);
  for (int poll_index = 0; poll_index < 700; ++poll_index) {
    ++poll_counts.at(scheduler.take_due_poll(scheduler.get_next_due()).server_index);
  }
  for (std::size_t server_index = 0; server_index < 6; ++server_index) {
    EXPECT_NEAR(poll_counts[server_index], server_index < 5 ? 100 : 200, 1) << server_index;
  }
}

TEST(PollSchedulerTest, CompensatesTheBurstAndLeavesNoLongGap) {
  for (std::size_t server_count = 1; server_count <= 16; ++server_count) {
    const std::vector<Duration> times = collect_polls(server_count, server_count, 100s);
    EXPECT_NEAR(static_cast<double>(times.size()), 100, 1) << server_count;
    EXPECT_LT(times[0], 40ms);
    EXPECT_LT(times[3], 600ms);
    for (std::size_t index = 1; index < times.size(); ++index) {
      EXPECT_LT(times[index] - times[index - 1], 1350ms);
      if (times[index] > 70s) {
        EXPECT_LE(std::chrono::abs(times[index] - times[index - 1] - 1s), 20ms);
      }
    }
  }
}

TEST(PollSchedulerTest, HostsThatStartTogetherBuildNoServerQueue) {
  std::vector<Duration> arrivals;
  for (std::uint64_t seed = 0; seed < 1'000; ++seed) {
    std::ranges::copy(collect_polls(6, seed, 100s), std::back_inserter(arrivals));
  }
  std::ranges::sort(arrivals);
  Duration idle_time{};
  Duration max_wait{};
  for (const Duration arrival : arrivals) {
    max_wait = std::max(max_wait, idle_time - arrival);
    idle_time = std::max(idle_time, arrival) + 5us;
  }
  EXPECT_LT(max_wait, 25us);
}

}  // namespace
}  // namespace curlew
