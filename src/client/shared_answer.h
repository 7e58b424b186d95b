#pragma once

#include <atomic>
#include <cstdint>

#include "curlew/clock_page.h"
#include "curlew/reading.h"

namespace curlew {

/// A recent answer that any thread of this process got from one page. It shows a backward jump of
/// the counter to a thread that has not read just before it. Lock-free.
class alignas(64) SharedAnswer {
 public:
  struct Snapshot {
    std::uint64_t counter = 0;
    std::int64_t time_ns = 0;

    /// `reading` must have a time, and must have started after the snapshot.
    [[nodiscard]] bool is_after(const Reading& reading) const noexcept {
      return reading.counter < counter && reading.time_ns < time_ns;
    }
  };

  /// Returns the same instance for equal arguments. It is never destroyed.
  [[nodiscard]] static SharedAnswer& get_instance(std::uint32_t page_id, std::uint64_t counter_key);

  [[nodiscard]] Snapshot load_snapshot() const noexcept { return {counter_, time_ns_}; }

  /// Only the first answer of each period of kInlineReadTicks writes, so threads rarely contend.
  void record_answer(Snapshot previous, const Reading& reading) noexcept {
    if ((reading.counter ^ previous.counter) >= kInlineReadTicks &&
        counter_.compare_exchange_strong(previous.counter, reading.counter)) {
      time_ns_.store(reading.time_ns, std::memory_order_release);
    }
  }

 private:
  SharedAnswer(std::uint32_t page_id, std::uint64_t counter_key)
      : page_id_(page_id), counter_key_(counter_key) {}

  std::atomic<std::uint64_t> counter_ = 0;
  std::atomic<std::int64_t> time_ns_ = 0;
  std::uint32_t page_id_;
  std::uint64_t counter_key_;
  SharedAnswer* next_ = nullptr;
};

}  // namespace curlew
