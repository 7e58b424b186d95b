#pragma once

#include <condition_variable>
#include <cstdint>
#include <memory>
#include <mutex>
#include <set>

// Invariant: a job's blocks go to disk only if they exceed what all jobs may hold together, or if
// background jobs hold the rest. A new slice waits only for other new slices.

namespace curlew {

/// Divides the memory for retrieved ranges among a merger's jobs. Thread-safe.
class RangeMemoryBudget {
 public:
  /// Every job gets the capacity divided by this, even if that exceeds the free memory.
  static constexpr std::size_t kMinShareDivisor = 64;

  /// Holds the reserved size. Its destruction releases the memory.
  using Reservation = std::shared_ptr<const std::size_t>;

  explicit RangeMemoryBudget(std::size_t capacity) : capacity_(capacity) {}

  /// Waits until `size` bytes are free, or until no other new slice holds any. The lowest
  /// `slice_index` goes first.
  [[nodiscard]] Reservation reserve_for_new_slice(std::uint64_t size, std::int64_t slice_index);

  /// Does not wait, and leaves half of the free memory.
  [[nodiscard]] Reservation reserve_for_background(std::uint64_t size);

 private:
  /// These need `mutex_`.
  [[nodiscard]] std::size_t get_free_size() const;
  [[nodiscard]] Reservation grant_memory(std::uint64_t size, std::size_t max_size, bool is_new);

  const std::size_t capacity_;
  std::mutex mutex_;
  std::condition_variable condition_;
  std::size_t reserved_size_ = 0;
  std::size_t new_slice_count_ = 0;
  std::multiset<std::int64_t> waiting_slices_;
};

/// Returns uninitialized memory, on huge pages if possible.
[[nodiscard]] std::shared_ptr<std::byte[]> allocate_range_storage(std::size_t size);

/// Returns the caller's reference to `storage`. An abandoned read can outlast it, and then keeps
/// only the pages that it writes.
[[nodiscard]] std::shared_ptr<void> lend_range_storage(std::shared_ptr<std::byte[]> storage,
                                                       std::size_t size);

}  // namespace curlew
