#pragma once

#include <nettle/siv-cmac.h>

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "nts/session.h"

// The NTS extension fields of NTP packets (RFC 8915, section 5).
namespace curlew {

enum class NtsFieldType : std::uint16_t {
  kUniqueId = 0x0104,
  kCookie = 0x0204,
  kCookiePlaceholder = 0x0304,
  kAuthenticator = 0x0404,
};

using NtsUniqueId = std::array<std::uint8_t, 32>;
using NtsNonce = std::array<std::uint8_t, 16>;

/// Appends an extension field, padded with zeros to a valid length.
void append_nts_field(NtsFieldType type, ByteView body, Bytes& packet);

/// What a packet's fields contain.
struct NtsFields {
  /// Empty unless the packet has exactly one unique identifier before its authenticator.
  ByteView unique_id;
  /// If false, nothing may be trusted, and the members below are empty.
  bool is_authentic = false;
  /// The header and the field 0xF323, if any: the packet as it would be without NTS.
  Bytes plain_packet;
  /// The usable cookies among the encrypted fields.
  std::vector<Bytes> cookies;
};

/// Authenticates the packets of one direction.
class NtsCipher {
 public:
  explicit NtsCipher(const NtsKey& key);

  /// Appends the authenticator field, which covers `packet` and encrypts `secret_fields`.
  void seal_packet(const NtsNonce& nonce, ByteView secret_fields, Bytes& packet) const;

  /// Accepts any bytes. Ignores whatever follows the authenticator. The result refers to `packet`.
  [[nodiscard]] NtsFields open_packet(ByteView packet) const;

 private:
  [[nodiscard]] std::optional<Bytes> decrypt_fields(ByteView authenticator_body,
                                                    ByteView associated_data) const;

  siv_cmac_aes128_ctx context_{};
};

}  // namespace curlew
