#include "bench/swarm/event_generator.h"

#include <algorithm>
#include <chrono>

#include "bench/sim/relay_fleet.h"
#include "bench/swarm/condition_generator.h"
#include "estimator/bound/fault_model.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;
using namespace sim;

/// The fault model's liar window, plus the time that a reply may be in flight.
constexpr Duration kLiarSetGap = kLiarWindow + 10s;

constexpr std::size_t kMaxEventsPerKind = 4;

/// A span in which a congestion event fills or drains.
struct Ramp {
  TimeSpan span;
  bool is_filling;
};

std::vector<Ramp> list_ramps(const Event& event) {
  const auto& congestion = std::get<Congestion>(event.effect);
  std::vector<Ramp> ramps;
  for (std::size_t index = 0; index < event.count; ++index) {
    const auto [start, end] = event.get_occurrence(index);
    ramps.push_back({{start, std::min(end, start + congestion.get_fill_time())}, true});
    ramps.push_back({{std::max(start, end - congestion.get_drain_time()), end}, false});
  }
  return ramps;
}

/// Whether delay can move from one direction of a path to the other. `event` is a Congestion.
bool have_opposite_ramps(const Event& event, const Event& other) {
  const Direction direction = std::get<Congestion>(event.effect).direction;
  const auto* other_congestion = std::get_if<Congestion>(&other.effect);
  const bool shares_server = event.server_indexes.empty() ||
                             std::ranges::any_of(event.server_indexes, [&](std::size_t index) {
                               return other.selects_server(index);
                             });
  if (other_congestion == nullptr || !shares_server ||
      (direction != Direction::kBoth && direction == other_congestion->direction)) {
    return false;
  }
  const std::vector<Ramp> other_ramps = list_ramps(other);
  return std::ranges::any_of(list_ramps(event), [&](const Ramp& ramp) {
    return std::ranges::any_of(other_ramps, [&](const Ramp& other_ramp) {
      return ramp.is_filling != other_ramp.is_filling &&
             std::max(ramp.span.start, other_ramp.span.start) <
                 std::min(ramp.span.end, other_ramp.span.end);
    });
  });
}

class EventGenerator {
 public:
  EventGenerator(ParameterSampler& sampler, const Scenario& scenario, const FaultLimits& limits)
      : sampler_(sampler), scenario_(scenario), limits_(limits) {}

  std::vector<Event> generate_events() {
    // Each scenario omits a random set of kinds, so that no kind always masks another.
    add_events(0.7, [&] { add_route_change(); });
    add_events(0.6, [&] { add_congestion(); });
    add_events(0.25, [&] { add_path_event(draw_delay_effect(sampler_)); });
    add_events(0.1, [&] {
      const double rate_ppm = sampler_.draw_magnitude(0.02, 2);
      add_path_event(ServerHoldover{rate_ppm, rate_ppm});
    });
    add_events(0.4, [&] {
      add_path_event(Loss{sampler_.draw_choice({0.1, 0.5, 0.9, 0.98, 1.0, 1.0}),
                          sampler_.draw_enumerator(Direction::kBoth)});
    });
    add_events(0.15, [&] { add_path_event(Duplicate{sampler_.draw_choice({0.1, 1.0})}); });
    add_events(0.15, [&] { add_path_event(PollLockstep{sampler_.draw_magnitude(1ms, 100ms)}); });
    add_events(0.25, [&] { add_path_event(ServerOutage{}); });
    add_events(0.6, [&] {
      add_host_event(TemperatureStep{sampler_.draw_sign(sampler_.draw_magnitude(2, 12))}, 40min);
    });
    add_events(0.4, [&] { add_host_event(draw_restart(), 5min); });
    add_events(0.2, [&] { add_host_event(Pause{}, 5min); });
    add_events(0.2, [&] {
      add_host_event(DiskFault{sampler_.draw_enumerator(DiskFaultMode::kStall)}, 30min);
    });
    if (has_ptp_sources()) {
      add_events(0.6, [&] {
        add_path_event(SourceUnlock{draw_signed_duration(0.5, 3us, 37s),
                                    sampler_.draw_sign(sampler_.draw_magnitude(0.02, 50))});
      });
    }

    const std::int64_t liar_set_count = std::min<std::int64_t>(
        sampler_.draw_choice({0, 1, 1, 1, 2, 2, 3, 5}), 1 + limits_.end_time / (2 * kLiarSetGap));
    for (std::int64_t index = 0; index < liar_set_count; ++index) {
      const Duration length = (limits_.end_time + kLiarSetGap) / liar_set_count;
      const TimeSpan span{length * index, length * (index + 1) - kLiarSetGap};
      if (const std::vector<std::size_t> liars =
              draw_liars(sampler_, scenario_, limits_.permanent_liars);
          !liars.empty()) {
        add_events(1, [&] { add_lie(liars, span); });
      }
    }
    std::ranges::stable_sort(events_, {}, &Event::at);
    return events_;
  }

