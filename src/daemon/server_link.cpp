#include "daemon/server_link.h"

#include <algorithm>

#include "ntp/timing_loop.h"

namespace curlew {
namespace {

/// A sample votes for minutes, so the first request waits for the aliases. A working resolver is
/// faster than this, and one that is down must not hold back a numeric address.
constexpr Duration kAliasTimeout = std::chrono::milliseconds{250};
/// The resolver may be unreachable at boot.
constexpr Duration kAliasRetryInterval = std::chrono::minutes{5};

/// A name with more addresses than one of each family may stand for several machines.
std::optional<SocketAddress> select_ipv4_alias(std::vector<SocketAddress> aliases,
                                               const SocketAddress& address) {
  const bool is_dual_stack_pair = std::erase(aliases, address) != 0 && aliases.size() == 1 &&
                                  aliases.front().get_family() == AF_INET;
  return is_dual_stack_pair ? std::optional{aliases.front()} : std::nullopt;
}

}  // namespace

ServerLink::ServerLink(std::size_t server_index, const ServerConfig& config,
                       LinkEnvironment& environment)
    : server_index_(server_index),
      name_(config.address),
      environment_(environment),
      lookup_error_(environment.log, "lookup of server " + config.name),
      socket_error_(environment.log, "socket of server " + config.name) {
  start_lookup();
}

void ServerLink::reassign_index(std::optional<std::size_t> server_index) {
  server_index_ = server_index;
  if (server_index && !addresses_.empty()) {
    report_addresses();
    start_lookup();
  }
}

void ServerLink::send_request(ByteView request, SteadyTime now) {
  first_request_time_ = first_request_time_.value_or(now);
  if (is_alias_lookup_pending_ && now - *first_request_time_ < kAliasTimeout) {
    return;
  }
  if (now - std::max(*first_request_time_, last_alias_retry_time_) >= kAliasRetryInterval) {
    last_alias_retry_time_ = now;
    start_alias_lookup();
  }
  if (silence_detector_.record_request(now)) {
    select_address(address_index_ + 1);
    start_lookup();
  } else if (transport_ == nullptr) {
    select_address(0);
  }
  is_reply_outstanding_ = true;
  if (transport_ != nullptr && !transport_->send_request(request)) {
    socket_error_.record_result(make_errno_failure("cannot send to {}", address_text_));
  }
}

void ServerLink::record_exchange() {
  is_reply_outstanding_ = silence_detector_.get_unanswered_count() != 1;
  silence_detector_.record_exchange();
  lookup_error_.record_result({});
  socket_error_.record_result({});
}

int ServerLink::get_awaited_descriptor() const {
  return transport_ != nullptr && is_reply_outstanding_ ? transport_->get_descriptor() : -1;
}

std::optional<ReceivedReply> ServerLink::receive_reply() {
  return transport_ != nullptr ? transport_->receive_reply() : std::nullopt;
}

LinkStatus ServerLink::get_status() const {
  const std::string& socket_error = socket_error_.get_error();
  return {address_text_, socket_error.empty() ? lookup_error_.get_error() : socket_error};
}

void ServerLink::start_lookup() {
  if (std::exchange(is_lookup_pending_, true)) {
    return;
  }
  if (const auto numeric_address = parse_socket_address(name_.host, name_.port)) {
    post_lookup_result(std::vector{*numeric_address});
    return;
  }
  const Result<> result =
      resolver_.post_task([this] { post_lookup_result(environment_.resolve_name(name_)); });
  if (!result) {
    post_lookup_result(tl::unexpected(result.error()));
  }
}

void ServerLink::post_lookup_result(Result<std::vector<SocketAddress>> addresses) {
  environment_.completions.post_completion(
      [this, addresses = std::move(addresses)] { finish_lookup(addresses); });
}

void ServerLink::finish_lookup(const Result<std::vector<SocketAddress>>& addresses) {
  is_lookup_pending_ = false;
  if (!addresses) {
    lookup_error_.record_result(tl::unexpected(addresses.error()));
    return;
  }
  lookup_error_.record_result({});
  // A resolver that rotates its answers must not disturb the order in which addresses are tried.
  if (!std::ranges::is_permutation(*addresses, addresses_)) {
    addresses_ = *addresses;
    transport_ = nullptr;
    std::erase_if(transports_, [this](const auto& entry) {
      return std::ranges::count(addresses_, entry.first, &SocketAddress::to_string) == 0;
    });
    alias_.reset();
    first_request_time_.reset();
    report_addresses();
    select_address(0);
  }
  start_alias_lookup();
}

void ServerLink::start_alias_lookup() {
  if (alias_ || is_alias_lookup_pending_ || addresses_.size() != 1 ||
      addresses_.front().get_family() != AF_INET6) {
    return;
  }
  const Result<> posted = resolver_.post_task([this, address = addresses_.front()] {
    const auto alias = select_ipv4_alias(environment_.find_aliases(address), address);
    environment_.completions.post_completion([this, address, alias] {
      is_alias_lookup_pending_ = false;
      if (alias && addresses_.front() == address) {
        alias_ = alias;
        report_addresses();
      }
    });
  });
  is_alias_lookup_pending_ = posted.has_value();
}

void ServerLink::report_addresses() {
  std::vector<SocketAddress> addresses = addresses_;
  if (alias_) {
    addresses.push_back(*alias_);
  }
  if (server_index_) {
    environment_.handle_addresses(*server_index_, addresses);
  }
}

void ServerLink::select_address(std::size_t address_index) {
  transport_ = nullptr;
  // Skips addresses without a route, such as IPv6 ones on an IPv4 host.
  for (std::size_t attempt = 1; transport_ == nullptr && attempt <= addresses_.size(); ++attempt) {
    address_index_ = address_index++ % addresses_.size();
    address_text_ = addresses_[address_index_].to_string();
    const Result<> result = select_transport(addresses_[address_index_]);
    if (!result && attempt == addresses_.size()) {
      socket_error_.record_result(result);
    }
  }
}

Result<> ServerLink::select_transport(const SocketAddress& address) {
  auto new_transport = environment_.open_transport(address);
  std::unique_ptr<ClientTransport>& transport = transports_[address.to_string()];
  if (!new_transport && !transport) {
    return tl::unexpected(new_transport.error());
  }
  // A connected socket keeps its source address after the host has lost it.
  if (new_transport &&
      (!transport || !std::ranges::equal(transport->get_source_address().get_ip_bytes(),
                                         (*new_transport)->get_source_address().get_ip_bytes()))) {
    transport = std::move(*new_transport);
  }
  transport_ = transport.get();
  // Every machine has the loopback addresses, so they do not identify this host's chronyd.
  const SocketAddress source = transport->get_source_address();
  own_reference_id_ = source.is_loopback() ? 0 : compute_reference_id(source.get_ip_bytes());
  return {};
}

}  // namespace curlew
