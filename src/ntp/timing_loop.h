#pragma once

#include <cstdint>

#include "ntp/packet.h"

// A chronyd that curlewd feeds looks like a primary server, because a SOCK sample carries neither a
// stratum nor an error. See journal/timing-loops.md.

namespace curlew {

inline constexpr std::uint32_t kFeedReferenceId = make_reference_id("CRLW");
/// The stratum of a chronyd with the documented `refclock` line. Its descendants have higher ones.
inline constexpr std::uint8_t kFedStratum = 12;
/// The widest bound with which curlewd sends a sample.
inline constexpr Duration kMaxFeedError = std::chrono::milliseconds{1};

/// Returns whether the time in `reply` comes from some host's feed. `fed_reference_id` is that of
/// this host's address if it has a feed itself, and otherwise zero.
[[nodiscard]] constexpr bool is_fed_by_curlew(const NtpHeader& reply,
                                              std::uint32_t fed_reference_id) {
  return reply.reference_id == kFeedReferenceId || reply.stratum >= kFedStratum ||
         (fed_reference_id != 0 && reply.stratum > 1 && reply.reference_id == fed_reference_id);
}

/// Returns the reference ID of a server whose source has the 4 or 16 bytes of `address` (RFC 5905,
/// section 7.3). Returns zero for an IPv6 address if OpenSSL has MD5 disabled.
[[nodiscard]] std::uint32_t compute_reference_id(ByteView address);

}  // namespace curlew
