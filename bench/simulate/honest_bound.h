#pragma once

#include <array>
#include <cstddef>
#include <deque>
#include <optional>
#include <vector>

#include "bench/score/observations.h"
#include "bench/sim/liar_counter.h"
#include "estimator/exchange.h"

namespace curlew {

/// Computes how wide one host's interval would be at most if its lying servers were silent. It uses
/// one recent exchange of the first path of each honest vote, and shares no code with the
/// estimator.
class HonestBound {
 public:
  HonestBound(const sim::Scenario& scenario, std::size_t host_index);

  /// `exchange` reached the host's estimator at `time`.
  void add_exchange(const Exchange& exchange, sim::ScenarioTime time) {
    if (time >= start_time_) {
      store_exchange(exchange, time);
    }
  }

  /// Call it when the host loses its exchanges or its counter.
  void discard_exchanges();

  /// Returns the width for an answered `probe` that was taken at `counter`, or std::nullopt if no
  /// server lies or fewer than n - f honest ones have replied recently.
  [[nodiscard]] std::optional<Duration> compute_width(const Probe& probe, CounterTime counter);

 private:
  struct Sample {
    Exchange exchange;
    /// When the estimator got it, which in interleaved mode is a request later.
    sim::ScenarioTime delivery_time;
    /// Of the last answer before the exchange.
    double rate_bound_ppb;
    bool is_route_compensated;
  };

  struct Shifts {
    std::optional<Exchange> last_exchange;
    /// Toward a longer forward and a longer reverse delay.
    std::array<Duration, 2> totals{};
    sim::ScenarioTime expiry{};

    [[nodiscard]] std::array<Duration, 2> get_totals(sim::ScenarioTime time) const {
      return time < expiry ? totals : std::array<Duration, 2>{};
    }
  };

  struct Server {
    /// Old enough that the host has published its effect.
    std::optional<Sample> published;
    std::optional<Sample> pending;
    std::size_t sample_count = 0;
    /// Of the current route, and of the latest exchanges.
    Duration min_width = Duration::max();
    std::deque<Duration> widths;
    /// The exchanges with the lowest forward and the lowest reverse delay since the last shift.
    std::array<std::optional<Exchange>, 2> fastest_exchanges;
    std::array<Duration, 2> min_widths_since_fastest{Duration::max(), Duration::max()};
    /// The lowest widths of the current and of the previous kFloorExchangeCount exchanges.
    std::array<Duration, 2> period_floors{Duration::max(), Duration::max()};
    std::size_t exchange_count = 0;
    Shifts shifts;
    /// Of a path with queues. Opposite ones cancel, because such a path can have many.
    Shifts queued_shifts;
  };

  void handle_shift(Server& server, const Exchange& exchange, sim::ScenarioTime time) const;
  void handle_queued_shift(Server& server, const Exchange& exchange, sim::ScenarioTime time) const;
  void store_exchange(const Exchange& exchange, sim::ScenarioTime time);

  /// Earlier exchanges are not needed.
  sim::ScenarioTime start_time_;
  sim::LiarCounter liars_;
  std::size_t liar_limit_;
  Rate rate_;
  bool has_rate_ = false;
  std::optional<double> rate_bound_ppb_;
  bool is_route_compensated_ = false;
  /// By the host's server index. Only the first server of a group has a value.
  std::vector<std::optional<std::size_t>> vote_indexes_;
  /// By vote index.
  std::vector<Server> servers_;
};

}  // namespace curlew
