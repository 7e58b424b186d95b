#include "bench/sim/network_path.h"

#include <cmath>
#include <limits>

namespace curlew::sim {
namespace {

bool includes_direction(Direction selector, Direction direction) {
  return selector == Direction::kBoth || selector == direction;
}

double compute_ramp_scale(Duration ramp, TimeSpan occurrence, ScenarioTime time) {
  const Duration margin = std::min(time - occurrence.start, occurrence.end - time);
  return margin >= ramp ? 1 : to_nanoseconds(margin) / to_nanoseconds(ramp);
}

}  // namespace

NetworkPath::NetworkPath(const Scenario& scenario, std::size_t host_index, std::size_t server_index)
    : random_(scenario.seed, RandomStream::kPath, host_index, server_index),
      timeline_(scenario, [&](const Event& event) {
        return event.has_kind<RouteChange, Congestion, Loss, Duplicate, PollLockstep>() &&
               event.selects_server(server_index) && scenario.is_host_selected(event, host_index);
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
    state.is_congested |= includes_direction(congestion->direction, direction);
  } else if (const auto& loss = std::get<Loss>(effect);
             includes_direction(loss.direction, direction)) {
    state.delivery_probability *= 1 - loss.probability;
  }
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
    total_ns += wait_ns * compute_ramp_scale(congestion->ramp, occurrence, time);
  }
  return total_ns;
}

}  // namespace curlew::sim
