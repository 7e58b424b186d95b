#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "audit/history_block.h"

namespace curlew {

/// Lists the intervals in which a machine's system clock may have shown any time: it was stepped
/// between two samples, or no daemon was there to be notified of a step.
class ClockStepIndex {
 public:
  /// Blocks of any boots of one machine are added in the order of the history.
  void add_block(const HistoryBlock& block);

  /// For a packet with the timestamp `time_ns` that was captured after one with `preceding_ns`,
  /// returns whether the clock may have been set back to a time that no sample shows. The history
  /// then has only the earlier instant with that timestamp.
  [[nodiscard]] bool may_hide_backward_step(std::int64_t preceding_ns, std::int64_t time_ns) const;

 private:
  /// The samples show that the clock went from at most `from_ns` to at least `to_ns`.
  struct BackwardStep {
    std::int64_t from_ns = 0;
    std::int64_t to_ns = 0;
  };

  std::vector<BackwardStep> backward_steps_;
  /// The latest system time at which an unobserved interval between two samples may have ended.
  std::int64_t unobserved_end_ns_ = INT64_MIN;
  std::string boot_id_;
  CounterTicks end_counter_ = 0;
  std::optional<ClockSample> last_sample_;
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

}  // namespace curlew
