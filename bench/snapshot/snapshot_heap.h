#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>

#include "common/byte_stream.h"
#include "common/result.h"

namespace curlew {

/// A heap at a fixed address that holds all of its own metadata. Inside a HeapScope, `new` uses it.
///
/// Invariant: another process of the same build that copies get_image() to the same address has the
/// same objects, provided that they point only into this heap and into the program's static data.
/// See journal/warmup-snapshots.md.
class SnapshotHeap {
 public:
  static constexpr std::size_t kMaxWorkerCount = 512;
  /// Further allocations use malloc, and the heap then has no image.
  static constexpr std::size_t kCapacity = std::size_t{1} << 37;

  /// Returns an empty heap, whose address depends only on `address_hash`. Fails if that address is
  /// in use, or if the program does not link curlew_snapshot_allocator.
  [[nodiscard]] static Result<std::unique_ptr<SnapshotHeap>> create_heap(std::uint8_t address_hash);

  SnapshotHeap(const SnapshotHeap&) = delete;
  SnapshotHeap& operator=(const SnapshotHeap&) = delete;
  /// If a block is still allocated, the memory stays mapped and its address stays in use.
  ~SnapshotHeap();

  // No thread may be in a HeapScope of this heap during the next five functions.

  /// Returns a pointer that is part of the image, and initially null.
  [[nodiscard]] void*& get_root();
  [[nodiscard]] std::int64_t count_blocks() const;
  /// Fails if a thread in a HeapScope has allocated or released memory outside this heap.
  [[nodiscard]] Result<ByteView> get_image();
  /// Returns the memory into which the caller copies an image. The heap must be empty. If the copy
  /// fails, call discard_contents().
  [[nodiscard]] std::span<std::uint8_t> get_image_buffer();
  /// Makes the heap empty without running destructors.
  void discard_contents();

  /// Returns null outside a HeapScope, and if the heap is full.
  [[nodiscard]] static void* allocate_block(std::size_t size, std::size_t alignment) noexcept;
  /// Returns false if `address` is in no SnapshotHeap. Any thread may release any block.
  [[nodiscard]] static bool release_block(void* address) noexcept;

  struct State;

 private:
  friend class HeapScope;

  explicit SnapshotHeap(State* state) : state_(state) {}

  /// At the start of the mapping.
  State* state_;
};

/// Selects the heap of the calling thread for the lifetime of this object. Scopes nest.
class HeapScope {
 public:
  /// A null `heap` selects malloc. Threads that use one heap concurrently have different values of
  /// `worker_index`, all below SnapshotHeap::kMaxWorkerCount.
  explicit HeapScope(SnapshotHeap* heap, std::size_t worker_index = 0);
  HeapScope(const HeapScope&) = delete;
  HeapScope& operator=(const HeapScope&) = delete;
  ~HeapScope();

  /// Returns the heap of the calling thread, or null.
  [[nodiscard]] static SnapshotHeap* get_current_heap();

 private:
  friend class SnapshotHeap;

  SnapshotHeap* heap_;
  std::size_t worker_index_;
  const HeapScope* outer_scope_;
};

}  // namespace curlew
