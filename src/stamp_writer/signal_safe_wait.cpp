#include "stamp_writer/signal_safe_wait.h"

#include <semaphore.h>
#include <unwind.h>

#include <atomic>
#include <ratio>

#include "client/counter_source.h"

namespace curlew {
namespace {

std::atomic<int> blocking_call_count = 0;
sem_t wake_signal;

[[gnu::constructor]] void initialize_wake_signal() { ::sem_init(&wake_signal, 0, 0); }

}  // namespace

bool is_in_signal_handler() {
  const auto check_frame = [](_Unwind_Context* context, void* result) {
    int is_signal_frame = 0;
    ::_Unwind_GetIPInfo(context, &is_signal_frame);
    *static_cast<bool*>(result) = is_signal_frame != 0;
    return is_signal_frame != 0 ? _URC_END_OF_STACK : _URC_NO_REASON;
  };
  bool has_signal_frame = false;
  ::_Unwind_Backtrace(check_frame, &has_signal_frame);
  return has_signal_frame;
}

BlockingCallScope::BlockingCallScope() { ++blocking_call_count; }

BlockingCallScope::~BlockingCallScope() { --blocking_call_count; }

void BlockingCallScope::reset_count() { blocking_call_count = 0; }

void SignalSafeWait::wake_waiter() { ::sem_post(&wake_signal); }

bool SignalSafeWait::sleep_interval() {
  constexpr std::int64_t kIntervalNs = 5'000'000;
  // A count of intervals, unlike a deadline, excludes a pause of the whole process.
  constexpr int kMaxIntervalCount = 600;
  const std::int64_t deadline_ns = read_posix_clock_ns(CLOCK_MONOTONIC) + kIntervalNs;
  const timespec deadline{deadline_ns / std::nano::den, deadline_ns % std::nano::den};
  return ::sem_clockwait(&wake_signal, CLOCK_MONOTONIC, &deadline) == 0 || !has_timeout_ ||
         blocking_call_count != 0 || ++counted_interval_count_ < kMaxIntervalCount;
}

}  // namespace curlew
