#include "stamp_source/call_deadline.h"

#include <algorithm>

namespace curlew {

bool ExtensionBudget::pay_for_wait(SteadyTime now) {
  const std::scoped_lock lock(mutex_);
  now = std::max(now, refill_time_);
  balance_ = std::min<std::chrono::nanoseconds>(balance_ + (now - refill_time_) / kRefillDivisor,
                                                kCapacity);
  refill_time_ = now;
  const auto cost = now + kDeadlinePollInterval - std::max(now, paid_time_);
  if (cost > balance_) {
    return false;
  }
  balance_ -= cost;
  paid_time_ = now + kDeadlinePollInterval;
  return true;
}

void CallDeadline::record_answer(std::chrono::nanoseconds latency,
                                 std::size_t unfinished_source_count) {
  if (++answer_count_ <= unfinished_source_count) {
    median_latency_ = std::max(median_latency_, latency);
  }
}

bool CallDeadline::check_expired(SteadyTime now, ExtensionBudget& budget) const {
  const auto waiting_time = now - last_start_time_ - kMaxLatencyRatio * median_latency_;
  return waiting_time >= timeout_ &&
         (waiting_time - timeout_ >= max_extension_ || !budget.pay_for_wait(now));
}

}  // namespace curlew
