#include "daemon/server_lookup.h"

#include <algorithm>

namespace curlew {
namespace {

/// A name with more addresses than one of each family may stand for several machines.
std::string select_ipv4_alias(std::vector<SocketAddress> aliases, const SocketAddress& address) {
  const bool is_dual_stack_pair = std::erase(aliases, address) != 0 && aliases.size() == 1 &&
                                  aliases.front().get_family() == AF_INET;
  return is_dual_stack_pair ? aliases.front().to_string() : "";
}

}  // namespace

ServerLookup::ServerLookup(const ServerConfig& config, const Resolver& resolver, Log& log,
                           CompletionQueue& completions)
    : name_(config.address),
      resolver_(resolver),
      completions_(completions),
      error_(log, "lookup of server " + config.name) {
  start_lookup();
}

void ServerLookup::start_lookup() {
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
    const std::string alias = select_ipv4_alias(resolver_.find_aliases(address), address);
    completions_.post_completion([this, address, alias] {
      is_alias_lookup_pending_ = false;
      if (addresses_ == std::vector{address}) {
        result_.alias = alias;
      }
    });
  });
  is_alias_lookup_pending_ = posted.has_value();
}

std::optional<SocketAddress> ServerLookup::find_address(const std::string& address) const {
  const auto match = std::ranges::find(result_.addresses, address);
  if (match == result_.addresses.end()) {
    return std::nullopt;
  }
  return addresses_[match - result_.addresses.begin()];
}

void ServerLookup::finish_lookup(Result<std::vector<SocketAddress>> addresses) {
  is_lookup_pending_ = false;
  if (!addresses) {
    error_.record_result(tl::unexpected(addresses.error()));
    return;
  }
  clear_error();
  // A resolver that rotates its answers must not disturb the order in which addresses are tried.
  if (!std::ranges::is_permutation(*addresses, addresses_)) {
    addresses_ = std::move(*addresses);
    result_ = {};
    std::ranges::transform(addresses_, std::back_inserter(result_.addresses),
                           &SocketAddress::to_string);
  }
  start_alias_lookup();
}

}  // namespace curlew
