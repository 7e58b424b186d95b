#include "stream/huge_page_pool.h"

#include <sys/mman.h>
#include <tbb/task_arena.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <mutex>
#include <vector>

#include "common/prefetch.h"

namespace curlew {
namespace {

constexpr std::size_t kHugePageSize = std::size_t{2} << 20;

/// Requests huge pages for allocations of at least one, so a small merge uses none.
class HugePageResource final : public std::pmr::memory_resource {
  static std::size_t get_alignment(std::size_t size, std::size_t alignment) {
    return size >= kHugePageSize ? kHugePageSize : alignment;
  }

  void* do_allocate(std::size_t size, std::size_t alignment) override {
    void* const memory =
        std::pmr::new_delete_resource()->allocate(size, get_alignment(size, alignment));
    if (size >= kHugePageSize) {
      ::madvise(memory, size / kHugePageSize * kHugePageSize, MADV_HUGEPAGE);  // Only a hint.
    }
    return memory;
  }
  void do_deallocate(void* memory, std::size_t size, std::size_t alignment) override {
    std::pmr::new_delete_resource()->deallocate(memory, size, get_alignment(size, alignment));
  }
  [[nodiscard]] bool do_is_equal(const memory_resource& other) const noexcept override {
    return this == &other;
  }
};

/// Unlike std::pmr::synchronized_pool_resource, it lets any thread reuse what another one freed.
/// Threads exchange blocks in batches, because all of them allocate, or free, at the same time.
class SharedPool final : public std::pmr::memory_resource {
  static constexpr std::size_t kMaxBlockSize = std::size_t{64} << 10;
  static constexpr std::size_t kBlockAlignment = alignof(std::max_align_t);
  static constexpr std::ptrdiff_t kBatchSize = 16;

  struct alignas(kCacheLineSize) FreeLists {
    std::mutex mutex;
    /// By the base-2 logarithm of the blocks' size.
    std::array<std::vector<void*>, std::bit_width(kMaxBlockSize)> blocks;
  };

  static bool is_pooled(std::size_t size, std::size_t alignment) {
    return size <= kMaxBlockSize && alignment <= kBlockAlignment;
  }
  static std::size_t get_size_class(std::size_t size) {
    return std::bit_width(std::max(size, kBlockAlignment) - 1);
  }
  static void move_batch(std::vector<void*>& source, std::vector<void*>& target) {
    const auto first = source.end() - std::min(kBatchSize, std::ssize(source));
    target.insert(target.end(), first, source.end());
    source.erase(first, source.end());
  }

  /// Threads of different arenas, or of none, can have the same lists.
  FreeLists& get_thread_lists() {
    const auto index = static_cast<std::size_t>(tbb::this_task_arena::current_thread_index());
    return thread_lists_[index % thread_lists_.size()];
  }

  void* do_allocate(std::size_t size, std::size_t alignment) override {
    if (!is_pooled(size, alignment)) {
      return upstream_.allocate(size, alignment);
    }
    const std::size_t size_class = get_size_class(size);
    FreeLists& lists = get_thread_lists();
    const std::scoped_lock lock(lists.mutex);
    std::vector<void*>& blocks = lists.blocks[size_class];
    if (blocks.empty()) {
      const std::scoped_lock shared_lock(shared_lists_.mutex);
      move_batch(shared_lists_.blocks[size_class], blocks);
      for (const bool is_exhausted = blocks.empty(); is_exhausted && blocks.size() < kBatchSize;) {
        blocks.push_back(fresh_blocks_.allocate(std::size_t{1} << size_class, kBlockAlignment));
      }
    }
    void* const block = blocks.back();
    blocks.pop_back();
    return block;
  }
  void do_deallocate(void* memory, std::size_t size, std::size_t alignment) override {
    if (!is_pooled(size, alignment)) {
      upstream_.deallocate(memory, size, alignment);
      return;
    }
    const std::size_t size_class = get_size_class(size);
    FreeLists& lists = get_thread_lists();
    const std::scoped_lock lock(lists.mutex);
    std::vector<void*>& blocks = lists.blocks[size_class];
    if (blocks.size() == 2 * kBatchSize) {
      const std::scoped_lock shared_lock(shared_lists_.mutex);
      move_batch(blocks, shared_lists_.blocks[size_class]);
    }
    blocks.push_back(memory);
  }
  [[nodiscard]] bool do_is_equal(const memory_resource& other) const noexcept override {
    return this == &other;
  }

  std::array<FreeLists, 64> thread_lists_;
  FreeLists shared_lists_;
  HugePageResource upstream_;
  /// The mutex of `shared_lists_` guards it. It frees the blocks at its destruction.
  std::pmr::unsynchronized_pool_resource fresh_blocks_{
      {.max_blocks_per_chunk = 1024, .largest_required_pool_block = kMaxBlockSize}, &upstream_};
};

}  // namespace

std::unique_ptr<std::pmr::memory_resource> make_huge_page_pool() {
  return std::make_unique<SharedPool>();
}

}  // namespace curlew
