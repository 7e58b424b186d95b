#pragma once

#include <array>
#include <optional>
#include <vector>

#include "estimator/bound/bound_history.h"
#include "estimator/bound/compensated_path.h"
#include "estimator/bound/saved_state.h"

namespace curlew {

/// Limits on time and drift that also rely on the path assumption. They always lie inside the
/// causal limits, and never feed back into them.
class CompensatedBound {
 public:
  CompensatedBound(const EstimatorSettings& settings, const BoundSnapshot& snapshot);

  void add_exchange(const Exchange& exchange, const RouteChange& change);

  void discard_path(std::size_t server_index) { paths_[server_index].reset(); }

  /// Votes at the counter value of `causal`, and returns the limits. Floors that contradict
  /// `causal` are discarded. The slopes of the paths never exclude `likely_rate`.
  [[nodiscard]] BoundSnapshot update_limits(const BoundSnapshot& causal,
                                            std::optional<Rate> likely_rate);

  [[nodiscard]] CounterTime get_counter() const { return integrator_.get_counter(); }

  [[nodiscard]] bool has_usable_floor() const;

  /// Sets the round-trip time of `source` and, if its path has a floor, narrows its interval.
  void describe_source(std::size_t server_index, CounterTime now, SourceDiagnostics& source) const;

  void save_state(ByteWriter& writer) const;

  /// The result is meaningless if `reader` has failed.
  [[nodiscard]] static CompensatedBound restore_state(ByteReader& reader,
                                                      const EstimatorSettings& settings,
                                                      const RestoreContext& context);

 private:
  [[nodiscard]] TimeInterval get_time() const {
    return normalized_time_.advance_by(integrator_.get_integral());
  }
  void set_time(const TimeInterval& time);
  void update_drift(const DriftInterval& causal_drift, std::optional<Rate> likely_rate);
  [[nodiscard]] std::optional<TimeInterval> vote_on_time(const TimeInterval& prior) const;

  std::size_t liar_count_;
  DriftIntegrator integrator_;
  TimeInterval normalized_time_;
  CounterTime next_drift_vote_;
  /// Unset before a server's first exchange.
  std::vector<std::optional<CompensatedPath>> paths_;
  /// Whether each server's last exchange excluded the bound.
  std::array<bool, kMaxServerCount> is_falseticker_{};
  BoundHistory history_;
};

}  // namespace curlew
