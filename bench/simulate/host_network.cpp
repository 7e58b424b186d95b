#include "bench/simulate/host_network.h"

#include <algorithm>
#include <utility>

#include "common/prefetch.h"

namespace curlew {
namespace {

constexpr auto kGetArrivalTime = [](const IncomingReply& reply) { return reply.arrival.time; };

}  // namespace

HostNetwork::HostNetwork(const sim::Scenario& scenario, std::size_t host_index,
                         sim::HostCounter& counter, FleetQueues& queues,
                         const RelayRecordings& relays, BoundReader read_bound)
    : host_index_(host_index),
      counter_(counter),
      queues_(queues),
      read_bound_(std::move(read_bound)) {
  for (const std::size_t index : scenario.get_server_indexes(scenario.get_site_index(host_index))) {
    sim::ServerModel::RelayReader read_relay;
    if (scenario.servers[index].is_relay()) {
      read_relay = std::bind_front(&RelayRecording::read_reference, &relays.at(index));
    }
    paths_.push_back(
        {static_cast<std::uint32_t>(index), scenario.servers[index].service_time,
         scenario.servers[index].transmit_latency, scenario.servers[index].stamps_on_arrival(),
         sim::NetworkPath(scenario, host_index, index),
         sim::ServerModel(scenario, host_index, index, std::move(read_relay)), sim::SourcePorts()});
  }
}

void HostNetwork::begin_plan(sim::ScenarioTime epoch_end, std::size_t worker_index) {
  prediction_ = {};
  epoch_end_ = epoch_end;
  worker_index_ = worker_index;
  plan_.clear();
  planned_follow_up_count_ = 0;
  for (const DeferredRequest& deferred : deferred_requests_) {
    plan_.push_back(deferred.request);
    queue_last_planned_request();
  }
  next_index_ = plan_.size();
}

void HostNetwork::plan_demands(const PollScheduler& scheduler) {
  if (!queues_.has_background_load()) {
    return;
  }
  for (std::size_t index = 0; index < paths_.size(); ++index) {
    queues_.add_demand(worker_index_, paths_[index].server_index,
                       scheduler.get_requested_plan(index));
  }
}

void HostNetwork::plan_request(const DuePoll& poll, int follow_up_count, CounterTicks send_counter,
                               sim::ScenarioTime send_time) {
  if (poll.kind == RequestKind::kSkipped) {
    return;
  }
  const std::size_t path_index = poll.server_index;
  // While a reply is outstanding, a host sends no extra request, and an extra one replaces a poll.
  if (const auto previous =
          std::ranges::find(plan_.rbegin(), plan_.rend(), path_index, &Request::path_index);
      previous != plan_.rend() && previous->transit.end > send_time &&
      (poll.kind == RequestKind::kExtra || std::exchange(previous->is_extra, false))) {
    return;
  }
  ++prediction_.planned_count;
  draw_forward_delay(plan_.emplace_back(path_index, send_counter, send_time));
  plan_.back().is_extra = poll.kind == RequestKind::kExtra;
  queue_last_planned_request();
  const auto [start, end] = plan_.back().transit;
  // A held request has no follow-up.
  if (poll.kind == RequestKind::kFollowUp || start != send_time || end >= epoch_end_) {
    return;
  }
  for (int index = 1; index <= follow_up_count; ++index) {
    ++prediction_.planned_count;
    ++planned_follow_up_count_;
    const Path& path = paths_[path_index];
    if (const sim::ScenarioTime arrival_time =
            end + index * (path.service_time + 2 * (end - start));
        arrival_time < epoch_end_) {
      // No element of plan_ has this index.
      queues_.add_request(worker_index_, path.server_index, arrival_time, host_index_,
                          queues_.get_max_request_count() - 1);
    }
  }
}

void HostNetwork::begin_epoch(Tally& tally) {
  tally_ = &tally;
  prefetch_range(plan_);
  const std::vector<DeferredRequest> deferred_requests = std::exchange(deferred_requests_, {});
  for (std::size_t index = 0; index < deferred_requests.size(); ++index) {
    deliver_request(plan_[index], deferred_requests[index].packet);
  }
}

void HostNetwork::send_request(std::size_t path_index, FlowId flow_id, ByteView packet,
                               CounterTicks send_counter, sim::ScenarioTime send_time) {
  ++prediction_.sent_count;
  while (next_index_ < plan_.size() && plan_[next_index_].send_counter < send_counter) {
    ++next_index_;
  }
  if (find_planned_time(send_counter) != sim::kNever &&
      plan_[next_index_].path_index == path_index) {
    transmit_request(plan_[next_index_++], flow_id, packet);
    return;
  }
  if (planned_follow_up_count_ > 0) {
    --planned_follow_up_count_;
  } else {
    ++unplanned_request_count_;
  }
  Request request(path_index, send_counter, send_time);
  draw_forward_delay(request);
  if (request.transit.end < epoch_end_) {
    request.queue_wait =
        queues_.estimate_wait(paths_[path_index].server_index, request.transit.end);
  }
  transmit_request(request, flow_id, packet);
}

void HostNetwork::transmit_request(Request& request, FlowId flow_id, ByteView packet) {
  Path& path = paths_[request.path_index];
  request.port = path.ports.open_port(flow_id);
  request.flow_delay =
      path.network.draw_flow_delay(sim::Direction::kForward, request.transit, request.port);
  deliver_request(request, packet);
}

void HostNetwork::remove_next_reply() {
  std::ranges::pop_heap(replies_, std::greater{}, kGetArrivalTime);
  replies_.pop_back();
}

void HostNetwork::close_sockets() {
  for (Path& path : paths_) {
    path.ports.close_ports();
  }
  replies_.clear();
  deferred_requests_.clear();
}

void HostNetwork::draw_forward_delay(Request& request) {
  sim::NetworkPath& network = paths_[request.path_index].network;
  const sim::ScenarioTime departure_time = network.draw_departure_time(request.send_time);
  if (departure_time != request.send_time) {
    request.transmit_counter = counter_.get_ticks(departure_time);
  }
  request.transit = {departure_time,
                     network.draw_base_arrival_time(sim::Direction::kForward, departure_time)};
}

void HostNetwork::queue_last_planned_request() {
  const Request& request = plan_.back();
  if (request.transit.end < epoch_end_ && plan_.size() < queues_.get_max_request_count()) {
    queues_.add_request(worker_index_, paths_[request.path_index].server_index, request.transit.end,
                        host_index_, plan_.size() - 1);
  }
}

[[gnu::flatten]] void HostNetwork::deliver_request(const Request& request, ByteView packet) {
  const sim::ScenarioTime expiry_time = request.send_time + sim::kMaxPacketLifetime;
  if (request.transit.end >= epoch_end_) {
    if (request.transit.end < expiry_time) {
      deferred_requests_.push_back({request, Bytes(packet.begin(), packet.end())});
    }
    return;
  }
  if (request.queue_wait == FleetQueues::kDropped) [[unlikely]] {
    return;
  }
  Path& path = paths_[request.path_index];
  const sim::ScenarioTime arrival_time = request.transit.end + request.flow_delay.get_total();
  const sim::ScenarioTime dequeue_time = arrival_time + request.queue_wait;
  const sim::ScenarioTime receive_time = path.stamps_on_arrival ? arrival_time : dequeue_time;
  const sim::ScenarioTime reply_time = dequeue_time + path.service_time;
  const NtpPacket* reply = path.server.answer_request(
      packet, {receive_time, reply_time},
      path.server.is_adaptive(receive_time) ? read_bound_() : sim::BoundOffsets{});
  if (reply == nullptr) {
    return;
  }
  tally_->record_queue_wait(path.server_index, request.transit.end, request.queue_wait);
  sim::Arrival arrival = path.network.draw_arrival(
      sim::Direction::kReverse, reply_time + path.transmit_latency, request.port);
  if (arrival.time < expiry_time) {
    add_reply(request, arrival, *reply);
    if (const std::optional<Duration> delay = path.network.draw_duplicate_delay(reply_time)) {
      arrival.time += *delay;
      add_reply(request, arrival, *reply);
    }
  }
}

void HostNetwork::add_reply(const Request& request, sim::Arrival arrival, const NtpPacket& packet) {
  // A temporary would stall on store forwarding.
  IncomingReply& reply = replies_.emplace_back();
  reply.arrival = arrival;
  reply.path_index = request.path_index;
  reply.port = request.port;
  reply.was_request_held = request.transmit_counter != request.send_counter;
  reply.request_departure = {request.transit.start, request.transmit_counter};
  reply.request_host_latency = request.flow_delay.host_latency;
  reply.packet = packet;
  if (replies_.size() > 1) {
    std::ranges::push_heap(replies_, std::greater{}, kGetArrivalTime);
  }
}

}  // namespace curlew
