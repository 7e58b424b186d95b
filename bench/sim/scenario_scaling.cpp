#include "bench/sim/scenario_scaling.h"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "bench/sim/scenario_file.h"

namespace curlew::sim {
namespace {

/// Returns the first host of each group, and the number of hosts.
std::set<std::size_t> list_group_boundaries(const Scenario& scenario) {
  std::set<std::size_t> boundaries{0};
  for (const Site& site : scenario.sites) {
    boundaries.insert(*boundaries.rbegin() + site.host_count);
  }
  for (const Event& event : scenario.events) {
    if (event.hosts) {
      boundaries.insert({event.hosts->first, event.hosts->last + 1});
    }
  }
  return boundaries;
}

/// Maps each boundary to its nearest proportional one that leaves every group a host, if any does.
std::map<std::size_t, std::size_t> scale_boundaries(const Scenario& scenario,
                                                    std::size_t host_count) {
  const std::set<std::size_t> boundaries = list_group_boundaries(scenario);
  const std::size_t original_count = scenario.get_host_count();
  const std::size_t min_size = host_count + 1 >= boundaries.size() ? 1 : 0;
  std::map<std::size_t, std::size_t> scaled;
  std::size_t min_boundary = 0;
  for (const std::size_t boundary : boundaries) {
    const std::size_t later_count = boundaries.size() - scaled.size() - 1;
    scaled[boundary] = std::clamp((boundary * host_count + original_count / 2) / original_count,
                                  min_boundary, host_count - min_size * later_count);
    min_boundary = scaled[boundary] + min_size;
  }
  return scaled;
}

/// Afterwards, the occurrences of a repeated event all end in the warmup or all start after it.
/// New events come last, so that the others keep their random streams.
void split_events_at_warmup(Scenario& scenario) {
  for (std::size_t index = 0; index < scenario.events.size(); ++index) {
    Event& event = scenario.events[index];
    if (event.count == 1 || event.at >= scenario.warmup) {
      continue;
    }
    const ScenarioTime last_start = scenario.warmup - event.duration.value_or(Duration{1});
    const auto early_count = std::max<std::size_t>(event.count_started_occurrences(last_start), 1);
    if (early_count < event.count) {
      Event rest = event;
      rest.at = event.get_occurrence(early_count).start;
      rest.count -= early_count;
      event.count = early_count;
      scenario.events.push_back(std::move(rest));
    }
  }
}

std::size_t count_occurrences(const Scenario& scenario) {
  std::size_t count = 0;
  for (const Event& event : scenario.events) {
    count += event.count_started_occurrences(scenario.duration - Duration{1});
  }
  return count;
}

/// Counts the downtimes that start in an earlier one, and the `others` that lie in a downtime.
std::size_t count_hidden_spans(std::vector<TimeSpan> downtimes, std::span<const TimeSpan> others) {
  std::ranges::sort(downtimes, {}, &TimeSpan::start);
  std::size_t hidden_count = 0;
  ScenarioTime end = ScenarioTime::min();
  for (TimeSpan& downtime : downtimes) {
    hidden_count += downtime.start <= end ? 1 : 0;
    downtime.end = end = std::max(end, downtime.end);
  }
  return hidden_count + std::ranges::count_if(others, [&downtimes](const TimeSpan& span) {
           const auto next = std::ranges::upper_bound(downtimes, span.start, {}, &TimeSpan::start);
           return next != downtimes.begin() && span.end <= std::prev(next)->end;
         });
}

/// Counts what the downtimes of each machine hide. The end of the run stands for the recovery.
std::size_t count_hidden_occurrences(const Scenario& scenario) {
  std::size_t hidden_count = 0;
  const auto add_machine = [&](const auto& is_selected) {
    std::vector<TimeSpan> downtimes;
    std::vector<TimeSpan> others{{scenario.duration, scenario.duration}};
    for (const Event& event : scenario.events) {
      const std::size_t count = event.count_started_occurrences(scenario.duration - Duration{1});
      for (std::size_t index = 0; index < count && is_selected(event); ++index) {
        const TimeSpan span = event.get_occurrence(index);
        (event.requires_duration() ? downtimes : others)
            .push_back({span.start, event.is_instantaneous() ? span.start : span.end});
      }
    }
    hidden_count += count_hidden_spans(std::move(downtimes), others);
  };
  for (const std::size_t host_index : list_group_boundaries(scenario)) {
    if (host_index < scenario.get_host_count()) {
      add_machine([&](const Event& event) { return scenario.is_host_selected(event, host_index); });
    }
  }
  for (std::size_t index = 0; index < scenario.servers.size(); ++index) {
    add_machine([index](const Event& event) {
      return std::ranges::count(event.relay_indexes, index) != 0;
    });
  }
  return hidden_count;
}

}  // namespace

std::size_t count_host_groups(const Scenario& scenario) {
  return list_group_boundaries(scenario).size() - 1;
}

Scenario scale_scenario(Scenario scenario, std::size_t host_count) {
  const std::map<std::size_t, std::size_t> boundaries = scale_boundaries(scenario, host_count);
  std::size_t site_start = 0;
  for (Site& site : scenario.sites) {
    const std::size_t site_end = site_start + site.host_count;
    const std::size_t total_count = site.host_count + site.background_host_count;
    site.host_count = boundaries.at(site_end) - boundaries.at(site_start);
    site.background_host_count = total_count - std::min(total_count, site.host_count);
    site_start = site_end;
  }
  for (Event& event : scenario.events) {
    if (event.hosts) {
      const std::size_t first = std::min(boundaries.at(event.hosts->first), host_count - 1);
      event.hosts = {first, std::max(boundaries.at(event.hosts->last + 1), first + 1) - 1};
    }
  }
  return scenario;
}

Scenario limit_host_count(Scenario scenario, std::size_t host_count) {
  host_count = std::max(host_count, count_host_groups(scenario));
  return host_count < scenario.get_host_count() ? scale_scenario(std::move(scenario), host_count)
                                                : scenario;
}

Scenario scale_duration(Scenario scenario, Duration scored_duration) {
  const double factor =
      to_seconds(scored_duration) / to_seconds(scenario.duration - scenario.warmup);
  const auto scale_length = [&](Duration length) {
    return length == Duration::zero()
               ? length
               : std::max(round_to_duration(factor * to_nanoseconds(length)), Duration{1});
  };
  const auto scale_time = [&](ScenarioTime time) {
    return std::min(time, scenario.warmup) +
           scale_length(std::max(time - scenario.warmup, Duration::zero()));
  };
  if (scored_duration != scenario.duration - scenario.warmup) {
    split_events_at_warmup(scenario);
  }
  for (Event& event : scenario.events) {
    if (event.has_kind<LeapSecond>()) {
      // The leap second must still end the month.
      const ScenarioTime time = std::chrono::floor<std::chrono::seconds>(scale_time(event.at));
      scenario.start_time += std::exchange(event.at, time) - time;
      continue;
    }
    if (event.count > 1 && event.at < scenario.warmup) {
      continue;
    }
    if (event.duration) {
      const Duration length = scale_time(event.at + *event.duration) - scale_time(event.at);
      // A short downtime would otherwise become shorter than the start of a process.
      constexpr Duration kMinDowntime = std::chrono::seconds{5};
      event.duration =
          std::max(length, event.requires_duration() ? std::min(*event.duration, kMinDowntime)
                                                     : Duration{1});
    }
    if (auto* congestion = std::get_if<Congestion>(&event.effect);
        congestion != nullptr && event.at >= scenario.warmup) {
      congestion->fill = scale_length(congestion->get_fill_time());
      congestion->drain = scale_length(congestion->get_drain_time());
    }
    event.at = scale_time(event.at);
    if (event.every) {
      event.every = scale_length(*event.every);
    }
  }
  scenario.duration = scenario.warmup + scored_duration;
  return scenario;
}

Result<> check_scaled_duration(const Scenario& original, const Scenario& scaled) {
  if (count_occurrences(scaled) < count_occurrences(original)) {
    return make_input_error("it leaves {} of the {} occurrences of the events",
                            count_occurrences(scaled), count_occurrences(original));
  }
  if (count_hidden_occurrences(scaled) > count_hidden_occurrences(original)) {
    return make_input_error(
        "it joins the downtimes of a machine, or lets one hide another event or the recovery, "
        "because they are not cut below 5 s");
  }
  return parse_scenario(format_scenario(scaled), "the scaled scenario").map([](const auto&) {});
}

}  // namespace curlew::sim
