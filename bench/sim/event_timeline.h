#pragma once

#include <functional>
#include <vector>

#include "bench/sim/scenario.h"

namespace curlew::sim {

struct ActiveEvent {
  const Event* event;
  TimeSpan occurrence;
};

/// Tracks which occurrences of a subset of a scenario's events are active. Events may be appended
/// to the scenario within the capacity of its vector; the next seek_time() includes them.
class EventTimeline {
 public:
  /// `is_included` is called again for appended events, so it must capture no local by reference.
  EventTimeline(const Scenario& scenario, std::function<bool(const Event&)> is_included);

  /// Moves to `time`, forward or backward. Returns false if the active set is certainly unchanged.
  bool seek_time(ScenarioTime time) {
    if (constant_span_.contains_time(time) && scenario_events_->end() == known_end_) [[likely]] {
      return false;
    }
    return update_active_events(time);
  }

  /// Both lists are in file order.
  [[nodiscard]] const std::vector<const Event*>& get_events() const { return events_; }
  [[nodiscard]] const std::vector<ActiveEvent>& get_active_events() const { return active_events_; }
  /// Returns the next time at which an occurrence starts or ends, or kNever.
  [[nodiscard]] ScenarioTime get_next_change_time() const { return constant_span_.end; }

 private:
  void include_new_events();
  bool update_active_events(ScenarioTime time);
  void find_active_events(ScenarioTime time);

  TimeSpan constant_span_;
  const std::vector<Event>* scenario_events_;
  std::vector<Event>::const_iterator known_end_;
  std::vector<ActiveEvent> active_events_;
  std::vector<const Event*> events_;
  std::function<bool(const Event&)> is_included_;
};

}  // namespace curlew::sim
