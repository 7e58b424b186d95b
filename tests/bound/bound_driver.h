#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "estimator/estimator.h"
#include "support/scripted_network.h"

namespace curlew {

/// Drives the estimator with exchanges whose ground truth the test sets through the public
/// members. Every bound that excludes the true time or rate fails the running test.
class BoundDriver : public ScriptedNetwork {
 public:
  explicit BoundDriver(const EstimatorSettings& initial_settings = {
                           .server_count = 6, .route_floors = kCarriedRouteFloors});

  /// Polls at `poll_interval` and updates every second, after a call of `prepare_second`. Returns
  /// the number of updates after which a reader would get no answer.
  int run_for(Duration duration, const std::function<void()>& prepare_second = {});

  void poll_server(std::size_t server_index);
  void update_bound();

  [[nodiscard]] Bytes save_state() const;

  /// Replaces the estimator with a new one that is restored from `state`.
  [[nodiscard]] bool restart_from(ByteView state, bool is_same_boot = true);

  /// Returns the larger distance from true time to an end of the last bound, if there is one.
  [[nodiscard]] Duration get_max_error() const { return max_error_; }

  /// Returns whether the last bound, if there was one, held true time.
  [[nodiscard]] bool is_covered() const { return miss_ == Duration{}; }

  /// Returns how far true time was outside the last bound; zero if it was inside, or without one.
  [[nodiscard]] Duration get_miss() const { return miss_; }

  [[nodiscard]] EstimatorDiagnostics get_diagnostics() const {
    return estimator->get_diagnostics(counter);
  }

  EstimatorSettings settings;
  std::unique_ptr<Estimator> estimator;
  std::vector<std::optional<std::size_t>> saved_server_indexes;
  std::optional<Bound> bound;
  /// False while a test is outside the fault model and the estimator cannot know it yet.
  bool checks_coverage = true;

 private:
  void check_coverage() const;

  Duration max_error_ = Duration::max();
  Duration miss_{};
};

}  // namespace curlew