 private:
  [[nodiscard]] bool has_ptp_sources() const {
    return std::ranges::any_of(scenario_.servers, &Server::needs_max_error);
  }

  std::vector<std::size_t> draw_relay_subset() {
    const std::vector<std::size_t> relays = make_relay_fleet(scenario_).hosted_relay_indexes;
    std::vector<std::size_t> indexes = sampler_.draw_subset(relays.size());
    for (std::size_t& index : indexes) {
      index = relays[index];
    }
    return indexes;
  }

  void add_events(double probability, const auto& add_one_event) {
    for (std::size_t count =
             sampler_.draw_optional(probability, 1 + sampler_.draw_index(kMaxEventsPerKind));
         count > 0; --count) {
      add_one_event();
    }
  }

  /// Faults interact most when one begins near the start or the end of another.
  ScenarioTime draw_start_time(TimeSpan span) {
    if (!events_.empty() && sampler_.draw_bernoulli(0.4)) {
      const TimeSpan other = events_[sampler_.draw_index(events_.size())].get_occurrence(0);
      const Duration offset = draw_signed_duration(0.7, 100ms, 1min);
      const ScenarioTime time = sampler_.draw_choice({other.start, other.end}) + offset;
      if (span.contains_time(time)) {
        return time;
      }
    }
    const Duration offset = sampler_.draw_duration((span.end - span.start) * 9 / 10);
    return span.start +
           std::chrono::floor<std::chrono::milliseconds>(sampler_.draw_optional(0.92, offset));
  }

  Duration draw_signed_duration(double probability, Duration low, Duration high) {
    return sampler_.draw_optional(probability,
                                  sampler_.draw_sign(sampler_.draw_magnitude(low, high)));
  }

  /// All occurrences are inside `span`.
  Event& add_event(const Effect& effect, Duration duration, TimeSpan span) {
    Event event{.effect = effect, .at = draw_start_time(span)};
    event.duration = std::min(duration, span.end - event.at);
    if (sampler_.draw_bernoulli(0.25)) {
      event.every = *event.duration + sampler_.draw_magnitude(500ms, 5min);
      const std::size_t max_repeat_count = (span.end - event.at - *event.duration) / *event.every;
      event.count = 1 + std::min(1 + sampler_.draw_index(12), max_repeat_count);
    }
    if (sampler_.draw_bernoulli(0.1)) {
      event.site_indexes = sampler_.draw_subset(scenario_.sites.size());
    } else if (sampler_.draw_bernoulli(0.15)) {
      const std::size_t first = sampler_.draw_index(scenario_.get_host_count());
      event.hosts = {first, first + sampler_.draw_index(scenario_.get_host_count() - first)};
    } else if (scenario_.has_relays() && sampler_.draw_bernoulli(0.4)) {
      event.relay_indexes = draw_relay_subset();
    }
    return events_.emplace_back(event);
  }

  void add_host_event(const Effect& effect, Duration max_duration) {
    const bool is_brief = sampler_.draw_bernoulli(0.1);
    add_event(effect, sampler_.draw_magnitude(is_brief ? 1ms : max_duration / 100, max_duration),
              {0s, limits_.end_time});
  }

  Event& add_path_event(const Effect& effect) {
    const Duration min_duration = sampler_.draw_choice({2s, 60s});
    Event& event =
        add_event(effect, sampler_.draw_magnitude(min_duration, 30min), {0s, limits_.end_time});
    if (sampler_.draw_bernoulli(0.55)) {
      event.server_indexes = sampler_.draw_subset(scenario_.servers.size());
    }
    return event;
  }

