#include "ptp/unicast_grant.h"

#include <algorithm>
#include <utility>

namespace curlew {
namespace {

constexpr Duration kGrantRetryInterval = std::chrono::milliseconds{500};
constexpr Duration kRefusalRetryInterval = std::chrono::seconds{16};

}  // namespace

UnicastGrant::UnicastGrant(PtpMessageType message_type, std::int8_t log_interval,
                           std::int8_t max_log_interval)
    : message_type_(message_type),
      preferred_log_interval_(log_interval),
      max_log_interval_(std::max(log_interval, max_log_interval)),
      log_interval_(log_interval) {}

std::optional<UnicastTlv> UnicastGrant::make_request(CounterTime now, bool are_messages_missing) {
  if (now < earliest_request_time_ || (now < renewal_time_ && !are_messages_missing)) {
    return std::nullopt;
  }
  request_time_ = now;
  earliest_request_time_ = now + kGrantRetryInterval;
  return UnicastTlv{UnicastTlv::Type::kRequest, message_type_, log_interval_, kRequestedDurationS};
}

void UnicastGrant::handle_tlv(const UnicastTlv& tlv, CounterTime now) {
  if (tlv.type == UnicastTlv::Type::kCancel) {
    expiry_ = renewal_time_ = now;
    return;
  }
  const std::optional<CounterTime> request_time = std::exchange(request_time_, std::nullopt);
  if (!request_time) {
    return;
  }
  if (tlv.duration_s != 0) {
    const Duration duration = std::chrono::seconds{std::min(tlv.duration_s, kRequestedDurationS)};
    log_interval_ = std::clamp(tlv.log_interval, preferred_log_interval_, max_log_interval_);
    is_refused_ = false;
    expiry_ = *request_time + duration;
    renewal_time_ = *request_time + duration / 2;
    earliest_request_time_ = *request_time + std::min(get_receipt_timeout(), duration / 2);
  } else if (log_interval_ < max_log_interval_) {
    ++log_interval_;
  } else {
    log_interval_ = preferred_log_interval_;
    is_refused_ = true;
    earliest_request_time_ = now + kRefusalRetryInterval;
  }
}

Duration UnicastGrant::get_receipt_timeout() const {
  // Allows for two lost messages.
  return decode_log_interval(std::max<int>(log_interval_, 0)) * 7 / 2;
}

}  // namespace curlew
