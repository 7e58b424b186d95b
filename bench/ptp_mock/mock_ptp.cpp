#include "bench/ptp_mock/mock_ptp.h"

#include <algorithm>
#include <utility>

#include "ptp/unicast_grant.h"

namespace curlew {

Duration MockPtpState::get_timestamp(UnixTime now) const {
  return now.time_since_epoch() + std::chrono::seconds{is_tai ? utc_offset_s : 0} +
         time_scale_error;
}

Grandmaster MockPtpState::get_grandmaster() const {
  return {.identity = clock_identity,
          .clock_class = clock_class,
          .clock_accuracy = clock_accuracy,
          .time_flags = static_cast<std::uint8_t>(
              (leap == LeapIndicator::kInsertSecond ? Grandmaster::kLeap61 : 0) |
              (leap == LeapIndicator::kDeleteSecond ? Grandmaster::kLeap59 : 0) |
              (is_utc_offset_valid ? Grandmaster::kUtcOffsetValid : 0) |
              (is_tai ? Grandmaster::kPtpTimescale : 0)),
          .utc_offset_s = utc_offset_s};
}

Bytes MockPtpServer::encode_message(PtpMessage message) const {
  message.domain = state.domain;
  message.source = {state.clock_identity, 1};
  return encode_ptp_message(std::move(message));
}

std::vector<Bytes> MockPtpServer::handle_message(ByteView bytes, UnixTime now) {
  const std::optional<PtpMessage> request = decode_ptp_message(bytes);
  std::vector<Bytes> replies;
  if (!request || request->domain != state.domain) {
    return replies;
  }
  client_ = request->source;
  if (request->type == PtpMessageType::kDelayRequest &&
      grants_.contains(PtpMessageType::kDelayResponse)) {
    replies.push_back(encode_message({.type = PtpMessageType::kDelayResponse,
                                      .correction = state.correction,
                                      .sequence_id = request->sequence_id,
                                      .timestamp = state.get_timestamp(now),
                                      .target = client_}));
  }
  for (UnicastTlv tlv : request->unicast_tlvs) {
    if (std::exchange(tlv.type, UnicastTlv::Type::kGrant) != UnicastTlv::Type::kRequest) {
      continue;
    }
    if (state.refuses_grants || tlv.log_interval < state.min_log_interval || tlv.log_interval > 7) {
      tlv.duration_s = 0;
    } else {
      tlv.duration_s = std::min(tlv.duration_s, state.max_grant_duration_s);
      Grant& grant =
          grants_.try_emplace(tlv.message_type, Grant{.last_message_time = now}).first->second;
      grant.interval = decode_log_interval(tlv.log_interval);
      grant.remaining_count = std::chrono::seconds{tlv.duration_s} / grant.interval;
    }
    replies.push_back(encode_message(
        {.type = PtpMessageType::kSignaling, .target = client_, .unicast_tlvs = {tlv}}));
  }
  return replies;
}

std::optional<Duration> MockPtpServer::get_timer_delay(UnixTime now) const {
  std::optional<Duration> delay;
  for (const auto& [type, grant] : grants_) {
    if (type != PtpMessageType::kDelayResponse) {
      const Duration elapsed = std::chrono::abs(now - grant.last_message_time);
      delay = std::clamp(grant.interval - elapsed, Duration{}, delay.value_or(Duration::max()));
    }
  }
  return delay;
}

std::vector<Bytes> MockPtpServer::handle_timer(UnixTime now) {
  // A caller's timer runs on another clock than `now`.
  constexpr Duration kTimerTolerance = std::chrono::milliseconds{1};
  std::vector<Bytes> messages;
  for (auto& [type, grant] : grants_) {
    if (type == PtpMessageType::kDelayResponse ||
        std::chrono::abs(now - grant.last_message_time) < grant.interval - kTimerTolerance) {
      continue;
    }
    grant.last_message_time = now;
    --grant.remaining_count;
    PtpMessage message{.type = type, .sequence_id = grant.sequence_id++};
    if (type == PtpMessageType::kSync) {
      message.correction = state.correction;
      message.is_two_step = state.is_two_step;
      if (state.is_two_step) {
        messages.push_back(encode_message(message));
        message = {.type = PtpMessageType::kFollowUp, .sequence_id = message.sequence_id};
      }
      message.timestamp = state.get_timestamp(now);
    }
    message.grandmaster = state.get_grandmaster();
    messages.push_back(encode_message(message));
  }
  std::erase_if(grants_, [](const auto& entry) { return entry.second.remaining_count <= 0; });
  return messages;
}

std::vector<Bytes> MockPtpServer::cancel_grants() {
  std::vector<Bytes> messages;
  for (const auto& [type, grant] : std::exchange(grants_, {})) {
    messages.push_back(encode_message({.type = PtpMessageType::kSignaling,
                                       .target = client_,
                                       .unicast_tlvs = {{UnicastTlv::Type::kCancel, type}}}));
  }
  return messages;
}

std::vector<Bytes> MockPtp4l::handle_message(ByteView bytes, UnixTime now) const {
  std::optional<PtpMessage> message = decode_ptp_message(bytes);
  if (!message || message->type != PtpMessageType::kManagement || message->is_response ||
      message->domain != state.domain) {
    return {};
  }
  message->is_response = true;
  message->target = std::exchange(message->source, {state.clock_identity + 1, 0});
  message->grandmaster = state.get_grandmaster();
  message->servo = {state.master_offset.count(), (get_clock_time(now) - state.sync_age).count()};
  message->port = state.port;
  return {encode_ptp_message(*message)};
}

}  // namespace curlew
