#include "ptp/port_conflict.h"

#include <algorithm>

namespace curlew {
namespace {

/// The high bits of the clock identity, as in a locally administered address.
constexpr std::uint64_t kClientIdentityPrefix = 0x02C7;
constexpr int kIdentityNonceBitCount = 48;

}  // namespace

PortIdentity make_client_identity(std::uint64_t nonce) {
  return {kClientIdentityPrefix << kIdentityNonceBitCount | nonce >> (64 - kIdentityNonceBitCount),
          1};
}

void PortConflictDetector::record_reply(ByteView bytes, Duration now) {
  // A single reply and its copies are no conflict.
  constexpr Duration kMinConflictDuration = std::chrono::milliseconds{500};
  constexpr Duration kMaxReplySpacing = std::chrono::minutes{1};
  const std::optional<PtpMessage> reply = decode_ptp_message(bytes);
  if (!reply || reply->target == PortIdentity{} ||
      reply->target.clock_identity >> kIdentityNonceBitCount == kClientIdentityPrefix ||
      std::ranges::count(reply->unicast_tlvs, UnicastTlv::Type::kCancel, &UnicastTlv::type) != 0) {
    return;
  }
  if (!first_foreign_time_ || now - *first_foreign_time_ > kMaxReplySpacing) {
    first_foreign_time_ = now;
  }
  has_conflict_ = has_conflict_ || now - *first_foreign_time_ >= kMinConflictDuration;
}

}  // namespace curlew
