#include "bench/simulate/warmup_snapshot.h"

#include "bench/simulate/simulated_fleet.h"
#include "bench/simulate/worker_pool.h"

namespace curlew {
namespace {

void report_message(const SimulationOptions& options, const std::string& message) {
  if (options.report_snapshot) {
    options.report_snapshot(message);
  }
}

TaskRunner make_task_runner(const SimulationOptions& options) {
  return [&options](std::size_t task_count, const std::function<void(std::size_t)>& task) {
    WorkerPool(std::min(task_count, options.thread_count.value_or(count_available_cores())))
        .run_tasks(task_count,
                   [&](std::size_t index, std::size_t /*worker_index*/) { task(index); });
  };
}

}  // namespace

std::unique_ptr<WarmupSnapshot> WarmupSnapshot::open_snapshot(const WarmupPlan& plan,
                                                              const SimulationOptions& options,
                                                              std::string_view estimator_name) {
  if (!options.snapshots || options.configure_host || !options.observers.empty() ||
      plan.is_empty()) {
    return nullptr;
  }
  auto snapshot = [&]() -> Result<std::unique_ptr<WarmupSnapshot>> {
    CURLEW_ASSIGN_OR_RETURN(const SnapshotKey key, compute_snapshot_key(encode_warmup_inputs(
                                                       plan, options, estimator_name)));
    CURLEW_ASSIGN_OR_RETURN(auto heap, SnapshotHeap::create_heap(key[0]));
    CURLEW_ASSIGN_OR_RETURN(auto cache, SnapshotCache::open_cache(*options.snapshots));
    return std::unique_ptr<WarmupSnapshot>(
        new WarmupSnapshot(options, key, std::move(cache), std::move(heap)));
  }();
  if (!snapshot) {
    report_message(options, "snapshots are off: " + snapshot.error().message);
    return nullptr;
  }
  return std::move(*snapshot);
}

std::unique_ptr<SimulatedFleet> WarmupSnapshot::load_fleet() {
  const Result<bool> is_loaded =
      cache_.load_image(key_, heap_->get_image_buffer(), make_task_runner(options_));
  const std::string path = cache_.get_path(key_);
  if (!is_loaded) {
    heap_->discard_contents();
    report_message(options_, fmt::format("ignored {}: {}", path, is_loaded.error().message));
  } else if (*is_loaded) {
    report_message(options_, "loaded the warmup from " + path);
  }
  return std::unique_ptr<SimulatedFleet>(static_cast<SimulatedFleet*>(heap_->get_root()));
}

void WarmupSnapshot::save_fleet(SimulatedFleet& fleet) {
  heap_->get_root() = &fleet;
  const Result<> result = heap_->get_image().and_then(
      [&](ByteView image) { return cache_.save_image(key_, image, make_task_runner(options_)); });
  report_message(options_, result ? "saved the warmup in " + cache_.get_path(key_).string()
                                  : "saved no snapshot: " + result.error().message);
}

}  // namespace curlew
