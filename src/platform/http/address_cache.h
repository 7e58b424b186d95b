#pragma once

#include <memory>
#include <vector>

#include "platform/udp/socket_address.h"
#include "platform/worker.h"

namespace curlew {

/// The addresses of one server. A lookup runs on a thread of its own and outlasts the request that
/// started it, so a retry finds its result. Not thread-safe.
class AddressCache {
 public:
  /// A lookup's result is used without another lookup for this long.
  static constexpr std::chrono::seconds kMaxAge{5};
  /// After this long, the previous addresses are used while the lookup continues. They also replace
  /// a failed lookup.
  static constexpr std::chrono::milliseconds kMaxRefreshWait{200};

  /// `completions` becomes readable at the end of each lookup. Its owner must run it only while
  /// this object exists.
  AddressCache(HostAndPort name, std::shared_ptr<CompletionQueue> completions)
      : name_(std::move(name)), completions_(std::move(completions)) {}
  AddressCache(const AddressCache&) = delete;
  AddressCache& operator=(const AddressCache&) = delete;

  [[nodiscard]] const std::string& get_host() const { return name_.host; }

  /// Returns the addresses in the order in which to try them, or none while a lookup is awaited.
  /// `request_time` is when the caller began to wait.
  [[nodiscard]] Result<std::vector<SocketAddress>> get_addresses(SteadyTime request_time,
                                                                 SteadyTime now);

  /// Returns the first address, of any age, to which an open connection would lead.
  [[nodiscard]] std::optional<SocketAddress> find_last_address() const {
    return addresses_ && !addresses_->empty() ? std::optional(addresses_->front()) : std::nullopt;
  }

  /// Returns whether the name's first lookup is running.
  [[nodiscard]] bool is_in_first_lookup() const { return is_resolving_ && !finish_time_; }

  /// Makes `address` the last one to try.
  void record_failure(const SocketAddress& address);

 private:
  [[nodiscard]] Result<> start_lookup(SteadyTime now);
  void finish_lookup(Result<std::vector<SocketAddress>> result);

  HostAndPort name_;
  std::shared_ptr<CompletionQueue> completions_;
  Result<std::vector<SocketAddress>> addresses_;
  bool is_resolving_ = false;
  SteadyTime start_time_;
  std::optional<SteadyTime> finish_time_;
};

}  // namespace curlew
