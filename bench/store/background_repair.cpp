#include "bench/store/background_repair.h"

#include "bench/store/store_set.h"
#include "bench/store/store_thread.h"

namespace curlew {
namespace {

/// Joins the requests of stores that connect together.
constexpr Duration kRepairDelay = std::chrono::milliseconds{200};

}  // namespace

BackgroundRepair::BackgroundRepair(StoreLocations locations) : locations_(std::move(locations)) {
  if (locations_.size() > 1) {
    thread_ = start_thread_without_signals(std::bind_front(&BackgroundRepair::run_repairs, this));
  }
}

void BackgroundRepair::request_repair() {
  const std::scoped_lock lock(mutex_);
  is_requested_ = true;
  request_arrived_.notify_all();
}

void BackgroundRepair::run_repairs(const std::stop_token& stop_token) {
  while (true) {
    std::unique_lock lock(mutex_);
    request_arrived_.wait(lock, stop_token, [this] { return is_requested_; });
    request_arrived_.wait_for(lock, stop_token, kRepairDelay, [] { return false; });
    if (stop_token.stop_requested()) {
      return;
    }
    is_requested_ = false;
    lock.unlock();
    // A store that fails here causes another request when the sender reconnects to it.
    if (auto stores = StoreSet::open_stores(locations_, {.stop_token = stop_token})) {
      stores->repair_stores();
    }
  }
}

}  // namespace curlew
