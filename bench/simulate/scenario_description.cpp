#include "bench/simulate/scenario_description.h"

#include <algorithm>
#include <utility>

#include "bench/sim/scenario_file.h"

namespace curlew {

RunDescription describe_run(const sim::Scenario& scenario, std::string mode,
                            std::string estimator) {
  RunDescription run{.scenario_name = scenario.name,
                     .scenario_text = sim::format_scenario(scenario),
                     .mode = std::move(mode),
                     .estimator = std::move(estimator),
                     .seed = scenario.seed,
                     .duration = scenario.duration,
                     .warmup = scenario.warmup};
  for (const sim::Site& site : scenario.sites) {
    run.sites.push_back({site.name, static_cast<std::uint32_t>(site.host_count)});
  }
  for (const sim::Server& server : scenario.servers) {
    run.servers.push_back({server.name, server.service_time});
  }
  for (const sim::Event& event : scenario.events) {
    if (event.is_condition) {
      continue;
    }
    const std::string details = sim::format_event_details(scenario, event);
    for (std::size_t index = 0; index < event.count_started_occurrences(scenario.duration);
         ++index) {
      const auto [start, end] = event.get_occurrence(index);
      run.faults.push_back({std::string(sim::get_kind_name(event)), details, start,
                            event.is_instantaneous() ? start : std::min(end, scenario.duration)});
    }
  }
  return run;
}

}  // namespace curlew
