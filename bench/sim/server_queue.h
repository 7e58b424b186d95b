#pragma once

#include <algorithm>
#include <cstddef>
#include <optional>
#include <vector>

#include "bench/sim/event_timeline.h"
#include "bench/sim/random.h"
#include "bench/sim/scenario.h"

namespace curlew::sim {

/// One server's FIFO queue. The caller supplies the requests of `caller_hosts`. Every other client
/// of the server, background hosts included, polls at the scenario's poll_interval, or as fast as
/// the caller's hosts just did if that is faster: at random times, or within the window of a
/// poll_lockstep event that selects it. In that window it also follows the caller's hosts down to
/// half the rate. The start or the end of such an event resets its rate.
class ServerQueue {
 public:
  ServerQueue(const Scenario& scenario, std::size_t server_index, HostRange caller_hosts);

  /// Adds a request and returns when it is dequeued. A request with an `arrival_time` before that
  /// of an earlier call queues behind it.
  ScenarioTime enqueue_request(ScenarioTime arrival_time) {
    if (background_host_count_ > 0) {
      add_background_requests(arrival_time);
      ++caller_request_count_;
    }
    return serve_request(arrival_time);
  }

  [[nodiscard]] bool has_background_load() const { return background_host_count_ > 0; }

  /// Whether the requests so far have been served at `time`.
  [[nodiscard]] bool is_idle_at(ScenarioTime time) const { return idle_time_ <= time; }

 private:
  /// The background hosts of one site under one poll_lockstep event.
  struct LockstepGroup {
    double host_count;
    Duration window;
    /// The mean one-way delay of their link. It decides whose requests reach an empty queue.
    Duration delay;
  };

  ScenarioTime serve_request(ScenarioTime arrival_time) {
    const ScenarioTime dequeue_time = std::max(arrival_time, idle_time_);
    idle_time_ = dequeue_time + service_time_;
    return dequeue_time;
  }

  void add_background_requests(ScenarioTime until);
  void start_second(ScenarioTime second);
  void update_poll_rate(ScenarioTime time);
  void count_background_hosts();
  void count_site_hosts(std::size_t site_index, std::size_t first_host_index);
  void add_poisson_requests(ScenarioTime until);

  Duration service_time_;
  /// When the requests so far will have been served.
  ScenarioTime idle_time_{};
  double background_host_count_ = 0;

  const Scenario* scenario_;
  const Server* server_;
  HostRange caller_hosts_;
  Random random_;
  EventTimeline lockstep_timeline_;
  /// Background requests are in the queue up to this time.
  ScenarioTime background_time_{};
  ScenarioTime next_second_{};
  /// Requests per second of one background host.
  double poll_rate_;
  /// Moving average of the caller's requests per host and poll interval, up to 1.
  double sent_share_ = 1;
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
