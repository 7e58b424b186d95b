#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "audit/unmeasured_step_finder.h"
#include "history/history_block.h"

namespace curlew {

/// Lists the intervals in which a machine's system clock may have shown any time: it was stepped
/// between two samples, or no daemon was there to be notified of a step.
class ClockStepIndex {
 public:
  /// Blocks of any boots of one machine are added in the order of the history.
  void add_block(const HistoryBlock& block);

  /// Returns whether a packet's timestamp `time_ns` may be from a step that no sample shows.
  /// `preceding_ns` is from CaptureProgress, and `following_ns` from CaptureReversals.
  [[nodiscard]] bool may_hide_step(std::int64_t preceding_ns, std::int64_t time_ns,
                                   std::int64_t following_ns) const {
    return get_unmeasured_step_boot_id().has_value() ||
           may_hide_backward_step(preceding_ns, time_ns) ||
           may_hide_forward_step(time_ns, following_ns);
  }

  /// As UnmeasuredStepFinder::get_boot_id().
  [[nodiscard]] const std::optional<std::string>& get_unmeasured_step_boot_id() const {
    return unmeasured_steps_.get_boot_id();
  }

  /// If this returns false, `following_ns` does not affect may_hide_step().
  [[nodiscard]] bool has_unobserved_interval() const { return unobserved_begin_ns_ != INT64_MAX; }

  /// For a packet with the timestamp `time_ns` that was captured after one with `preceding_ns`,
  /// returns whether the clock may have been set back to a time that no sample shows. The history
  /// then has only the earlier instant with that timestamp.
  [[nodiscard]] bool may_hide_backward_step(std::int64_t preceding_ns, std::int64_t time_ns) const;

  /// For a packet that was captured before one with `following_ns`, returns whether the clock may
  /// have been set forward to a time that no sample shows.
  [[nodiscard]] bool may_hide_forward_step(std::int64_t time_ns, std::int64_t following_ns) const;

  /// SystemClockMap has the times that the clock showed around a step that lasted until a sample.
  [[nodiscard]] bool is_sampled_step(std::int64_t from_ns, std::int64_t to_ns) const;

 private:
  /// The samples show that the clock went from at most `from_ns` to at least `to_ns`.
  struct BackwardStep {
    std::int64_t from_ns = 0;
    std::int64_t to_ns = 0;
  };

  std::vector<BackwardStep> backward_steps_;
  /// The latest system time at which an unobserved interval between two samples may have ended.
  std::int64_t unobserved_end_ns_ = INT64_MIN;
  /// The earliest at which one may have begun.
  std::int64_t unobserved_begin_ns_ = INT64_MAX;
  std::string boot_id_;
  CounterTicks end_counter_ = 0;
  std::optional<ClockSample> last_sample_;
  UnmeasuredStepFinder unmeasured_steps_;
  bool is_interrupted_ = false;  ///< Whether the daemon stopped after `last_sample_`.
};

/// Keeps the latest timestamp so far of each interface in a capture.
class CaptureProgress {
 public:
  /// Returns the latest timestamp of the interface's earlier packets, or 0.
  std::int64_t add_packet(std::size_t interface_index, std::int64_t time_ns) {
    if (interface_index >= latest_times_ns_.size()) {
      latest_times_ns_.resize(interface_index + 1);
    }
    const std::int64_t preceding_ns = latest_times_ns_[interface_index];
    latest_times_ns_[interface_index] = time_ns > preceding_ns ? time_ns : preceding_ns;
    return preceding_ns;
  }

 private:
  std::vector<std::int64_t> latest_times_ns_;
};

/// Keeps the packets of a capture that are much earlier than their predecessor on the interface.
class CaptureReversals {
 public:
  /// `packet_index` must increase with each call.
  void add_packet(std::size_t packet_index, std::size_t interface_index, std::int64_t time_ns);

  /// Returns the earliest timestamp of such a packet after `packet_index`, or INT64_MAX.
  [[nodiscard]] std::int64_t find_following_time(std::size_t packet_index,
                                                 std::size_t interface_index) const;

 private:
  struct Reversal {
    std::size_t packet_index = 0;
    std::int64_t time_ns = 0;
  };

  struct Interface {
    std::int64_t last_time_ns = 0;
    /// Only those that no later one is below, so both fields ascend.
    std::vector<Reversal> reversals;
  };

  std::vector<Interface> interfaces_;
};

}  // namespace curlew
