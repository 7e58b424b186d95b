#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "bench/store/store_location.h"

namespace curlew {

/// Repairs stores from its own thread, so that one that returns catches up during a long run.
/// Destroying it abandons the repair.
class BackgroundRepair {
 public:
  explicit BackgroundRepair(StoreLocations locations);

  /// A repair starts after this call. Thread-safe.
  void request_repair();

  void stop_repairs() { thread_ = {}; }

 private:
  void run_repairs(const std::stop_token& stop_token);

  StoreLocations locations_;
  std::mutex mutex_;
  std::condition_variable_any request_arrived_;
  bool is_requested_ = false;
  std::jthread thread_;  // Last, so that it ends before the other members.
};

}  // namespace curlew
