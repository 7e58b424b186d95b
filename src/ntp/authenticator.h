#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>

#include "common/byte_stream.h"
#include "ntp/packet.h"

struct evp_mac_ctx_st;  // NOLINT(readability-identifier-naming): OpenSSL's EVP_MAC_CTX.

namespace curlew {

inline constexpr std::size_t kAes128KeySize = 16;
inline constexpr std::size_t kAes256KeySize = 32;

struct SymmetricKey {
  std::uint32_t id = 0;
  /// kAes128KeySize or kAes256KeySize bytes.
  Bytes secret;

  bool operator==(const SymmetricKey&) const = default;
};

/// Returns the key ID of `mac`, or std::nullopt if it does not have the size of an AES-CMAC.
[[nodiscard]] std::optional<std::uint32_t> get_mac_key_id(ByteView mac);

/// Signs and verifies packets with AES-CMAC (RFC 8573). Not thread-safe. Throws
/// std::runtime_error if OpenSSL fails or rejects the key size.
class Authenticator {
 public:
  explicit Authenticator(const SymmetricKey& key);

  /// Appends the MAC to `packet`, which must not have one.
  void sign_packet(NtpPacket& packet);

  /// Returns whether `bytes` ends with this key's MAC of all preceding bytes.
  [[nodiscard]] bool verify_packet(ByteView bytes);

 private:
  using Mac = std::array<std::uint8_t, kNtpMacSize>;

  [[nodiscard]] Mac compute_mac(ByteView message);

  std::uint32_t key_id_;
  std::unique_ptr<evp_mac_ctx_st, void (*)(evp_mac_ctx_st*)> context_;
};

}  // namespace curlew
