// Each fault of a host is grouped with the others as they were at one instant near its middle, when
// every host that shares it has noticed it.

#include "audit/audit_incidents.h"

#include <bit>
#include <map>

#include "fleet/grouping_rules.h"
#include "fleet/incident_grouping.h"

namespace curlew {
namespace {

/// Limits the work on histories with many unrelated faults.
constexpr std::size_t kMaxObservationCount = 2000;
/// A verdict follows its fault by up to this long.
constexpr Duration kMaxVerdictDelay = std::chrono::seconds{15};
/// A bound has narrowed again this long after a fault.
constexpr Duration kMaxFaultRecovery = std::chrono::seconds{10};
/// Machines that lose power together boot within this time.
constexpr Duration kMaxBootSpread = std::chrono::minutes{2};

/// A host's fault or reboot.
struct HostEpisode {
  std::size_t host_index = 0;
  /// Null for a reboot.
  const FaultPeriod* fault = nullptr;
  Period period;
  /// When it is part of an observation, and the observation that decides its incident.
  Period visible_period;
  UnixTime observation_time;
};

/// Returns the roundest binary time in the middle half of `period`, which similar periods share.
UnixTime select_observation_time(const Period& period) {
  const Duration margin = period.get_duration() / 4;
  const auto first = static_cast<std::uint64_t>((period.begin + margin).time_since_epoch().count());
  const auto last =
      static_cast<std::uint64_t>((period.end - margin).time_since_epoch().count() - 1);
  const std::uint64_t step = std::max<std::uint64_t>(std::bit_floor(first ^ last), 1);
  return std::max(UnixTime{Duration{static_cast<std::int64_t>(last & ~(step - 1))}}, period.begin);
}

std::vector<HostEpisode> list_episodes(std::span<const AuditedHost> hosts) {
  std::vector<HostEpisode> episodes;
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    for (const FaultPeriod& fault : hosts[index].fault_periods) {
      episodes.push_back(
          {index, &fault, fault.period, fault.period, select_observation_time(fault.period)});
    }
    for (const Period& reboot : hosts[index].reboot_periods) {
      const Period visible{reboot.end - kMaxBootSpread, reboot.end + kMaxBootSpread};
      episodes.push_back({index, nullptr, reboot, visible, select_observation_time(visible)});
    }
  }
  std::ranges::sort(episodes, {},
                    [](const HostEpisode& entry) { return entry.visible_period.begin; });
  return episodes;
}

/// Returns, in ascending order, the times that decide the most episodes.
std::vector<UnixTime> list_observation_times(const std::vector<HostEpisode>& episodes) {
  std::map<UnixTime, std::size_t> counts;
  for (const HostEpisode& episode : episodes) {
    ++counts[episode.observation_time];
  }
  std::vector<UnixTime> times;
  times.reserve(counts.size());
  for (const auto& [time, count] : counts) {
    times.push_back(time);
  }
  std::ranges::stable_sort(times, std::greater(), [&](UnixTime time) { return counts[time]; });
  times.resize(std::min(times.size(), kMaxObservationCount));
  std::ranges::sort(times);
  return times;
}

/// Gives the observation at each of a series of ascending times.
class HistoryObserver {
 public:
  HistoryObserver(std::span<const AuditedHost> hosts, const std::vector<HostEpisode>& episodes)
      : hosts_(hosts), episodes_(episodes) {
    for (const AuditedHost& host : hosts) {
      observation_.hosts.push_back({.site = host.site});
      SiteCounts& counts = observation_.sites[host.site];
      ++counts.host_count;
      // A server has a summary for each of its configurations.
      std::map<std::string, Period> periods;
      for (const ServerSummary& server : host.servers) {
        Period& period = periods.try_emplace(server.name, server.period).first->second;
        period = period.extend_over(server.period);
      }
      for (const auto& [name, period] : periods) {
        add_change(counts.poller_counts[name], period, 1);
        for (const Period& reboot : host.reboot_periods) {
          add_change(counts.poller_counts[name], reboot.intersect_with(period), -1);
        }
      }
    }
  }

  const FleetObservation& observe_fleet(UnixTime time) {
    for (; !changes_.empty() && changes_.begin()->first <= time; changes_.erase(changes_.begin())) {
      const auto [count, change] = changes_.begin()->second;
      *count += change;
    }
    for (; next_index_ < episodes_.size() && episodes_[next_index_].visible_period.begin <= time;
         ++next_index_) {
      const HostEpisode& episode = episodes_[next_index_];
      (episode.fault != nullptr ? path_episodes : host_episodes).push_back(&episode);
    }
    const auto has_ended = [time](const HostEpisode* entry) {
      return entry->visible_period.end <= time;
    };
    std::erase_if(path_episodes, has_ended);
    std::erase_if(host_episodes, has_ended);
    observation_.time = time;
    observation_.path_faults.clear();
    observation_.host_faults.clear();
    for (const HostEpisode* episode : path_episodes) {
      const FaultPeriod& fault = *episode->fault;
      observation_.path_faults.push_back(
          {episode->host_index, hosts_[episode->host_index].servers[fault.server_index].name,
           fault.kind, fault.direction, fault.delay_increase, fault.period.begin});
    }
    for (const HostEpisode* episode : host_episodes) {
      observation_.host_faults.push_back(
          {episode->host_index, HostFaultKind::kRebooted, episode->period.end});
    }
    return observation_;
  }

