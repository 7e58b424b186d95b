#include "daemon/server_links.h"

#include <algorithm>
#include <iterator>
#include <ranges>

namespace curlew {
namespace {

std::string make_link_key(const DaemonConfig& config, const ServerConfig& server) {
  const std::string nts_text =
      server.nts ? fmt::format("{} {}", server.nts->key_port, server.nts->trusted_certificates)
                 : "";
  const PhcPaths& paths = server.phc_paths;
  return fmt::format("{} {} {} {} {}\n{}\n{}\n{}\n{}", config.dscp, get_name(server.kind),
                     server.get_source_text(), server.get_address_text(), server.name, nts_text,
                     paths.device.native(), paths.ptp4l_socket.native(),
                     paths.error_bound_file.native());
}

/// Returns the addresses by which the assignment of votes recognizes the machines of `lookup`.
Addresses list_machine_addresses(const LookupResult& lookup) {
  Addresses addresses = replace_ptp_ports(lookup.addresses);
  std::ranges::copy(lookup.redirect_addresses, std::back_inserter(addresses));
  return addresses;
}

/// Returns the lookup of the server at `index`. A periodic one keeps an address that answers, or a
/// name with rotating answers would lose its path every minute. It does not if another entry has
/// that address or a new one, because the result would then join the two entries' machines.
LookupResult select_lookup(const ServerLookup& lookup, const Host& host, std::size_t index) {
  const std::vector<ServerIdentity>& servers = host.get_server_identities();
  LookupResult result = lookup.get_result();
  const ServerIdentity& server = servers[index];
  // The host ignores a result without addresses, but polls its known ones and follows the redirect.
  if (result.addresses.empty() && !result.is_redirect_pending) {
    result.addresses = server.lookup.addresses;
  }
  Addresses own_addresses = list_machine_addresses(result);
  std::ranges::copy(replace_ptp_ports({server.address, server.get_destination()}),
                    std::back_inserter(own_addresses));
  const auto is_other_user = [&](const ServerIdentity& other) {
    return other.configured_address != server.configured_address &&
           std::ranges::find_first_of(own_addresses, list_machine_addresses(other.lookup)) !=
               own_addresses.end();
  };
  if (lookup.is_refreshed() && !result.addresses.empty() && !server.path_address.empty() &&
      server.path_address == server.address && !result.has_address(server.address) &&
      !host.is_server_refusing(index) && std::ranges::none_of(servers, is_other_user)) {
    result.addresses.insert(result.addresses.begin(), server.address);
  }
  return result;
}

}  // namespace

void ServerLinks::start_lookups(const DaemonConfig& config) {
  for (const ServerConfig& server : config.servers) {
    if (std::unique_ptr<ServerLink>& link = links_[make_link_key(config, server)]) {
      link->get_lookup().start_lookup();
    } else {
      link =
          std::make_unique<ServerLink>(server, config.make_transport_options(server), environment_);
    }
  }
}

void ServerLinks::review_sources(const Host& host, SteadyTime now) {
  for (std::size_t index = 0; index < size(); ++index) {
    active_links_[index]->review_source(!host.is_server_refusing(index), now);
  }
}

bool ServerLinks::refresh_lookups(SteadyTime now, Duration interval) {
  for (ServerLink* const link : active_links_) {
    if (link->get_lookup().refresh_lookup(now, interval)) {
      refresh_deadline_ = now + kLookupTimeout;
    }
    link->check_unpolled_redirect(now);
  }
  return std::ranges::any_of(active_links_, &ServerLink::needs_address_update);
}

bool ServerLinks::is_refresh_pending(SteadyTime now) const {
  return now < refresh_deadline_ && has_pending_lookup();
}

bool ServerLinks::has_pending_lookup() const {
  return std::ranges::any_of(links_ | std::views::values,
                             [](const auto& link) { return link->get_lookup().is_pending(); });
}

void ServerLinks::wait_for_lookups(SteadyTime deadline) {
  while (has_pending_lookup() && std::chrono::steady_clock::now() < deadline) {
    for (const auto& link : links_ | std::views::values) {
      std::ignore = link->get_lookup().get_worker().wait_until_idle(deadline);
    }
    environment_.completions.run_completions();
  }
}

void ServerLinks::assign_servers(const DaemonConfig& config) {
  active_links_.clear();
  for (const ServerConfig& server : config.servers) {
    active_links_.push_back(links_.at(make_link_key(config, server)).get());
  }
  // All servers have the same trusted certificates.
  if (const auto server = std::ranges::find_if(
          config.servers, [](const auto& entry) { return entry.nts.has_value(); });
      server != config.servers.end()) {
    environment_.nts_clients->discard_untrusted_sessions(server->nts->trusted_certificates);
  }
  std::erase_if(links_, [this](const auto& entry) {
    return !entry.second->is_pending() &&
           std::ranges::count(active_links_, entry.second.get()) == 0;
  });
}

void ServerLinks::synchronize_addresses(Host& host, CounterTicks now) {
  std::vector<LookupResult> lookups;
  lookups.reserve(size());
  for (std::size_t index = 0; index < size(); ++index) {
    lookups.push_back(select_lookup(active_links_[index]->get_lookup(), host, index));
  }
  host.set_server_lookups(lookups, now);
  for (std::size_t index = 0; index < size(); ++index) {
    if (active_links_[index]->take_address_failure()) {
      host.select_next_address(index, now);
    }
  }
  for (std::size_t index = 0; index < size(); ++index) {
    const ServerIdentity& server = host.get_server_identities()[index];
    active_links_[index]->set_address(server.address, server.lookup.addresses.size());
    active_links_[index]->set_unpolled_redirect(
        server.is_duplicate && !server.lookup.redirect_addresses.empty() ? server.get_destination()
                                                                         : "");
  }
}

bool ServerLinks::is_idle() const {
  return std::ranges::all_of(links_ | std::views::values, [](const auto& link) {
    ClockReader* const reader = link->get_clock_reader();
    return link->get_lookup().get_worker().is_idle() &&
           (reader == nullptr || reader->get_worker().is_idle());
  });
}

}  // namespace curlew
