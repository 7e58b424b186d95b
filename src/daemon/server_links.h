#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "daemon/server_link.h"
#include "host/host.h"

namespace curlew {

/// The links of the configured servers, by server index.
class ServerLinks {
 public:
  explicit ServerLinks(LinkEnvironment environment) : environment_(std::move(environment)) {}

  /// Starts a lookup for each server of `config`, and leaves the links in use unchanged.
  void start_lookups(const DaemonConfig& config);
  /// Call it before refresh_lookups(). See ServerLink::review_source().
  void review_sources(const Host& host, SteadyTime now);
  /// Call it every few seconds. Resolves the names of all servers again, polled or not. Returns
  /// whether synchronize_addresses() is due.
  [[nodiscard]] bool refresh_lookups(SteadyTime now, Duration interval);
  /// Returns whether the results of that call should wait for each other, to take effect together.
  [[nodiscard]] bool is_refresh_pending(SteadyTime now) const;
  [[nodiscard]] bool has_pending_lookup() const;
  /// Blocks, and runs completions, until no lookup is pending or until `deadline`.
  void wait_for_lookups(SteadyTime deadline);

  /// Uses the servers of the last start_lookups(). One whose name, addresses and DSCP are unchanged
  /// keeps its sockets, and so its routes.
  void assign_servers(const DaemonConfig& config);

  /// Gives `host` the lookup results and the address failures, and applies its addresses.
  void synchronize_addresses(Host& host, CounterTicks now);

  [[nodiscard]] std::size_t size() const { return active_links_.size(); }
  [[nodiscard]] ServerLink& operator[](std::size_t index) const { return *active_links_[index]; }

  /// Returns false while a lookup or a read of a clock runs, for which the destructor would wait.
  [[nodiscard]] bool is_idle() const;

 private:
  LinkEnvironment environment_;
  /// By a key of the settings. A removed server's link stays while its lookup is pending.
  std::map<std::string, std::unique_ptr<ServerLink>> links_;
  std::vector<ServerLink*> active_links_;
  SteadyTime refresh_deadline_;
};

}  // namespace curlew
