#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "bench/score/tally.h"
#include "bench/sim/host_counter.h"
#include "bench/sim/network_path.h"
#include "bench/sim/server_model.h"
#include "bench/simulate/fleet_queues.h"
#include "bench/simulate/nic_timestamper.h"
#include "bench/simulate/relay_recording.h"
#include "common/prefetch.h"
#include "host/counter_identity.h"
#include "host/polling/poll_scheduler.h"

namespace curlew {

struct IncomingReply {
  sim::Arrival arrival;
  /// The index among the host's servers.
  std::size_t path_index = 0;
  sim::SourcePort port = 0;
  /// Whether poll_lockstep made the request leave after the host had sent it.
  bool was_request_held = false;
  HostInstant request_departure;
  Duration request_host_latency{};
  NtpPacket packet;
};

/// One host's requests in one epoch.
struct LoadPrediction {
  std::int64_t planned_count = 0;
  std::int64_t sent_count = 0;
};

/// Carries one host's requests to its servers, and their replies back.
///
/// Before each epoch, the host's predicted polls are added with plan_request(), and FleetQueues
/// works out their waits. During the epoch, a request that matches the plan takes its delay and
/// wait from it; any other gets a fresh delay and an estimated wait.
class HostNetwork {
 public:
  using BoundReader = std::function<sim::BoundOffsets()>;

  /// `counter`, `queues` and `relays` must outlive the network. Adaptive liars call `read_bound`.
  HostNetwork(const sim::Scenario& scenario, std::size_t host_index, sim::HostCounter& counter,
              FleetQueues& queues, const RelayRecordings& relays, BoundReader read_bound);

  /// Starts the plan of the epoch that ends at `epoch_end`, with the requests still in flight.
  void begin_plan(sim::ScenarioTime epoch_end, std::size_t worker_index);
  /// Whether the next epoch must run even if the host has no event in it.
  [[nodiscard]] bool has_plan() const { return !plan_.empty() || queues_.has_background_load(); }
  /// Replaces begin_plan() for an epoch without a plan.
  void set_epoch_end(sim::ScenarioTime epoch_end) { epoch_end_ = epoch_end; }
  /// Reports the host's demand, which background hosts share.
  void plan_demands(const PollScheduler& scheduler);
  /// Calls come in time order. A follow-up request depends on a reply, so only its load is planned.
  void plan_request(const DuePoll& poll, int follow_up_count, CounterTicks send_counter,
                    sim::ScenarioTime send_time);
  void set_queue_wait(std::size_t request_index, Duration wait) {
    if (request_index < plan_.size()) {
      plan_[request_index].queue_wait = wait;
    }
  }

  void prefetch_paths() const { prefetch_range(paths_); }

  /// Call once the queue waits are set. They are recorded in `tally` until the next call.
  void begin_epoch(Tally& tally);

  /// Returns the time of the next planned request if it is due at `counter`, and otherwise kNever.
  [[nodiscard]] sim::ScenarioTime find_planned_time(CounterTicks counter) const {
    return next_index_ < plan_.size() && plan_[next_index_].send_counter == counter
               ? plan_[next_index_].send_time
               : sim::kNever;
  }

  void send_request(std::size_t path_index, FlowId flow_id, ByteView packet,
                    CounterTicks send_counter, sim::ScenarioTime send_time);

  [[nodiscard]] sim::ScenarioTime get_next_reply_time() const {
    return replies_.empty() ? sim::kNever : replies_.front().arrival.time;
  }
  [[nodiscard]] const IncomingReply& get_next_reply() const { return replies_.front(); }
  void remove_next_reply();
  [[nodiscard]] bool is_port_open(const IncomingReply& reply) const {
    return paths_[reply.path_index].ports.is_open(reply.port);
  }

  /// Also drops everything in flight.
  void close_sockets();

  /// Returns the counts since the last begin_plan().
  [[nodiscard]] LoadPrediction get_prediction() const { return prediction_; }
  [[nodiscard]] std::size_t get_path_count() const { return paths_.size(); }
  [[nodiscard]] std::int64_t get_unplanned_request_count() const {
    return unplanned_request_count_;
  }

 private:
  struct Path {
    std::uint32_t server_index;
    Duration service_time;
    Duration transmit_latency;
    bool stamps_on_arrival;
    sim::NetworkPath network;
    sim::ServerModel server;
    sim::SourcePorts ports;
  };

  struct Request {
    Request(std::size_t index, CounterTicks counter, sim::ScenarioTime time)
        : path_index(index), send_counter(counter), send_time(time), transmit_counter(counter) {}

    std::size_t path_index;
    CounterTicks send_counter;
    sim::ScenarioTime send_time;
    /// The counter when the request leaves the host.
    CounterTicks transmit_counter;
    /// From the departure to the base arrival time, which orders the server's queue.
    sim::TimeSpan transit;
    Duration queue_wait{};
    /// Whether it is an extra request that has not yet replaced a regular poll in the plan.
    bool is_extra = false;
    /// Set when the host sends the request.
    sim::SourcePort port = 0;
    sim::FlowDelay flow_delay;
  };

  /// A sent request that arrives after the current epoch.
  struct DeferredRequest {
    Request request;
    Bytes packet;
  };

  void draw_forward_delay(Request& request);
  void queue_last_planned_request();
  void transmit_request(Request& request, FlowId flow_id, ByteView packet);
  void deliver_request(const Request& request, ByteView packet);
  void add_reply(const Request& request, sim::Arrival arrival, const NtpPacket& packet);

  std::size_t host_index_;
  sim::HostCounter& counter_;
  FleetQueues& queues_;
  Tally* tally_ = nullptr;
  std::size_t worker_index_ = 0;
  sim::ScenarioTime epoch_end_{};
  std::vector<Path> paths_;
  /// Begins with one element for each of deferred_requests_.
  std::vector<Request> plan_;
  std::size_t next_index_ = 0;
  /// A heap with the earliest arrival first.
  std::vector<IncomingReply> replies_;
  std::vector<DeferredRequest> deferred_requests_;
  BoundReader read_bound_;
  LoadPrediction prediction_;
  /// Second requests of pairs whose load is in the plan, and that have not been sent.
  std::int64_t planned_follow_up_count_ = 0;
  std::int64_t unplanned_request_count_ = 0;
};

}  // namespace curlew
