#include "bench/snapshot/snapshot_heap.h"

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstring>
#include <mutex>
#include <new>
#include <utility>

namespace curlew {
namespace {

/// Linux maps nothing by itself from here to twice this address, and ASan permits the range.
constexpr std::uintptr_t kFirstHeapAddress = std::uintptr_t{1} << 45;
constexpr std::size_t kHeapAddressCount = 256;

/// Block sizes are multiples of this, with eight size classes for each power of two.
constexpr std::size_t kGranuleSize = 16;
constexpr std::size_t kSizeClassCount = 256;
/// A worker takes unused memory in chunks of this size, so that a host's blocks are adjacent.
constexpr std::size_t kWorkerChunkSize = std::size_t{1} << 18;
constexpr std::size_t kMinSplitBlockSize = 2048;
/// A worker shares a free list that has grown by this many bytes.
constexpr std::size_t kMaxFreeListSize = std::size_t{1} << 16;

/// Precedes the address that `new` returns.
struct BlockHeader {
  std::uint32_t size_class;
  /// From the start of the block to that address.
  std::uint32_t payload_offset;
};

struct FreeBlock {
  FreeBlock* next_block;
  /// Only in the first block of a shared list.
  FreeBlock* next_list;
};

struct FreeList {
  FreeBlock* first_block = nullptr;
  std::size_t added_size = 0;
};

struct alignas(64) WorkerCache {
  std::span<std::uint8_t> chunk;
  /// Allocations minus releases.
  std::int64_t block_count = 0;
  std::array<FreeList, kSizeClassCount> free_lists;
};

constexpr std::size_t find_size_class(std::size_t size) {
  const std::size_t last_granule = (size - 1) / kGranuleSize;
  const std::size_t shift = std::bit_width(last_granule >> 4);
  return 8 * shift + (last_granule >> shift);
}

constexpr std::size_t get_class_size(std::size_t size_class) {
  const std::size_t shift = std::max<std::size_t>(size_class / 8, 1) - 1;
  return ((size_class - 8 * shift + 1) << shift) * kGranuleSize;
}

static_assert(find_size_class(SnapshotHeap::kCapacity) < kSizeClassCount);

constinit thread_local const HeapScope* current_scope = nullptr;
/// Null where no heap is mapped.
constinit std::array<std::atomic<SnapshotHeap::State*>, kHeapAddressCount> mapped_heaps{};

std::size_t find_heap_index(const void* address) {
  return (reinterpret_cast<std::uintptr_t>(address) - kFirstHeapAddress) / SnapshotHeap::kCapacity;
}

}  // namespace

struct SnapshotHeap::State {
  [[nodiscard]] std::uint8_t* get_start() { return reinterpret_cast<std::uint8_t*>(this); }

  /// Requires `mutex`.
  void share_list(std::size_t size_class, FreeBlock* first_block) {
    first_block->next_list = std::exchange(shared_lists[size_class], first_block);
  }

  /// Returns at least `size` bytes, or none if the heap is full. Requires `mutex`. All hosts'
  /// vectors grow at the same time, so the blocks that they release are reusable only if they are
  /// split.
  std::span<std::uint8_t> take_chunk(std::size_t size) {
    for (std::size_t size_class = find_size_class(std::max(size, kMinSplitBlockSize));
         size_class < kSizeClassCount; ++size_class) {
      if (FreeBlock* const block = shared_lists[size_class]) {
        shared_lists[size_class] = block->next_list;
        if (block->next_block != nullptr) {
          share_list(size_class, block->next_block);
        }
        return {reinterpret_cast<std::uint8_t*>(block), get_class_size(size_class)};
      }
    }
    size = std::max(size, kWorkerChunkSize);
    if (size > kCapacity - used_size) {
      return {};
    }
    return {get_start() + std::exchange(used_size, used_size + size), size};
  }

  /// Returns a block when the worker has no free one of `size_class`, or null if the heap is full.
  [[gnu::noinline]] std::uint8_t* take_block(WorkerCache& cache, std::size_t size_class) {
    const std::scoped_lock lock(mutex);
    if (FreeBlock* const block = shared_lists[size_class]) {
      shared_lists[size_class] = block->next_list;
      cache.free_lists[size_class] = {block->next_block};
      return reinterpret_cast<std::uint8_t*>(block);
    }
    const std::size_t size = get_class_size(size_class);
    if (size > cache.chunk.size()) {
      const std::span chunk = take_chunk(size);
      if (chunk.empty()) {
        return nullptr;
      }
      if (const std::span rest = std::exchange(cache.chunk, chunk); !rest.empty()) {
        share_list(find_size_class(rest.size() + 1) - 1, new (rest.data()) FreeBlock{});
      }
    }
    return std::exchange(cache.chunk, cache.chunk.subspan(size)).data();
  }

  void* root = nullptr;
  std::atomic<bool> is_self_contained = true;

  /// Guards the next three members.
  std::mutex mutex;
  /// Each block starts one header before a multiple of kGranuleSize.
  std::size_t used_size = sizeof(State) + sizeof(BlockHeader);
  /// The releases by threads that were outside a HeapScope of this heap.
  std::int64_t unscoped_release_count = 0;
  std::array<FreeBlock*, kSizeClassCount> shared_lists{};

