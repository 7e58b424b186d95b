// Routes the global allocation functions to the SnapshotHeap of the calling thread, or to malloc if
// it has none. The sanitizers' versions do not forward to each other, so all are replaced.

#include <algorithm>
#include <cstddef>
#include <cstdlib>
#include <new>

#include "bench/snapshot/snapshot_heap.h"

namespace {

using std::align_val_t;
using std::nothrow_t;
using std::size_t;

constexpr align_val_t kDefaultAlignment{alignof(std::max_align_t)};

void* try_allocate(size_t size, align_val_t alignment = kDefaultAlignment) noexcept {
  void* address = curlew::SnapshotHeap::allocate_block(size, static_cast<size_t>(alignment));
  if (address != nullptr) {
    return address;
  }
  size = std::max<size_t>(size, 1);
  if (alignment <= kDefaultAlignment) {
    return std::malloc(size);
  }
  return ::posix_memalign(&address, static_cast<size_t>(alignment), size) == 0 ? address : nullptr;
}

void* allocate(size_t size, align_val_t alignment = kDefaultAlignment) {
  void* const address = try_allocate(size, alignment);
  if (address == nullptr) {
    throw std::bad_alloc();
  }
  return address;
}

void release(void* address) noexcept {
  if (address != nullptr && !curlew::SnapshotHeap::release_block(address)) {
    std::free(address);
  }
}

}  // namespace

// clang-format off
void* operator new(size_t size) { return allocate(size); }
void* operator new[](size_t size) { return allocate(size); }
void* operator new(size_t size, align_val_t alignment) { return allocate(size, alignment); }
void* operator new[](size_t size, align_val_t alignment) { return allocate(size, alignment); }
void* operator new(size_t size, const nothrow_t&) noexcept { return try_allocate(size); }
void* operator new[](size_t size, const nothrow_t&) noexcept { return try_allocate(size); }
void* operator new(size_t size, align_val_t alignment, const nothrow_t&) noexcept { return try_allocate(size, alignment); }
void* operator new[](size_t size, align_val_t alignment, const nothrow_t&) noexcept { return try_allocate(size, alignment); }

void operator delete(void* address) noexcept { release(address); }
void operator delete[](void* address) noexcept { release(address); }
void operator delete(void* address, size_t) noexcept { release(address); }
void operator delete[](void* address, size_t) noexcept { release(address); }
void operator delete(void* address, align_val_t) noexcept { release(address); }
void operator delete[](void* address, align_val_t) noexcept { release(address); }
void operator delete(void* address, size_t, align_val_t) noexcept { release(address); }
void operator delete[](void* address, size_t, align_val_t) noexcept { release(address); }
void operator delete(void* address, const nothrow_t&) noexcept { release(address); }
void operator delete[](void* address, const nothrow_t&) noexcept { release(address); }
void operator delete(void* address, align_val_t, const nothrow_t&) noexcept { release(address); }
void operator delete[](void* address, align_val_t, const nothrow_t&) noexcept { release(address); }
// clang-format on
