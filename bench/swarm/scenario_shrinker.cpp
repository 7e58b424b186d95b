#include "bench/swarm/scenario_shrinker.h"

#include <chrono>
#include <utility>

#include "bench/sim/scenario_file.h"

namespace curlew {
namespace {

using sim::Scenario;

class Shrinker {
 public:
  Shrinker(Scenario scenario, const ScenarioPredicate& is_failing)
      : scenario_(std::move(scenario)), is_failing_(is_failing) {}

  Scenario shrink_scenario() {
    do {
      has_shrunk_ = false;
      shorten_run();
      for (std::size_t count = scenario_.events.size(); count > 0; --count) {
        shrink_event(count - 1);
      }
      try_edit([](Scenario& scenario) {
        for (sim::Site& site : scenario.sites) {
          site.background_host_count = 0;
        }
      });
      try_edit([](Scenario& scenario) {
        for (sim::Link& link : scenario.links) {
          link.recorded_delays.clear();
          link.recording.reset();
        }
      });
      try_edit([](Scenario& scenario) {
        for (sim::Server& server : scenario.servers) {
          server.declaration_error = {};
        }
      });
      try_edit([](Scenario& scenario) {
        scenario.poll_interval = Scenario{}.poll_interval;
        scenario.min_poll_interval.reset();
      });
      try_edit([](Scenario& scenario) { scenario.hardware_timestamps = false; });
      try_edit([](Scenario& scenario) { scenario.relays.hardware_timestamps = false; });
      try_edit([](Scenario& scenario) {
        for (sim::Server& server : scenario.servers) {
          server.interleaved = false;
          server.transmit_latency = {};
        }
      });
    } while (has_shrunk_);
    return scenario_;
  }

 private:
  /// Keeps the edit if it changes the scenario, and the result is valid and still fails.
  bool try_edit(const std::function<void(Scenario&)>& apply_edit) {
    Scenario candidate = scenario_;
    apply_edit(candidate);
    const std::string text = sim::format_scenario(candidate);
    if (text == sim::format_scenario(scenario_) || !sim::parse_scenario(text, candidate.name) ||
        !is_failing_(candidate)) {
      return false;
    }
    scenario_ = std::move(candidate);
    has_shrunk_ = true;
    return true;
  }

  void shorten_run() {
    auto step = std::chrono::floor<std::chrono::minutes>(scenario_.duration / 2);
    while (step.count() > 0) {
      if (!try_edit([&](Scenario& scenario) { scenario.duration -= step; })) {
        step /= 2;
      }
    }
  }

  void shrink_event(std::size_t index) {
    const auto remove_event = [&](Scenario& scenario) {
      scenario.events.erase(scenario.events.begin() + static_cast<std::ptrdiff_t>(index));
    };
    if (try_edit(remove_event)) {
      return;
    }
    try_edit([&](Scenario& scenario) {
      sim::Event& event = scenario.events[index];
      event.count -= event.count / 2;
      if (event.count == 1) {
        event.every.reset();
      }
    });
    reset_fields(index, &sim::ServerError::step, &sim::ServerError::rate_ppm,
                 &sim::ServerError::amplitude, &sim::ServerError::noise,
                 &sim::ServerError::dispersion);
    reset_fields(index, &sim::Congestion::standing, &sim::Congestion::queue_mean,
                 &sim::Congestion::fill, &sim::Congestion::drain, &sim::Congestion::distribution);
    reset_fields(index, &sim::RouteChange::forward, &sim::RouteChange::reverse);
    reset_fields(index, &sim::Restart::disk);
  }

  /// Tries the default value of each field, if the event has this kind.
  template <typename Kind, typename... Values>
  void reset_fields(std::size_t index, Values Kind::*... fields) {
    const auto reset_field = [&](auto field) {
      try_edit(
          [&](Scenario& scenario) { std::get<Kind>(scenario.events[index].effect).*field = {}; });
    };
    if (scenario_.events[index].has_kind<Kind>()) {
      (reset_field(fields), ...);
    }
  }

  Scenario scenario_;
  const ScenarioPredicate& is_failing_;
  bool has_shrunk_ = false;
};

}  // namespace

Scenario shrink_scenario(Scenario scenario, const ScenarioPredicate& is_failing) {
  return Shrinker(std::move(scenario), is_failing).shrink_scenario();
}

}  // namespace curlew
