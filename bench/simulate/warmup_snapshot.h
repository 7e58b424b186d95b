#pragma once

#include <memory>
#include <string_view>

#include "bench/simulate/simulation.h"
#include "bench/simulate/warmup_plan.h"
#include "bench/snapshot/snapshot_cache.h"
#include "bench/snapshot/snapshot_heap.h"

namespace curlew {

class SimulatedFleet;

/// The heap of one run's fleet, and its entry in the cache. Failures are reported to
/// `options.report_snapshot`, and only cost time.
class WarmupSnapshot {
 public:
  /// Returns null if the run cannot use a snapshot. `options` must outlive the result.
  [[nodiscard]] static std::unique_ptr<WarmupSnapshot> open_snapshot(
      const WarmupPlan& plan, const SimulationOptions& options, std::string_view estimator_name);

  [[nodiscard]] SnapshotHeap& get_heap() { return *heap_; }

  /// Returns a fleet without workers, or null. Call it while the heap is empty.
  [[nodiscard]] std::unique_ptr<SimulatedFleet> load_fleet();
  /// `fleet` is in the heap, and has no workers.
  void save_fleet(SimulatedFleet& fleet);

 private:
  WarmupSnapshot(const SimulationOptions& options, const SnapshotKey& key, SnapshotCache cache,
                 std::unique_ptr<SnapshotHeap> heap)
      : options_(options), key_(key), cache_(std::move(cache)), heap_(std::move(heap)) {}

  const SimulationOptions& options_;
  SnapshotKey key_;
  SnapshotCache cache_;
  std::unique_ptr<SnapshotHeap> heap_;
};

}  // namespace curlew
