#pragma once

#include <mutex>
#include <string>
#include <unordered_map>
#include <vector>

#include "stamp_source/rollback_detector.h"

// Invariant: an index has one source name at a time. A listing of an index that was observed under
// another name fails before it can count as a replacement of its source's own index.

namespace curlew {

/// Checks the listings of all sources. Thread-safe.
class SourceObserver {
 public:
  /// Without `names`, sources may share an index. `poll_interval_ns` is as in
  /// RollbackDetector::list_unproved_gaps().
  SourceObserver(std::size_t source_count, std::vector<std::string> names,
                 std::int64_t poll_interval_ns)
      : names_(std::move(names)), poll_interval_ns_(poll_interval_ns), sources_(source_count) {}

  /// Records `listing` and returns its unproved gaps, or fails as RollbackDetector does.
  [[nodiscard]] Result<std::vector<StreamInterval>> check_listing(std::size_t source_index,
                                                                  const StampIndex& listing,
                                                                  SteadyTime request_time);

  void add_observations(std::size_t source_index, const SourceObservations& observations);
  [[nodiscard]] SourceObservations get_observations(std::size_t source_index);
  [[nodiscard]] std::optional<IndexPosition> get_rollback(std::size_t source_index);

 private:
  struct Source {
    RollbackDetector detector;
    std::uint64_t served_index_id = 0;  ///< Of the last listing at its location, even a failed one.
  };

  void register_index(std::size_t source_index, std::uint64_t index_id);

  const std::vector<std::string> names_;
  const std::int64_t poll_interval_ns_;
  std::mutex mutex_;  ///< Guards the members below.
  std::vector<Source> sources_;
  /// The sources under which each index has ever been observed.
  std::unordered_map<std::uint64_t, std::vector<std::size_t>> index_sources_;
};

}  // namespace curlew
