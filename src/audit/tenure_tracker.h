#pragma once

#include <vector>

#include "audit/fleet_evidence.h"
#include "history/time_step.h"

namespace curlew {

/// Finds when a host had each set of servers, and when it saw that they did not step.
class TenureTracker {
 public:
  /// Call before add_fresh_segment() for the spans of `block`.
  void start_block(const HistoryBlock& block);
  /// `period` is that of the current block.
  void add_period(const Period& period);
  /// `previous` is the run's last segment with a fresh quorum, or is empty.
  void add_fresh_segment(const Segment& previous, const Segment& segment);
  /// Ends the stable period at `doubt_begin`, from which a contradiction puts answers in doubt.
  void end_stable_period(UnixTime doubt_begin);

  /// Marks the current servers as those of the last answer.
  void mark_answer() { answer_tenure_index_ = tenures_.size() - 1; }
  /// Returns the servers that the host has now and had at its last answer.
  [[nodiscard]] PolledServers find_kept_servers() const;
  [[nodiscard]] const std::vector<ServerTenure>& get_tenures() const { return tenures_; }

 private:
  /// Is the identity of Period::extend_over().
  static constexpr Period kNoPeriod{kAllTime.end, kAllTime.begin};

  std::vector<ServerTenure> tenures_{{.period = kNoPeriod}};
  /// Those of the last block, in its order.
  std::vector<std::string> addresses_;
  std::size_t answer_tenure_index_ = 0;
  bool is_stable_ = false;
};

}  // namespace curlew
