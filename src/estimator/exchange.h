#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "common/units.h"

namespace curlew {

/// Largest number of servers that one host can poll.
inline constexpr std::size_t kMaxServerCount = 16;

inline constexpr Duration kRootDistanceLimit = std::chrono::seconds{16};

/// The operator's declaration that no packet crosses a path faster. Each value is in [0, 1 s].
struct MinDelays {
  Duration forward{};
  Duration reverse{};

  bool operator==(const MinDelays&) const = default;
};

/// What one reply says about the accuracy of its server.
struct AdvertisedError {
  /// The server's error without any declaration. It allows for the resolution of the wire format.
  Duration root_distance{};
  /// The age of the reference timestamp; unset if the reply has none.
  std::optional<std::int32_t> reference_age_s;
  std::uint32_t reference_id = 0;
  std::uint8_t stratum = 0;
  /// Whether `reference_id` names the server's own free-running clock.
  bool is_local_reference = false;
  /// Whether `root_distance` includes the error of a Curlew host, which no declaration describes.
  bool is_fed_by_curlew = false;
  /// A relay's `root_distance` is a proved interval, which no `max_error` replaces.
  bool is_relay = false;
  /// Whether `root_distance` itself rests on a declaration. The exchange then says nothing about
  /// the bound without declarations.
  bool rests_on_declaration = false;

  bool operator==(const AdvertisedError&) const = default;
};

/// One request and its reply. Server times are on a continuous scale: the caller removes leap
/// seconds. The caller guarantees that all four timestamps are in [0, kTimestampLimit), that
/// counter_send <= counter_receive, and that root_distance is in [0, 16 s). Within these ranges a
/// lying server chooses its three fields freely.
struct Exchange {
  std::size_t server_index = 0;
  CounterTime counter_send;
  UnixTime server_receive;
  UnixTime server_transmit;
  CounterTime counter_receive;
  /// The server's maximum error, taken as given: the caller allows for the wire's resolution.
  Duration root_distance{};
  MinDelays min_delays;
  /// The scheduled time between this server's polls; zero if it is unknown, as in a trace.
  Duration poll_interval{};
  /// The reply's own claim, from which `max_error` gave `root_distance`. If it is unset,
  /// `root_distance` rests on no declaration.
  std::optional<AdvertisedError> advertised_error;
  /// Without the `single_link` declaration, the request may have left this long before
  /// `counter_send`.
  Duration declared_send_latency{};

  /// Returns whether the timestamps and `root_distance` are in the ranges above.
  [[nodiscard]] bool is_in_range() const {
    const auto get_bits = [](auto time) {
      return static_cast<std::uint64_t>(time.time_since_epoch().count());
    };
    return (get_bits(counter_send) | get_bits(server_receive) | get_bits(server_transmit) |
            get_bits(counter_receive)) < std::uint64_t{kTimestampLimit.count()} &&
           counter_send <= counter_receive && root_distance >= Duration::zero() &&
           root_distance < kRootDistanceLimit;
  }

  /// Returns the time on the network, on the counter's scale. A liar can make it negative.
  [[nodiscard]] Duration get_round_trip() const {
    return (counter_receive - counter_send) - (server_transmit - server_receive);
  }
};

/// Returns how many of `server_count` configured servers may lie.
[[nodiscard]] constexpr std::size_t get_tolerated_liar_count(std::size_t server_count) {
  return server_count == 0 ? 0 : (server_count - 1) / 2;
}

}  // namespace curlew
