#include <gtest/gtest.h>

#include <algorithm>
#include <future>
#include <numeric>
#include <random>

#include "stamp_source/source_memory.h"
#include "stamp_source/source_pieces.h"

namespace curlew {
namespace {

TEST(RangeMemoryBudgetTest, OneNewSliceMayTakeAllThatBackgroundJobsLeave) {
  RangeMemoryBudget budget(6400);
  EXPECT_EQ(*budget.reserve_for_new_slice(UINT64_MAX, 0), 6400U);
  const auto background = budget.reserve_for_background(UINT64_MAX);
  EXPECT_EQ(*background, 3200U);
  const auto slice = budget.reserve_for_new_slice(5000, 0);
  EXPECT_EQ(*slice, 3200U);
  EXPECT_EQ(*budget.reserve_for_background(5000), 100U);
}

TEST(RangeMemoryBudgetTest, NewSliceWaitsForOtherNewSlicesInsteadOfGettingLess) {
  RangeMemoryBudget budget(6400);
  auto first = budget.reserve_for_new_slice(4000, 0);
  const auto second = budget.reserve_for_new_slice(2000, 1);
  auto third =
      std::async(std::launch::async, [&] { return *budget.reserve_for_new_slice(4400, 2); });
  EXPECT_EQ(third.wait_for(std::chrono::milliseconds{50}), std::future_status::timeout);
  first.reset();
  EXPECT_EQ(third.get(), 4400U);
}

TEST(BalancePiecesTest, EvensTheThreadsWithFewFurtherConnections) {
  constexpr std::size_t kThreadCount = 16;
  std::mt19937 random(1);
  for (int round = 0; round < 100; ++round) {
    std::vector<RangePiece> pieces;
    const std::size_t busy_count = 1 + random() % 40;
    for (std::size_t source = 0; source < 4000; ++source) {
      // The busy sources are all on four threads.
      const bool is_busy = source % 100 == 0 && source / 100 < busy_count;
      const std::size_t count = is_busy ? 1 + random() % (400 / busy_count) : 1;
      pieces.insert(pieces.end(), count,
                    {.source_index = source,
                     .size = is_busy ? RangePiece::kMaxSize : 100'000,
                     .thread_index = source % kThreadCount});
    }
    balance_pieces(pieces, kThreadCount);
    std::vector<std::size_t> loads(kThreadCount);
    std::set<std::pair<std::size_t, std::size_t>> connections;
    for (const RangePiece& piece : pieces) {
      loads[piece.thread_index] += piece.size;
      connections.emplace(piece.source_index, piece.thread_index);
    }
    ASSERT_LE(std::ranges::max(loads),
              std::reduce(loads.begin(), loads.end()) / kThreadCount + 2 * RangePiece::kMaxSize);
    ASSERT_LE(connections.size(), 4000 + busy_count + kThreadCount);
  }
}

}  // namespace
}  // namespace curlew
