#include "ntp/packet.h"

namespace curlew {
namespace {

// RFC 7822: a remainder longer than the longest MAC starts with an extension field.
constexpr std::size_t kMaxMacSize = 24;
constexpr std::size_t kMinExtensionFieldSize = 16;
constexpr std::size_t kFieldAlignment = 4;

}  // namespace

std::optional<NtpTrailer> decode_trailer(ByteView bytes) {
  using namespace ntp_detail;
  if (bytes.size() < kNtpHeaderSize || bytes.size() % kFieldAlignment != 0) {
    return std::nullopt;
  }
  std::optional<FineRootDistance> fine_root_distance;
  ByteView remainder = bytes.subspan(kNtpHeaderSize);
  while (remainder.size() > kMaxMacSize) {
    const std::size_t field_size = std::size_t{remainder[2]} << 8 | remainder[3];
    if (field_size < kMinExtensionFieldSize || field_size % kFieldAlignment != 0 ||
        field_size > remainder.size()) {
      return std::nullopt;
    }
    if (load_word(remainder, 0) == kFineRootFieldPrefix) {
      const std::uint64_t word = load_word(remainder, 1);
      fine_root_distance = {static_cast<NtpFineShort>(word >> 32), static_cast<NtpFineShort>(word)};
    }
    remainder = remainder.subspan(field_size);
  }
  return NtpTrailer{.fine_root_distance = fine_root_distance, .mac = remainder};
}

}  // namespace curlew
