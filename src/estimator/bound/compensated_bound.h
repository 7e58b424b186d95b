#pragma once

#include <vector>

#include "estimator/bound/compensated_path.h"
#include "estimator/bound/saved_state.h"

namespace curlew {

/// Limits on time and drift that also rely on learned delay floors. They always lie inside the
/// causal limits, and never feed back into them.
class CompensatedBound {
 public:
  CompensatedBound(const EstimatorSettings& settings, const BoundSnapshot& snapshot);

  void add_exchange(const Exchange& exchange) {
    paths_[exchange.server_index].add_exchange(exchange, integrator_, normalized_time_);
  }

  /// Votes at the counter value of `causal`. Floors that contradict `causal` are discarded.
  void update_limits(const BoundSnapshot& causal);

  [[nodiscard]] BoundSnapshot get_snapshot() const {
    return {integrator_.get_counter(), normalized_time_.advance_by(integrator_.get_integral()),
            integrator_.get_drift()};
  }

  /// Sets the round-trip time of `source` and, if its path has a floor, narrows its interval.
  void describe_source(std::size_t server_index, CounterTime now, SourceDiagnostics& source) const;

  void save_state(ByteWriter& writer) const;

  /// The result is meaningless if `reader` has failed.
  [[nodiscard]] static CompensatedBound restore_state(ByteReader& reader,
                                                      const EstimatorSettings& settings,
                                                      const RestoreContext& context);

 private:
  void update_drift(const DriftInterval& causal_drift);
  void set_time(const TimeInterval& time);

  std::size_t liar_count_;
  DriftIntegrator integrator_;
  TimeInterval normalized_time_;
  CounterTime next_drift_vote_;
  std::vector<CompensatedPath> paths_;
};

/// A causal bound up to this width is served as it is: both ends stay within the 1 ms limit of any
/// point inside it for several seconds, so floors would add an assumption and no availability.
inline constexpr Duration kMaxUncompensatedWidth = std::chrono::microseconds{750};

}  // namespace curlew
