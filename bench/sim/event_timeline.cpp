#include "bench/sim/event_timeline.h"

#include <algorithm>
#include <utility>

namespace curlew::sim {

EventTimeline::EventTimeline(const Scenario& scenario,
                             std::function<bool(const Event&)> is_included)
    : scenario_events_(&scenario.events),
      known_end_(scenario.events.begin()),
      is_included_(std::move(is_included)) {
  include_new_events();
}

void EventTimeline::include_new_events() {
  for (; known_end_ != scenario_events_->end(); ++known_end_) {
    if (is_included_(*known_end_)) {
      events_.push_back(&*known_end_);
    }
  }
}

bool EventTimeline::update_active_events(ScenarioTime time) {
  const TimeSpan old_span = constant_span_;
  include_new_events();
  find_active_events(time);
  // An appended event that has not started is no change: a ServerQueue would reset its poll rate.
  return !old_span.contains_time(time) || constant_span_.start != old_span.start;
}

void EventTimeline::find_active_events(ScenarioTime time) {
  active_events_.clear();
  constant_span_ = {ScenarioTime::min(), kNever};
  const auto add_boundary = [&](ScenarioTime boundary) {
    if (boundary <= time) {
      constant_span_.start = std::max(constant_span_.start, boundary);
    } else {
      constant_span_.end = std::min(constant_span_.end, boundary);
    }
  };
  for (const Event* event : events_) {
    const std::size_t ended_count =
        event->duration ? event->count_started_occurrences(time - *event->duration) : 0;
    const std::size_t end_index =
        std::min(event->count, event->count_started_occurrences(time) + 1);
    // Visits the last ended occurrence, the active ones and the next one.
    for (std::size_t index = ended_count > 0 ? ended_count - 1 : 0; index < end_index; ++index) {
      const TimeSpan occurrence = event->get_occurrence(index);
      add_boundary(occurrence.start);
      add_boundary(occurrence.end);
      if (occurrence.contains_time(time)) {
        active_events_.push_back({event, occurrence});
      }
    }
  }
}

}  // namespace curlew::sim
