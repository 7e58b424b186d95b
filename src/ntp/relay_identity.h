#pragma once

#include <cstdint>
#include <optional>

// How a relay identifies itself in the stratum and the reference ID. See journal/relays.md.

namespace curlew {

/// Above any original source's, so that the stratum also identifies a server that follows a relay.
/// Three levels of those stay below kFedStratum.
inline constexpr std::uint8_t kRelayStratum = 8;

struct RelayIdentity {
  /// get_relay_tag() of the relay's clock page.
  std::uint32_t tag = 0;
  /// Whether the root distance holds only if the relay's declarations do.
  bool rests_on_declaration = false;
  /// Whether the relay's time comes from free-running clocks.
  bool is_untraceable = false;

  bool operator==(const RelayIdentity&) const = default;
};

namespace ntp_detail {
/// 248.0.0.0/8 is reserved, so no client takes the reference ID for its own address.
inline constexpr std::uint32_t kRelayPrefix = 248;
inline constexpr std::uint32_t kRelayDeclarationBit = 1U << 23;
inline constexpr std::uint32_t kRelayUntraceableBit = 1U << 22;
inline constexpr std::uint32_t kRelayTagMask = kRelayUntraceableBit - 1;
}  // namespace ntp_detail

/// Returns the 22 bits of ClockPage::counter_key by which an audit finds a relay's history.
[[nodiscard]] constexpr std::uint32_t get_relay_tag(std::uint64_t counter_key) {
  return static_cast<std::uint32_t>(counter_key >> 1) & ntp_detail::kRelayTagMask;
}

[[nodiscard]] constexpr std::uint32_t encode_relay_identity(const RelayIdentity& identity) {
  using namespace ntp_detail;
  return kRelayPrefix << 24 | (identity.rests_on_declaration ? kRelayDeclarationBit : 0) |
         (identity.is_untraceable ? kRelayUntraceableBit : 0) | (identity.tag & kRelayTagMask);
}

/// Returns std::nullopt unless the two fields are those of a relay's reply.
[[nodiscard]] constexpr std::optional<RelayIdentity> decode_relay_identity(
    std::uint8_t stratum, std::uint32_t reference_id) {
  using namespace ntp_detail;
  if (stratum != kRelayStratum || reference_id >> 24 != kRelayPrefix) {
    return std::nullopt;
  }
  return RelayIdentity{.tag = reference_id & kRelayTagMask,
                       .rests_on_declaration = (reference_id & kRelayDeclarationBit) != 0,
                       .is_untraceable = (reference_id & kRelayUntraceableBit) != 0};
}

}  // namespace curlew
