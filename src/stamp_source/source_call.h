#pragma once

#include <condition_variable>
#include <optional>
#include <shared_mutex>
#include <span>
#include <vector>

#include "stamp_source/call_deadline.h"

namespace curlew {

/// The results of one call to many sources. Reads that outlast its deadline keep it alive.
/// Thread-safe.
template <typename Value>
class PendingResults {
 public:
  /// Item i is for the source `source_indexes[i]`. `work` has an element for every source.
  PendingResults(std::span<const std::size_t> source_indexes, std::span<const SourceWork> work,
                 const CallDeadline& deadline)
      : results_(source_indexes.size()),
        unstarted_count_(source_indexes.size()),
        deadline_(deadline) {
    std::vector<std::uint32_t> positions(work.size(), UINT32_MAX);
    item_positions_.reserve(source_indexes.size());
    for (const std::size_t source_index : source_indexes) {
      std::uint32_t& position = positions.at(source_index);
      if (position == UINT32_MAX) {
        position = static_cast<std::uint32_t>(sources_.size());
        sources_.push_back({&work[source_index]});
      }
      ++sources_[position].remaining_count;
      item_positions_.push_back(position);
    }
    unfinished_source_count_ = sources_.size();
  }

  [[nodiscard]] bool is_abandoned() const { return is_abandoned_; }

  /// Calls `start`, which may use the caller's arguments: the call does not return before it has.
  void start_item(std::size_t index, const auto& start) {
    AwaitedSource& source = sources_[item_positions_[index]];
    if (const std::scoped_lock lock(mutex_); !source.counted_ns) {
      source.counted_ns = source.work->finished_ns;
    }
    start();
    const std::scoped_lock lock(mutex_);
    source.end_ns = source.work->requested_ns;
    deadline_.record_start(std::chrono::steady_clock::now());
    --unstarted_count_;
    notify_if_done();
  }

  /// Calls `task`, which may use the caller's arguments, unless the call has ended.
  void run_unless_abandoned(const auto& task) {
    if (const std::shared_lock lock(abandonment_mutex_); !is_abandoned_) {
      task();
    }
  }

  void set_result(std::size_t index, SteadyTime start_time, Result<Value> result) {
    const std::scoped_lock lock(mutex_);
    if (is_abandoned_) {
      return;
    }
    if (AwaitedSource& source = sources_[item_positions_[index]]; --source.remaining_count == 0) {
      --unfinished_source_count_;
      if (result) {
        count_progress(source);
        deadline_.record_answer(std::chrono::steady_clock::now() - start_time,
                                unfinished_source_count_);
      }
    }
    results_[index] = std::move(result);
    notify_if_done();
  }

  /// Returns std::nullopt for the results that are missing at the deadline, or once `continue_wait`
  /// returns false. That is called every kDeadlinePollInterval.
  std::vector<std::optional<Result<Value>>> take_results(ExtensionBudget& budget,
                                                         const auto& continue_wait) {
    std::unique_lock lock(mutex_);
    while (!condition_.wait_for(lock, kDeadlinePollInterval, [this] { return is_done(); })) {
      const bool can_wait = continue_wait();
      for (AwaitedSource& source : sources_) {
        if (source.remaining_count > 0) {
          count_progress(source);
        }
      }
      if (unstarted_count_ == 0 &&
          (!can_wait || deadline_.check_expired(std::chrono::steady_clock::now(), budget))) {
        break;
      }
    }
    is_abandoned_ = true;
    lock.unlock();
    const std::scoped_lock running_task_lock(abandonment_mutex_);
    return std::move(results_);
  }

 private:
  struct AwaitedSource {
    const SourceWork* work = nullptr;
    std::size_t remaining_count = 0;
    std::optional<std::int64_t> counted_ns;  ///< Of the work. Empty before the first item's start.
    /// Later requests do not precede this call's, so they cannot keep it waiting.
    std::int64_t end_ns = 0;
  };

  void count_progress(AwaitedSource& source) {
    if (source.counted_ns && source.end_ns > *source.counted_ns) {
      const std::int64_t finished_ns = std::min(source.work->finished_ns.load(), source.end_ns);
      deadline_.record_progress(std::chrono::nanoseconds{finished_ns - *source.counted_ns});
      source.counted_ns = finished_ns;
    }
  }

  [[nodiscard]] bool is_done() const {
    return unfinished_source_count_ == 0 && unstarted_count_ == 0;
  }

  void notify_if_done() {
    if (is_done()) {
      condition_.notify_one();
    }
  }

  std::vector<std::uint32_t> item_positions_;  ///< In `sources_`.
  std::atomic<bool> is_abandoned_ = false;
  std::shared_mutex abandonment_mutex_;
  std::mutex mutex_;  ///< Guards the members below.
  std::condition_variable condition_;
  std::vector<std::optional<Result<Value>>> results_;
  std::vector<AwaitedSource> sources_;
  std::size_t unfinished_source_count_ = 0;
  std::size_t unstarted_count_;
  CallDeadline deadline_;
};

}  // namespace curlew
