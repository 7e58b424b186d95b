#pragma once

#include <optional>
#include <vector>

#include "audit/span_dater.h"

namespace curlew {

/// Every server is silent until its first reply after a start, a pause or a contradiction. The
/// audit holds only a silence of this length against a server.
inline constexpr std::chrono::seconds kMinReportedSilence{5};

/// Finds the limits and the faults of servers that the status records give for a failure.
class StatusExplainer {
 public:
  void start_block(const HistoryBlock& block, BlockTransition transition);

  /// Sets the limits and causes of the current block in [begin_counter, end_counter) that can
  /// explain `entry.grade`.
  void explain_entry(CounterTicks begin_counter, CounterTicks end_counter,
                     GradedPeriod& entry) const;

 private:
  struct Status {
    CounterTicks counter = 0;
    ServiceLimit limit{};
    FailureCauses causes;
  };

  /// Returns the counter value at which the longest current silence began, if there is one.
  [[nodiscard]] std::optional<CounterTicks> update_silences(const StatusRecord& record);

  std::vector<Status> statuses_;
  /// The start of each server's current silence, or the largest value.
  std::vector<CounterTicks> silence_begins_;
};

}  // namespace curlew
