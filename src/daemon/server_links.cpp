#include "daemon/server_links.h"

#include <algorithm>
#include <ranges>

namespace curlew {
namespace {

std::string make_link_key(const DaemonConfig& config, const ServerConfig& server) {
  const std::string nts_text =
      server.nts ? fmt::format("{} {}", server.nts->key_port, server.nts->trusted_certificates)
                 : "";
  return fmt::format("{} {} {} {}\n{}", config.dscp, server.get_source_text(),
                     server.get_address_text(), server.name, nts_text);
}

}  // namespace

void ServerLinks::start_lookups(const DaemonConfig& config) {
  for (const ServerConfig& server : config.servers) {
    if (std::unique_ptr<ServerLink>& link = links_[make_link_key(config, server)]) {
      link->get_lookup().start_lookup();
    } else {
      link = std::make_unique<ServerLink>(
          server, TransportOptions{.dscp = config.dscp, .source_address = server.source_address},
          environment_);
    }
  }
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
  std::erase_if(links_, [this](const auto& entry) {
    return !entry.second->get_lookup().is_pending() &&
           std::ranges::count(active_links_, entry.second.get()) == 0;
  });
}

void ServerLinks::synchronize_addresses(Host& host, CounterTicks now) {
  for (std::size_t index = 0; index < size(); ++index) {
    host.set_server_lookup(index, active_links_[index]->get_lookup().get_result(), now);
    if (active_links_[index]->take_address_failure()) {
      host.select_next_address(index, now);
    }
  }
  for (std::size_t index = 0; index < size(); ++index) {
    active_links_[index]->set_address(host.get_server_identities()[index].address);
  }
}

bool ServerLinks::is_idle() const {
  return std::ranges::all_of(links_ | std::views::values, [](const auto& link) {
    return link->get_lookup().get_worker().is_idle();
  });
}

}  // namespace curlew
