#pragma once

#include <algorithm>
#include <cstddef>
#include <optional>
#include <utility>
#include <vector>

#include "estimator/exchange.h"
#include "estimator/point/parameters.h"
#include "estimator/point/sample.h"
#include "estimator/state_indexes.h"

namespace curlew::point {

/// Derives each server's likely error from the root distances that the servers advertise.
class ServerErrors {
 public:
  ServerErrors(const Parameters& parameters, std::size_t server_count)
      : parameters_(&parameters), counters_(server_count), errors_us_(server_count) {}

  void add_exchange(const Exchange& exchange) {
    // One step of NTP's resolution can be rounding alone.
    constexpr double kResolutionUs = 15.3;
    const double advertised_us =
        std::max(0.0, to_microseconds(exchange.root_distance) - kResolutionUs);
    double& error_us = errors_us_[exchange.server_index];
    const std::optional<CounterTime> previous =
        std::exchange(counters_[exchange.server_index], exchange.counter_receive);
    if (!previous || advertised_us <= error_us) {
      error_us = advertised_us;
    } else {
      const double gain =
          to_seconds(exchange.counter_receive - *previous) / parameters_->server_error_rise_s;
      error_us += std::clamp(gain, 0.0, 1.0) * (advertised_us - error_us);
    }
  }

  void select_servers(const StateIndexes& state_indexes) {
    counters_ = select_states(counters_, state_indexes, state_indexes.size());
    errors_us_ = select_states(errors_us_, state_indexes, state_indexes.size());
  }

  /// Returns the errors by server index. A server without exchanges has none.
  [[nodiscard]] const std::vector<double>& get_errors_us() const { return errors_us_; }

 private:
  const Parameters* parameters_;
  std::vector<std::optional<CounterTime>> counters_;
  std::vector<double> errors_us_;
};

}  // namespace curlew::point
