#pragma once

#include <bitset>
#include <chrono>
#include <cstddef>
#include <deque>
#include <memory>
#include <optional>

#include "bench/sim/scenario.h"
#include "estimator/estimator.h"

namespace curlew {

/// Computes how wide one host's proved interval would be if its lying servers were silent.
///
/// A few minutes before a lie, a second production estimator starts from the state of the host's
/// own. Until the lie ends, it gets the same calls, except for the exchanges of the liars.
class HonestBound {
 public:
  /// The second estimator starts this long before a lie, and gets no reply from a server whose lie
  /// ended this long before that start. It exceeds the 3 minutes of the fault model.
  static constexpr Duration kLeadTime = std::chrono::minutes{4};

  /// `now` is the host's scenario time, and must outlive this object.
  HonestBound(const sim::Scenario& scenario, std::size_t host_index, const sim::ScenarioTime& now);

  /// Reads the lies again after events were appended to `scenario`. No second estimator may have
  /// started.
  void plan_comparisons(const sim::Scenario& scenario, std::size_t host_index);

  /// Returns the estimator that the host must use in place of `estimator`, which has `settings`.
  /// That is `estimator` itself if no server will lie. It must not outlive this object.
  [[nodiscard]] std::unique_ptr<Estimator> observe_estimator(std::unique_ptr<Estimator> estimator,
                                                             const EstimatorSettings& settings);

  /// Call it when the host publishes its latest estimate, which applies from `segment_start` on.
  void handle_publication(CounterTime segment_start);

  /// Returns the largest permitted width of an answer at `counter`, or std::nullopt if the second
  /// estimator has not had a bound from a full quorum for long enough. Call it for each answer.
  [[nodiscard]] std::optional<Duration> compute_width(CounterTime counter);

  /// Call it for each unanswered probe.
  void discard_widths() { recent_widths_.clear(); }

 private:
  class EstimatorPair;

  /// The lifetime of one second estimator.
  struct Comparison {
    sim::TimeSpan span;
    /// By the host's server index.
    std::bitset<kMaxServerCount> liars;
  };

  struct RecentWidth {
    sim::ScenarioTime time;
    Duration width;
  };

  const sim::ScenarioTime& now_;
  /// Whether the scenario is that of a WarmupPlan, to which events may be appended.
  bool can_lies_follow_ = false;
  /// Those that have not ended, in time order.
  std::deque<Comparison> comparisons_;
  /// Of the second estimator's latest update.
  std::optional<Bound> latest_bound_;
  /// Its bounds at the host's last two publications.
  std::optional<Bound> published_bound_;
  std::optional<Bound> previous_bound_;
  CounterTime segment_start_;
  /// Its widths at the latest consecutive answers, oldest first.
  std::deque<RecentWidth> recent_widths_;
};

}  // namespace curlew
