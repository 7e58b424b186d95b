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
  /// Whether the host was unsynchronized at any time of a fault.
  bool has_lost_time = false;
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

/// While one delay replaces another, a host may briefly find no direction.
bool is_delay_transition(const AuditedHost& host, const FaultPeriod& fault) {
  const Period surroundings{fault.period.begin - kMaxVerdictDelay,
                            fault.period.end + kMaxVerdictDelay};
  return is_delay(fault.kind) && fault.direction == PathDirection::kUnknown &&
         fault.period.get_duration() < kMaxOnsetSpread &&
         std::ranges::any_of(host.fault_periods, [&](const FaultPeriod& other) {
           return other.server_index == fault.server_index &&
                  other.direction != PathDirection::kUnknown &&
                  other.period.end > fault.period.end &&
                  !other.period.intersect_with(surroundings).is_empty();
         });
}

bool has_unsynchronized_part(const AuditedHost& host, const Period& period) {
  return std::ranges::any_of(host.failed_periods, [&period](const FailedPeriod& failed) {
    return failed.grades[static_cast<std::size_t>(Grade::kUnsynchronized)] &&
           !failed.period.intersect_with(period).is_empty();
  });
}

std::vector<HostEpisode> list_episodes(std::span<const AuditedHost> hosts) {
  std::vector<HostEpisode> episodes;
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    for (const FaultPeriod& fault : hosts[index].fault_periods) {
      if (!is_delay_transition(hosts[index], fault)) {
        episodes.push_back({index, &fault, fault.period, fault.period,
                            select_observation_time(fault.period),
                            has_unsynchronized_part(hosts[index], fault.period)});
      }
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
      server_counts_.push_back(periods.size());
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
    add_unsynchronized_hosts();
    return observation_;
  }

  /// One for each path fault and reboot of the last observation.
  std::vector<const HostEpisode*> path_episodes;
  std::vector<const HostEpisode*> host_episodes;

 private:
  /// A host loses its time only after a holdover, and failed periods are joined. So it counts as
  /// unsynchronized throughout those faults that affect enough servers to be the reason.
  void add_unsynchronized_hosts() {
    std::vector<std::size_t> fault_counts(hosts_.size());
    for (const HostEpisode* episode : path_episodes) {
      if (const std::size_t index = episode->host_index;
          episode->has_lost_time && ++fault_counts[index] == (server_counts_[index] + 1) / 2) {
        observation_.host_faults.push_back({index, HostFaultKind::kUnsynchronized});
      }
    }
  }

  void add_change(std::size_t& count, const Period& period, int change) {
    if (!period.is_empty()) {
      changes_.insert({period.begin, {&count, change}});
      changes_.insert({period.end, {&count, -change}});
    }
  }

  std::span<const AuditedHost> hosts_;
  const std::vector<HostEpisode>& episodes_;
  /// By host.
  std::vector<std::size_t> server_counts_;
  std::size_t next_index_ = 0;
  FleetObservation observation_;
  /// The pending changes of the poller counts.
  std::multimap<UnixTime, std::pair<std::size_t*, int>> changes_;
};

struct EpisodeGroup {
  /// Its diagnosis is from the observation with the most evidence, which was `evidence_count`.
  AuditIncident incident;
  std::size_t evidence_count = 0;
  std::vector<const HostEpisode*> episodes;
  Period visible_period;

  void add_episode(const HostEpisode* episode) {
    const bool is_first = episodes.empty();
    incident.period = is_first ? episode->period : incident.period.extend_over(episode->period);
    visible_period =
        is_first ? episode->visible_period : visible_period.extend_over(episode->visible_period);
    episodes.push_back(episode);
  }
};

/// Joins the incidents of successive observations. Each episode is in at most one group.
class EpisodeGrouper {
 public:
  explicit EpisodeGrouper(const std::vector<HostEpisode>& episodes)
      : episodes_(episodes), states_(episodes.size()) {}

