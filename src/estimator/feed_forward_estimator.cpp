#include "estimator/feed_forward_estimator.h"

#include <utility>
#include <vector>

#include "estimator/bound/bound_estimator.h"
#include "estimator/point/point_estimator.h"

namespace curlew {
namespace {

/// Joins the two layers. The causal limits do not depend on the point estimate. Its rate helps to
/// detect route changes and can widen the compensated limits, and its time selects the served
/// bound.
class FeedForwardEstimator final : public Estimator {
 public:
  FeedForwardEstimator(const EstimatorSettings& settings, const point::Parameters& parameters)
      : route_trackers_(settings.server_count),
        bound_estimator_(settings),
        point_estimator_(settings, parameters) {}

  void add_exchange(const Exchange& exchange) override {
    const RouteChange route_change = route_trackers_[exchange.server_index].add_exchange(
        exchange, point_estimator_.get_rate(), point_estimator_.get_rate_error());
    bound_estimator_.add_exchange(exchange, route_change);
    point_estimator_.set_known_liar(exchange.server_index,
                                    bound_estimator_.is_self_contradictory(exchange.server_index));
    point_estimator_.add_exchange(exchange, route_change);
  }

  std::optional<Estimate> update_estimate(CounterTime now) override {
    const std::optional<Bound> bound =
        bound_estimator_.update_bound(now, point_estimator_.get_rate());
    const std::uint64_t contradiction_count = bound_estimator_.get_contradiction_count();
    if (std::exchange(contradiction_count_, contradiction_count) != contradiction_count) {
      point_estimator_.handle_counter_discontinuity();
    }
    if (!bound) {
      return std::nullopt;
    }
    Estimate estimate = point_estimator_.update_estimate(*bound);
    estimate.bound = bound_estimator_.select_served_bound(estimate.time);
    return estimate;
  }

  void handle_counter_discontinuity() override {
    route_trackers_.assign(route_trackers_.size(), {});
    bound_estimator_.handle_counter_discontinuity();
    point_estimator_.handle_counter_discontinuity();
  }

  void save_state(ByteWriter& writer) const override {
    point_estimator_.save_state(writer);
    bound_estimator_.save_state(writer);
  }

  bool restore_state(ByteReader& reader, const RestoreContext& context) override {
    point::PointEstimator restored = point_estimator_;
    restored.restore_state(reader, context);
    if (reader.has_failed() || !bound_estimator_.restore_state(reader, context)) {
      return false;
    }
    point_estimator_ = std::move(restored);
    return true;
  }

  EstimatorDiagnostics get_diagnostics(CounterTime now) const override {
    EstimatorDiagnostics diagnostics = bound_estimator_.get_diagnostics(now);
    point_estimator_.extend_diagnostics(diagnostics);
    return diagnostics;
  }

 private:
  std::vector<RouteTracker> route_trackers_;
  BoundEstimator bound_estimator_;
  point::PointEstimator point_estimator_;
  std::uint64_t contradiction_count_ = 0;
};

}  // namespace

std::unique_ptr<Estimator> make_tuned_estimator(const EstimatorSettings& settings,
                                                const point::Parameters& parameters) {
  return std::make_unique<FeedForwardEstimator>(settings, parameters);
}

std::unique_ptr<Estimator> make_feed_forward_estimator(const EstimatorSettings& settings) {
  return make_tuned_estimator(settings, point::kDefaultParameters);
}

}  // namespace curlew
