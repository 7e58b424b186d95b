#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <mutex>
#include <utility>

#include "common/byte_stream.h"
#include "platform/worker.h"

namespace curlew {

/// Joins history blocks that wait for a stalled disk, so that they take one task of a Worker for
/// each 10 s, whatever their rate.
class HistoryBatcher {
 public:
  /// Returns an empty function if `blocks` joined a batch that still waits. Otherwise it returns
  /// the function with which a new task takes its batch, on any thread.
  [[nodiscard]] std::function<Bytes()> add_blocks(Bytes blocks, SteadyTime now) {
    if (const auto batch = last_batch_.lock(); batch && now - last_batch_time_ < kBatchDuration) {
      const std::scoped_lock lock(batch->mutex);
      if (!batch->is_taken) {
        ByteWriter(batch->blocks).write_bytes(blocks);
        return {};
      }
    }
    const auto batch = std::make_shared<Batch>();
    batch->blocks = std::move(blocks);
    last_batch_ = batch;
    last_batch_time_ = now;
    return [batch] {
      const std::scoped_lock lock(batch->mutex);
      batch->is_taken = true;
      return std::move(batch->blocks);
    };
  }

 private:
  static constexpr std::chrono::seconds kBatchDuration{10};

  struct Batch {
    std::mutex mutex;
    Bytes blocks;
    bool is_taken = false;
  };

  std::weak_ptr<Batch> last_batch_;  ///< Expires if its task is refused.
  SteadyTime last_batch_time_;
};

}  // namespace curlew
