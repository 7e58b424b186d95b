#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <vector>

#include "bench/sim/background_hosts.h"
#include "bench/sim/event_timeline.h"
#include "bench/sim/fifo_queue.h"
#include "bench/sim/host_set.h"
#include "bench/sim/random.h"
#include "bench/sim/scenario.h"

namespace curlew::sim {

/// One server's queue. The caller supplies the requests of `caller_hosts`. Every other client of
/// the server polls at the rate of BackgroundHosts: at random times, or within the window of a
/// poll_lockstep event that selects it, and then at most once in a poll interval.
class ServerQueue {
 public:
  ServerQueue(const Scenario& scenario, std::size_t server_index, const HostSet& caller_hosts);

  /// Adds a request and returns when it is dequeued, or kNever if the buffer is full. A request
  /// with an `arrival_time` before that of an earlier call queues behind it.
  ScenarioTime enqueue_request(ScenarioTime arrival_time) {
    if (background_hosts_) {
      add_background_requests(arrival_time);
      ++caller_request_count_;
    }
    return fifo_.enqueue_request(arrival_time);
  }

  /// `host_counts[n]` of the caller's hosts would send n / 2 requests in each poll interval of
  /// `span`. Without such calls, the demand is the request rate of the caller's hosts.
  void record_demands(std::span<const std::size_t> host_counts, TimeSpan span);

  [[nodiscard]] bool has_background_load() const { return background_hosts_.has_value(); }

  /// Without background load, this is the whole state.
  [[nodiscard]] FifoQueue& get_fifo() { return fifo_; }

 private:
  /// The background hosts of one site under one poll_lockstep event.
  struct LockstepGroup {
    double host_count;
    Duration window;
    /// The mean one-way delay of their link. It decides whose requests reach an empty queue.
    Duration delay;
  };

  void add_background_requests(ScenarioTime until);
  void start_second(ScenarioTime second);
  void infer_demand(ScenarioTime time);
  void count_background_hosts();
  void count_site_hosts(std::size_t site_index, std::size_t first_host_index);
  void add_poisson_requests(ScenarioTime until);

  FifoQueue fifo_;
  std::optional<BackgroundHosts> background_hosts_;

  const Scenario* scenario_;
  const Server* server_;
  HostSet caller_hosts_;
  Random random_;
  EventTimeline lockstep_timeline_;
  /// Background requests are in the queue up to this time.
  ScenarioTime background_time_{};
  ScenarioTime next_second_{};
  bool has_recorded_demands_ = false;
  /// The caller's hosts that poll this server, and their requests since rate_window_start_.
  double caller_client_count_ = 0;
  double caller_request_count_ = 0;
  ScenarioTime rate_window_start_{};
  double free_host_count_ = 0;
  std::vector<LockstepGroup> lockstep_groups_;
  /// The lockstep arrivals that are not yet in the queue, latest first.
  std::vector<ScenarioTime> lockstep_arrivals_;
};

}  // namespace curlew::sim
