#include "estimator/feed_forward_estimator.h"

#include <tuple>
#include <utility>

#include "estimator/bound/bound_estimator.h"
#include "estimator/carried/carried_bound.h"
#include "estimator/point/point_estimator.h"
#include "estimator/point/served_time.h"
#include "estimator/quiet/quiet_bound.h"

namespace curlew {
namespace {

/// Returns null unless `settings` ask for such a bound.
std::unique_ptr<DetourBound> make_detour_bound(const EstimatorSettings& settings,
                                               const point::ClockView& clock) {
  switch (settings.route_floors.mode) {
    case RouteFloorsMode::kCarried:
      return std::make_unique<point::carried::CarriedBound>(settings, clock);
    case RouteFloorsMode::kQuietDirection:
      return std::make_unique<quiet::QuietBound>(settings);
    default:
      return nullptr;
  }
}

/// Joins the layers. The proved bound never reads the estimate, which is clamped into it. A
/// DetourBound, if there is one, reads both and selects the bound to serve.
class FeedForwardEstimator final : public Estimator {
 public:
  FeedForwardEstimator(const EstimatorSettings& settings, const point::Parameters& parameters)
      : settings_(settings), bound_estimator_(settings), point_estimator_(settings, parameters) {
    set_detour_bound(make_detour_bound(settings, point_estimator_.get_clock_view()));
  }

  void add_exchange(const Exchange& exchange) override {
    if (bound_estimator_.has_weaker_delays(exchange)) [[unlikely]] {
      bound_estimator_.weaken_delays(exchange);
      correct_estimate({}, exchange.counter_receive);
    }
    bound_estimator_.add_exchange(exchange);
    point_estimator_.set_known_liar(exchange.server_index,
                                    bound_estimator_.is_self_contradictory(exchange.server_index));
    if (detour_bound_) {
      detour_bound_->add_exchange(exchange);
    }
    point_estimator_.add_exchange(exchange);
  }

  std::optional<Estimate> update_estimate(CounterTime now) override {
    const std::optional<Bound> bound = bound_estimator_.update_bound(now);
    const std::uint64_t contradiction_count = bound_estimator_.get_contradiction_count();
    if (std::exchange(contradiction_count_, contradiction_count) != contradiction_count) {
      handle_lost_bound();
    }
    if (!bound) {
      if (detour_bound_) {
        detour_bound_->handle_lost_bound();
      }
      return std::nullopt;
    }
    Estimate estimate = point_estimator_.update_estimate(*bound);
    if (detour_bound_) {
      estimate.bound = detour_bound_->select_bound(estimate, point_estimator_.get_clock_view());
    }
    estimate.time =
        point::select_served_time(estimate, point_estimator_.get_supported_corrections());
    is_route_compensated_ = estimate.bound.route_compensated;
    return estimate;
  }

  std::optional<Bound> find_undeclared_bound() override {
    return bound_estimator_.find_undeclared_bound();
  }

  bool can_narrow_bound(Duration earliest_margin, Duration latest_margin) const override {
    return bound_estimator_.can_narrow_bound({earliest_margin, latest_margin});
  }

  void handle_counter_discontinuity() override {
    bound_estimator_.handle_counter_discontinuity();
    handle_lost_bound();
  }

  void discard_bound() override {
    bound_estimator_.discard_bound();
    handle_lost_bound();
  }

  void handle_time_scale_step() override {
    bound_estimator_.handle_time_scale_step();
    handle_lost_bound();
  }

  bool reconfigure(const EstimatorSettings& settings, const StateIndexes& state_indexes) override {
    const bool has_same_mode = settings.route_floors.mode == settings_.route_floors.mode;
    settings_ = settings;
    bound_estimator_.reconfigure(settings, state_indexes);
    point_estimator_.reconfigure(settings, state_indexes);
    if (detour_bound_ && has_same_mode) {
      detour_bound_->reconfigure(settings, state_indexes, point_estimator_.get_clock_view());
    } else {
      set_detour_bound(make_detour_bound(settings, point_estimator_.get_clock_view()));
    }
    return true;
  }

