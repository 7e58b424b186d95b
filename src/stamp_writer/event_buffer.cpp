#include "stamp_writer/event_buffer.h"

#include <sys/mman.h>

#include <algorithm>
#include <new>

namespace curlew {

// The oldest and the newest chunk may both be partly used.
EventBuffer::EventBuffer(std::uint64_t capacity) : chunks_(capacity / kChunkEventCount + 2) {
  const std::size_t event_count = chunks_.size() * kChunkEventCount;
  void* const address = ::mmap(nullptr, event_count * sizeof(BufferedEvent), PROT_READ | PROT_WRITE,
                               MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (address == MAP_FAILED) {
    throw std::bad_alloc();
  }
  storage_ = {static_cast<BufferedEvent*>(address), event_count};
  // Avoids copy-on-write faults in the producer after fork().
  ::madvise(address, storage_.size_bytes(), MADV_WIPEONFORK);
  prefault_chunks();
}

EventBuffer::~EventBuffer() { ::munmap(storage_.data(), storage_.size_bytes()); }

void EventBuffer::reserve_space(std::uint64_t max_count) {
  const std::uint64_t offset = pushed_count_ % kChunkEventCount;
  if (offset == 0) {
    if (reused_chunk_count_ < consumed_count_ / kChunkEventCount) {
      next_ = chunks_[reused_chunk_count_++ % chunks_.size()];
    } else {
      next_ = &storage_[allocated_event_count_.fetch_add(kChunkEventCount)];
    }
    chunks_[pushed_count_ / kChunkEventCount % chunks_.size()] = next_;
  }
  end_ = next_ + std::min(max_count, kChunkEventCount - offset);
}

std::span<const BufferedEvent> EventBuffer::peek_events(std::uint64_t end_count) const {
  const std::uint64_t index = consumed_count_;
  if (index == end_count) {
    return {};
  }
  const std::uint64_t offset = index % kChunkEventCount;
  return {chunks_[index / kChunkEventCount % chunks_.size()] + offset,
          std::min(end_count - index, kChunkEventCount - offset)};
}

void EventBuffer::prefault_chunks() {
  constexpr std::uint64_t kMinMarginChunkCount = 4;
  constexpr std::uint64_t kMaxMarginChunkCount = 64;  // 130 ms at 2 million events a second.
  constexpr std::uint64_t kGrowthFactor = 16;
  const std::uint64_t margin_chunk_count =
      std::min(kMinMarginChunkCount + kGrowthFactor * pushed_count_ / kChunkEventCount,
               kMaxMarginChunkCount);
  const std::uint64_t event_count =
      std::min(storage_.size(), allocated_event_count_ + margin_chunk_count * kChunkEventCount);
  if (event_count > prefaulted_event_count_) {
    const auto range = storage_.first(event_count).subspan(prefaulted_event_count_);
    ::madvise(range.data(), range.size_bytes(), MADV_POPULATE_WRITE);
    prefaulted_event_count_ = event_count;
  }
}

}  // namespace curlew
