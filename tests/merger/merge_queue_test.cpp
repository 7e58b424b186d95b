#include "merger/merge_queue.h"

#include <gtest/gtest.h>

#include <future>
#include <thread>

namespace curlew {
namespace {

constexpr std::size_t kQueueMemorySize = std::size_t{1} << 30;

SliceRequest make_sized_request(std::size_t file_count, std::uint64_t file_size) {
  return {.inputs = std::vector(file_count, SliceInput{.ranges = {{0, file_size}}})};
}

/// Merges `request` on another thread, and returns its thread count.
std::future<int> start_merge(MergeQueue& queue, SliceRequest request) {
  return std::async(std::launch::async, [&queue, request = std::move(request)]() mutable {
    queue.run_merge({}, request, [] {});
    return request.thread_count;
  });
}

TEST(MergeQueueTest, GivesLargeMergeAllThreadsWithinMemory) {
  MergeQueue queue(16);
  queue.set_memory_size(kQueueMemorySize);
  SliceRequest request = make_sized_request(4000, 400'000);
  queue.run_merge({}, request, [] {});
  EXPECT_EQ(request.thread_count, 16);
  EXPECT_LE(estimate_merge_cost(request).file_memory_size + request.buffer_byte_count,
            kQueueMemorySize);
  queue.set_memory_size(8 * kMergeThreadMemorySize);
  EXPECT_EQ(start_merge(queue, request).get(), 4);
  EXPECT_EQ(start_merge(queue, make_sized_request(100, 1000)).get(), 1);
}

TEST(MergeQueueTest, LetsSmallMergePassLargeOnes) {
  MergeQueue queue(4);
  queue.set_memory_size(kQueueMemorySize);
  SliceRequest large_request = make_sized_request(100, 1'000'000);
  std::future<int> waiting_merge;
  queue.run_merge({}, large_request, [&] {
    waiting_merge = start_merge(queue, large_request);
    EXPECT_EQ(start_merge(queue, make_sized_request(1, 1000)).get(), 1);
    EXPECT_EQ(waiting_merge.wait_for(std::chrono::milliseconds{20}), std::future_status::timeout);
  });
  EXPECT_EQ(waiting_merge.get(), 4);
}

TEST(MergeQueueTest, GivesRevisionsAndChecksEveryFourthTurnInAnOverload) {
  MergeQueue queue(1);
  SliceRequest first_request = make_sized_request(100, 1'000'000);
  std::vector<std::int64_t> merged_slices;
  std::vector<std::jthread> threads;
  const auto add_merge = [&](JobKind kind, std::int64_t slice) {
    threads.emplace_back([&, kind, slice, request = first_request]() mutable {
      queue.run_merge({.slice_index = slice, .kind = kind}, request,
                      [&] { merged_slices.push_back(slice); });
    });
    while (queue.count_waiting_merges() < threads.size()) {
      std::this_thread::yield();
    }
  };
  queue.run_merge({}, first_request, [&] {
    add_merge(JobKind::kCheck, 2);
    add_merge(JobKind::kRevision, 1);
    for (std::int64_t slice = 16; slice >= 10; --slice) {
      add_merge(JobKind::kNew, slice);
    }
  });
  threads.clear();
  EXPECT_EQ(merged_slices, (std::vector<std::int64_t>{10, 11, 12, 2, 13, 14, 15, 1, 16}));
}

TEST(MergeQueueTest, RunsMergesOfManyFilesOneAtATime) {
  MergeQueue queue(8);
  SliceRequest request = make_sized_request(40'000, 10);
  queue.set_memory_size(estimate_merge_cost(request).file_memory_size * 3 / 2);
  std::future<int> waiting_merge;
  queue.run_merge({}, request, [&] {
    waiting_merge = start_merge(queue, request);
    EXPECT_EQ(waiting_merge.wait_for(std::chrono::milliseconds{20}), std::future_status::timeout);
  });
  EXPECT_EQ(waiting_merge.get(), 1);
}

}  // namespace
}  // namespace curlew
