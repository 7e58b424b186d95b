#include "audit/clock_step_index.h"

#include <algorithm>
#include <chrono>
#include <utility>

namespace curlew {
namespace {

/// Exceeds the disorder that the queues of one interface cause.
constexpr std::int64_t kMaxPacketDisorderNs = Duration{std::chrono::milliseconds{100}}.count();
/// A capture whose latest packet is this close to the last sample may have outlasted the history.
constexpr std::int64_t kMaxIdleNs = Duration{std::chrono::seconds{1}}.count();
/// A timestamp this far after the last sample is corrupt, and does not date later packets.
constexpr std::int64_t kMaxLeadNs = Duration{std::chrono::days{30}}.count();

}  // namespace

void ClockStepIndex::add_block(const HistoryBlock& block) {
  const bool is_reboot =
      std::exchange(boot_id_, block.counter_identity.boot_id) != block.counter_identity.boot_id;
  is_interrupted_ = is_interrupted_ || is_reboot ||
                    (!block.spans.empty() && block.spans.front().begin_counter != end_counter_);
  end_counter_ = block.end_counter;
  unmeasured_steps_.add_block(block, is_interrupted_);
  for (const ClockSample& sample : block.clock_samples) {
    const bool is_first = !last_sample_;
    const ClockSample previous = std::exchange(last_sample_, sample).value_or(sample);
    const std::int64_t elapsed_ns =
        std::max<std::int64_t>(sample.monotonic_time_ns - previous.monotonic_time_ns, 0);
    const std::int64_t from_ns = previous.system_time_ns + elapsed_ns;
    const bool is_backward = sample.system_time_ns < from_ns - kMaxPacketDisorderNs;
    if (is_backward && !is_reboot) {
      backward_steps_.push_back({from_ns, sample.system_time_ns - elapsed_ns});
    }
    // Two equal samples are the kernel's report of a step.
    if (std::exchange(is_interrupted_, false) || is_backward || sample == previous) {
      unobserved_end_ns_ = std::max({unobserved_end_ns_, from_ns, sample.system_time_ns});
      if (!is_first) {
        unobserved_begin_ns_ =
            std::min({unobserved_begin_ns_, previous.system_time_ns, sample.system_time_ns});
      }
    }
  }
}

bool ClockStepIndex::may_hide_backward_step(std::int64_t preceding_ns, std::int64_t time_ns) const {
  if (preceding_ns - time_ns <= kMaxPacketDisorderNs || !last_sample_) [[likely]] {
    return false;
  }
  const std::int64_t lead_ns = preceding_ns - last_sample_->system_time_ns;
  const bool may_follow_history = lead_ns >= -kMaxIdleNs && lead_ns <= kMaxLeadNs;
  return (may_follow_history || preceding_ns - kMaxPacketDisorderNs <= unobserved_end_ns_) &&
         !is_sampled_step(preceding_ns, time_ns);
}

bool ClockStepIndex::may_hide_forward_step(std::int64_t time_ns, std::int64_t following_ns) const {
  return time_ns - kMaxPacketDisorderNs > following_ns && unobserved_begin_ns_ <= following_ns &&
         !is_sampled_step(time_ns, following_ns);
}

bool ClockStepIndex::is_sampled_step(std::int64_t from_ns, std::int64_t to_ns) const {
  return std::ranges::any_of(backward_steps_, [&](const BackwardStep& step) {
    return from_ns - kMaxPacketDisorderNs <= step.from_ns && step.to_ns <= to_ns;
  });
}

void CaptureReversals::add_packet(std::size_t packet_index, std::size_t interface_index,
                                  std::int64_t time_ns) {
  interfaces_.resize(std::max(interfaces_.size(), interface_index + 1));
  auto& [last_time_ns, reversals] = interfaces_[interface_index];
  if (std::exchange(last_time_ns, time_ns) - time_ns > kMaxPacketDisorderNs) {
    reversals.erase(std::ranges::lower_bound(reversals, time_ns, {}, &Reversal::time_ns),
                    reversals.end());
    reversals.push_back({packet_index, time_ns});
  }
}

std::int64_t CaptureReversals::find_following_time(std::size_t packet_index,
                                                   std::size_t interface_index) const {
  if (interface_index >= interfaces_.size()) {
    return INT64_MAX;
  }
  const std::vector<Reversal>& reversals = interfaces_[interface_index].reversals;
  const auto next = std::ranges::upper_bound(reversals, packet_index, {}, &Reversal::packet_index);
  return next == reversals.end() ? INT64_MAX : next->time_ns;
}

}  // namespace curlew
