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

/// Returns whether a host had fresh answers without a step from before `step` until after it.
bool is_stable_during(const ServerTenure& tenure, const ServerStep& step) {
  // A quorum can be fresh with replies of this age.
  static constexpr Duration kMargin = std::chrono::seconds{5};
  return std::ranges::any_of(tenure.stable_periods, [&step](const StablePeriod& stable) {
    return stable.period.begin <= step.interval.begin &&
           stable.period.end >= step.interval.end + kMargin &&
           stable.max_hidden_step_ns < std::abs(step.size_ns);
  });
}

/// Returns whether `host` has recorded `step` too, and so has drawn its own conclusion.
bool has_recorded_step(const HostEvidence& host, const ServerStep& step) {
  return std::ranges::any_of(host.steps, [&step](const ServerStep& own) {
    return std::abs(own.size_ns - step.size_ns) <= std::abs(step.size_ns) / 2 &&
           !own.interval.intersect_with(step.interval).is_empty();
  });
}

/// All but f of a host's servers take part in a step that it follows. So a host that shares more
/// than both values of f together has more of them than it tolerates liars.
bool refutes_step(const HostEvidence& host, const ServerStep& step) {
  return std::ranges::any_of(host.tenures, [&step](const ServerTenure& tenure) {
    return is_stable_during(tenure, step) &&
           count_shared_servers(step.servers.addresses, tenure.servers) >
               std::size_t{step.servers.liar_count} + tenure.servers.liar_count;
  });
}

}  // namespace

FleetEvidence::FleetEvidence(std::span<const HostEvidence> hosts) {
  for (const HostEvidence& host : hosts) {
    for (const ServerStep& step : host.steps) {
      if (std::ranges::any_of(hosts, [&](const HostEvidence& other) {
            return &other != &host && refutes_step(other, step);
          })) {
        refuted_steps_.insert(&step);
      } else {
        steps_by_addresses_[step.servers.addresses].push_back({&host, &step});
      }
    }
    for (const DeclarationDisproof& disproof : host.disproofs) {
      for (const std::string& address : disproof.addresses) {
        if (is_device_address(address)) {
          continue;
        }
        UnixTime& time = disproof_times_[{address, disproof.declared_round_trip}];
        time = std::max(time, disproof.time);
      }
    }
  }
}

ExternalEvidence FleetEvidence::find_external_evidence(const HostEvidence& host) const {
  ExternalEvidence evidence;
  for (const ServerStep& step : host.steps) {
    if (step.size_ns > 0 && refuted_steps_.contains(&step)) {
      evidence.freeze_times.insert(step.interval.end);
    }
  }
  for (const ServerTenure& tenure : host.tenures) {
    for (const auto& [addresses, steps] : steps_by_addresses_) {
      if (count_shared_servers(addresses, tenure.servers) <= tenure.servers.liar_count) {
        continue;
      }
      for (const auto& [other_host, step] : steps) {
        if (other_host != &host && !has_recorded_step(host, *step) &&
            !is_stable_during(tenure, *step)) {
          evidence.stepped_periods.add_period(step->doubted_period.intersect_with(
              {tenure.period.begin, tenure.period.end + kLiarWindow}));
        }
      }
    }
  }
  for (const RecordedUse& use : host.uses) {
    const Duration round_trip = get_declared_round_trip(use.server);
    for (const std::string& address : use.addresses) {
      if (const auto entry = disproof_times_.find({address, round_trip});
          entry != disproof_times_.end() && use.period.begin <= entry->second) {
        evidence.disproofs.push_back(
            {.addresses = {address}, .declared_round_trip = round_trip, .time = entry->second});
      }
    }
  }
  return evidence;
}

}  // namespace curlew
