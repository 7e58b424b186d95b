#include "daemon/server_lookup.h"

#include <algorithm>
#include <iterator>

namespace curlew {

ServerLookup::ServerLookup(const ServerConfig& config, const Resolver& resolver, Log& log,
                           CompletionQueue& completions)
    : name_(config.address),
      resolver_(resolver),
      completions_(completions),
      error_(log, "lookup of server " + config.name) {
  start_lookup();
}

void ServerLookup::start_lookup() {
  is_refreshed_ = false;
  post_lookup();
}

void ServerLookup::refresh_lookup(SteadyTime now) {
  if (!next_refresh_time_) {
    next_refresh_time_ = now + kLookupInterval;
  } else if (now >= *next_refresh_time_ && !is_lookup_pending_) {
    next_refresh_time_ = now + kLookupInterval;
    is_refreshed_ = true;
    post_lookup();
  }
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
  if (!result_.alias.value_or("").empty() || is_alias_lookup_pending_ || addresses_.size() != 1 ||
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

bool ServerLookup::set_redirect_address(const std::string& address) {
  if (address == redirect_address_) {
    return false;
  }
  redirect_address_ = address;
  update_possible_aliases();
  return true;
}

void ServerLookup::set_reverse_addresses(const std::vector<SocketAddress>& addresses) {
  std::vector<SocketAddress> others = addresses;
  const bool is_confirmed = std::erase(others, addresses_.front()) != 0;
  // A name with more addresses than one of each family may stand for several machines.
  const bool is_pair = is_confirmed && others.size() == 1 && others.front().get_family() == AF_INET;
  result_.alias = is_pair ? others.front().to_string() : "";
  if (is_confirmed) {
    reverse_addresses_.clear();
    if (!is_pair) {
      std::ranges::transform(others, std::back_inserter(reverse_addresses_),
                             &SocketAddress::to_string);
      std::ranges::sort(reverse_addresses_);
    }
    update_possible_aliases();
  }
}

void ServerLookup::update_possible_aliases() {
  std::vector<std::string> aliases = reverse_addresses_;
  if (!redirect_address_.empty()) {
    aliases.insert(aliases.begin(), redirect_address_);
  }
  if (aliases != result_.possible_aliases) {
    result_.possible_aliases = std::move(aliases);
    reset_stability();
  }
}

void ServerLookup::reset_stability() {
  unchanged_lookup_count_ = 0;
  result_.is_stable = false;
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
  if (!std::ranges::is_permutation(*addresses, addresses_)) {
    addresses_ = std::move(*addresses);
    result_ = {};
    std::ranges::transform(addresses_, std::back_inserter(result_.addresses),
                           &SocketAddress::to_string);
    reverse_addresses_.clear();
    update_possible_aliases();
    reset_stability();
  } else if (is_refreshed_) {
    result_.is_stable = ++unchanged_lookup_count_ >= kStableLookupDuration / kLookupInterval;
  }
  start_alias_lookup();
}

}  // namespace curlew
