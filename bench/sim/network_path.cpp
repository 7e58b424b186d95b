#include "bench/sim/network_path.h"

#include <cmath>
#include <limits>
#include <utility>

#include "bench/sim/delay_recording.h"

namespace curlew::sim {
namespace {

double compute_ramp_scale(Duration ramp, Duration margin) {
  return margin >= ramp ? 1 : to_nanoseconds(margin) / to_nanoseconds(ramp);
}

}  // namespace

NetworkPath::NetworkPath(const Scenario& scenario, std::size_t host_index, std::size_t server_index)
    : random_(scenario.seed, RandomStream::kPath, host_index, server_index),
      timeline_(scenario, [&scenario, host_index, server_index](const Event& event) {
        return (event.is_network_effect() || event.has_kind<PollLockstep>()) &&
               !(event.is_shared_queue() && scenario.has_priority()) &&
               scenario.is_path_selected(event, host_index, server_index);
      }) {
  const std::size_t site_index = scenario.get_site_index(host_index);
  const Link& link = *scenario.find_link(site_index, scenario.servers[server_index].site_index);
  const double asymmetry = random_.draw_uniform(-link.asymmetry, link.asymmetry) +
                           link.asymmetry_bias * (link.site_indexes[0] == site_index ? 1 : -1);
  const Duration forward_excess = round_to_duration(to_nanoseconds(link.delay) * asymmetry);
  base_directions_ = {
      {{link.delay + forward_excess, 1 - link.loss}, {link.delay - forward_excess, 1 - link.loss}}};
  jitter_ns_ = to_nanoseconds(link.jitter);
  queue_mean_ns_ = to_nanoseconds(link.queue_mean);
  log_utilization_ = std::log(std::max(link.utilization, std::numeric_limits<double>::min()));
  build_extension(scenario, link, host_index, server_index);
}

void NetworkPath::build_extension(const Scenario& scenario, const Link& link,
                                  std::size_t host_index, std::size_t server_index) {
  const std::vector server_indexes =
      scenario.get_server_indexes(scenario.get_site_index(host_index));
  Extension extension{HostLoad(scenario, host_index), scenario.awake_time, link.recording.get(),
                      static_cast<std::size_t>(std::ranges::find(server_indexes, server_index) -
                                               server_indexes.begin())};
  bool has_delay_source = false;
  for (const Direction direction : {Direction::kForward, Direction::kReverse}) {
    const auto index = static_cast<std::size_t>(direction);
    for (const Event* event : timeline_.get_events()) {
      if (auto source = make_delay_source(scenario, *event, host_index, server_index, direction)) {
        has_delay_source = true;
        extension.delays[index].select_list(*event).push_back(
            {event, event->find_placement()->load, std::move(source)});
      }
    }
    if (link.recording) {
      base_directions_[index] = {
          .min_delay = link.recording->get_min_delay(extension.series_index, direction),
          .has_further_wait = true};
      jitter_ns_ = 0;
      queue_mean_ns_ = 0;
    }
  }
  if (link.recording || has_delay_source) {
    extension_ = std::make_unique<Extension>(std::move(extension));
  }
}

std::vector<NetworkPath::EventDelay>& NetworkPath::DirectionDelays::select_list(
    const Event& event) {
  if (event.is_host_latency()) {
    return host_latency;
  }
  return event.has_kind<Multipath>() ? route : base;
}

void NetworkPath::apply_active_events() {
  directions_ = base_directions_;
  duplicate_probability_ = 0;
  lockstep_window_.reset();
  for (const ActiveEvent& active : timeline_.get_active_events()) {
    const Effect& effect = active.event->effect;
    if (const auto* duplicate = std::get_if<Duplicate>(&effect)) {
      duplicate_probability_ += (1 - duplicate_probability_) * duplicate->probability;
    } else if (const auto* lockstep = std::get_if<PollLockstep>(&effect)) {
      lockstep_window_ = lockstep->window;
    } else {
      apply_effect(effect, Direction::kForward);
      apply_effect(effect, Direction::kReverse);
    }
  }
  for (std::size_t index = 0; extension_ && index < directions_.size(); ++index) {
    DirectionDelays& delays = extension_->delays[index];
    for (auto* list : {&delays.base, &delays.route, &delays.host_latency}) {
      for (EventDelay& delay : *list) {
        delay.active_count =
            std::ranges::count(timeline_.get_active_events(), delay.event, &ActiveEvent::event);
      }
    }
    directions_[index].has_further_wait |= !delays.base.empty();
  }
  // Validation rules this out, except where scaling made disjoint host ranges overlap.
  for (DirectionState& state : directions_) {
    state.min_delay = std::max(state.min_delay, Duration{1});
  }
}

void NetworkPath::apply_effect(const Effect& effect, Direction direction) {
  DirectionState& state = directions_[static_cast<std::size_t>(direction)];
  if (const auto* change = std::get_if<RouteChange>(&effect)) {
    state.min_delay += direction == Direction::kForward ? change->forward : change->reverse;
  } else if (const auto* congestion = std::get_if<Congestion>(&effect)) {
    state.has_further_wait |= includes_direction(congestion->direction, direction);
  } else if (const auto* loss = std::get_if<Loss>(&effect);
             loss != nullptr && includes_direction(loss->direction, direction)) {
    state.delivery_probability *= 1 - loss->probability;
  }
}

double NetworkPath::draw_further_wait_ns(Direction direction, ScenarioTime time) {
  double total_ns = draw_congestion_wait_ns(direction, time);
  if (!extension_) {
    return total_ns;
  }
  const auto index = static_cast<std::size_t>(direction);
  if (extension_->recording != nullptr) {
    const std::optional delay =
        extension_->recording->find_delay(extension_->series_index, direction, time);
    if (!delay) {
      return std::numeric_limits<double>::infinity();
    }
    total_ns += to_nanoseconds(*delay - base_directions_[index].min_delay);
  }
  return total_ns + draw_event_delays_ns(extension_->delays[index].base, {time});
}

FlowDelay NetworkPath::draw_extended_flow_delay(Direction direction, TimeSpan transit,
                                                SourcePort port) {
  seek_time(transit.start);
  DirectionDelays& delays = extension_->delays[static_cast<std::size_t>(direction)];
  PacketContext packet{transit.start, port};
  const Duration route = round_to_duration(draw_event_delays_ns(delays.route, packet));
  const ScenarioTime entry_time =
      direction == Direction::kForward ? transit.start : transit.end + route;
  TimeSpan& previous = delays.last_host_transit;
  packet.is_host_awake =
      entry_time >= previous.start && entry_time - extension_->awake_time < previous.start;
  ScenarioTime exit_time =
      entry_time + round_to_duration(draw_event_delays_ns(delays.host_latency, packet));
  if (packet.is_host_awake) {
    // The previous packet may still be waiting for the host to wake up.
    exit_time = std::max(exit_time, previous.end);
  }
  previous = {entry_time, exit_time};
  return {route, exit_time - entry_time};
}

double NetworkPath::draw_event_delays_ns(const std::vector<EventDelay>& delays,
                                         const PacketContext& packet) {
  double total_ns = 0;
  for (const EventDelay& delay : delays) {
    if (delay.load != LoadSelector::kAny &&
        (delay.load == LoadSelector::kBusy) != extension_->load.is_busy(packet.departure_time)) {
      continue;
    }
    for (std::size_t count = delay.active_count; count > 0; --count) {
      total_ns += delay.source->draw_delay_ns(packet, random_);
    }
  }
  return total_ns;
}

double NetworkPath::draw_congestion_wait_ns(Direction direction, ScenarioTime time) {
  double total_ns = 0;
  for (const auto& [event, occurrence] : timeline_.get_active_events()) {
    const auto* congestion = std::get_if<Congestion>(&event->effect);
    if (congestion == nullptr || !includes_direction(congestion->direction, direction)) {
      continue;
    }
    double wait_ns = to_nanoseconds(congestion->standing);
    if (random_.draw_bernoulli(congestion->utilization)) {
      wait_ns +=
          to_nanoseconds(congestion->queue_mean) *
          (congestion->distribution == QueueDistribution::kPareto ? random_.draw_pareto()
                                                                  : random_.draw_exponential());
    }
    total_ns +=
        wait_ns * std::min(compute_ramp_scale(congestion->get_fill_time(), time - occurrence.start),
                           compute_ramp_scale(congestion->get_drain_time(), occurrence.end - time));
  }
  return total_ns;
}

}  // namespace curlew::sim
