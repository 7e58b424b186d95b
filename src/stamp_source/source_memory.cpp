#include "stamp_source/source_memory.h"

#include <sys/mman.h>

#include <algorithm>

namespace curlew {
namespace {

/// Applies `advice` to the whole huge pages within `size` bytes from `address`.
void advise_storage(void* address, std::size_t size, int advice) {
  constexpr std::size_t kHugePageSize = std::size_t{2} << 20;
  if (std::align(kHugePageSize, kHugePageSize, address, size) != nullptr) {
    ::madvise(address, size / kHugePageSize * kHugePageSize, advice);
  }
}

}  // namespace

std::size_t RangeMemoryBudget::get_free_size() const {
  return capacity_ - std::min(reserved_size_, capacity_);
}

RangeMemoryBudget::Reservation RangeMemoryBudget::reserve_for_new_slice(std::uint64_t size,
                                                                        std::int64_t slice_index) {
  std::unique_lock lock(mutex_);
  const auto ticket = waiting_slices_.insert(slice_index);
  condition_.wait(lock, [&] {
    return ticket == waiting_slices_.begin() && (size <= get_free_size() || new_slice_count_ == 0);
  });
  waiting_slices_.erase(ticket);
  condition_.notify_all();
  return grant_memory(size, get_free_size(), true);
}

RangeMemoryBudget::Reservation RangeMemoryBudget::reserve_for_background(std::uint64_t size) {
  const std::scoped_lock lock(mutex_);
  return grant_memory(size, get_free_size() / 2, false);
}

RangeMemoryBudget::Reservation RangeMemoryBudget::grant_memory(std::uint64_t size,
                                                               std::size_t max_size, bool is_new) {
  const std::size_t granted_size =
      std::min<std::uint64_t>(size, std::max(max_size, capacity_ / kMinShareDivisor));
  reserved_size_ += granted_size;
  new_slice_count_ += is_new ? 1 : 0;
  return {new std::size_t(granted_size), [this, is_new](const std::size_t* released_size) {
            const std::unique_ptr<const std::size_t> owner(released_size);
            const std::scoped_lock lock(mutex_);
            reserved_size_ -= *released_size;
            new_slice_count_ -= is_new ? 1 : 0;
            condition_.notify_all();
          }};
}

std::shared_ptr<std::byte[]> allocate_range_storage(std::size_t size) {
  std::shared_ptr<std::byte[]> storage(new std::byte[size]);
  // Faults on small pages would cost as much as the decryption.
  advise_storage(storage.get(), size, MADV_HUGEPAGE);
  return storage;
}

std::shared_ptr<void> lend_range_storage(std::shared_ptr<std::byte[]> storage, std::size_t size) {
  void* const address = storage.get();
  return {address, [storage = std::move(storage), size](void* bytes) {
            if (storage.use_count() > 1) {
              advise_storage(bytes, size, MADV_NOHUGEPAGE);
              advise_storage(bytes, size, MADV_DONTNEED);
            }
          }};
}

}  // namespace curlew