  /// `incident` was observed at `time`.
  void add_incident(const IncidentDiagnosis& incident,
                    const std::vector<const HostEpisode*>& evidence, UnixTime time) {
    EpisodeGroup added{{incident}};
    for (const HostEpisode* episode : evidence) {
      if (episode->observation_time == time) {
        added.add_episode(episode);
        get_state(episode).is_grouped = true;
      }
    }
    std::size_t index = find_continued_group(incident, evidence);
    if (index == groups_.size()) {
      if (added.episodes.empty()) {
        return;
      }
      index = find_equal_group(added);
      groups_.resize(std::max(groups_.size(), index + 1));
    }
    EpisodeGroup& group = groups_[index];
    std::vector<std::string> sites = group.incident.sites;
    if (evidence.size() > group.evidence_count) {
      static_cast<IncidentDiagnosis&>(group.incident) = incident;
      group.evidence_count = evidence.size();
    }
    append_values(sites, incident.sites);
    sort_and_deduplicate(sites);
    group.incident.sites = std::move(sites);
    for (const HostEpisode* episode : added.episodes) {
      group.add_episode(episode);
    }
    for (const HostEpisode* episode : evidence) {
      get_state(episode).last_group_index = index;
    }
  }

  /// Returns the groups by their start.
  std::vector<EpisodeGroup> take_groups() {
    // A fault that outlasts those of the other hosts is isolated at its own observation.
    for (const HostEpisode& episode : episodes_) {
      if (const EpisodeState& state = get_state(&episode);
          !state.is_grouped && state.last_group_index) {
        EpisodeGroup& group = groups_[*state.last_group_index];
        if (group.incident.period.begin - episode.period.begin <= kMaxOnsetSpread) {
          group.add_episode(&episode);
        }
      }
    }
    std::ranges::stable_sort(groups_, {},
                             [](const EpisodeGroup& group) { return group.incident.period.begin; });
    return std::move(groups_);
  }

 private:
  struct EpisodeState {
    bool is_grouped = false;
    /// The last group in whose evidence it was.
    std::optional<std::size_t> last_group_index;
  };

  EpisodeState& get_state(const HostEpisode* episode) {
    return states_[episode - episodes_.data()];
  }

  /// Returns the index of a group with the same cause that shares most of the smaller evidence, or
  /// the number of groups.
  std::size_t find_continued_group(const IncidentDiagnosis& incident,
                                   const std::vector<const HostEpisode*>& evidence) {
    std::map<std::size_t, std::size_t> shared_counts;
    for (const HostEpisode* episode : evidence) {
      if (const std::optional<std::size_t> index = get_state(episode).last_group_index) {
        ++shared_counts[*index];
      }
    }
    for (const auto& [index, shared_count] : shared_counts) {
      if (const EpisodeGroup& group = groups_[index];
          group.incident.cause == incident.cause &&
          group.incident.is_mutual == incident.is_mutual &&
          2 * shared_count > std::min(evidence.size(), group.evidence_count)) {
        return index;
      }
    }
    return groups_.size();
  }

  /// Returns the index of an overlapping group with the same diagnosis, or the number of groups.
  [[nodiscard]] std::size_t find_equal_group(const EpisodeGroup& group) const {
    const AuditIncident& added = group.incident;
    const auto same = std::ranges::find_if(groups_, [&](const EpisodeGroup& other) {
      const AuditIncident& known = other.incident;
      const auto [smaller, larger] = std::minmax(known.delay_increase, added.delay_increase);
      return known.cause == added.cause &&
             !other.visible_period.intersect_with(group.visible_period).is_empty() &&
             (known.cause == IncidentCause::kMassReboot ||
              (known.direction == added.direction && known.sites == added.sites &&
               known.servers == added.servers &&
               (known.cause != IncidentCause::kDetour || larger - smaller <= smaller / 2)));
    });
    return same - groups_.begin();
  }

  const std::vector<HostEpisode>& episodes_;
  std::vector<EpisodeState> states_;
  std::vector<EpisodeGroup> groups_;
};

std::vector<EpisodeGroup> group_episodes(std::span<const AuditedHost> hosts,
                                         const std::vector<HostEpisode>& episodes) {
  EpisodeGrouper grouper(episodes);
  HistoryObserver observer(hosts, episodes);
  for (const UnixTime time : list_observation_times(episodes)) {
    for (const Incident& incident : group_incidents(observer.observe_fleet(time)).incidents) {
      if (incident.cause == IncidentCause::kUnsynchronized) {
        continue;
      }
      std::vector<const HostEpisode*> evidence;
      evidence.reserve(incident.path_fault_indexes.size() + incident.host_fault_indexes.size());
      for (const std::size_t index : incident.path_fault_indexes) {
        evidence.push_back(observer.path_episodes[index]);
      }
      for (const std::size_t index : incident.host_fault_indexes) {
        evidence.push_back(observer.host_episodes[index]);
      }
      grouper.add_incident(incident, evidence, time);
    }
  }
  return grouper.take_groups();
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
