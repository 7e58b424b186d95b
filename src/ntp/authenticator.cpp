#include "ntp/authenticator.h"

#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>

#include <stdexcept>
#include <string>

namespace curlew {
namespace {

void require_success(bool has_succeeded, const char* function_name) {
  if (!has_succeeded) {
    throw std::runtime_error(std::string("AES-CMAC: OpenSSL call failed: ") + function_name);
  }
}

}  // namespace

std::optional<std::uint32_t> get_mac_key_id(ByteView mac) {
  if (mac.size() != kNtpMacSize) {
    return std::nullopt;
  }
  return be32toh(ByteReader(mac).read_number<std::uint32_t>());
}

Authenticator::Authenticator(const SymmetricKey& key)
    : key_id_(key.id), context_(nullptr, EVP_MAC_CTX_free) {
  const std::unique_ptr<EVP_MAC, void (*)(EVP_MAC*)> algorithm(
      EVP_MAC_fetch(nullptr, "CMAC", nullptr), EVP_MAC_free);
  require_success(algorithm != nullptr, "EVP_MAC_fetch");
  context_.reset(EVP_MAC_CTX_new(algorithm.get()));
  require_success(context_ != nullptr, "EVP_MAC_CTX_new");

  std::string cipher_name = key.secret.size() == kAes256KeySize ? "AES-256-CBC" : "AES-128-CBC";
  const std::array parameters{
      OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_CIPHER, cipher_name.data(), 0),
      OSSL_PARAM_construct_end()};
  require_success(
      EVP_MAC_init(context_.get(), key.secret.data(), key.secret.size(), parameters.data()) == 1,
      "EVP_MAC_init");
}

void Authenticator::sign_packet(NtpPacket& packet) {
  std::ranges::copy(compute_mac(packet.get_bytes()), packet.storage.begin() + packet.size);
  packet.size += kNtpMacSize;
}

bool Authenticator::verify_packet(ByteView bytes) {
  if (bytes.size() < kNtpHeaderSize + kNtpMacSize) {
    return false;
  }
  const Mac expected_mac = compute_mac(bytes.first(bytes.size() - kNtpMacSize));
  return CRYPTO_memcmp(expected_mac.data(), bytes.last(kNtpMacSize).data(), kNtpMacSize) == 0;
}

Authenticator::Mac Authenticator::compute_mac(ByteView message) {
  Mac mac;
  const std::uint32_t key_id = htobe32(key_id_);
  std::memcpy(mac.data(), &key_id, sizeof key_id);
  const auto digest = std::span(mac).subspan(sizeof key_id);
  std::size_t digest_size = 0;
  // A null key restarts the computation with the existing key schedule.
  require_success(EVP_MAC_init(context_.get(), nullptr, 0, nullptr) == 1, "EVP_MAC_init");
  require_success(EVP_MAC_update(context_.get(), message.data(), message.size()) == 1,
                  "EVP_MAC_update");
  require_success(EVP_MAC_final(context_.get(), digest.data(), &digest_size, digest.size()) == 1,
                  "EVP_MAC_final");
  return mac;
}

}  // namespace curlew
