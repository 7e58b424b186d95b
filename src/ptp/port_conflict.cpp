#include "ptp/port_conflict.h"

#include <algorithm>

namespace curlew {

void PortConflictDetector::record_request(ByteView bytes) {
  if (const std::optional<PtpMessage> request = decode_ptp_message(bytes)) {
    identity_ = request->source;
  }
}

void PortConflictDetector::record_reply(ByteView bytes, Duration now) {
  // The replies to this client's previous process all arrive within this time.
  constexpr Duration kMinConflictDuration = std::chrono::milliseconds{500};
  constexpr Duration kMaxReplySpacing = std::chrono::minutes{1};
  const std::optional<PtpMessage> reply = decode_ptp_message(bytes);
  if (!reply || reply->target == identity_ || reply->target == PortIdentity{} ||
      reply->target.port_number == kSurveyPortNumber ||
      std::ranges::count(reply->unicast_tlvs, UnicastTlv::Type::kCancel, &UnicastTlv::type) != 0) {
    return;
  }
  if (!first_foreign_time_ || now - *first_foreign_time_ > kMaxReplySpacing) {
    first_foreign_time_ = now;
  }
  has_conflict_ = has_conflict_ || now - *first_foreign_time_ >= kMinConflictDuration;
}

}  // namespace curlew
