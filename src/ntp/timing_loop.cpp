#include "ntp/timing_loop.h"

#include <openssl/evp.h>

namespace curlew {

std::uint32_t compute_reference_id(ByteView address) {
  std::array<std::uint8_t, EVP_MAX_MD_SIZE> digest{};
  if (address.size() != sizeof(std::uint32_t)) {
    EVP_Q_digest(nullptr, "MD5", nullptr, address.data(), address.size(), digest.data(), nullptr);
    address = digest;
  }
  return be32toh(ByteReader(address).read_number<std::uint32_t>());
}

}  // namespace curlew
