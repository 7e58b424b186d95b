#pragma once

#include "bench/reference/linear_clock.h"
#include "estimator/estimator.h"

namespace curlew::reference {

/// Presents an algorithm's latest Solution as an Estimator. By default it saves no state.
class EstimatorBase : public Estimator {
 public:
  explicit EstimatorBase(const EstimatorSettings& settings)
      : server_count_(settings.server_count) {}

  [[nodiscard]] std::optional<Estimate> update_estimate(CounterTime now) final;
  void handle_counter_discontinuity() final;
  void save_state(ByteWriter& /*writer*/) const override {}
  [[nodiscard]] bool restore_state(ByteReader& /*reader*/,
                                   const RestoreContext& /*context*/) override {
    return true;
  }
  [[nodiscard]] EstimatorDiagnostics get_diagnostics(CounterTime now) const final;

 private:
  /// Returns std::nullopt to keep the previous solution.
  [[nodiscard]] virtual std::optional<Solution> update_solution(CounterTime now) = 0;
  virtual void discard_samples() = 0;

  std::size_t server_count_;
  std::optional<Solution> solution_;
};

}  // namespace curlew::reference