  /// One for each fault of the last observation.
  std::vector<const HostEpisode*> path_episodes;
  std::vector<const HostEpisode*> host_episodes;

 private:
  void add_change(std::size_t& count, const Period& period, int change) {
    if (!period.is_empty()) {
      changes_.insert({period.begin, {&count, change}});
      changes_.insert({period.end, {&count, -change}});
    }
  }

  std::span<const AuditedHost> hosts_;
  const std::vector<HostEpisode>& episodes_;
  std::size_t next_index_ = 0;
  FleetObservation observation_;
  /// The pending changes of the poller counts.
  std::multimap<UnixTime, std::pair<std::size_t*, int>> changes_;
};

struct EpisodeGroup {
  AuditIncident incident;
  std::vector<const HostEpisode*> episodes;
  Period visible_period;
};

/// Two observations can decide episodes of one incident.
void add_group(EpisodeGroup group, std::vector<EpisodeGroup>& groups) {
  const AuditIncident& added = group.incident;
  const auto same = std::ranges::find_if(groups, [&](const EpisodeGroup& other) {
    const AuditIncident& known = other.incident;
    const auto [smaller, larger] = std::minmax(known.delay_increase, added.delay_increase);
    return known.cause == added.cause &&
           !other.visible_period.intersect_with(group.visible_period).is_empty() &&
           (known.cause == IncidentCause::kMassReboot ||
            (known.direction == added.direction && known.sites == added.sites &&
             known.servers == added.servers &&
             (known.cause != IncidentCause::kDetour || larger - smaller <= smaller / 2)));
  });
  if (same == groups.end()) {
    groups.push_back(std::move(group));
    return;
  }
  same->incident.period = same->incident.period.extend_over(added.period);
  same->visible_period = same->visible_period.extend_over(group.visible_period);
  append_values(same->incident.sites, added.sites);
  sort_and_deduplicate(same->incident.sites);
  append_values(same->episodes, group.episodes);
}

std::vector<EpisodeGroup> group_episodes(std::span<const AuditedHost> hosts,
                                         const std::vector<HostEpisode>& episodes) {
  std::vector<EpisodeGroup> groups;
  HistoryObserver observer(hosts, episodes);
  for (const UnixTime time : list_observation_times(episodes)) {
    for (const Incident& incident : group_incidents(observer.observe_fleet(time)).incidents) {
      EpisodeGroup group{{incident}};
      const auto add_episode = [&](const HostEpisode* episode) {
        if (episode->observation_time != time) {
          return;
        }
        if (group.episodes.empty()) {
          group.incident.period = episode->period;
          group.visible_period = episode->visible_period;
        }
        group.incident.period = group.incident.period.extend_over(episode->period);
        group.visible_period = group.visible_period.extend_over(episode->visible_period);
        group.episodes.push_back(episode);
      };
      for (const std::size_t index : incident.path_fault_indexes) {
        add_episode(observer.path_episodes[index]);
      }
      for (const std::size_t index : incident.host_fault_indexes) {
        add_episode(observer.host_episodes[index]);
      }
      if (!group.episodes.empty()) {
        add_group(std::move(group), groups);
      }
    }
  }
  std::ranges::stable_sort(groups, {},
                           [](const EpisodeGroup& group) { return group.incident.period.begin; });
  return groups;
}

}  // namespace

std::vector<AuditIncident> find_audit_incidents(std::span<AuditedHost> hosts) {
  const std::vector<HostEpisode> episodes = list_episodes(hosts);
  std::vector<AuditIncident> incidents;
  for (EpisodeGroup& group : group_episodes(hosts, episodes)) {
    std::vector<std::size_t> failed_indexes;
    for (const HostEpisode* episode : group.episodes) {
      group.incident.host_indexes.push_back(episode->host_index);
      const Period effect{
          episode->period.begin - (episode->fault != nullptr ? kMaxVerdictDelay : Duration{}),
          episode->period.end + kMaxFaultRecovery};
      for (FailedPeriod& failed : hosts[episode->host_index].failed_periods) {
        if (!failed.period.intersect_with(effect).is_empty()) {
          failed.incident_indexes.insert(incidents.size());
          failed_indexes.push_back(episode->host_index);
        }
      }
    }
    sort_and_deduplicate(group.incident.host_indexes);
    sort_and_deduplicate(failed_indexes);
    group.incident.failed_host_count = failed_indexes.size();
    incidents.push_back(std::move(group.incident));
  }
  return incidents;
}

}  // namespace curlew
