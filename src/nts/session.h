#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/byte_stream.h"
#include "common/units.h"
#include "platform/udp/socket_address.h"

namespace curlew {

/// The number of cookies that a client holds when no request is outstanding.
inline constexpr std::size_t kNtsCookieCount = 8;
/// Keeps a request with one placeholder within the minimum MTU of IPv6.
inline constexpr std::size_t kMaxNtsCookieSize = 512;

/// A key of AEAD_AES_SIV_CMAC_256.
using NtsKey = std::array<std::uint8_t, 32>;

/// The times at which the server has a chain whose certificates are all valid, both ends included.
struct CertificateValidity {
  UnixTime not_before;
  UnixTime not_after;

  bool operator==(const CertificateValidity&) const = default;
};

/// The result of one key establishment, with the cookies that replies have supplied since.
struct NtsSession {
  NtsKey request_key{};
  NtsKey reply_key{};
  /// Oldest first. Never empty, and none is empty or longer than kMaxNtsCookieSize.
  std::vector<Bytes> cookies;
  SocketAddress ntp_address;
  CertificateValidity validity;
  /// The server's time at which the client establishes new keys. Unset until the first valid reply.
  std::optional<UnixTime> renewal_time;
  /// The further addresses of the host that the key server named, sorted, as numeric text.
  std::vector<std::string> ntp_aliases;
  /// False in a session from a file of version 1, which lacks `ntp_aliases`.
  bool has_known_aliases = true;
  /// The host that the key server named, if any. Files before version 3 lack it.
  std::string ntp_host;

  bool operator==(const NtsSession&) const = default;
};

[[nodiscard]] inline bool is_usable_cookie(ByteView cookie) {
  return !cookie.empty() && cookie.size() <= kMaxNtsCookieSize;
}

}  // namespace curlew