  Duration draw_delay_change() {
    if (sampler_.draw_bernoulli(0.9)) {
      return sampler_.draw_magnitude(sampler_.draw_choice({5us, 500us}), 6ms);
    }
    // Small enough that the delay stays positive if all route changes overlap.
    const Duration lowest_delay =
        std::ranges::min(scenario_.links, {}, &Link::get_lowest_delay).get_lowest_delay();
    return -lowest_delay / static_cast<int>(kMaxEventsPerKind + 1);
  }

  void add_route_change() {
    RouteChange change{draw_delay_change(), sampler_.draw_optional(0.4, draw_delay_change())};
    if (sampler_.draw_bernoulli(0.5)) {
      std::swap(change.forward, change.reverse);
    }
    Event event = add_path_event(change);
    if (event.count == 1 && event.at + 2 * *event.duration <= limits_.end_time &&
        sampler_.draw_bernoulli(0.2)) {
      // The detour moves to the other direction, at the same round-trip time.
      event.effect = RouteChange{change.reverse, change.forward};
      event.at += *event.duration;
      events_.push_back(event);
    }
  }

  Congestion draw_congestion() {
    return {.direction = sampler_.draw_enumerator(Direction::kBoth),
            .utilization = sampler_.draw_choice({0.3, 0.7, 0.95, 1.0}),
            .queue_mean = sampler_.draw_magnitude(sampler_.draw_choice({100ns, 3000ns}), 3ms),
            .distribution = sampler_.draw_enumerator(QueueDistribution::kPareto),
            .standing = sampler_.draw_optional(0.6, sampler_.draw_magnitude(10us, 3ms)),
            .fill = sampler_.draw_optional(0.55, sampler_.draw_magnitude(5s, 15min)),
            .drain = sampler_.draw_optional(0.65, sampler_.draw_magnitude(5s, 15min))};
  }

  void add_congestion() {
    Event event = add_path_event(draw_congestion());
    remove_opposite_ramps();
    auto& congestion = std::get<Congestion>(event.effect);
    if (congestion.direction != Direction::kBoth && sampler_.draw_bernoulli(0.3)) {
      // An equal queue builds in the other direction before this one drains, so the round-trip time
      // never falls below its level with the first queue alone.
      congestion.direction =
          congestion.direction == Direction::kForward ? Direction::kReverse : Direction::kForward;
      congestion.fill = std::max(*event.duration - *congestion.drain, Duration{}) / 2;
      congestion.drain = 0s;
      event.at += *congestion.fill;
      event.duration = std::min(*event.duration, limits_.end_time - event.at);
      event.every.reset();
      event.count = 1;
      events_.push_back(event);
      remove_opposite_ramps();
    }
  }

  /// Turns the ramps of the last event, a Congestion, into steps if they leave the fault model.
  void remove_opposite_ramps() {
    Event& event = events_.back();
    if (std::any_of(events_.begin(), events_.end() - 1,
                    [&](const Event& other) { return have_opposite_ramps(event, other); })) {
      auto& congestion = std::get<Congestion>(event.effect);
      congestion.fill = congestion.drain = 0s;
    }
  }

  Restart draw_restart() {
    return {sampler_.draw_enumerator(RestartMode::kReboot),
            sampler_.draw_optional(0.6, sampler_.draw_enumerator(DiskState::kCorrupt))};
  }

  void add_lie(const std::vector<std::size_t>& liars, TimeSpan span) {
    const Effect lie = draw_lie();
    const Duration min_duration = sampler_.draw_choice({5s, 600s, 600s});
    Event& event = add_event(lie, sampler_.draw_magnitude(min_duration, limits_.end_time), span);
    event.server_indexes = liars;
    if (auto* error = std::get_if<ServerError>(&event.effect);
        error != nullptr && sampler_.draw_bernoulli(0.35)) {
      // The error returns to zero without a step, so the lie's end looks like nothing.
      *error = {.step = sampler_.draw_sign(sampler_.draw_magnitude(30us, 3ms))};
      error->slew_ppm = std::min(1e6, std::ceil(100 * std::abs(to_microseconds(error->step)) /
                                                to_seconds(*event.duration)) /
                                          100);
    }
    if (sampler_.draw_bernoulli(0.25)) {
      event.server_indexes = {liars[sampler_.draw_index(liars.size())]};
    }
  }

