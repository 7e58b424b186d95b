#include "bench/snapshot/snapshot_heap.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <new>
#include <random>
#include <string>
#include <vector>

#include "bench/simulate/worker_pool.h"

namespace curlew {
namespace {

std::unique_ptr<SnapshotHeap> create_test_heap(std::uint8_t address_hash = 1) {
  return SnapshotHeap::create_heap(address_hash).value();
}

struct FilledBlock {
  std::span<std::uint8_t> bytes;
  std::align_val_t alignment{};
  std::uint8_t fill = 0;
};

void check_and_release(const FilledBlock& block) {
  EXPECT_EQ(std::ranges::count(block.bytes, block.fill), std::ssize(block.bytes));
  ::operator delete(block.bytes.data(), block.alignment);
}

TEST(SnapshotHeapTest, KeepsRandomBlocksOfMigratingTasksDisjointAndReusesThem) {
  const auto heap = create_test_heap();
  std::vector<FilledBlock> blocks(2'000);
  WorkerPool pool(4);
  std::size_t allocated_size = 0;
  for (std::size_t round = 0; round < 100; ++round) {
    const HeapScope scope(heap.get());
    pool.run_tasks(blocks.size(), [&](std::size_t index, std::size_t /*worker_index*/) {
      std::mt19937_64 random(round * blocks.size() + index);
      FilledBlock& block = blocks[index];
      check_and_release(block);
      const std::size_t size = random() % (std::size_t{1} << random() % 19);
      const std::size_t alignment = std::size_t{1} << random() % 9;
      void* const address = ::operator new (size, std::align_val_t{alignment});
      EXPECT_EQ(reinterpret_cast<std::uintptr_t>(address) % alignment, 0);
      block = {{static_cast<std::uint8_t*>(address), size},
               std::align_val_t{alignment},
               static_cast<std::uint8_t>(random())};
      std::ranges::fill(block.bytes, block.fill);
    });
    for (const FilledBlock& block : blocks) {
      allocated_size += block.bytes.size();
    }
  }
  EXPECT_EQ(heap->count_blocks(), std::ssize(blocks));
  EXPECT_LT(heap->get_image().value().size(), allocated_size / 10);
  std::ranges::for_each(blocks, check_and_release);
  EXPECT_EQ(heap->count_blocks(), 0);
}

TEST(SnapshotHeapTest, RestoresObjectsFromImage) {
  using Names = std::map<int, std::string>;
  const Names expected{{1, std::string(100, 'a')}, {2, std::string(100'000, 'b')}};
  auto heap = create_test_heap();
  {
    const HeapScope scope(heap.get(), 3);
    heap->get_root() = new Names(expected);
  }
  const ByteView view = heap->get_image().value();
  const Bytes image(view.begin(), view.end());
  heap->discard_contents();
  heap.reset();

  heap = create_test_heap();
  EXPECT_EQ(heap->get_root(), nullptr);
  std::ranges::copy(image, heap->get_image_buffer().begin());
  const std::unique_ptr<Names> names(static_cast<Names*>(heap->get_root()));
  EXPECT_EQ(*names, expected);
}

TEST(SnapshotHeapTest, HasNoImageAfterScopeReleasesOutsideMemory) {
  const auto heap = create_test_heap();
  void* const block = ::operator new(8);
  {
    const HeapScope scope(heap.get());
    ::operator delete(block);
  }
  EXPECT_FALSE(heap->get_image());
}

TEST(SnapshotHeapTest, StaysMappedWhileBlockIsAllocated) {
  // The address stays in use, so no other test may run in this process afterwards.
  const auto leak_block = [] {
    auto heap = create_test_heap();
    std::string text;
    {
      const HeapScope scope(heap.get());
      text.assign(100, 'a');
    }
    heap.reset();
    std::_Exit(text == std::string(100, 'a') && !SnapshotHeap::create_heap(1) ? 0 : 1);
  };
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(leak_block(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace curlew
