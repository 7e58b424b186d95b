#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/byte_stream.h"
#include "common/result.h"

// The records of NTS key establishment (RFC 8915, section 4).
namespace curlew {

inline constexpr std::uint16_t kNtsProtocolNtpv4 = 0;
inline constexpr std::uint16_t kAeadAesSivCmac256 = 15;

struct KeyResponse {
  /// From 1 to kNtsCookieCount usable cookies.
  std::vector<Bytes> cookies;
  /// Set if the key server names another NTP server or port.
  std::optional<std::string> ntp_host;
  std::optional<std::uint16_t> ntp_port;
};

/// Returns the request for NTPv4 with AEAD_AES_SIV_CMAC_256.
[[nodiscard]] Bytes encode_key_request();

/// Accepts any bytes. Returns std::nullopt if they end before the End of Message record.
[[nodiscard]] Result<std::optional<KeyResponse>> decode_key_response(ByteView bytes);

}  // namespace curlew
