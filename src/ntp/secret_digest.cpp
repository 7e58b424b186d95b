#include "ntp/secret_digest.h"

#include <fmt/format.h>
#include <openssl/sha.h>

#include <array>
#include <cstdint>

#include "common/byte_stream.h"

namespace curlew {

std::string format_digest(std::string_view text) {
  const ByteView bytes = view_as_bytes(text);
  std::array<std::uint8_t, SHA256_DIGEST_LENGTH> digest{};
  SHA256(bytes.data(), bytes.size(), digest.data());
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

}  // namespace curlew
