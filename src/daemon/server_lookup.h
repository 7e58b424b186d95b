#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "daemon/log.h"
#include "daemon/redirect_name.h"
#include "host/identity/server_identity.h"
#include "nts/session.h"
#include "platform/udp/socket_address.h"

namespace curlew {

/// How long a start, a reload or a first request waits for lookups. A working resolver is faster,
/// and one that is down must not hold back the other servers.
inline constexpr Duration kLookupTimeout = std::chrono::milliseconds{250};

/// Every name is resolved again at this interval.
inline constexpr Duration kLookupInterval = std::chrono::minutes{1};
/// The interval while the results leave too few votes for a quorum.
inline constexpr Duration kUrgentLookupInterval = std::chrono::seconds{5};
/// A result that is unchanged for this long has outlived the cached copies of the previous one.
inline constexpr Duration kStableLookupDuration = std::chrono::hours{1};

/// Sends no packet, and does not block.
[[nodiscard]] bool has_route_to(const SocketAddress& address);

/// The system calls of a lookup. The first two block, and run on a worker.
struct Resolver {
  std::function<Result<std::vector<SocketAddress>>(const HostAndPort&)> resolve_name =
      resolve_addresses;
  std::function<std::vector<SocketAddress>(const SocketAddress&)> find_aliases = resolve_aliases;
  std::function<bool(const SocketAddress&)> has_route = has_route_to;
};

/// Resolves the address of one configured server. Results arrive in completions, except that a
/// numeric address is known at once. Only the destructor blocks, for a running lookup.
class ServerLookup {
 public:
  /// Starts the first lookup. The references must outlive this object.
  ServerLookup(const ServerConfig& config, const Resolver& resolver, Log& log,
               CompletionQueue& completions, const bool& are_pools_silent);

  /// Resolves the name again. After a failure, the known addresses stay.
  void start_lookup();
  /// Call it every few seconds. Starts a lookup at each multiple of `interval`, so that all names
  /// resolve together. Returns whether it did.
  bool refresh_lookup(SteadyTime now, Duration interval = kLookupInterval);
  /// Returns whether refresh_lookup() started the latest lookup.
  [[nodiscard]] bool is_refreshed() const { return is_refreshed_; }
  /// For a server with only an IPv6 address: looks for the IPv4 addresses of its reverse name.
  void start_alias_lookup();

  [[nodiscard]] bool is_pool() const { return is_pool_; }
  [[nodiscard]] bool is_pending() const {
    return is_lookup_pending_ || is_alias_lookup_pending_ || is_redirect_lookup_pending_;
  }
  [[nodiscard]] bool is_alias_pending() const { return is_alias_lookup_pending_; }

  [[nodiscard]] const LookupResult& get_result() const { return result_; }
  /// Records where NTS key establishment with `polled_address` sends the requests. Returns whether
  /// that or its aliases changed. Each later lookup also resolves the name in the redirect.
  bool set_redirect(const SocketAddress& polled_address, const NtsSession& session);
  /// Returns, once, whether that name has left the address to which the requests go.
  [[nodiscard]] bool take_redirect_move() { return redirect_name_ && redirect_name_->take_move(); }

  [[nodiscard]] const std::string& get_error() const { return error_.get_error(); }
  void clear_error() { error_.record_result({}); }
  [[nodiscard]] Worker& get_worker() { return worker_; }

 private:
  void post_lookup();
  void set_redirect_name(const NtsSession& session);
  void start_redirect_lookup();
  /// Returns whether the redirect's target or aliases changed.
  bool update_redirect_addresses();
  void finish_lookup(Result<std::vector<SocketAddress>> addresses);
  /// Returns whether a pool's preferred family is silent or has lost its routes, while `preferred`,
  /// the first address of a new result, has a route.
  [[nodiscard]] bool needs_other_family(const SocketAddress& preferred) const;
  void set_reverse_addresses(const std::vector<SocketAddress>& addresses);
  void update_possible_aliases();
  void reset_stability();

  HostAndPort name_;
  bool is_pool_;
  bool is_redirect_pending_;
  const Resolver& resolver_;
  CompletionQueue& completions_;
  const bool& are_pools_silent_;
  /// In the order of `result_.addresses`.
  std::vector<SocketAddress> addresses_;
  LookupResult result_;
  /// The IPv4 addresses of the name that the only address maps back to, unless they are one alias.
  std::vector<std::string> reverse_addresses_;
  /// From the last call of set_redirect().
  SocketAddress redirect_target_;
  bool is_redirected_ = false;
  std::vector<std::string> session_aliases_;
  /// In the family of the redirect's target, and in the other.
  std::vector<std::string> redirect_addresses_;
  std::vector<std::string> other_family_redirect_addresses_;
  std::optional<RedirectName> redirect_name_;
  std::optional<SteadyTime> last_refresh_time_;
  Duration refresh_interval_{};
  /// Covered by successive lookups that refresh_lookup() started, and that changed nothing.
  Duration unchanged_duration_{};
  bool is_refreshed_ = false;
  bool is_lookup_pending_ = false;
  bool is_alias_lookup_pending_ = false;
  bool is_redirect_lookup_pending_ = false;
  ErrorTracker error_;
  /// One for each server, so that a slow name does not delay the others.
  Worker worker_;
};

}  // namespace curlew
