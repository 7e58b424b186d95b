#pragma once

#include <functional>
#include <vector>

#include "bench/sim/scenario.h"

namespace curlew::sim {

struct ActiveEvent {
  const Event* event;
  TimeSpan occurrence;
};

/// Tracks which occurrences of a subset of a scenario's events are active.
class EventTimeline {
 public:
  EventTimeline(const Scenario& scenario, const std::function<bool(const Event&)>& is_included);

  /// Moves to `time`, forward or backward. Returns false if the active set is certainly unchanged.
  bool seek_time(ScenarioTime time) {
    if (constant_span_.contains_time(time)) [[likely]] {
      return false;
    }
    find_active_events(time);
    return true;
  }

  /// Both lists are in file order.
  [[nodiscard]] const std::vector<const Event*>& get_events() const { return events_; }
  [[nodiscard]] const std::vector<ActiveEvent>& get_active_events() const { return active_events_; }
  /// Returns the next time at which an occurrence starts or ends, or kNever.
  [[nodiscard]] ScenarioTime get_next_change_time() const { return constant_span_.end; }

 private:
  void find_active_events(ScenarioTime time);

  TimeSpan constant_span_;
  std::vector<ActiveEvent> active_events_;
  std::vector<const Event*> events_;
};

}  // namespace curlew::sim
