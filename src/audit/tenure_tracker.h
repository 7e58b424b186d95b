#pragma once

#include <bitset>
#include <map>
#include <vector>

#include "audit/fleet_evidence.h"
#include "estimator/bound/fault_model.h"
#include "history/quiet_period.h"
#include "history/time_step.h"

namespace curlew {

/// Finds when a host had each set of servers, which of them it accepted, and when it saw that they
/// did not step.
class TenureTracker {
 public:
  /// `quiet_periods` stand for expired blocks. They may overlap, and have any order.
  explicit TenureTracker(std::vector<QuietPeriod> quiet_periods = {});

  /// Call before the other functions for the records of `block`.
  void start_block(const HistoryBlock& block);
  /// Call after them. `period` is that of the block, and `dater` has visited it.
  void finish_block(const HistoryBlock& block, BlockTransition transition, const Period& period,
                    const SpanDater& dater);

  /// `previous` is the run's last segment with a fresh quorum, or is empty.
  void add_fresh_segment(const Segment& previous, const Segment& segment);
  /// Ends the stable period at `doubt_begin`, from which a contradiction puts answers in doubt.
  void end_stable_period(UnixTime doubt_begin);

  /// Marks the current servers as those before the next step. They proved `time`.
  void mark_quorum(UnixTime time) {
    quorum_ = {tenures_.size() - 1, accepted_mask_, time, fresh_time_};
  }
  /// Extends the interval of `step`, which is in the current block, back to the marked quorum, and
  /// adds its servers and the votes that the host accepted before it.
  void describe_step(ServerStep& step);
  /// Separates the votes of `step` by whether the host accepted them after it. Call after the last
  /// block.
  void move_abandoned_votes(ServerStep& step) const;

  [[nodiscard]] const std::vector<ServerTenure>& get_tenures() const { return tenures_; }

 private:
  /// Is the identity of Period::extend_over().
  static constexpr Period kNoPeriod{kAllTime.end, kAllTime.begin};

  /// Indexed like ServerTenure::paths.
  using PathMask = std::bitset<kMaxServerCount>;

  struct Quorum {
    std::size_t tenure_index = 0;
    PathMask accepted_mask;
    UnixTime time;
    std::optional<UnixTime> fresh_time;
  };

  void update_tenure(const HistoryBlock& block);
  /// Adds the verdicts and round trips of the expired blocks between two fresh segments, and
  /// returns the largest step that they may have missed. Returns std::nullopt unless quiet periods
  /// cover all of them.
  std::optional<double> add_expired_blocks(const Segment& previous, const Segment& segment);

  /// By their first counter values.
  std::vector<QuietPeriod> quiet_periods_;
  /// Of the current block, if there are quiet periods.
  CounterRunKey run_key_;
  std::vector<ServerTenure> tenures_{{.period = kNoPeriod}};
  /// Whether the servers of the current block are the paths of the last tenure.
  bool has_paths_ = false;
  /// Of the current block.
  bool is_freeze_detectable_ = false;
  /// At the start of the current block.
  PathMask accepted_mask_;
  Quorum quorum_;
  /// The start of the last segment with a fresh quorum in the last tenure.
  std::optional<UnixTime> fresh_time_;
  std::uint64_t block_number_ = 0;
  /// For each block with a step, the addresses that were accepted at the end of the next block.
  std::map<std::uint64_t, std::set<std::string>> accepted_addresses_by_block_;
  bool is_stable_ = false;
};

}  // namespace curlew
