#pragma once

#include <algorithm>
#include <cstddef>
#include <vector>

#include "estimator/exchange.h"
#include "estimator/point/parameters.h"
#include "estimator/point/sample.h"

namespace curlew::point {

/// Derives each server's likely error from the root distances that the servers advertise.
class ServerErrors {
 public:
  ServerErrors(const Parameters& parameters, std::size_t server_count)
      : parameters_(&parameters), servers_(server_count), errors_us_(server_count) {}

  void add_exchange(const Exchange& exchange) {
    // One step of NTP's resolution can be rounding alone.
    constexpr double kResolutionUs = 15.3;
    Server& server = servers_[exchange.server_index];
    const double advertised_us =
        std::max(0.0, to_microseconds(exchange.root_distance) - kResolutionUs);
    if (advertised_us <= server.advertised_us) {
      server.advertised_us = advertised_us;
    } else {
      const double gain =
          to_seconds(exchange.counter_receive - server.counter) / parameters_->server_error_rise_s;
      server.advertised_us += std::clamp(gain, 0.0, 1.0) * (advertised_us - server.advertised_us);
    }
    server.counter = exchange.counter_receive;
  }

  /// Returns the errors by server index. A server without exchanges has none.
  [[nodiscard]] const std::vector<double>& update_errors_us() {
    const double best_us = std::ranges::min(servers_, {}, &Server::advertised_us).advertised_us;
    for (std::size_t index = 0; index < servers_.size(); ++index) {
      if (const double advertised_us = servers_[index].advertised_us; advertised_us != kInfinity) {
        errors_us_[index] = advertised_us - (1 - parameters_->common_error_share) * best_us;
      }
    }
    return errors_us_;
  }

 private:
  struct Server {
    double advertised_us = kInfinity;
    CounterTime counter;
  };

  const Parameters* parameters_;
  std::vector<Server> servers_;
  std::vector<double> errors_us_;
};

}  // namespace curlew::point
