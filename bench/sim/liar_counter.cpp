#include "bench/sim/liar_counter.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "bench/sim/event_timeline.h"
#include "bench/sim/network_path.h"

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
  for (const std::size_t voter_index : scenario.get_voter_indexes(site_index)) {
    std::vector<TimeSpan> lies;
    for (const std::size_t index : scenario.get_server_indexes(site_index)) {
      if (scenario.get_group_index(index) == scenario.get_group_index(voter_index)) {
        std::ranges::copy(find_lies(scenario, host_index, index), std::back_inserter(lies));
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
