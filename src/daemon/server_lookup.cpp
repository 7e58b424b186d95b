#include "daemon/server_lookup.h"

#include <algorithm>
#include <iterator>

#include "host/identity/server_addresses.h"
#include "platform/udp/udp_socket.h"

namespace curlew {

bool has_route_to(const SocketAddress& address) {
  return UdpSocket::open_connected_socket(address).has_value();
}

ServerLookup::ServerLookup(const ServerConfig& config, const Resolver& resolver, Log& log,
                           CompletionQueue& completions, const bool& are_pools_silent)
    : name_(config.address),
      is_pool_(config.is_pool),
      is_redirect_pending_(config.is_pool && config.nts),
      resolver_(resolver),
      completions_(completions),
      are_pools_silent_(are_pools_silent),
      error_(log, "lookup of server " + config.name) {
  start_lookup();
}

void ServerLookup::start_lookup() {
  is_refreshed_ = false;
  post_lookup();
  start_redirect_lookup();
}

bool ServerLookup::refresh_lookup(SteadyTime now, Duration interval) {
  last_refresh_time_ = last_refresh_time_.value_or(now);
  if (now.time_since_epoch() / interval == last_refresh_time_->time_since_epoch() / interval ||
      is_lookup_pending_) {
    return false;
  }
  refresh_interval_ = std::min<Duration>(interval, now - *std::exchange(last_refresh_time_, now));
  is_refreshed_ = true;
  post_lookup();
  start_redirect_lookup();
  return true;
}

void ServerLookup::post_lookup() {
  if (std::exchange(is_lookup_pending_, true)) {
    return;
  }
  if (const auto numeric_address = parse_socket_address(name_.host, name_.port)) {
    finish_lookup(std::vector{*numeric_address});
    return;
  }
  const Result<> posted = worker_.post_task([this] {
    completions_.post_completion(
        [this, addresses = resolver_.resolve_name(name_)] { finish_lookup(addresses); });
  });
  if (!posted) {
    finish_lookup(tl::unexpected(posted.error()));
  }
}

void ServerLookup::start_alias_lookup() {
  if (is_alias_lookup_pending_ || addresses_.size() != 1 ||
      addresses_.front().get_family() != AF_INET6) {
    return;
  }
  const Result<> posted = worker_.post_task([this, address = addresses_.front()] {
    completions_.post_completion([this, address, aliases = resolver_.find_aliases(address)] {
      is_alias_lookup_pending_ = false;
      if (addresses_ == std::vector{address}) {
        set_reverse_addresses(aliases);
      }
    });
  });
  is_alias_lookup_pending_ = posted.has_value();
}

void ServerLookup::start_redirect_lookup() {
  if (is_redirect_lookup_pending_ || !redirect_name_) {
    return;
  }
  const Result<> posted = worker_.post_task([this, name = *redirect_name_] {
    completions_.post_completion([this, name, addresses = resolver_.resolve_name(name.get_name())] {
      is_redirect_lookup_pending_ = false;
      if (addresses && redirect_name_ && redirect_name_->is_same_redirect(name)) {
        redirect_name_->record_lookup(*addresses);
        // An excluded server gets no reply that would call set_redirect().
        update_redirect_addresses();
      }
    });
  });
  is_redirect_lookup_pending_ = posted.has_value();
}

void ServerLookup::set_redirect_name(const NtsSession& session) {
  const std::string& host = session.ntp_host;
  // The addresses that a pool gains are other machines.
  if (is_pool_ || host.empty() || host == name_.host || parse_socket_address(host, name_.port)) {
    redirect_name_.reset();
  } else if (RedirectName name(host, session.ntp_address);
             !redirect_name_ || !redirect_name_->is_same_redirect(name)) {
    redirect_name_ = std::move(name);
    start_redirect_lookup();
  }
}

bool ServerLookup::set_redirect(const SocketAddress& polled_address, const NtsSession& session) {
  set_redirect_name(session);
  redirect_target_ = session.ntp_address;
  is_redirected_ = session.ntp_address != polled_address;
  session_aliases_ = session.ntp_aliases;
  return update_redirect_addresses();
}

bool ServerLookup::update_redirect_addresses() {
  std::vector<std::string> addresses;
  std::vector<std::string> other_family_addresses;
  if (is_redirected_) {
    addresses.push_back(redirect_target_.to_string());
  }
  for (const std::string& alias : join_addresses(
           session_aliases_, redirect_name_ ? redirect_name_->get_aliases() : Addresses{})) {
    if (is_ipv6_address(alias) != (redirect_target_.get_family() == AF_INET6)) {
      other_family_addresses.push_back(alias);
    } else if (!is_pool_) {
      addresses.push_back(alias);
    }
  }
  const bool has_changed = std::exchange(is_redirect_pending_, false) ||
                           addresses != redirect_addresses_ ||
                           other_family_addresses != other_family_redirect_addresses_;
  redirect_addresses_ = std::move(addresses);
  other_family_redirect_addresses_ = std::move(other_family_addresses);
  update_possible_aliases();
  return has_changed;
}

void ServerLookup::set_reverse_addresses(const std::vector<SocketAddress>& addresses) {
  // The servers of a pool often map back to its name, so this relates no two IPv6 addresses.
  std::vector<std::string> ipv4_addresses;
  for (const SocketAddress& address : addresses) {
    if (address.get_family() == AF_INET) {
      ipv4_addresses.push_back(address.to_string());
    }
  }
  const std::string previous_alias = result_.alias.value_or("");
  // A failed or unconfirmed lookup keeps the known aliases. If only the A query fails,
  // getaddrinfo() succeeds without IPv4 addresses.
  if (ipv4_addresses.empty() || std::ranges::count(addresses, addresses_.front()) == 0) {
    result_.alias = previous_alias;
    return;
  }
  // A name with more addresses than one of each family may stand for several machines.
  const bool is_pair = addresses.size() == 2 && ipv4_addresses.size() == 1;
  if (std::ranges::count(ipv4_addresses, previous_alias) == 0) {
    result_.alias = is_pair ? ipv4_addresses.front() : "";
  }
  if (!previous_alias.empty() && result_.alias != previous_alias) {
    reset_stability();
  }
  result_.has_reverse_name = true;
  std::ranges::sort(ipv4_addresses);
  reverse_addresses_ = is_pair ? std::vector<std::string>{} : std::move(ipv4_addresses);
  result_.reverse_aliases = reverse_addresses_.size() <= kMaxReverseAliasCount
                                ? reverse_addresses_
                                : std::vector<std::string>{};
  update_possible_aliases();
}

void ServerLookup::update_possible_aliases() {
  result_.is_redirect_pending = is_redirect_pending_;
  result_.has_redirect_lookup = redirect_name_ && redirect_name_->has_known_aliases();
  std::vector<std::string> other_family_aliases = other_family_redirect_addresses_;
  std::ranges::copy(reverse_addresses_, std::back_inserter(other_family_aliases));
  if (redirect_addresses_ != result_.possible_aliases ||
      other_family_aliases != result_.other_family_aliases) {
    result_.possible_aliases = redirect_addresses_;
    result_.other_family_aliases = std::move(other_family_aliases);
    reset_stability();
  }
}

void ServerLookup::reset_stability() {
  unchanged_duration_ = {};
  result_.is_stable = false;
}

bool ServerLookup::needs_other_family(const SocketAddress& preferred) const {
  const auto is_routable_in_current_family = [&](const SocketAddress& address) {
    return address.get_family() != preferred.get_family() && resolver_.has_route(address);
  };
  // The resolver's preference also changes in a total outage, which must not cost learned paths.
  return is_pool_ && preferred.get_family() != addresses_.front().get_family() &&
         (are_pools_silent_ || std::ranges::none_of(addresses_, is_routable_in_current_family)) &&
         resolver_.has_route(preferred);
}

void ServerLookup::finish_lookup(Result<std::vector<SocketAddress>> addresses) {
  is_lookup_pending_ = false;
  if (!addresses) {
    error_.record_result(tl::unexpected(addresses.error()));
    result_.is_stable = false;
    return;
  }
  clear_error();
  // A resolver that rotates its answers must not disturb the order in which addresses are tried.
  if (!std::ranges::is_permutation(*addresses, addresses_) ||
      (!addresses->empty() && needs_other_family(addresses->front()))) {
    addresses_ = std::move(*addresses);
    result_ = {};
    std::ranges::transform(addresses_, std::back_inserter(result_.addresses),
                           &SocketAddress::to_string);
    reverse_addresses_.clear();
    update_possible_aliases();
    reset_stability();
  } else if (is_refreshed_) {
    unchanged_duration_ += refresh_interval_;
    result_.is_stable = unchanged_duration_ >= kStableLookupDuration;
  }
  start_alias_lookup();
}

}  // namespace curlew
