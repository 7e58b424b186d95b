#include "stream/huge_page_pool.h"

#include <sys/mman.h>

#include <cstdint>
#include <mutex>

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
class SharedPool final : public std::pmr::memory_resource {
  void* do_allocate(std::size_t size, std::size_t alignment) override {
    const std::scoped_lock lock(mutex_);
    return pool_.allocate(size, alignment);
  }
  void do_deallocate(void* memory, std::size_t size, std::size_t alignment) override {
    const std::scoped_lock lock(mutex_);
    pool_.deallocate(memory, size, alignment);
  }
  [[nodiscard]] bool do_is_equal(const memory_resource& other) const noexcept override {
    return this == &other;
  }

  std::mutex mutex_;
  HugePageResource upstream_;
  std::pmr::unsynchronized_pool_resource pool_{
      {.max_blocks_per_chunk = 1024, .largest_required_pool_block = std::size_t{64} << 10},
      &upstream_};
};

}  // namespace

std::unique_ptr<std::pmr::memory_resource> make_huge_page_pool() {
  return std::make_unique<SharedPool>();
}

}  // namespace curlew
