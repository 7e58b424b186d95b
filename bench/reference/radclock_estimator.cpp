#include "bench/reference/estimator_base.h"
#include "bench/reference/radclock_path.h"
#include "bench/reference/reference_estimators.h"

namespace curlew {
namespace reference {
namespace {

// RADclock's hysteresis for a change of server.
constexpr double kMaxPenaltyRatio = 0.8;
constexpr std::chrono::hours kMinSwitchInterval{5};

class RadclockEstimator final : public EstimatorBase {
 public:
  explicit RadclockEstimator(const EstimatorSettings& settings)
      : EstimatorBase(settings), paths_(settings.server_count) {}

  void add_exchange(const Exchange& exchange) override {
    paths_[exchange.server_index].add_sample(make_sample(exchange));
  }

 private:
  std::optional<Solution> update_solution(CounterTime now) override {
    const auto compute_penalty = [now](const RadclockPath& path) {
      return path.compute_penalty_ns(now);
    };
    const auto best_path = std::ranges::min_element(paths_, {}, compute_penalty);
    if (now >= next_switch_counter_ &&
        compute_penalty(*best_path) < kMaxPenaltyRatio * compute_penalty(paths_[served_index_])) {
      served_index_ = best_path - paths_.begin();
      next_switch_counter_ = best_path->is_warming_up() ? now : now + kMinSwitchInterval;
    }
    return paths_[served_index_].get_solution();
  }

  void discard_samples() override {
    paths_.assign(paths_.size(), {});
    next_switch_counter_ = {};
  }

  std::vector<RadclockPath> paths_;
  std::size_t served_index_ = 0;
  CounterTime next_switch_counter_;
};

}  // namespace
}  // namespace reference

std::unique_ptr<Estimator> make_radclock_estimator(const EstimatorSettings& settings) {
  return std::make_unique<reference::RadclockEstimator>(settings);
}

}  // namespace curlew
