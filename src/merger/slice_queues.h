#pragma once

#include <array>
#include <map>
#include <optional>
#include <vector>

#include "merger/slice_update.h"

namespace curlew {

/// Why a slice needs a job. Each reason has its own queue, so that none starves another.
enum class QueueKind : std::uint32_t {
  kNew,
  kCopy,     ///< A peer has stored a revision.
  kAwaited,  ///< A source for which it has waited has passed it.
  kLate,     ///< A source has reported a late change.
  kRetry,    ///< A source's blocks could not be read.
  kCheck,    ///< A change may have gone unreported.
  kRepair,   ///< Merger 0 is unavailable. Each further merger has the next value.
};

[[nodiscard]] QueueKind get_repair_queue(std::size_t merger_index);
[[nodiscard]] std::size_t get_repaired_merger(QueueKind kind);
[[nodiscard]] JobKind get_job_kind(QueueKind kind);

/// The slices that are due and need a job, and those whose job is running.
class SliceQueues {
 public:
  struct RunningJob {
    QueueKind kind = QueueKind::kNew;
    bool has_other_reason = false;  ///< Another queue had the slice too.
    std::int64_t start_time_ns = 0;
  };

  SliceQueues(std::size_t merger_count, std::int64_t first_slice);

  /// The slices that have not expired, and are due.
  [[nodiscard]] SliceRange get_released_slices() const { return released_slices_; }
  void set_first_slice(std::int64_t slice) { released_slices_.begin = slice; }
  /// Queues the slices up to `end_slice` that were not yet due.
  void release_slices(QueueKind kind, std::int64_t end_slice);

  // These ignore the slices that are not released.
  void add_range(QueueKind kind, SliceRange range);
  void add_slices(QueueKind kind, const SliceSet& slices);
  void add_all_slices(QueueKind kind) { add_range(kind, released_slices_); }

  /// Queues the late changes of the last one to two minutes again. Their owner may not have seen
  /// them.
  void repeat_late_changes();
  /// `time_ns` is the scheduler's monotonic clock.
  void expire_late_changes(std::int64_t time_ns);

  [[nodiscard]] SliceSet& get_queue(QueueKind kind) { return get_entry(kind).slices; }
  [[nodiscard]] const SliceSet& get_queue(QueueKind kind) const;
  [[nodiscard]] std::vector<QueueKind> list_kinds() const;
  /// Returns the slice whose turn it is. Requires one in the queue, which is not QueueKind::kNew.
  [[nodiscard]] std::int64_t choose_slice(QueueKind kind);

  /// Removes the slice from every queue, because its job sees all that has been reported so far.
  void start_job(std::int64_t slice, QueueKind kind, std::int64_t time_ns);
  RunningJob finish_job(std::int64_t slice);
  [[nodiscard]] const std::map<std::int64_t, RunningJob>& get_running_jobs() const {
    return running_jobs_;
  }
  [[nodiscard]] std::size_t count_running_jobs(QueueKind kind) const;
  /// Returns the running new slice with the lowest index, or null.
  [[nodiscard]] const std::pair<const std::int64_t, RunningJob>* find_first_new_job() const;
  /// Returns whether a slice of `range` is in the queue, or is running.
  [[nodiscard]] bool is_pending(QueueKind kind, SliceRange range) const;

 private:
  struct Queue {
    SliceSet slices;
    bool is_newest_turn = false;
    std::int64_t swept_slice = kStreamLimit;
  };

  [[nodiscard]] Queue& get_entry(QueueKind kind) { return queues_[static_cast<std::size_t>(kind)]; }

  std::vector<Queue> queues_;
  std::map<std::int64_t, RunningJob> running_jobs_;
  SliceRange released_slices_;
  std::array<SliceSet, 2> late_slices_;  ///< Of this minute, and of the previous one.
  std::int64_t late_period_number_ = 0;
};

}  // namespace curlew
