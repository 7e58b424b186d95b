#include "ntp/packet.h"

namespace curlew {
namespace {

// RFC 7822: a remainder longer than the longest MAC starts with an extension field.
constexpr std::size_t kMaxMacSize = 24;
constexpr std::size_t kMinExtensionFieldSize = 16;
constexpr std::size_t kFieldAlignment = 4;

}  // namespace

bool ntp_detail::split_trailer(ByteView bytes, NtpTrailer& trailer) {
  if (bytes.size() < kNtpHeaderSize || bytes.size() % kFieldAlignment != 0) {
    return false;
  }
  ByteView remainder = bytes.subspan(kNtpHeaderSize);
  while (remainder.size() > kMaxMacSize) {
    const std::size_t field_size = std::size_t{remainder[2]} << 8 | remainder[3];
    if (field_size < kMinExtensionFieldSize || field_size % kFieldAlignment != 0 ||
        field_size > remainder.size()) {
      return false;
    }
    if (load_word(remainder, 0) == kFineRootFieldPrefix) {
      trailer.fine_root_field = remainder.first(field_size);
    }
    remainder = remainder.subspan(field_size);
  }
  trailer.mac = remainder;
  return true;
}

}  // namespace curlew
