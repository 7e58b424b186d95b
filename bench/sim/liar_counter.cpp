#include "bench/sim/liar_counter.h"

#include <algorithm>
#include <iterator>
#include <set>
#include <utility>

#include "bench/sim/event_timeline.h"
#include "bench/sim/network_path.h"
#include "bench/sim/relay_fleet.h"
#include "estimator/bound/fault_model.h"

namespace curlew::sim {
namespace {

std::vector<TimeSpan> find_lies(const Scenario& scenario, std::size_t host_index,
                                std::size_t server_index) {
  const MinDelays declared =
      scenario.get_declared_delays(scenario.get_site_index(host_index), server_index);
  NetworkPath path(scenario, host_index, server_index);
  EventTimeline timeline(scenario, [&](const Event& event) {
    return (event.is_lie() || (event.has_kind<RouteChange>() && declared != MinDelays{})) &&
           scenario.is_path_selected(event, host_index, server_index);
  });
  std::vector<TimeSpan> lies;
  for (ScenarioTime time{}; time != kNever; time = timeline.get_next_change_time()) {
    timeline.seek_time(time);
    if (path.get_min_delay(Direction::kForward, time) < declared.forward ||
        path.get_min_delay(Direction::kReverse, time) < declared.reverse ||
        std::ranges::any_of(timeline.get_active_events(), &Event::is_lie, &ActiveEvent::event)) {
      lies.push_back({time, timeline.get_next_change_time()});
    }
  }
  return lies;
}

}  // namespace

std::vector<TimeSpan> find_unproved_spans(const Scenario& fleet, std::size_t host_index) {
  std::vector<TimeSpan> spans;
  for (const Event& event : fleet.events) {
    if (event.has_kind<Freeze, CounterJump, FrequencyStep>() &&
        fleet.is_host_selected(event, host_index)) {
      spans.push_back({event.at, kNever});
    }
  }
  const LiarCounter liars(fleet, host_index);
  std::set<ScenarioTime> change_times{kNever};
  for (std::size_t vote_index = 0; vote_index < liars.get_vote_count(); ++vote_index) {
    for (const TimeSpan lie : liars.get_lies(vote_index)) {
      change_times.insert({lie.start, lie.end == kNever ? kNever : lie.end + kLiarWindow});
    }
  }
  const std::size_t liar_limit = fleet.get_liar_limit(fleet.get_site_index(host_index));
  for (auto time = change_times.begin(); *time != kNever; ++time) {
    if (liars.count_liars(*time, kLiarWindow) > liar_limit) {
      spans.push_back({*time, *std::next(time)});
    }
  }
  return spans;
}

std::vector<TimeSpan> merge_overlapping_spans(std::vector<TimeSpan> spans) {
  std::ranges::sort(spans, {}, &TimeSpan::start);
  std::vector<TimeSpan> merged;
  for (const TimeSpan span : spans) {
    if (!merged.empty() && span.start < merged.back().end) {
      merged.back().end = std::max(merged.back().end, span.end);
    } else {
      merged.push_back(span);
    }
  }
  return merged;
}

LiarCounter::LiarCounter(const Scenario& scenario, std::size_t host_index) {
  const std::size_t site_index = scenario.get_site_index(host_index);
  const Scenario fleet = scenario.has_relays() ? make_relay_fleet(scenario) : Scenario{};
  for (const std::size_t voter_index : scenario.get_voter_indexes(site_index)) {
    std::vector<TimeSpan> lies;
    for (const std::size_t index : scenario.get_server_indexes(site_index)) {
      if (scenario.get_group_index(index) != scenario.get_group_index(voter_index)) {
        continue;
      }
      std::ranges::copy(find_lies(scenario, host_index, index), std::back_inserter(lies));
      if (scenario.servers[index].is_relay()) {
        std::ranges::copy(find_unproved_spans(fleet, fleet.find_relay_host(index)),
                          std::back_inserter(lies));
      }
    }
    lies_.push_back(merge_overlapping_spans(std::move(lies)));
  }
}

std::size_t LiarCounter::count_liars(ScenarioTime time, Duration window) const {
  std::size_t liar_count = 0;
  for (std::size_t index = 0; index < lies_.size(); ++index) {
    liar_count += find_last_lie_end(index, time) > time - window ? 1 : 0;
  }
  return liar_count;
}

std::optional<ScenarioTime> LiarCounter::find_last_lie_end(std::size_t vote_index,
                                                           ScenarioTime time) const {
  const std::vector<TimeSpan>& lies = lies_[vote_index];
  const auto next_lie = std::ranges::upper_bound(lies, time, {}, &TimeSpan::start);
  return next_lie == lies.begin() ? std::nullopt : std::optional{std::prev(next_lie)->end};
}

}  // namespace curlew::sim
