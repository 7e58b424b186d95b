#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/units.h"

namespace curlew {

/// The start of each ServerIdentity::shared_vote_reason.
inline constexpr std::string_view kSharedVotePrefix = "shares a vote with ";

/// A lookup's further addresses are ignored.
inline constexpr std::size_t kMaxAddressCount = 64;

/// An address is any text that identifies an endpoint, such as "192.0.2.1:123".
using Addresses = std::vector<std::string>;

[[nodiscard]] inline bool is_ipv6_address(const std::string& address) {
  return address.starts_with('[');
}

/// The address of a hardware clock is the path of its device.
[[nodiscard]] inline bool is_device_address(const std::string& address) {
  return address.starts_with('/');
}

/// The standard ports of PTP and NTP at one IP address are one machine, so the latter stands for
/// both.
[[nodiscard]] inline Addresses replace_ptp_ports(Addresses addresses) {
  constexpr std::string_view kPtpPortSuffix = ":319";
  for (std::string& address : addresses) {
    if (address.ends_with(kPtpPortSuffix)) {
      address.replace(address.size() - kPtpPortSuffix.size(), kPtpPortSuffix.size(), ":123");
    }
  }
  return addresses;
}

/// Where a server's packets can go.
struct LookupResult {
  /// Of the configured name, in order of preference; empty until it has resolved.
  Addresses addresses;
  /// The target that NTS key establishment selects, and then the other addresses of its name.
  Addresses redirect_addresses;
  /// Whether `redirect_addresses` is unknown until an authentic reply. The previous value applies.
  bool is_redirect_pending = false;

  [[nodiscard]] bool has_address(const std::string& address) const {
    return std::ranges::find(addresses, address) != addresses.end();
  }

  bool operator==(const LookupResult&) const = default;
};

/// An address with which a server has had exchanges.
struct Destination {
  std::string address;
  /// Whether a key server selected it. That server may lie, whereas the resolver is trusted.
  bool is_redirect = false;
  CounterTime last_exchange;
  /// Whether the estimator's state at this server's index may include those exchanges.
  bool is_in_state = true;

  bool operator==(const Destination&) const = default;
};

/// One configured server. A *path* is a pair of a source address and a server address.
struct ServerIdentity {
  std::string name;
  /// The name or number that the operator wrote. Empty in calibrations before version 3.
  std::string configured_address;
  /// Empty if the kernel selects it.
  std::string source_address;
  std::string group;
  LookupResult lookup;

  // ServerIdentities derives the rest.

  /// The element of `lookup.addresses` in use.
  std::string address;
  /// The address whose exchanges the estimator's state at this server's index describes; empty if
  /// it has no state. It differs from `address` during a failover.
  std::string path_address;
  /// Of the exchanges in the bound's window, the latest last.
  std::vector<Destination> destinations;
  std::uint8_t vote_index = 0;
  /// Whether it may be another vote's machine, and is therefore not polled.
  bool is_duplicate = false;
  /// Why it has no vote of its own. Calibrations do not store it.
  std::string shared_vote_reason;

  /// Returns the address to which requests go.
  [[nodiscard]] const std::string& get_destination() const {
    return lookup.redirect_addresses.empty() ? address : lookup.redirect_addresses.front();
  }

  [[nodiscard]] bool is_redirected() const {
    return !lookup.redirect_addresses.empty() && !lookup.has_address(get_destination());
  }

  /// Returns whether the latest exchange took the path in use.
  [[nodiscard]] bool is_path_confirmed() const {
    return path_address == address && !destinations.empty() &&
           destinations.back().address == get_destination();
  }

  bool operator==(const ServerIdentity&) const = default;
};

}  // namespace curlew
