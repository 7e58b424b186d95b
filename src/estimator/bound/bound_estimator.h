#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "estimator/bound/correction_check.h"
#include "estimator/bound/staggered_bound.h"
#include "estimator/estimator.h"

namespace curlew {

/// The worst-case layer of the estimator, described in docs/reference/bound.md. It never reads the
/// estimate. Methods have the contracts of Estimator, and counter values are in [0, 2^62) ns.
class BoundEstimator {
 public:
  explicit BoundEstimator(const EstimatorSettings& settings)
      : settings_(settings), min_delays_(settings.server_count) {}

  void add_exchange(const Exchange& exchange);

  /// Returns the bound at `now`, or std::nullopt before a quorum and after a contradiction.
  /// `shortest_round_trips` is for CorrectionCheck, and is read only if needs_verification().
  [[nodiscard]] std::optional<Bound> update_bound(
      CounterTime now, std::span<const Duration> shortest_round_trips = {});

  [[nodiscard]] bool needs_verification() const { return correction_check_.has_value(); }

  [[nodiscard]] bool can_narrow_bound(const Interval<Duration>& margins) const {
    return causal_ && causal_->get_served_bound().can_narrow_bound(margins);
  }

  /// Also discards the rate limits: a migration or a new calibration by the kernel changes the
  /// counter's frequency, and the nominal limits suffice for a bound from one round of replies.
  void handle_counter_discontinuity();

  /// The bound is discarded unless more of its votes remain than may lie.
  void reconfigure(const EstimatorSettings& settings, const StateIndexes& state_indexes);

  /// Moves the ends outward by `shifts`, and discards the limits of the servers without
  /// `min_delays`. Later updates also widen the bound to what the servers then prove.
  /// Returns false if there is no bound.
  [[nodiscard]] bool widen_bound(const Interval<Duration>& shifts,
                                 std::span<const std::optional<MinDelays>> min_delays,
                                 CounterTime now);

  /// Moves the ends outward by `shifts`, which undo the limits of one server, and discards those.
  /// Returns false if there is no bound.
  [[nodiscard]] bool retract_limits(std::size_t server_index, const Interval<Duration>& shifts);

  void require_full_quorum();

  void save_state(ByteWriter& writer) const;

  /// State from another boot or from other servers is validated and then ignored. State of
  /// format version 1 is not read, because it can be wrong.
  [[nodiscard]] bool restore_state(ByteReader& reader, const RestoreContext& context);

  /// Leaves the baseline and the local rate unset.
  [[nodiscard]] EstimatorDiagnostics get_diagnostics(CounterTime now) const;

  /// Whether the server's own exchanges of the last kLiarWindow prove that it has lied.
  [[nodiscard]] bool is_self_contradictory(std::size_t server_index) const {
    return causal_ && causal_->get_served_bound().is_marked(server_index);
  }

  /// Contradictions with no bound in between count once. add_exchange() can raise the count.
  [[nodiscard]] std::uint64_t get_contradiction_count() const { return contradiction_count_; }

 private:
  /// Whether causal_ exists and is recent enough to be evaluated at `counter`.
  [[nodiscard]] bool has_state_for(CounterTime counter) const;
  [[nodiscard]] std::optional<BoundSnapshot> get_snapshot() const {
    return causal_ ? causal_->get_served_bound().get_snapshot() : std::nullopt;
  }
  void start_acquisition(CounterTime counter);
  void verify_bound(std::span<const Duration> shortest_round_trips);
  void handle_contradiction(CounterTime counter);

  EstimatorSettings settings_;
  /// Of each server's last exchange.
  std::vector<MinDelays> min_delays_;
  /// Unset until the first counter value is known.
  std::optional<StaggeredBound> causal_;
  /// Exchanges that were sent before this counter value are ignored.
  CounterTime min_counter_send_;
  /// Set from widen_bound() until its final verdict. If `causal_` is set too, it has a snapshot.
  std::optional<CorrectionCheck> correction_check_;
  bool is_contradicted_ = false;
  /// Until the next bound.
  bool needs_full_quorum_ = false;
  std::uint64_t contradiction_count_ = 0;
};

}  // namespace curlew
