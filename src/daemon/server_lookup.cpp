#include "daemon/server_lookup.h"

#include <algorithm>
#include <iterator>

namespace curlew {
namespace {

Addresses format_addresses(const std::vector<SocketAddress>& addresses) {
  Addresses texts;
  std::ranges::transform(addresses, std::back_inserter(texts), &SocketAddress::to_string);
  return texts;
}

}  // namespace

ServerLookup::ServerLookup(const ServerConfig& config, const Resolver& resolver, Log& log,
                           CompletionQueue& completions)
    : name_(config.address),
      resolver_(resolver),
      completions_(completions),
      result_{.is_redirect_pending = config.nts.has_value()},
      error_(log, "lookup of server " + config.name) {
  start_lookup();
}

void ServerLookup::start_lookup() {
  is_refreshed_ = false;
  post_lookup();
  post_redirect_lookup();
}

bool ServerLookup::refresh_lookup(SteadyTime now, Duration interval) {
  last_refresh_time_ = last_refresh_time_.value_or(now);
  if (now.time_since_epoch() / interval == last_refresh_time_->time_since_epoch() / interval ||
      is_lookup_pending_) {
    return false;
  }
  last_refresh_time_ = now;
  start_lookup();
  is_refreshed_ = true;
  return true;
}

void ServerLookup::post_lookup() {
  if (std::exchange(is_lookup_pending_, true)) {
    return;
  }
  if (is_device_address(name_.host)) {
    is_lookup_pending_ = false;
    result_.addresses = {name_.host};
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

void ServerLookup::finish_lookup(Result<std::vector<SocketAddress>> addresses) {
  is_lookup_pending_ = false;
  if (!addresses) {
    error_.record_result(tl::unexpected(addresses.error()));
    return;
  }
  clear_error();
  // A resolver that rotates its answers must not disturb the order in which addresses are tried.
  if (Addresses texts = format_addresses(*addresses);
      !std::ranges::is_permutation(texts, result_.addresses)) {
    result_.addresses = std::move(texts);
  }
}

void ServerLookup::post_redirect_lookup() {
  if (is_redirect_lookup_pending_ || !redirect_ || redirect_->host.empty()) {
    return;
  }
  const Result<> posted = worker_.post_task([this, redirect = *redirect_] {
    const auto addresses = resolver_.resolve_name({redirect.host, redirect.target.get_port()});
    completions_.post_completion([this, redirect, addresses] {
      is_redirect_lookup_pending_ = false;
      if (addresses && redirect_ == redirect) {
        // A result without the target's family may come from a failed A or AAAA query.
        has_redirect_moved_ = !update_redirect_addresses(redirect, format_addresses(*addresses)) &&
                              std::ranges::count(*addresses, redirect.target) == 0 &&
                              std::ranges::count(*addresses, redirect.target.get_family(),
                                                 &SocketAddress::get_family) != 0;
      }
    });
  });
  is_redirect_lookup_pending_ = posted.has_value();
}

bool ServerLookup::set_redirect(const SocketAddress& polled_address, const NtsSession& session) {
  const Redirect redirect{polled_address, session.ntp_address, session.ntp_host};
  if (redirect_ == redirect) {
    return false;
  }
  redirect_ = redirect;
  has_redirect_moved_ = false;
  // A saved session has the aliases of an earlier time.
  post_redirect_lookup();
  const bool was_pending = std::exchange(result_.is_redirect_pending, false);
  return update_redirect_addresses(redirect, session.ntp_aliases) || was_pending;
}

bool ServerLookup::clear_redirect() {
  redirect_.reset();
  const bool was_pending = std::exchange(result_.is_redirect_pending, false);
  return !std::exchange(result_.redirect_addresses, {}).empty() || was_pending;
}

bool ServerLookup::update_redirect_addresses(const Redirect& redirect, Addresses name_addresses) {
  const std::string target = redirect.target.to_string();
  std::erase(name_addresses, target);
  std::ranges::sort(name_addresses);
  if (redirect.target != redirect.polled_address || !name_addresses.empty()) {
    name_addresses.insert(name_addresses.begin(), target);
  }
  return std::exchange(result_.redirect_addresses, name_addresses) != name_addresses;
}

}  // namespace curlew
