#include "audit/unmeasured_step_finder.h"

#include <cmath>
#include <utility>

#include "history/time_step.h"

namespace curlew {

void UnmeasuredStepFinder::add_block(const HistoryBlock& block, bool follows_downtime) {
  if (block.clock_samples.empty()) {
    return;
  }
  if (block.counter_identity.boot_id != run_key_.boot_id) {
    expire_change();
    last_sample_.reset();
  }
  for (const ClockSample& sample : block.clock_samples) {
    const std::optional<ClockSample> previous = std::exchange(last_sample_, sample);
    // A report repeats a sample within its block. A repeated block is none.
    if (previous == sample && &sample != block.clock_samples.data()) {
      add_report();
    } else if (previous) {
      add_interval(*previous, sample, block, follows_downtime);
    } else {
      // The timer may have been armed before the first sample of a boot.
      change_ = {.size_ns = INFINITY, .monotonic_time_ns = sample.monotonic_time_ns};
    }
    follows_downtime = false;
    if (!block.has_run_key(run_key_)) {
      run_key_ = block.get_run_key();
    }
  }
}

void UnmeasuredStepFinder::add_interval(const ClockSample& before, const ClockSample& after,
                                        const HistoryBlock& block, bool is_downtime) {
  constexpr double kMinStepNs = 1000;
  // A daemon reads its timer within this time.
  constexpr double kMaxReportDelayNs = 1e9;
  constexpr double kMaxCounterRateError = 1e-3;
  const double ns_per_tick =
      1e9 / static_cast<double>(block.counter_identity.nominal_ticks_per_second);
  const double system_ns = subtract_times(after.system_time_ns, before.system_time_ns);
  const double monotonic_ns = subtract_times(after.monotonic_time_ns, before.monotonic_time_ns);
  const double bracket_ns =
      static_cast<double>(before.counter.get_width() + after.counter.get_width()) * ns_per_tick;
  if (std::abs(system_ns - monotonic_ns) <= bracket_ns + kMinStepNs) [[likely]] {
    if (change_ &&
        subtract_times(before.monotonic_time_ns, change_->monotonic_time_ns) > kMaxReportDelayNs) {
      expire_change();
    }
    return;
  }
  expire_change();
  // Another time namespace or a suspend moves CLOCK_MONOTONIC away from the counter.
  const double counter_ns =
      static_cast<double>(static_cast<std::int64_t>(after.counter.latest - before.counter.latest)) *
      ns_per_tick;
  const bool has_monotonic_moved =
      (monotonic_ns < 0 && system_ns >= 0) ||
      (block.has_run_key(run_key_) &&
       std::abs(monotonic_ns - counter_ns) >
           2 * std::abs(system_ns - counter_ns) + kMaxCounterRateError * std::abs(counter_ns));
  change_ = {system_ns - monotonic_ns, after.monotonic_time_ns,
             is_downtime && !has_monotonic_moved};
  if (change_->is_in_downtime) {
    uncounted_boot_id_ = run_key_.boot_id;
  }
}

void UnmeasuredStepFinder::add_report() {
  // Releases up to 0.6.0 record one report for any number of steps in a downtime. A clock that is
  // back within this much was probably set twice.
  constexpr double kMaxResidualNs = 100e6;
  if (!change_ || (change_->is_in_downtime && std::abs(change_->size_ns) <= kMaxResidualNs)) {
    boot_id_ = run_key_.boot_id;
  }
  change_.reset();
  uncounted_boot_id_.reset();
}

void UnmeasuredStepFinder::expire_change() {
  if (uncounted_boot_id_) {
    boot_id_ = std::exchange(uncounted_boot_id_, std::nullopt);
  }
  change_.reset();
}

}  // namespace curlew
