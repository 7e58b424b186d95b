#pragma once

#include <deque>
#include <memory>
#include <variant>

#include "common/result.h"
#include "platform/scratch_file.h"
#include "stream/event_batch.h"

namespace curlew {

/// A FIFO queue that keeps what exceeds `max_byte_count` in an unlinked temporary file.
class BatchQueue {
 public:
  explicit BatchQueue(std::size_t max_byte_count) : max_byte_count_(max_byte_count) {}

  [[nodiscard]] Result<> push_batch(EventBatch batch);
  /// The queue must not be empty.
  [[nodiscard]] Result<EventBatch> pop_batch();
  [[nodiscard]] bool is_empty() const { return entries_.empty(); }

 private:
  struct SpilledBatch {
    std::uint64_t event_offset;
    std::uint64_t text_offset;
    std::size_t event_count;
    std::size_t text_size;
  };

  std::size_t max_byte_count_;
  std::size_t byte_count_ = 0;
  std::deque<std::variant<EventBatch, SpilledBatch>> entries_;
  std::unique_ptr<ScratchFile> file_ = std::make_unique<ScratchFile>();
};

}  // namespace curlew