  Effect draw_lie() {
    if (has_ptp_sources() && sampler_.draw_bernoulli(0.15)) {
      // TAI in place of UTC, or the reverse.
      return ServerError{.step = sampler_.draw_sign<Duration>(37s)};
    }
    if (sampler_.draw_bernoulli(0.5)) {
      return draw_server_error();
    }
    if (sampler_.draw_bernoulli(0.35)) {
      return AdaptiveError{sampler_.draw_enumerator(BoundEdge::kLatest),
                           sampler_.draw_choice({0.3, 0.7, 0.95, 1.0, 1.05, 1.5})};
    }
    if (sampler_.draw_bernoulli(0.5)) {
      return FakeDelay{draw_signed_duration(0.8, 2us, 4ms), draw_signed_duration(0.8, 2us, 4ms)};
    }
    return sampler_.draw_choice<Effect>(
        {Replay{sampler_.draw_enumerator(ReplayMode::kTimestamps)},
         FalseLeap{sampler_.draw_enumerator(LeapFlag::kUnsynchronized)},
         KissReply{sampler_.draw_enumerator(KissCode::kRestrict)}});
  }

  ServerError draw_server_error() {
    const Duration step_to_1986 = std::chrono::sys_days{1986y / 1 / 1} - scenario_.start_time;
    ServerError error{.step = sampler_.draw_bernoulli(0.15)
                                  ? sampler_.draw_choice<Duration>(
                                        {200ms, -200ms, 1s, -1s, 365 * 24h, step_to_1986})
                                  : draw_signed_duration(0.7, 3us, 5ms),
                      .rate_ppm = sampler_.draw_optional(
                          0.5, sampler_.draw_sign(sampler_.draw_magnitude(0.02, 50))),
                      .noise = sampler_.draw_optional(0.15, sampler_.draw_magnitude(1us, 1ms))};
    if (sampler_.draw_bernoulli(0.3)) {
      error.limit = sampler_.draw_magnitude(20us, 3ms);
    }
    if (sampler_.draw_bernoulli(0.2)) {
      error.amplitude = sampler_.draw_magnitude(5us, 2ms);
      error.period = sampler_.draw_magnitude(5s, 1h);
    }
    if (sampler_.draw_bernoulli(0.3)) {
      error.dispersion = sampler_.draw_optional(0.2, sampler_.draw_magnitude(100us, 20s));
    }
    return error;
  }

  ParameterSampler& sampler_;
  const Scenario& scenario_;
  const FaultLimits& limits_;
  std::vector<Event> events_;
};

bool tolerates_liars(const Scenario& scenario, const std::vector<std::size_t>& liars) {
  for (std::size_t site_index = 0; site_index < scenario.sites.size(); ++site_index) {
    const std::size_t liar_count = std::ranges::count_if(
        liars, [&](std::size_t index) { return scenario.servers[index].serves_site(site_index); });
    if (liar_count > scenario.get_liar_limit(site_index)) {
      return false;
    }
  }
  return true;
}

}  // namespace

std::vector<std::size_t> draw_liars(ParameterSampler& sampler, const Scenario& scenario,
                                    std::vector<std::size_t> liars) {
  for (const std::size_t candidate : sampler.draw_permutation(scenario.servers.size())) {
    if (std::ranges::count(liars, candidate) > 0) {
      continue;
    }
    liars.push_back(candidate);
    if (!tolerates_liars(scenario, liars) ||
        (scenario.has_relays() && !tolerates_liars(make_relay_fleet(scenario), liars))) {
      liars.pop_back();
    }
  }
  return liars;
}

std::vector<Event> generate_events(ParameterSampler& sampler, const Scenario& scenario,
                                   const FaultLimits& limits) {
  return EventGenerator(sampler, scenario, limits).generate_events();
}

}  // namespace curlew
