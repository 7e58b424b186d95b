#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "daemon/log.h"
#include "host/identity/server_identity.h"
#include "platform/udp/socket_address.h"

namespace curlew {

/// How long a start, a reload or a first request waits for lookups. A working resolver is faster,
/// and one that is down must not hold back the other servers.
inline constexpr Duration kLookupTimeout = std::chrono::milliseconds{250};

/// The blocking calls of a lookup, which run on a worker.
struct Resolver {
  std::function<Result<std::vector<SocketAddress>>(const HostAndPort&)> resolve_name =
      resolve_addresses;
  std::function<std::vector<SocketAddress>(const SocketAddress&)> find_aliases = resolve_aliases;
};

/// Resolves the address of one configured server. Results arrive in completions, except that a
/// numeric address is known at once. Only the destructor blocks, for a running lookup.
class ServerLookup {
 public:
  /// Starts the first lookup. The references must outlive this object.
  ServerLookup(const ServerConfig& config, const Resolver& resolver, Log& log,
               CompletionQueue& completions);

  /// Resolves the name again. After a failure, the known addresses stay.
  void start_lookup();
  /// For a server with only an IPv6 address: looks for its IPv4 address, until one is found.
  void start_alias_lookup();

  [[nodiscard]] bool is_pending() const { return is_lookup_pending_ || is_alias_lookup_pending_; }
  [[nodiscard]] bool is_alias_pending() const { return is_alias_lookup_pending_; }

  [[nodiscard]] const LookupResult& get_result() const { return result_; }
  /// Returns the element of the result that has the text `address`.
  [[nodiscard]] std::optional<SocketAddress> find_address(const std::string& address) const;

  [[nodiscard]] const std::string& get_error() const { return error_.get_error(); }
  void clear_error() { error_.record_result({}); }
  [[nodiscard]] Worker& get_worker() { return worker_; }

 private:
  void finish_lookup(Result<std::vector<SocketAddress>> addresses);

  HostAndPort name_;
  const Resolver& resolver_;
  CompletionQueue& completions_;
  /// In the order of `result_.addresses`.
  std::vector<SocketAddress> addresses_;
  LookupResult result_;
  bool is_lookup_pending_ = false;
  bool is_alias_lookup_pending_ = false;
  ErrorTracker error_;
  /// One for each server, so that a slow name does not delay the others.
  Worker worker_;
};

}  // namespace curlew
