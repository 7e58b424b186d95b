#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "estimator/bound/causal_bound.h"
#include "estimator/bound/compensated_bound.h"
#include "estimator/bound/declaration_check.h"
#include "estimator/estimator.h"

namespace curlew {

/// The worst-case layer of the estimator, described in docs/reference/bound.md. The point estimate
/// can only widen it. Methods have the contracts of Estimator, and counter values are in [0, 2^62)
/// ns.
class BoundEstimator {
 public:
  explicit BoundEstimator(const EstimatorSettings& settings) : settings_(settings) {}

  /// `change` is what the path's RouteTracker returned for `exchange`.
  void add_exchange(Exchange exchange, const RouteChange& change = {});

  /// Returns the narrowest bound at `now`, or std::nullopt before a quorum and after a
  /// contradiction. `likely_rate` is the estimated rate, which guards against wrong path slopes.
  [[nodiscard]] std::optional<Bound> update_bound(CounterTime now,
                                                  std::optional<Rate> likely_rate = {});

  /// Returns the bound to serve with `time`, which is inside the result of the last update_bound().
  /// It is the causal bound if that gives an answer, unless the operator declared minimum delays
  /// and a detour has made them useless.
  [[nodiscard]] Bound select_served_bound(UnixTime time) const;

  /// Also discards the rate limits: a migration or a new calibration by the kernel changes the
  /// counter's frequency, and the nominal limits suffice for a bound from one round of replies.
  void handle_counter_discontinuity();

  void save_state(ByteWriter& writer) const;

  /// State from another boot or from other servers is validated and then ignored. State of
  /// format version 1 is not read, because its floors can be wrong.
  [[nodiscard]] bool restore_state(ByteReader& reader, const RestoreContext& context);

  /// Leaves the baseline and the local rate unset.
  [[nodiscard]] EstimatorDiagnostics get_diagnostics(CounterTime now) const;

  /// Returns the verdict of the last update_bound(); never kOutlier.
  [[nodiscard]] SourceVerdict get_verdict(std::size_t server_index) const {
    return causal_ ? causal_->get_verdict(server_index) : SourceVerdict::kSilent;
  }

  /// Whether the server's own exchanges of the last kLiarWindow prove that it has lied.
  [[nodiscard]] bool is_self_contradictory(std::size_t server_index) const {
    return causal_ && causal_->is_marked(server_index);
  }

  /// Contradictions with no bound in between count once. add_exchange() can raise the count.
  [[nodiscard]] std::uint64_t get_contradiction_count() const { return contradiction_count_; }

 private:
  /// Whether causal_ exists and is recent enough to be evaluated at `counter`.
  [[nodiscard]] bool has_state_for(CounterTime counter) const;
  void start_acquisition(CounterTime counter);
  void handle_contradiction(CounterTime counter);
  void handle_withdrawn_declaration(std::size_t server_index, CounterTime counter);

  EstimatorSettings settings_;
  std::array<DeclarationCheck, kMaxServerCount> declarations_;
  /// Unset until the first counter value is known.
  std::optional<CausalBound> causal_;
  /// Set while there is a causal bound, unless floors are turned off.
  std::optional<CompensatedBound> compensated_;
  /// Results of the last update.
  Bound causal_bound_;
  Bound narrowest_bound_;
  /// Exchanges that were sent before this counter value are ignored.
  CounterTime min_counter_send_;
  bool is_contradicted_ = false;
  std::uint64_t contradiction_count_ = 0;
};

}  // namespace curlew
