#include "audit/fleet_evidence.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "estimator/bound/fault_model.h"
#include "host/identity/server_identity.h"

namespace curlew {
namespace {

/// A device path names another clock on each host.
std::size_t count_shared_servers(const std::set<std::string>& addresses,
                                 const PolledServers& servers) {
  return std::ranges::count_if(addresses, [&](const std::string& address) {
    return !is_device_address(address) && servers.addresses.contains(address);
  });
}

/// Returns the period through which a host with `tenure` must have had fresh answers to have
/// exchanges from both sides of `step`. It may have been on either time scale.
Period get_witness_period(const ServerTenure& tenure, const ServerStep& step) {
  // A silent server keeps its verdict for at least this long.
  constexpr double kMinSilenceNs = 15e9;
  const Period period = step.interval.extend_over(step.get_shifted_interval());
  return {period.begin, add_to_time(period.end.time_since_epoch().count(),
                                    std::max(kMinSilenceNs, tenure.get_max_exchange_age_ns()))};
}

/// Returns the stable period that reaches the end of `period`, and would have shown `step`.
const StablePeriod* find_stable_period(const ServerTenure& tenure, const Period& period,
                                       const ServerStep& step) {
  const auto stable = std::ranges::find_if(tenure.stable_periods, [&](const StablePeriod& other) {
    return other.period.begin < period.end && other.period.end >= period.end &&
           other.max_hidden_step_ns < std::abs(step.size_ns);
  });
  return stable == tenure.stable_periods.end() ? nullptr : &*stable;
}

/// More than f votes include an honest one. If that agreed with the stepped host on both sides, and
/// did not step, the host's counter did.
bool refutes_step(const ServerTenure& tenure, const ServerStep& step) {
  const Period period = get_witness_period(tenure, step);
  const StablePeriod* const stable = find_stable_period(tenure, period, step);
  if (stable == nullptr || stable->period.begin > period.begin) {
    return false;
  }
  std::set<std::string_view> steady_votes;
  for (const PolledPath& path : tenure.paths) {
    const auto vote = step.accepted_votes.find(path.address);
    const std::optional<Period> rejection = path.rejected_periods.find_next_period(period.begin);
    if (vote != step.accepted_votes.end() && !is_device_address(path.address) &&
        (!rejection || rejection->begin >= period.end) &&
        to_nanoseconds(path.round_trip) < std::abs(step.size_ns)) {
      steady_votes.insert(vote->second);
    }
  }
  return steady_votes.size() > step.servers.liar_count;
}

/// Returns the part of `doubted_period` in which a host with `tenure` may have followed the servers
/// that made `step`.
Period find_affected_period(const ServerTenure& tenure, const ServerStep& step,
                            Period doubted_period) {
  // The host's quorum stays fresh for a while after its last exchanges.
  doubted_period.end =
      add_to_time(doubted_period.end.time_since_epoch().count(), tenure.get_max_exchange_age_ns());
  const Period period = get_witness_period(tenure, step);
  if (const StablePeriod* const stable = find_stable_period(tenure, period, step)) {
    if (stable->period.begin <= period.begin) {
      return {};
    }
    // The stable period is on the time scale after the step.
    if (step.uncertainty_ns) {
      doubted_period.end = std::min(
          doubted_period.end, add_to_time(stable->period.begin.time_since_epoch().count(),
                                          std::max(0.0, *step.uncertainty_ns - step.size_ns)));
    }
  }
  return doubted_period.intersect_with({tenure.period.begin, tenure.period.end + kLiarWindow});
}

/// Returns the number of abandoned votes of `step` whose address satisfies `is_counted`.
std::size_t count_abandoned_votes(const ServerStep& step, const auto& is_counted) {
  std::set<std::string_view> votes;
  for (const auto& [address, vote] : step.abandoned_votes) {
    if (!is_device_address(address) && is_counted(address)) {
      votes.insert(vote);
    }
  }
  return votes.size();
}

/// Returns the first time by which a host with `tenure` has accepted more than f of the abandoned
/// votes of `step`, counted from `begin`, or else the end of kAllTime.
UnixTime find_acceptance_time(const ServerTenure& tenure, const ServerStep& step, UnixTime begin) {
  begin = std::max(begin, tenure.period.begin);
  std::map<std::string_view, UnixTime> times_by_address;
  for (const PolledPath& path : tenure.paths) {
    const std::optional<Period> rejection = path.rejected_periods.find_next_period(begin);
    const UnixTime time = rejection && rejection->begin <= begin ? rejection->end : begin;
    if (time < tenure.period.end) {
      times_by_address.emplace(path.address, time);
    }
  }
  UnixTime first_time = kAllTime.end;
  for (const UnixTime time : std::views::values(times_by_address)) {
    const auto is_accepted = [&](const std::string& address) {
      const auto entry = times_by_address.find(address);
      return entry != times_by_address.end() && entry->second <= time;
    };
    if (time < first_time && count_abandoned_votes(step, is_accepted) > step.servers.liar_count) {
      first_time = time;
    }
  }
  return first_time;
}

/// Returns the part of `doubted_period` in which a host with `tenure` may have followed the
/// abandoned servers of `step`.
Period find_abandoned_period(const ServerTenure& tenure, const ServerStep& step,
                             const Period& doubted_period) {
  if (doubted_period.is_empty() ||
      find_acceptance_time(tenure, step, step.interval.end) >= doubted_period.end) {
    return {};
  }
  const UnixTime last_fresh_time =
      add_to_time(tenure.period.end.time_since_epoch().count(), tenure.get_max_exchange_age_ns());
  return doubted_period.intersect_with({tenure.period.begin, last_fresh_time});
}

/// Returns whether the size of `measured` is known, and may be that of `step`.
bool has_size_of(const ServerStep& measured, const ServerStep& step) {
  return measured.uncertainty_ns && (measured.size_ns > 0) == (step.size_ns > 0) &&
         (step.uncertainty_ns ? std::abs(measured.size_ns - step.size_ns) <=
                                    *measured.uncertainty_ns + *step.uncertainty_ns
                              : measured.size_ns <= step.size_ns + *measured.uncertainty_ns);
}

bool is_step_refuted(const HostEvidence& host, const ServerStep& step,
                     std::span<const HostEvidence> hosts) {
  return std::ranges::any_of(hosts, [&](const HostEvidence& other) {
    return &other != &host &&
           std::ranges::any_of(other.tenures, [&step](const ServerTenure& tenure) {
             return refutes_step(tenure, step);
           });
  });
}

}  // namespace

FleetEvidence::FleetEvidence(std::span<const HostEvidence> hosts) {
  for (const HostEvidence& host : hosts) {
    for (const ServerStep& step : host.steps) {
      if (is_step_refuted(host, step, hosts)) {
        refuted_steps_.insert(&step);
      }
    }
  }
  for (const HostEvidence& host : hosts) {
    add_steps(host, hosts);
    for (const DeclarationDisproof& disproof : host.disproofs) {
      for (const std::string& address : disproof.addresses) {
        if (!is_device_address(address)) {
          disproved_declarations_.emplace(address, disproof.declared_round_trip);
        }
      }
    }
  }
}

void FleetEvidence::add_steps(const HostEvidence& host, std::span<const HostEvidence> hosts) {
  for (const ServerStep& step : host.steps) {
    if (step.partner_index && std::ranges::any_of(hosts, [&](const HostEvidence& other) {
          return &other != &host && has_unrecorded_partner(host, step, other);
        })) {
      invalid_pair_steps_.insert({&step, &host.steps[*step.partner_index]});
    }
  }
  for (const ServerStep& step : host.steps) {
    const bool has_lost_partner =
        invalid_pair_steps_.contains(&step) ||
        (step.partner_index && refuted_steps_.contains(&host.steps[*step.partner_index]));
    const Period period =
        has_lost_partner ? Period{kAllTime.begin, step.interval.end} : step.doubted_period;
    if (refuted_steps_.contains(&step) || period.is_empty()) {
      continue;
    }
    RecordedStep& recorded = steps_by_addresses_[step.servers.addresses].emplace_back(
        RecordedStep{&host, &step, period});
    if (count_abandoned_votes(step, [](const std::string& /*address*/) { return true; }) >
        step.servers.liar_count) {
      recorded.abandonment_end = find_abandonment_end(host, step, hosts);
    }
  }
}

const ServerStep* FleetEvidence::find_recorded_step(const HostEvidence& host,
                                                    const ServerStep& step) const {
  const auto recorded = std::ranges::find_if(host.steps, [&](const ServerStep& own) {
    return has_size_of(own, step) && !own.interval.intersect_with(step.interval).is_empty() &&
           !refuted_steps_.contains(&own);
  });
  return recorded == host.steps.end() ? nullptr : &*recorded;
}

bool FleetEvidence::has_unrecorded_partner(const HostEvidence& host, const ServerStep& step,
                                           const HostEvidence& other) const {
  const ServerStep* const other_step = find_recorded_step(other, step);
  if (other_step == nullptr || !other_step->partner_index) {
    return false;
  }
  const ServerStep& partner = other.steps[*other_step->partner_index];
  return !refuted_steps_.contains(&partner) && find_recorded_step(host, partner) == nullptr;
}

bool FleetEvidence::has_abandoned_servers(const ServerStep& later, const ServerStep& step) const {
  const auto has_stepped = [&later](const std::string& address) {
    return later.accepted_votes.contains(address);
  };
  return !refuted_steps_.contains(&later) &&
         count_abandoned_votes(step, has_stepped) > step.servers.liar_count;
}

UnixTime FleetEvidence::find_abandonment_end(const HostEvidence& host, const ServerStep& step,
                                             std::span<const HostEvidence> hosts) const {
  UnixTime end = kAllTime.end;
  for (const ServerTenure& tenure : host.tenures) {
    end = std::min(end, find_acceptance_time(tenure, step, get_witness_period(tenure, step).end));
  }
  for (const HostEvidence& other : hosts) {
    for (const ServerStep& later : other.steps) {
      if (&other == &host || later.interval.end < step.interval.begin ||
          later.interval.end >= end || !has_abandoned_servers(later, step)) {
        continue;
      }
      const auto confirms_step = [&](const HostEvidence& third) {
        const ServerStep* const recorded = find_recorded_step(third, later);
        return &third != &other && recorded != nullptr && has_abandoned_servers(*recorded, step);
      };
      // A step of another size may have come first, or may be a freeze.
      if (has_size_of(later, step) || (later.interval.begin >= step.interval.end &&
                                       (later.size_ns < 0 || later.is_freeze_detectable ||
                                        std::ranges::any_of(hosts, confirms_step)))) {
        end = later.interval.end;
      }
    }
  }
  return end;
}

void FleetEvidence::regrade_own_steps(const HostEvidence& host, ExternalEvidence& evidence) const {
  for (const ServerStep& step : host.steps) {
    if (refuted_steps_.contains(&step)) {
      if (step.size_ns > 0) {
        evidence.freeze_times.insert(step.next_time);
      }
    } else if (invalid_pair_steps_.contains(&step)) {
      evidence.stepped_periods.add_period({kAllTime.begin, step.previous_end});
    }
  }
}

std::vector<SourceUse> FleetEvidence::mark_false_declarations(std::vector<SourceUse> uses) const {
  for (SourceUse& use : uses) {
    use.has_false_declaration |=
        disproved_declarations_.contains({use.address, use.trusted_round_trip});
  }
  return uses;
}

ExternalEvidence FleetEvidence::find_external_evidence(const HostEvidence& host) const {
  ExternalEvidence evidence;
  regrade_own_steps(host, evidence);
  for (const ServerTenure& tenure : host.tenures) {
    for (const auto& [addresses, steps] : steps_by_addresses_) {
      if (count_shared_servers(addresses, tenure.servers) <= tenure.servers.liar_count) {
        continue;
      }
      for (const auto& [other_host, step, doubted_period, abandonment_end] : steps) {
        // A host that has recorded the step has drawn its own conclusion.
        if (other_host == &host || find_recorded_step(host, *step) != nullptr) {
          continue;
        }
        evidence.stepped_periods.add_period(find_affected_period(tenure, *step, doubted_period));
        evidence.stepped_periods.add_period(
            find_abandoned_period(tenure, *step, {doubted_period.begin, abandonment_end}));
      }
    }
  }
  for (const RecordedUse& use : host.uses) {
    const Duration round_trip = get_declared_round_trip(use.server);
    for (const std::string& address : use.addresses) {
      if (disproved_declarations_.contains({address, round_trip})) {
        evidence.disproofs.push_back({.addresses = {address}, .declared_round_trip = round_trip});
      }
    }
  }
  return evidence;
}

}  // namespace curlew
