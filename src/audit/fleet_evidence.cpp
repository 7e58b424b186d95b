#include "audit/fleet_evidence.h"

#include <algorithm>
#include <cmath>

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

}  // namespace

FleetEvidence::FleetEvidence(std::span<const HostEvidence> hosts) {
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
    const auto is_witness = [&](const HostEvidence& other) {
      return &other != &host &&
             std::ranges::any_of(other.tenures, [&step](const ServerTenure& tenure) {
               return refutes_step(tenure, step);
             });
    };
    if (std::ranges::any_of(hosts, is_witness)) {
      refuted_steps_.insert(&step);
    }
  }
  for (const ServerStep& step : host.steps) {
    const bool has_refuted_partner =
        step.partner_index && refuted_steps_.contains(&host.steps[*step.partner_index]);
    const Period period =
        has_refuted_partner ? Period{kAllTime.begin, step.interval.end} : step.doubted_period;
    if (!refuted_steps_.contains(&step) && !period.is_empty()) {
      steps_by_addresses_[step.servers.addresses].push_back({&host, &step, period});
    }
  }
}

bool FleetEvidence::has_recorded_step(const HostEvidence& host, const ServerStep& step) const {
  return std::ranges::any_of(host.steps, [&](const ServerStep& own) {
    const bool has_same_size =
        own.uncertainty_ns &&
        (step.uncertainty_ns
             ? std::abs(own.size_ns - step.size_ns) <= *own.uncertainty_ns + *step.uncertainty_ns
             : own.size_ns <= step.size_ns + *own.uncertainty_ns);
    return has_same_size && (own.size_ns > 0) == (step.size_ns > 0) &&
           !own.interval.intersect_with(step.interval).is_empty() && !refuted_steps_.contains(&own);
  });
}

ExternalEvidence FleetEvidence::find_external_evidence(const HostEvidence& host) const {
  ExternalEvidence evidence;
  for (const ServerStep& step : host.steps) {
    if (step.size_ns > 0 && refuted_steps_.contains(&step)) {
      evidence.freeze_times.insert(step.next_time);
    }
  }
  for (const ServerTenure& tenure : host.tenures) {
    for (const auto& [addresses, steps] : steps_by_addresses_) {
      if (count_shared_servers(addresses, tenure.servers) <= tenure.servers.liar_count) {
        continue;
      }
      for (const auto& [other_host, step, doubted_period] : steps) {
        if (other_host != &host && !has_recorded_step(host, *step)) {
          evidence.stepped_periods.add_period(find_affected_period(tenure, *step, doubted_period));
        }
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
