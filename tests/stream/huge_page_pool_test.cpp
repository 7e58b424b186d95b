#include "stream/huge_page_pool.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <future>
#include <set>
#include <thread>
#include <vector>

namespace curlew {
namespace {

TEST(HugePagePoolTest, ConcurrentAllocationsOfAnySizeAreDisjoint) {
  const auto pool = make_huge_page_pool();
  const auto allocate_buffers = [&pool](char value) {
    std::vector<std::pmr::vector<char>> buffers;
    for (int repetition = 0; repetition < 40; ++repetition) {
      for (const std::size_t size : {1, 16, 17, 1000, 4096, 65536, 65537}) {
        buffers.emplace_back(size, value, pool.get());
      }
    }
    return buffers;
  };
  for (int round = 0; round < 3; ++round) {
    std::vector<std::future<std::vector<std::pmr::vector<char>>>> results;
    for (const char value : {'a', 'b', 'c', 'd'}) {
      results.emplace_back(std::async(std::launch::async, allocate_buffers, value));
    }
    for (char value = 'a'; auto& result : results) {
      for (const std::pmr::vector<char>& buffer : result.get()) {
        ASSERT_EQ(std::ranges::count(buffer, value), std::ssize(buffer));
      }
      ++value;
    }
  }
}

TEST(HugePagePoolTest, ReusesBlocksThatAnotherThreadFreed) {
  constexpr std::size_t kBlockSize = 8192;
  const auto pool = make_huge_page_pool();
  std::vector<void*> blocks(500);
  std::set<void*> addresses;
  for (int round = 0; round < 10; ++round) {
    std::ranges::generate(blocks, [&] { return pool->allocate(kBlockSize); });
    addresses.insert(blocks.begin(), blocks.end());
    std::jthread([&] {
      for (void* const block : blocks) {
        pool->deallocate(block, kBlockSize);
      }
    }).join();
  }
  EXPECT_LT(addresses.size(), 2 * blocks.size());
}

}  // namespace
}  // namespace curlew
