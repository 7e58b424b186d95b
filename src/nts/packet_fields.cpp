#include "nts/packet_fields.h"

#include <algorithm>

#include "ntp/packet.h"
#include "nts/network_order.h"

namespace curlew {
namespace {

constexpr std::size_t kFieldHeaderSize = 4;
// RFC 7822.
constexpr std::size_t kMinFieldSize = 16;

struct ExtensionField {
  NtsFieldType type{};
  /// Includes the type and the length.
  ByteView bytes;

  [[nodiscard]] ByteView get_body() const { return bytes.subspan(kFieldHeaderSize); }
};

constexpr std::size_t align_to_word(std::size_t size) { return (size + 3) / 4 * 4; }

/// Removes the first field from `fields`. Returns std::nullopt if it has an invalid length.
std::optional<ExtensionField> take_field(ByteView& fields) {
  ByteReader reader(fields);
  const auto type = static_cast<NtsFieldType>(read_network_uint16(reader));
  const std::size_t size = read_network_uint16(reader);
  if (size < kFieldHeaderSize || size != align_to_word(size) || size > fields.size()) {
    return std::nullopt;
  }
  return ExtensionField{type, std::exchange(fields, fields.subspan(size)).first(size)};
}

bool is_fine_root_field(ByteView field) {
  return field.size() == kFineRootFieldSize &&
         ntp_detail::load_word(field, 0) == ntp_detail::kFineRootFieldPrefix;
}

}  // namespace

void append_nts_field(NtsFieldType type, ByteView body, Bytes& packet) {
  const std::size_t size = std::max(kFieldHeaderSize + align_to_word(body.size()), kMinFieldSize);
  ByteWriter writer(packet);
  write_network_uint16(writer, static_cast<std::uint16_t>(type));
  write_network_uint16(writer, size);
  std::ranges::copy(body, writer.append_zeros(size - kFieldHeaderSize));
}

NtsCipher::NtsCipher(const NtsKey& key) { siv_cmac_aes128_set_key(&context_, key.data()); }

void NtsCipher::seal_packet(const NtsNonce& nonce, ByteView secret_fields, Bytes& packet) const {
  const std::size_t ciphertext_size = SIV_DIGEST_SIZE + secret_fields.size();
  Bytes body;
  body.reserve(2 * sizeof(std::uint16_t) + nonce.size() + ciphertext_size);
  ByteWriter writer(body);
  write_network_uint16(writer, nonce.size());
  write_network_uint16(writer, ciphertext_size);
  writer.write_bytes(nonce);
  // Nettle passes the plaintext to memcpy, so its pointer must not be null.
  const std::uint8_t* const plaintext = secret_fields.empty() ? nonce.data() : secret_fields.data();
  siv_cmac_aes128_encrypt_message(&context_, nonce.size(), nonce.data(), packet.size(),
                                  packet.data(), ciphertext_size,
                                  writer.append_zeros(ciphertext_size), plaintext);
  append_nts_field(NtsFieldType::kAuthenticator, body, packet);
}

NtsFields NtsCipher::open_packet(ByteView packet) const {
  if (packet.size() < kNtpHeaderSize) {
    return {};
  }
  NtsFields result;
  ByteView fine_root_field;
  std::optional<Bytes> secret_fields;
  ByteView remainder = packet.subspan(kNtpHeaderSize);
  while (const std::optional<ExtensionField> field = take_field(remainder)) {
    if (field->type == NtsFieldType::kAuthenticator) {
      secret_fields = decrypt_fields(field->get_body(), {packet.data(), field->bytes.data()});
      break;
    }
    if (field->type == NtsFieldType::kUniqueId) {
      if (!std::exchange(result.unique_id, field->get_body()).empty()) {
        return {};
      }
    } else if (is_fine_root_field(field->bytes)) {
      fine_root_field = field->bytes;
    }
  }
  if (!secret_fields) {
    return result;
  }
  remainder = *secret_fields;
  while (const std::optional<ExtensionField> field = take_field(remainder)) {
    if (const ByteView body = field->get_body();
        field->type == NtsFieldType::kCookie && is_usable_cookie(body)) {
      result.cookies.emplace_back(body.begin(), body.end());
    } else if (is_fine_root_field(field->bytes)) {
      fine_root_field = field->bytes;
    }
  }
  result.is_authentic = true;
  ByteWriter writer(result.plain_packet);
  writer.write_bytes(packet.first(kNtpHeaderSize));
  writer.write_bytes(fine_root_field);
  return result;
}

std::optional<Bytes> NtsCipher::decrypt_fields(ByteView authenticator_body,
                                               ByteView associated_data) const {
  ByteReader reader(authenticator_body);
  const std::size_t nonce_size = read_network_uint16(reader);
  const std::size_t ciphertext_size = read_network_uint16(reader);
  const ByteView padded_nonce = reader.read_bytes(align_to_word(nonce_size));
  const ByteView ciphertext = reader.read_bytes(ciphertext_size);
  if (reader.has_failed() || nonce_size < SIV_MIN_NONCE_SIZE || ciphertext_size < SIV_DIGEST_SIZE) {
    return std::nullopt;
  }
  Bytes plaintext(ciphertext_size);
  const std::size_t plaintext_size = ciphertext_size - SIV_DIGEST_SIZE;
  if (siv_cmac_aes128_decrypt_message(&context_, nonce_size, padded_nonce.data(),
                                      associated_data.size(), associated_data.data(),
                                      plaintext_size, plaintext.data(), ciphertext.data()) == 0) {
    return std::nullopt;
  }
  plaintext.resize(plaintext_size);
  return plaintext;
}

}  // namespace curlew
