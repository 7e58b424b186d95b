#pragma once

#include <functional>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "daemon/daemon_config.h"
#include "daemon/log.h"
#include "host/identity/server_identity.h"
#include "nts/session.h"
#include "platform/udp/socket_address.h"

namespace curlew {

/// How long a start or a reload waits for lookups. A working resolver is faster,
/// and one that is down must not hold back the other servers.
inline constexpr Duration kLookupTimeout = std::chrono::milliseconds{250};

/// Every name is resolved again at this interval.
inline constexpr Duration kLookupInterval = std::chrono::minutes{1};
/// The interval while the results leave too few votes for a quorum.
inline constexpr Duration kUrgentLookupInterval = std::chrono::seconds{5};

/// Blocks, and so runs on a worker.
struct Resolver {
  std::function<Result<std::vector<SocketAddress>>(const HostAndPort&)> resolve_name =
      resolve_addresses;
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
  /// Call it every few seconds. Starts a lookup at each multiple of `interval`, so that all names
  /// resolve together. Returns whether it did.
  bool refresh_lookup(SteadyTime now, Duration interval = kLookupInterval);
  /// Returns whether refresh_lookup() started the latest lookup.
  [[nodiscard]] bool is_refreshed() const { return is_refreshed_; }

  [[nodiscard]] bool is_pending() const {
    return is_lookup_pending_ || is_redirect_lookup_pending_;
  }

  [[nodiscard]] const LookupResult& get_result() const { return result_; }
  /// Records where NTS key establishment with `polled_address` sends the requests. Returns whether
  /// that or its aliases changed. Each later lookup also resolves the name in the redirect.
  bool set_redirect(const SocketAddress& polled_address, const NtsSession& session);
  /// Returns whether there was a redirect.
  bool clear_redirect();
  /// Returns, once, whether two equal lookups of that name lack the target. A name whose answers
  /// rotate thus keeps its target.
  [[nodiscard]] bool take_redirect_move() { return std::exchange(has_redirect_moved_, false); }

  [[nodiscard]] const std::string& get_error() const { return error_.get_error(); }
  void clear_error() { error_.record_result({}); }
  [[nodiscard]] Worker& get_worker() { return worker_; }

 private:
  struct Redirect {
    SocketAddress polled_address;
    SocketAddress target;
    /// Empty if the key server named none.
    std::string host;

    bool operator==(const Redirect&) const = default;
  };

  void post_lookup();
  void finish_lookup(Result<std::vector<SocketAddress>> addresses);
  void post_redirect_lookup();
  /// `name_addresses` are those of the host in `redirect`. Returns whether the result changed.
  bool update_redirect_addresses(const Redirect& redirect, Addresses name_addresses);

  HostAndPort name_;
  const Resolver& resolver_;
  CompletionQueue& completions_;
  LookupResult result_;
  std::optional<Redirect> redirect_;
  std::optional<SteadyTime> last_refresh_time_;
  bool is_refreshed_ = false;
  bool is_lookup_pending_ = false;
  bool is_redirect_lookup_pending_ = false;
  bool has_redirect_moved_ = false;
  ErrorTracker error_;
  /// One for each server, so that a slow name does not delay the others.
  Worker worker_;
};

}  // namespace curlew
