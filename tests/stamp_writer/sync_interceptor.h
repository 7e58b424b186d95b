#pragma once

#include <functional>

namespace curlew {

/// While it exists, `handler` replaces fsync(2) and fdatasync(2) in every thread, and returns 0 or
/// an error number.
class SyncInterceptor {
 public:
  explicit SyncInterceptor(std::function<int(int descriptor)> handler);
  SyncInterceptor(const SyncInterceptor&) = delete;
  SyncInterceptor& operator=(const SyncInterceptor&) = delete;
  /// Waits for the running calls.
  ~SyncInterceptor();

 private:
  std::function<int(int)> handler_;
};

}  // namespace curlew
