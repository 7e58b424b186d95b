#include "stream/packed_queue.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

namespace curlew {
namespace {

/// Pushes `events` one prefix at a time, because push_events() ends at a short chunk.
void push_all_events(std::span<const StampedEvent> events, PackedQueue& queue) {
  while (!events.empty()) {
    const std::size_t count = queue.push_events(events);
    events = events.subspan(count > 0 ? count : queue.push_events(events.first(1)));
  }
}

TEST(PackedQueueTest, ReturnsThePushedEventsForAnyBlockSizes) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const std::uint64_t max_block_size = 1 + (random() % 300 >> random() % 8);
    const std::uint64_t max_gap_ns = std::uint64_t{1} << random() % 33;
    const std::uint64_t distance_range_ns = std::uint64_t{1} << random() % 18;
    const std::uint64_t id_jump_period = std::uint64_t{1} << random() % 12;
    PackedQueue queue(*std::pmr::new_delete_resource());
    std::deque<StampedEvent> expected;
    std::int64_t time_ns = 1'800'000'000'000'000'000;
    std::uint64_t event_id = random();
    const auto draw_ns = [&](std::uint64_t limit) {
      return static_cast<std::int64_t>(random() % limit);
    };
    for (int block_index = 0; block_index < 60; ++block_index) {
      std::vector<StampedEvent> block(1 + random() % max_block_size);
      for (StampedEvent& event : block) {
        time_ns += draw_ns(max_gap_ns);
        event_id += random() % id_jump_period == 0 ? random() : 3;
        event = {.stamp = {time_ns, time_ns - draw_ns(distance_range_ns),
                           time_ns + draw_ns(distance_range_ns)},
                 .payload = event_id,
                 .is_uncertain = random() % 2 == 0,
                 .is_synchronized = true};
      }
      push_all_events(block, queue);
      expected.insert(expected.end(), block.begin(), block.end());
      const std::size_t pop_count = random() % (expected.size() / 16 + 1);
      queue.pop_events(pop_count);
      expected.erase(expected.begin(), expected.begin() + static_cast<std::ptrdiff_t>(pop_count));
      ASSERT_EQ(queue.get_count(), expected.size());
      ASSERT_EQ(queue.get_time_ns(expected.size() - 1), time_ns);
    }
    const std::vector<StampedEvent> events = queue.take_events();
    ASSERT_EQ(events.size(), expected.size());
    for (std::size_t index = 0; index < events.size(); ++index) {
      ASSERT_EQ(events[index].stamp, expected[index].stamp) << index;
      ASSERT_EQ(events[index].payload, expected[index].payload) << index;
      ASSERT_EQ(events[index].get_attribute_bits(), expected[index].get_attribute_bits()) << index;
    }
  }
}

TEST(PackedQueueTest, JoinsSmallBlocksIntoOneRun) {
  PackedQueue queue(*std::pmr::new_delete_resource());
  for (std::int64_t index = 0; index < 100; ++index) {
    const std::int64_t time_ns = index * 20'000'000;
    const StampedEvent event{.stamp = {time_ns, time_ns - 9000, time_ns + 9000},
                             .payload = static_cast<std::uint64_t>(7 + 2 * index),
                             .is_synchronized = true};
    ASSERT_EQ(queue.push_events({&event, 1}), 1U);
  }
  const EventRun run = queue.get_run(0, 100);
  EXPECT_EQ(run.get_count(), 100U);
  EXPECT_EQ(run.layout, EventRun::Layout::kPacked);
  EXPECT_EQ(run.id_step, 2U);
}

TEST(PackedQueueTest, JoinsMediumBlocksOnlyIfTheirIdentifiersContinue) {
  constexpr std::size_t kBlockEventCount = 200;
  PackedQueue queue(*std::pmr::new_delete_resource());
  std::int64_t time_ns = 0;
  for (std::uint64_t event_id : {0, 200, 400, 601}) {
    std::vector<StampedEvent> block(kBlockEventCount);
    for (StampedEvent& event : block) {
      time_ns += 100'000;
      event = {.stamp = {time_ns, time_ns - 9000, time_ns + 9000},
               .payload = event_id++,
               .is_synchronized = true};
    }
    ASSERT_EQ(queue.push_events(block), kBlockEventCount);
  }
  const EventRun run = queue.get_run(0, queue.get_count());
  EXPECT_EQ(run.get_count(), 3 * kBlockEventCount);
  EXPECT_EQ(run.layout, EventRun::Layout::kPacked);
  EXPECT_EQ(queue.get_run(run.get_count(), queue.get_count()).next_id, 601U);
}

}  // namespace
}  // namespace curlew
