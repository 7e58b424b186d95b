#include "merger/slice_set.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <set>

namespace curlew {
namespace {

std::set<std::int64_t> list_slices(const SliceSet& slices) {
  std::set<std::int64_t> indexes;
  for (const auto& [begin, end] : slices.get_ranges()) {
    for (std::int64_t index = begin; index < end; ++index) {
      indexes.insert(index);
    }
  }
  return indexes;
}

TEST(SliceSetTest, IsExactBelowItsLimitAndASupersetAtIt) {
  std::mt19937 random(1);
  SliceSet exact;
  SliceSet limited(3);
  std::set<std::int64_t> expected;
  for (int step = 0; step < 5000; ++step) {
    const auto begin = static_cast<std::int64_t>(random() % 100);
    const SliceRange range{begin, begin + static_cast<std::int64_t>(random() % 9) - 1};
    const bool inserts = random() % 2 == 0;
    for (SliceSet* slices : {&exact, &limited}) {
      inserts ? slices->insert_range(range) : slices->erase_range(range);
    }
    for (std::int64_t index = range.begin; index < range.end; ++index) {
      inserts ? static_cast<void>(expected.insert(index))
              : static_cast<void>(expected.erase(index));
    }
    ASSERT_EQ(list_slices(exact), expected);
    ASSERT_EQ(exact.count_slices(), std::ssize(expected));
    ASSERT_TRUE(std::ranges::includes(list_slices(limited), expected));
    ASSERT_LE(limited.get_ranges().size(), 3U);
  }
}

}  // namespace
}  // namespace curlew