  std::array<WorkerCache, kMaxWorkerCount> caches;
};

Result<std::unique_ptr<SnapshotHeap>> SnapshotHeap::create_heap(std::uint8_t address_hash) {
  // NOLINTNEXTLINE(performance-no-int-to-ptr): the address is fixed by design.
  void* const address = reinterpret_cast<void*>(kFirstHeapAddress + address_hash * kCapacity);
  void* const mapping =
      ::mmap(address, kCapacity, PROT_READ | PROT_WRITE,
             MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_FIXED_NOREPLACE, -1, 0);
  if (mapping != address) {
    auto failure = make_errno_failure("cannot map the heap at {}", address);
    if (mapping != MAP_FAILED) {
      ::munmap(mapping, kCapacity);
    }
    return failure;
  }
  ::madvise(mapping, kCapacity, MADV_HUGEPAGE);
  std::unique_ptr<SnapshotHeap> heap(new SnapshotHeap(new (mapping) State));
  mapped_heaps[address_hash] = heap->state_;

  const HeapScope scope(heap.get());
  void* const block = ::operator new(1);
  const bool is_operator_replaced = find_heap_index(block) == address_hash;
  ::operator delete(block);
  if (!is_operator_replaced) {
    return make_failure("the program does not link curlew_snapshot_allocator");
  }
  return heap;
}

SnapshotHeap::~SnapshotHeap() {
  if (count_blocks() == 0) {
    mapped_heaps[find_heap_index(state_)] = nullptr;
    ::munmap(state_, kCapacity);
  }
}

void*& SnapshotHeap::get_root() { return state_->root; }

std::int64_t SnapshotHeap::count_blocks() const {
  const std::scoped_lock lock(state_->mutex);
  std::int64_t block_count = -state_->unscoped_release_count;
  for (const WorkerCache& cache : state_->caches) {
    block_count += cache.block_count;
  }
  return block_count;
}

Result<ByteView> SnapshotHeap::get_image() {
  if (!state_->is_self_contained) {
    return make_failure("the simulation uses memory outside its heap");
  }
  for (std::size_t size_class = 0; size_class < kSizeClassCount; ++size_class) {
    // The process that restores the image may have fewer workers.
    for (WorkerCache& cache : state_->caches) {
      if (FreeBlock* const block = std::exchange(cache.free_lists[size_class], {}).first_block) {
        state_->share_list(size_class, block);
      }
    }
    // Zeros take no space in a compressed image.
    for (FreeBlock* list = state_->shared_lists[size_class]; list != nullptr;
         list = list->next_list) {
      for (FreeBlock* block = list; block != nullptr; block = block->next_block) {
        std::memset(block + 1, 0, get_class_size(size_class) - sizeof(FreeBlock));
      }
    }
  }
  return ByteView(state_->get_start(), state_->used_size);
}

std::span<std::uint8_t> SnapshotHeap::get_image_buffer() {
  return {state_->get_start(), kCapacity};
}

void SnapshotHeap::discard_contents() {
  ::madvise(state_, kCapacity, MADV_DONTNEED);
  new (state_) State;
}

void* SnapshotHeap::allocate_block(std::size_t size, std::size_t alignment) noexcept {
  const HeapScope* const scope = current_scope;
  if (scope == nullptr) {
    return nullptr;
  }
  State& state = *scope->heap_->state_;
  WorkerCache& cache = state.caches[scope->worker_index_];
  alignment = std::max(alignment, kGranuleSize);
  const std::size_t size_class =
      find_size_class(std::min(size, kCapacity) + sizeof(BlockHeader) + alignment - kGranuleSize);
  FreeList& list = cache.free_lists[size_class];
  auto* block = reinterpret_cast<std::uint8_t*>(list.first_block);
  if (block != nullptr) {
    list = {list.first_block->next_block,
            list.added_size - std::min(list.added_size, get_class_size(size_class))};
  } else if (block = state.take_block(cache, size_class); block == nullptr) {
    state.is_self_contained = false;
    return nullptr;
  }
  ++cache.block_count;
  std::uint8_t* payload = block + sizeof(BlockHeader);
  payload += -reinterpret_cast<std::uintptr_t>(payload) & (alignment - 1);
  new (payload - sizeof(BlockHeader)) BlockHeader{static_cast<std::uint32_t>(size_class),
                                                  static_cast<std::uint32_t>(payload - block)};
  return payload;
}

bool SnapshotHeap::release_block(void* address) noexcept {
  const std::size_t heap_index = find_heap_index(address);
  State* const state = heap_index < kHeapAddressCount ? mapped_heaps[heap_index].load() : nullptr;
  const HeapScope* const scope = current_scope;
  const bool is_in_scope = scope != nullptr && scope->heap_->state_ == state;
  if (scope != nullptr && !is_in_scope) {
    scope->heap_->state_->is_self_contained = false;
  }
  if (state == nullptr) {
    return false;
  }
  const auto [size_class, payload_offset] = static_cast<const BlockHeader*>(address)[-1];
  auto* const block = new (static_cast<std::uint8_t*>(address) - payload_offset) FreeBlock{};
  if (!is_in_scope) {
    const std::scoped_lock lock(state->mutex);
    ++state->unscoped_release_count;
    state->share_list(size_class, block);
    return true;
  }
  WorkerCache& cache = state->caches[scope->worker_index_];
  --cache.block_count;
  FreeList& list = cache.free_lists[size_class];
  block->next_block = std::exchange(list.first_block, block);
  list.added_size += get_class_size(size_class);
  if (list.added_size > kMaxFreeListSize) {
    const std::scoped_lock lock(state->mutex);
    state->share_list(size_class, std::exchange(list, {}).first_block);
  }
  return true;
}

HeapScope::HeapScope(SnapshotHeap* heap, std::size_t worker_index)
    : heap_(heap),
      worker_index_(worker_index),
      outer_scope_(std::exchange(current_scope, heap != nullptr ? this : nullptr)) {}

HeapScope::~HeapScope() { current_scope = outer_scope_; }

SnapshotHeap* HeapScope::get_current_heap() {
  return current_scope != nullptr ? current_scope->heap_ : nullptr;
}

}  // namespace curlew
