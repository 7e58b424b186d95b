#pragma once

#include <cstddef>
#include <queue>
#include <span>
#include <utility>
#include <vector>

#include "bench/sim/fifo_queue.h"
#include "bench/sim/network_path.h"
#include "host/polling/request_limiter.h"
#include "host/polling/server_load.h"

namespace curlew::sim {

/// The request rate of one server's background hosts.
///
/// A few hundred representatives run the daemon's RequestLimiter, with its inputs, on the delays of
/// the network and of the server's queue. The rate is the mean of what their limits permit of the
/// demand. They have no estimator, so the demand is that of the simulated hosts.
class BackgroundHosts {
 public:
  /// The representatives use the paths of `client_host_indexes`, or ideal paths if it is empty.
  BackgroundHosts(const Scenario& scenario, std::size_t server_index,
                  std::span<const std::size_t> client_host_indexes, double host_count,
                  Random random);

  /// `shares[n]` is the share of the hosts that would send n / 2 requests in a poll interval. It
  /// enters a moving average with `weight`.
  void add_demands(std::span<const double> shares, double weight);

  /// Returns the mean number of requests of one host in a poll interval.
  [[nodiscard]] double get_request_rate() const {
    return rate_sum_ / static_cast<double>(representatives_.size());
  }

  [[nodiscard]] ScenarioTime get_next_time() const { return due_polls_.top().first; }
  /// `queue` has all requests up to get_next_time(). A representative's request delays no other.
  void run_next_poll(const FifoQueue& queue);

 private:
  struct Representative {
    ServerLoadEstimator load_estimator;
    DelayMatcher delay_matcher;
    RequestLimiter limiter;
    RequestGate gate;
    ScenarioTime interval_start{};
    /// Of the current poll interval.
    double demand = 1;
    int request_count = 0;
    int next_request_index = 0;
    bool was_request_lost = false;
    /// Oldest first.
    std::vector<ReplyTiming> pending_replies;
    /// The limit that is in effect.
    double rate_limit = 1;
    /// Its term of `rate_sum_`.
    double rate = 1;
  };
  /// The time, and the index of the representative.
  using DuePoll = std::pair<ScenarioTime, std::size_t>;

  void receive_replies(Representative& host, CounterTime now);
  void send_request(std::size_t index, ScenarioTime time, const FifoQueue& queue);
  [[nodiscard]] double draw_demand();
  /// Returns the mean of the lower of the demand and `rate_limit`.
  [[nodiscard]] double compute_mean_rate(double rate_limit) const;

  Duration poll_interval_;
  bool stamps_on_arrival_;
  Random random_;
  std::vector<NetworkPath> paths_;
  std::vector<Representative> representatives_;
  std::priority_queue<DuePoll, std::vector<DuePoll>, std::greater<>> due_polls_;
  /// As for add_demands().
  std::vector<double> demand_shares_{0, 0, 1};
  double rate_sum_ = 0;
};

}  // namespace curlew::sim
