#pragma once

#include <optional>
#include <span>
#include <vector>

#include "estimator/bound/causal_bound.h"

namespace curlew {

/// Runs several CausalBounds, called generations, that start from nothing at staggered times. The
/// oldest one is served until it expires, so no exchange affects the bound for longer than that,
/// even if more servers lied than are tolerated. Methods have the contracts of CausalBound.
class StaggeredBound {
 public:
  StaggeredBound(const EstimatorSettings& settings, CounterTime counter,
                 Duration full_quorum_timeout);

  /// Resumes from a result of save_generations(), which must not be empty.
  StaggeredBound(const EstimatorSettings& settings, std::span<const SavedGeneration> generations,
                 std::span<const SavedSource> saved_sources);

  void reconfigure(const EstimatorSettings& settings, const StateIndexes& state_indexes);
  void widen_limits(const Interval<Duration>& shifts);
  void reset_source(std::size_t server_index);
  void discard_source_limits(std::size_t server_index);
  [[nodiscard]] bool add_exchange(const Exchange& exchange);
  [[nodiscard]] bool update_limits(CounterTime now);

  [[nodiscard]] const CausalBound& get_served_bound() const { return generations_.front().bound; }

  /// Changes whenever another generation, which has its own integrator, starts to be served.
  [[nodiscard]] CounterTime get_served_start() const { return generations_.front().start; }

  /// Returns the generations that have a snapshot, oldest first. The served one has a snapshot
  /// unless the result is empty.
  [[nodiscard]] std::vector<SavedGeneration> save_generations() const;

 private:
  struct Generation {
    /// The bound rests on no exchange that was sent before this counter value.
    CounterTime start;
    CausalBound bound;
  };

  void replace_generations(CounterTime now);

  EstimatorSettings settings_;
  /// Long poll intervals extend it.
  Duration lifetime_;
  /// The served generation's age in the saved state. Poll intervals are not saved, so it is a
  /// minimum for the lifetime until `restored_age_expiry_`, by when the servers have replied.
  Duration restored_age_{};
  CounterTime restored_age_expiry_;
  /// Oldest first, and never empty.
  std::vector<Generation> generations_;
};

}  // namespace curlew
