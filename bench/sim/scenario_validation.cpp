#include "bench/sim/scenario_validation.h"

#include <chrono>
#include <cmath>
#include <set>

#include "bench/sim/event_timeline.h"
#include "bench/sim/relay_fleet.h"
#include "bench/sim/scenario_file.h"
#include "bench/sim/scenario_schema.h"
#include "common/duration_text.h"
#include "common/text.h"
#include "common/time_text.h"
#include "estimator/exchange.h"

namespace curlew::sim {
namespace {

void check_unique_names(const auto& items, const std::vector<TomlValue>& tables) {
  std::set<std::string> names;
  for (std::size_t index = 0; index < items.size(); ++index) {
    if (!names.insert(to_lower_case(items[index].name)).second) {
      tables[index].find_key("name").report_error(
          fmt::format(R"(duplicate name "{}" (letter case is ignored))", items[index].name));
    }
  }
}

void check_totals(const Scenario& scenario, const ScenarioTables& tables) {
  if (scenario.warmup + scenario.probe_interval > scenario.duration) {
    tables.root.find_key(scenario.warmup >= scenario.duration ? "warmup" : "probe_interval")
        .report_error(fmt::format("warmup {} plus probe_interval {} exceeds duration {}",
                                  format_duration(scenario.warmup),
                                  format_duration(scenario.probe_interval),
                                  format_duration(scenario.duration)));
  }
  std::size_t host_count = 0;
  for (const Site& site : scenario.sites) {
    host_count += site.host_count + site.background_host_count;
  }
  if (scenario.get_host_count() == 0 || host_count > kMaxHostCount) {
    tables.sites.back().find_key("hosts").report_error(
        fmt::format("the sites must have 1 to {} hosts in total, got {}", kMaxHostCount,
                    scenario.get_host_count() == 0 ? 0 : host_count));
  }
  check_unique_names(scenario.sites, tables.sites);
  check_unique_names(scenario.servers, tables.servers);
}

void check_topology(const Scenario& scenario, const ScenarioTables& tables) {
  std::set<std::pair<std::size_t, std::size_t>> linked_sites;
  for (std::size_t index = 0; index < scenario.links.size(); ++index) {
    const std::vector<std::size_t>& ends = scenario.links[index].site_indexes;
    if (!linked_sites.insert(std::minmax(ends[0], ends[1])).second) {
      tables.links[index].find_key("between").report_error(
          fmt::format(R"(duplicate link between "{}" and "{}")", scenario.sites[ends[0]].name,
                      scenario.sites[ends[1]].name));
    }
  }
  for (std::size_t index = 0; index < scenario.sites.size(); ++index) {
    const Site& site = scenario.sites[index];
    if (site.host_count == 0) {
      continue;
    }
    const std::vector<std::size_t> server_indexes = scenario.get_server_indexes(index);
    const std::size_t vote_count = scenario.get_voter_indexes(index).size();
    if (server_indexes.empty() || server_indexes.size() > kMaxServerCount) {
      tables.sites[index].find_key("name").report_error(fmt::format(
          R"(the {} of site "{}" must poll 1 to {} servers, got {}; see server.clients)",
          scenario.is_relay_fleet() ? "relays" : "hosts", site.name, kMaxServerCount,
          server_indexes.size()));
    } else if (scenario.tolerated_liars > get_tolerated_liar_count(vote_count)) {
      (scenario.is_relay_fleet() ? tables.root.find_key("relays") : tables.root)
          .find_key("tolerated_liars")
          .report_error(fmt::format(R"(must be at most {} for the {} votes of site "{}", got {})",
                                    get_tolerated_liar_count(vote_count), vote_count, site.name,
                                    *scenario.tolerated_liars));
    }
    for (const std::size_t server_index : server_indexes) {
      const Server& server = scenario.servers[server_index];
      if (!linked_sites.contains(std::minmax(index, server.site_index))) {
        tables.servers[server_index].find_key("site").report_error(
            fmt::format(R"(no [[link]] between "{0}" and "{1}", but site "{0}" polls server "{2}")",
                        site.name, scenario.sites[server.site_index].name, server.name));
      }
    }
  }
}

void check_repetition(const Scenario& scenario, const ScenarioTables& tables) {
  std::size_t occurrence_count = 0;
  for (std::size_t index = 0; index < scenario.events.size(); ++index) {
    const Event& event = scenario.events[index];
    const TomlValue count = tables.events[index].find_key(event.count > 1 ? "count" : "at");
    occurrence_count += event.count;
    if (event.count > 1 && !event.every) {
      count.report_error("a count above 1 requires the key every");
    } else if (event.count > event.count_started_occurrences(schema::kMaxTime)) {
      count.report_error(fmt::format("the last occurrence starts after the limit of {}",
                                     format_duration(schema::kMaxTime)));
    } else if (occurrence_count > schema::kMaxOccurrenceCount) {
      count.report_error(fmt::format("the events exceed the limit of {} occurrences in total",
                                     schema::kMaxOccurrenceCount));
    }
  }
}

void check_leap_second(const Scenario& scenario, const ScenarioTables& tables) {
  std::size_t leap_count = 0;
  for (std::size_t index = 0; index < scenario.events.size(); ++index) {
    if (!scenario.events[index].has_kind<LeapSecond>()) {
      continue;
    }
    const UnixTime time = scenario.start_time + scenario.events[index].at;
    const auto midnight = std::chrono::floor<std::chrono::days>(time);
    if (++leap_count > 1) {
      tables.events[index].find_key("kind").report_error("at most one leap_second is allowed");
    } else if (time != midnight ||
               std::chrono::year_month_day(midnight).day() != std::chrono::day{1}) {
      tables.events[index].find_key("at").report_error(fmt::format(
          "a leap second must end a UTC month, but start_time + at is {}", format_time(time)));
    }
  }
}

void check_path_delay(const Scenario& scenario, const ScenarioTables& tables,
                      std::size_t host_index, std::size_t server_index) {
  const Server& server = scenario.servers[server_index];
  const Link& link = *scenario.find_link(scenario.get_site_index(host_index), server.site_index);
  EventTimeline timeline(scenario, [&](const Event& event) {
    return event.has_kind<RouteChange>() &&
           scenario.is_path_selected(event, host_index, server_index);
  });
  const auto check_direction = [&](std::string_view key, Duration RouteChange::*field) {
    Duration delay = link.get_lowest_delay();
    const Event* negative_event = nullptr;
    for (const ActiveEvent& active : timeline.get_active_events()) {
      const Duration change = std::get<RouteChange>(active.event->effect).*field;
      delay += change;
      negative_event = change < Duration::zero() ? active.event : negative_event;
    }
    if (negative_event != nullptr && delay <= Duration::zero()) {
      tables.events[negative_event - scenario.events.data()].find_key(key).report_error(fmt::format(
          R"(the delay must stay positive, but can reach {} for {} and server "{}")",
          format_duration(delay),
          scenario.is_relay_fleet()
              ? fmt::format(R"(relay "{}")",
                            scenario.servers[scenario.hosted_relay_indexes[host_index]].name)
              : fmt::format("host {}", host_index),
          server.name));
    }
  };
  for (ScenarioTime time{}; time < scenario.duration && !tables.root.has_error();
       time = timeline.get_next_change_time()) {
    timeline.seek_time(time);
    check_direction("forward", &RouteChange::forward);
    check_direction("reverse", &RouteChange::reverse);
  }
}

void check_route_changes(const Scenario& scenario, const ScenarioTables& tables) {
  // The hosts from one boundary to the next have the same links and events.
  std::set<std::size_t> boundaries;
  bool has_negative_change = false;
  for (const Event& event : scenario.events) {
    if (const auto* change = std::get_if<RouteChange>(&event.effect)) {
      has_negative_change |= std::min(change->forward, change->reverse) < Duration::zero();
      if (event.hosts && !scenario.is_relay_fleet()) {
        boundaries.insert({event.hosts->first, event.hosts->last + 1});
      }
    }
  }
  if (!has_negative_change) {
    return;
  }
  std::size_t host_count = 0;
  for (const Site& site : scenario.sites) {
    boundaries.insert(host_count);
    host_count += site.host_count;
  }
  boundaries.erase(host_count);
  for (std::size_t index = 0; index < scenario.hosted_relay_indexes.size(); ++index) {
    boundaries.insert(index);
  }
  for (const std::size_t host_index : boundaries) {
    for (const std::size_t index :
         scenario.get_server_indexes(scenario.get_site_index(host_index))) {
      check_path_delay(scenario, tables, host_index, index);
    }
  }
}

void check_source_selectors(const Scenario& scenario, const ScenarioTables& tables) {
  for (std::size_t index = 0; index < scenario.events.size(); ++index) {
    const Event& event = scenario.events[index];
    const TomlValue table = tables.events[index];
    if (event.hosts && !event.relay_indexes.empty()) {
      table.find_key("relays").report_error("cannot be combined with hosts; use two events");
    }
    for (const std::size_t server_index : event.relay_indexes) {
      if (const Server& server = scenario.servers[server_index]; !server.is_relay()) {
        table.find_key("relays").report_error(
            fmt::format(R"(server "{}" does not have kind = "relay")", server.name));
      } else if (!event.selects_site(server.site_index)) {
        table.find_key("relays").report_error(
            fmt::format(R"(relay "{}" is in none of the event's sites)", server.name));
      }
    }
    for (const std::size_t server_index : event.server_indexes) {
      if (const Server& server = scenario.servers[server_index]; !server.is_subject_to(event)) {
        table.find_key("servers").report_error(fmt::format(
            R"({} has no effect on the kind of server "{}")", get_kind_name(event), server.name));
      } else if (server.is_relay() &&
                 event.has_kind<Restart, Pause, Freeze, Suspend, CounterJump, FrequencyStep>()) {
        // The event would ignore the selector, and apply to every machine.
        table.find_key("servers").report_error(fmt::format(
            R"({} applies to machines; use relays = ["{}"])", get_kind_name(event), server.name));
      }
    }
  }
}

void check_relay_fleet(const Scenario& scenario, const ScenarioTables& tables) {
  if (!scenario.has_relays()) {
    return;
  }
  const Scenario fleet = make_relay_fleet(scenario);
  check_topology(fleet, tables);
  if (!tables.root.has_error()) {
    check_route_changes(fleet, tables);
  }
}

}  // namespace

void validate_scenario(const Scenario& scenario, const ScenarioTables& tables) {
  // Each check relies on the earlier ones.
  for (const auto run_check : {check_totals, check_topology, check_repetition, check_leap_second,
                               check_route_changes, check_source_selectors, check_relay_fleet}) {
    if (!tables.root.has_error()) {
      run_check(scenario, tables);
    }
  }
}

}  // namespace curlew::sim
