#include "stamp_source/call_deadline.h"

#include <algorithm>
#include <utility>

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

bool CallDeadline::check_expired(SteadyTime now, ExtensionBudget& budget) {
  progress_time_ += std::min(std::exchange(new_work_, {}), now - progress_time_);
  auto overdue_time = now - progress_time_ - timeout_;
  auto paid_allowance = policy_.max_extension;
  if (const auto allowance = kMaxLatencyRatio * median_latency_; policy_.is_for_new_slice) {
    paid_allowance += std::min<std::chrono::nanoseconds>(allowance, kMaxNewSliceAllowance);
  } else {
    overdue_time -= allowance;
  }
  return overdue_time.count() >= 0 && (overdue_time >= paid_allowance || !budget.pay_for_wait(now));
}

}  // namespace curlew
