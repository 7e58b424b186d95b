#pragma once

#include <pthread.h>

namespace curlew {

/// Defers pthread_cancel() to the first cancellation point after the scope. Unwinding from a system
/// call would leave a write unrecorded, or terminate the process in a noexcept function.
class CancellationDeferral {
 public:
  CancellationDeferral() { ::pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &previous_state_); }
  CancellationDeferral(const CancellationDeferral&) = delete;
  CancellationDeferral& operator=(const CancellationDeferral&) = delete;
  ~CancellationDeferral() { ::pthread_setcancelstate(previous_state_, nullptr); }

 private:
  int previous_state_ = PTHREAD_CANCEL_ENABLE;
};

}  // namespace curlew