  void apply_correction(const Correction& correction, CounterTime now) override {
    std::bitset<kMaxServerCount> corrected_servers =
        bound_estimator_.apply_correction(correction.declarations);
    // No proof of the carried interval holds under a wider envelope.
    correct_estimate(correction.is_envelope_wider ? corrected_servers.set() : corrected_servers,
                     now);
  }

  void retract_exchanges(std::size_t server_index, CounterTime counter) override {
    const std::optional<BoundSnapshot> before = bound_estimator_.get_snapshot();
    bound_estimator_.retract_exchanges(server_index, counter);
    const std::optional<BoundSnapshot> after = bound_estimator_.get_snapshot();
    if (!before || !after) {
      handle_lost_bound();
      return;
    }
    const TimeInterval hull = before->time.extend_to(after->time);
    const point::OffsetLimits margins_us{to_microseconds(hull.high - before->time.high),
                                         to_microseconds(before->time.low - hull.low)};
    point_estimator_.widen_bounds(margins_us);
    if (detour_bound_) {
      detour_bound_->retract_proofs(server_index, counter, margins_us,
                                    point_estimator_.get_clock_view());
    }
  }

  void require_full_quorum() override { bound_estimator_.require_full_quorum(); }

  void save_state(ByteWriter& writer) const override {
    point_estimator_.save_state(writer);
    bound_estimator_.save_state(writer);
  }

  bool restore_state(ByteReader& reader, const RestoreContext& context) override {
    point::PointEstimator restored = point_estimator_;
    std::unique_ptr<DetourBound> detour_bound =
        make_detour_bound(settings_, restored.get_clock_view());
    restored.set_listener(detour_bound.get());
    restored.restore_state(reader, context);
    if (reader.has_failed()) {
      return false;
    }
    // The next exchanges replace an invalid bound, but the rate takes much longer to learn.
    std::ignore = bound_estimator_.restore_state(reader, context);
    point_estimator_ = std::move(restored);
    set_detour_bound(std::move(detour_bound));
    return true;
  }

  bool restore_rate(Rate rate) override { return point_estimator_.restore_rate(rate); }

  EstimatorDiagnostics get_diagnostics(CounterTime now) const override {
    EstimatorDiagnostics diagnostics = bound_estimator_.get_diagnostics(now);
    point_estimator_.extend_diagnostics(diagnostics);
    for (SourceDiagnostics& source : diagnostics.sources) {
      source.route_compensated =
          is_route_compensated_ && source.verdict == SourceVerdict::kAccepted;
    }
    return diagnostics;
  }

  BlockSummary get_path_summary(std::size_t server_index) const override {
    return point_estimator_.get_path_summary(server_index);
  }

 private:
  void set_detour_bound(std::unique_ptr<DetourBound> detour_bound) {
    detour_bound_ = std::move(detour_bound);
    point_estimator_.set_listener(detour_bound_.get());
  }

  void handle_lost_bound() {
    point_estimator_.handle_counter_discontinuity();
    if (detour_bound_) {
      detour_bound_->handle_lost_bound();
    }
  }

  /// Call after a replay. `corrected_servers` now have a larger error.
  void correct_estimate(std::bitset<kMaxServerCount> corrected_servers, CounterTime now) {
    if (!bound_estimator_.get_snapshot()) {
      handle_lost_bound();
    } else if (detour_bound_) {
      // That bound rests on proofs that can be older than the window.
      std::vector<std::optional<MinDelays>> min_delays(settings_.server_count);
      for (std::size_t index = 0; index < min_delays.size(); ++index) {
        if (!corrected_servers[index]) {
          min_delays[index] = bound_estimator_.get_min_delays(index);
        }
      }
      if (const auto margins_us =
              detour_bound_->apply_correction(min_delays, now, point_estimator_.get_clock_view())) {
        point_estimator_.widen_bounds(*margins_us);
      } else {
        handle_lost_bound();
      }
    }
  }

  EstimatorSettings settings_;
  bool is_route_compensated_ = false;
  BoundEstimator bound_estimator_;
  point::PointEstimator point_estimator_;
  std::unique_ptr<DetourBound> detour_bound_;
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
