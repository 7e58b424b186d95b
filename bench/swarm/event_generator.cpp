#include "bench/swarm/event_generator.h"

#include <algorithm>
#include <chrono>

#include "estimator/exchange.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;
using namespace sim;

/// The fault model's 3-minute window, plus the time that a reply may be in flight.
constexpr Duration kLiarSetGap = 3min + 10s;

constexpr std::size_t kMaxEventsPerKind = 4;

class EventGenerator {
 public:
  EventGenerator(ParameterSampler& sampler, const Scenario& scenario)
      : sampler_(sampler), scenario_(scenario) {}

  std::vector<Event> generate_events() {
    // Each scenario omits a random set of kinds, so that no kind always masks another.
    add_events(0.7, [&] { add_route_change(); });
    add_events(0.6, [&] { add_path_event(draw_congestion()); });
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

    const std::int64_t liar_set_count = sampler_.draw_choice({0, 1, 1, 1, 1, 1, 2, 2});
    for (std::int64_t index = 0; index < liar_set_count; ++index) {
      const Duration length = (scenario_.duration + kLiarSetGap) / liar_set_count;
      const TimeSpan span{length * index, length * (index + 1) - kLiarSetGap};
      if (const std::vector<std::size_t> liars = draw_liars(); !liars.empty()) {
        add_events(1, [&] { add_lie(liars, span); });
      }
    }
    std::ranges::stable_sort(events_, {}, &Event::at);
    return events_;
  }

 private:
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
    }
    return events_.emplace_back(event);
  }

  void add_host_event(const Effect& effect, Duration max_duration) {
    const bool is_brief = sampler_.draw_bernoulli(0.1);
    add_event(effect, sampler_.draw_magnitude(is_brief ? 1ms : max_duration / 100, max_duration),
              {0s, scenario_.duration});
  }

  Event& add_path_event(const Effect& effect) {
    const Duration min_duration = sampler_.draw_choice({2s, 60s});
    Event& event =
        add_event(effect, sampler_.draw_magnitude(min_duration, 30min), {0s, scenario_.duration});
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
    if (event.count == 1 && sampler_.draw_bernoulli(0.2)) {
      // The detour moves to the other direction, at the same round-trip time.
      event.effect = RouteChange{change.reverse, change.forward};
      event.at += *event.duration;
      events_.push_back(event);
    }
  }

  Congestion draw_congestion() {
    return {.direction = sampler_.draw_enumerator(Direction::kBoth),
            .utilization = sampler_.draw_choice({0.3, 0.7, 0.95, 1.0}),
            .queue_mean = sampler_.draw_magnitude(3us, 3ms),
            .distribution = sampler_.draw_enumerator(QueueDistribution::kPareto),
            .standing = sampler_.draw_optional(0.5, sampler_.draw_magnitude(10us, 3ms)),
            .ramp = sampler_.draw_optional(0.6, sampler_.draw_magnitude(20s, 15min))};
  }

  Restart draw_restart() {
    return {sampler_.draw_enumerator(RestartMode::kReboot),
            sampler_.draw_optional(0.6, sampler_.draw_enumerator(DiskState::kCorrupt))};
  }

  /// Returns a maximal set of servers of which no site polls more than it tolerates.
  std::vector<std::size_t> draw_liars() {
    std::vector<std::size_t> liars;
    for (const std::size_t candidate : sampler_.draw_permutation(scenario_.servers.size())) {
      liars.push_back(candidate);
      for (std::size_t site_index = 0; site_index < scenario_.sites.size(); ++site_index) {
        const std::size_t liar_count = std::ranges::count_if(liars, [&](std::size_t index) {
          return scenario_.servers[index].serves_site(site_index);
        });
        if (liar_count >
            get_tolerated_liar_count(scenario_.get_server_indexes(site_index).size())) {
          liars.pop_back();
          break;
        }
      }
    }
    return liars;
  }

  void add_lie(const std::vector<std::size_t>& liars, TimeSpan span) {
    const Effect lie = draw_lie();
    const Duration min_duration = sampler_.draw_choice({5s, 600s, 600s});
    Event& event = add_event(lie, sampler_.draw_magnitude(min_duration, scenario_.duration), span);
    event.server_indexes = liars;
    if (sampler_.draw_bernoulli(0.25)) {
      event.server_indexes = {liars[sampler_.draw_index(liars.size())]};
    }
  }

  Effect draw_lie() {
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
  std::vector<Event> events_;
};

}  // namespace

std::vector<Event> generate_events(ParameterSampler& sampler, const Scenario& scenario) {
  return EventGenerator(sampler, scenario).generate_events();
}

}  // namespace curlew
