#include "bench/simulate/ptp_network.h"

#include <algorithm>
#include <chrono>
#include <utility>

namespace curlew {
namespace {

/// Through ptp4l's Unix socket, each way.
constexpr Duration kManagementDelay = std::chrono::microseconds{50};

constexpr std::uint8_t kHoldoverClockClass = 7;
constexpr std::uint8_t kFreeRunningClockClass = 248;

}  // namespace

PtpNetwork::PtpNetwork(const sim::Scenario& scenario, std::size_t host_index,
                       CounterReader read_counter, BoundReader read_bound)
    : scenario_(scenario),
      true_clock_(scenario),
      read_counter_(std::move(read_counter)),
      read_bound_(std::move(read_bound)) {
  const std::vector indexes = scenario.get_server_indexes(scenario.get_site_index(host_index));
  for (std::size_t path_index = 0; path_index < indexes.size(); ++path_index) {
    if (const std::size_t index = indexes[path_index]; scenario.servers[index].needs_max_error()) {
      sources_.emplace(
          path_index,
          Source{static_cast<std::uint32_t>(index), &scenario.servers[index],
                 sim::NetworkPath(scenario, host_index, index),
                 sim::ServerModel(scenario, host_index, index),
                 sim::Random(scenario.seed, sim::RandomStream::kClockLatch, host_index, index)});
    }
  }
}

void PtpNetwork::send_message(std::size_t path_index, ByteView message, sim::ScenarioTime now) {
  Source& source = sources_.at(path_index);
  PtpDelivery request{path_index, Bytes(message.begin(), message.end())};
  sim::ScenarioTime arrival_time = now + kManagementDelay;
  if (source.settings->kind == sim::ServerKind::kPtp) {
    const sim::ScenarioTime departure_time = source.network.draw_departure_time(now);
    request.transmit_counter = read_counter_(departure_time);
    arrival_time = source.network.draw_arrival(sim::Direction::kForward, departure_time).time;
  }
  if (arrival_time < now + sim::kMaxPacketLifetime) {
    events_.emplace(arrival_time, Event{EventKind::kRequestArrival, std::move(request)});
  }
}

void PtpNetwork::read_clock(std::size_t path_index, const PhcRequest& request,
                            sim::ScenarioTime now) {
  Source& source = sources_.at(path_index);
  const sim::ScenarioTime latch_time =
      now + source.latch_random.draw_duration(scenario_.nic_read_time);
  const sim::ScenarioTime end_time = now + scenario_.nic_read_time;
  PhcReading reading{.request_index = request.request_index,
                     .counter_before = read_counter_(now),
                     .counter_after = read_counter_(end_time)};
  if (update_source(source, latch_time, false).is_down) {
    reading.error = "its device is down";
  }
  reading.clock_time = source.ptp4l.get_clock_time(true_clock_.get_time(latch_time));
  events_.emplace(end_time, Event{EventKind::kDelivery, {path_index, std::move(reading)}});
}

void PtpNetwork::cancel_reads() {
  std::erase_if(events_, [](const auto& entry) {
    return std::holds_alternative<PhcReading>(entry.second.delivery.contents);
  });
}

std::optional<PtpDelivery> PtpNetwork::run_next_event(Tally& tally) {
  const auto node = events_.extract(events_.begin());
  auto& [kind, delivery] = node.mapped();
  if (kind == EventKind::kDelivery) {
    return std::move(delivery);
  }
  if (kind == EventKind::kRequestArrival) {
    answer_request(delivery, node.key(), tally);
  } else if (sources_.at(delivery.path_index).timer_time == node.key()) {
    run_server_timer(delivery.path_index, node.key());
  }
  return std::nullopt;
}

sim::ServerResponse PtpNetwork::update_source(Source& source, sim::ScenarioTime time,
                                              bool is_transmitting) {
  const sim::ServerResponse response = source.model.draw_response(
      {time, time}, source.model.is_adaptive(time) ? read_bound_() : sim::BoundOffsets{});
  const ReferenceReading reading = sim::to_reference_reading(response);
  const UnixTime true_time = true_clock_.get_time(time);
  MockPtpState state{.clock_identity = 1 + source.server_index};
  if (scenario_.start_time + time > true_time) {
    // The leap second has passed.
    ++state.utc_offset_s;
  }
  state.time_scale_error = (is_transmitting ? reading.transmit : reading.receive) - true_time;
  if (reading.leap == LeapIndicator::kUnsynchronized) {
    state.clock_class = kFreeRunningClockClass;
  } else {
    state.leap = reading.leap;
    state.clock_class = response.is_locked ? state.clock_class : kHoldoverClockClass;
  }
  source.server.state = source.ptp4l.state = state;
  if (response.is_down) {
    source.server.restart_server();
  }
  return response;
}

void PtpNetwork::answer_request(const PtpDelivery& request, sim::ScenarioTime time, Tally& tally) {
  Source& source = sources_.at(request.path_index);
  const sim::ServerResponse response = update_source(source, time, false);
  if (response.is_down) {
    return;
  }
  const auto& message = std::get<Bytes>(request.contents);
  const UnixTime true_time = true_clock_.get_time(time);
  if (source.settings->kind == sim::ServerKind::kPhc) {
    for (Bytes& reply : source.ptp4l.handle_message(message, true_time)) {
      send_to_host({request.path_index, std::move(reply)}, response.replays_packet, time);
    }
    return;
  }
  tally.record_queue_wait(source.server_index, time, Duration::zero());
  for (Bytes& reply : source.server.handle_message(message, true_time)) {
    send_to_host({request.path_index, std::move(reply), request.transmit_counter},
                 response.replays_packet, time + source.settings->service_time);
  }
  set_server_timer(request.path_index, time);
}

void PtpNetwork::run_server_timer(std::size_t path_index, sim::ScenarioTime time) {
  Source& source = sources_.at(path_index);
  const sim::ServerResponse response = update_source(source, time, true);
  for (Bytes& message : source.server.handle_timer(true_clock_.get_time(time))) {
    send_to_host({path_index, std::move(message)}, response.replays_packet,
                 time + source.settings->transmit_latency);
  }
  source.timer_time = sim::kNever;
  set_server_timer(path_index, time);
}

void PtpNetwork::set_server_timer(std::size_t path_index, sim::ScenarioTime time) {
  Source& source = sources_.at(path_index);
  const std::optional<Duration> delay = source.server.get_timer_delay(true_clock_.get_time(time));
  if (delay && time + *delay < source.timer_time) {
    source.timer_time = time + *delay;
    events_.emplace(source.timer_time, Event{EventKind::kServerTimer, {path_index}});
  }
}

void PtpNetwork::send_to_host(PtpDelivery delivery, bool is_replayed,
                              sim::ScenarioTime departure_time) {
  Source& source = sources_.at(delivery.path_index);
  if (is_replayed) {
    delivery = {delivery.path_index, source.last_message};
  } else {
    source.last_message = std::get<Bytes>(delivery.contents);
  }
  const sim::ScenarioTime arrival_time =
      source.settings->kind == sim::ServerKind::kPhc
          ? departure_time + kManagementDelay
          : source.network.draw_arrival(sim::Direction::kReverse, departure_time).time;
  if (arrival_time >= departure_time + sim::kMaxPacketLifetime) {
    return;
  }
  if (const std::optional<Duration> delay = source.network.draw_duplicate_delay(departure_time)) {
    events_.emplace(arrival_time + *delay, Event{EventKind::kDelivery, delivery});
  }
  events_.emplace(arrival_time, Event{EventKind::kDelivery, std::move(delivery)});
}

}  // namespace curlew
