#include "ptp/ptp_source.h"

#include <algorithm>

#include "ptp/phc_source.h"
#include "ptp/port_conflict.h"
#include "ptp/time_scale.h"
#include "ptp/unicast_client.h"

namespace curlew {

PtpActions PtpSource::process_packet(ByteView bytes, std::uint64_t counter_receive,
                                     std::optional<std::uint64_t> counter_send,
                                     CounterTime receive_time, CounterTime now) {
  PtpActions actions;
  const std::optional<PtpMessage> message = decode_ptp_message(bytes);
  actions.status =
      message && message->domain == settings_.domain
          ? handle_message(*message, {counter_receive, counter_send, receive_time, now}, actions)
          : ReplyStatus::kMalformed;
  count_replies(actions);
  return actions;
}

PtpActions PtpSource::process_reading(const PhcReading& reading) {
  PtpActions actions;
  actions.status = handle_reading(reading, actions);
  count_replies(actions);
  return actions;
}

void PtpSource::count_replies(const PtpActions& actions) {
  reply_counts_[static_cast<std::size_t>(actions.status)] +=
      std::max<std::size_t>(actions.measurements.size(), 1);
}

void PtpSource::initialize_identity(NonceSource& nonce_source) {
  if (identity_ == PortIdentity{}) {
    identity_ = make_client_identity(nonce_source.generate_nonce());
  }
}

Bytes PtpSource::encode_request(PtpMessage message) const {
  message.domain = settings_.domain;
  message.source = identity_;
  return encode_ptp_message(std::move(message));
}

ReplyStatus PtpSource::add_measurement(Measurement exchange, SourceKind kind,
                                       const Grandmaster& grandmaster, Duration max_age,
                                       PtpActions& actions) {
  constexpr Duration kMaxAdmittedError = std::chrono::seconds{10};
  exchange.root_distance += get_announced_error(grandmaster);
  if (exchange.root_distance >= kMaxAdmittedError) {
    return ReplyStatus::kExcessiveDistance;
  }
  for (UnixTime* const time : {&exchange.server_receive, &exchange.server_transmit}) {
    const std::optional<UnixTime> utc =
        convert_to_utc(time->time_since_epoch(), grandmaster, max_age);
    if (!utc) {
      return ReplyStatus::kInvalidTimestamp;
    }
    *time = *utc;
  }
  // A later counter_receive only widens the exchange's interval.
  exchange.counter_receive = last_counter_receive_ =
      std::max(exchange.counter_receive, last_counter_receive_);
  exchange.reference_id = get_reference_id(kind);
  exchange.leap = get_leap_indicator(grandmaster);
  exchange.stratum = 1;
  exchange.has_fine_root_distance = true;
  exchange.rests_on_declaration = true;
  exchange.answered_request_index = exchange.request_index;
  exchange.reply_flag = {exchange.counter_send, exchange.server_receive, exchange.leap};
  actions.measurements.push_back(exchange);
  // IEEE 1588 requires both leap flags to be false on any other time scale.
  actions.can_deny_leap_second = (grandmaster.time_flags & Grandmaster::kPtpTimescale) != 0;
  return ReplyStatus::kMeasured;
}

std::unique_ptr<PtpSource> make_ptp_source(SourceKind kind, const PtpSettings& settings) {
  if (kind == SourceKind::kPhc) {
    return std::make_unique<PhcSource>(settings);
  }
  return kind == SourceKind::kPtp ? std::make_unique<UnicastClient>(settings) : nullptr;
}

}  // namespace curlew
