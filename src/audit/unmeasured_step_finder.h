#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "history/history_block.h"

namespace curlew {

/// Finds steps of the system clock whose size the samples do not show. The samples measure a step
/// only if it is the only one between two of them. After two, the clock may have shown any time.
class UnmeasuredStepFinder {
 public:
  /// Blocks of any boots of one machine are added in the order of the history. `follows_downtime`
  /// is whether records are missing since the last sample.
  void add_block(const HistoryBlock& block, bool follows_downtime);

  /// Returns a boot with such steps.
  [[nodiscard]] const std::optional<std::string>& get_boot_id() const {
    return boot_id_ ? boot_id_ : uncounted_boot_id_;
  }

 private:
  /// A change of CLOCK_REALTIME minus CLOCK_MONOTONIC between two samples, which no slew causes.
  struct OffsetChange {
    double size_ns = 0;
    /// Of the later sample.
    std::int64_t monotonic_time_ns = 0;
    bool is_in_downtime = false;
  };

  void add_interval(const ClockSample& before, const ClockSample& after, const HistoryBlock& block,
                    bool is_downtime);
  void add_report();
  void expire_change();

  /// Of the block with `last_sample_`.
  CounterRunKey run_key_;
  std::optional<ClockSample> last_sample_;
  /// The last change, until a report accounts for it.
  std::optional<OffsetChange> change_;
  std::optional<std::string> boot_id_;
  /// Is set while `change_` is one in a downtime, in which any number of steps may have made it.
  std::optional<std::string> uncounted_boot_id_;
};

}  // namespace curlew
