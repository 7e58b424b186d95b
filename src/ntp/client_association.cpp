#include "ntp/client_association.h"

#include <algorithm>
#include <utility>

#include "ntp/timing_loop.h"

namespace curlew {
namespace {

// MAXDISP of RFC 5905.
constexpr int kMaxRootDistanceLog2 = 4;
constexpr Duration kMaxRootDistance = std::chrono::seconds{1 << kMaxRootDistanceLog2};
// Version 3 has the same header, and some servers reply with it.
constexpr std::uint8_t kMinReplyVersion = 3;

/// Saturates at kMaxRootDistance.
Duration decode_precision(int precision_log2) {
  return Duration{kMaxRootDistance.count() >>
                  std::clamp(kMaxRootDistanceLog2 - precision_log2, 0, 63)};
}

/// Returns whether `fine` can be the value that the header rounds to `coarse`. A saturated value is
/// no limit.
bool is_refinement(NtpFineShort fine, NtpShort coarse) {
  constexpr int kExtraFractionBitCount = 12;
  return fine != UINT32_MAX && (fine >> kExtraFractionBitCount) + 1 >= coarse;
}

/// Sets the root distance of `measurement`.
void read_root_distance(const NtpHeader& header, ByteView fine_root_field,
                        Measurement& measurement) {
  const auto set_distance = [&](Duration delay, Duration dispersion) {
    measurement.root_distance =
        (delay + Duration{1}) / 2 + dispersion + decode_precision(header.precision_log2);
  };
  if (!fine_root_field.empty()) {
    if (const auto [delay, dispersion] = decode_fine_root_distance(fine_root_field);
        is_refinement(delay, header.root_delay) &&
        is_refinement(dispersion, header.root_dispersion)) {
      measurement.has_fine_root_distance = true;
      set_distance(from_ntp_fine_short(delay), from_ntp_fine_short(dispersion));
      return;
    }
  }
  set_distance(from_ntp_short(header.root_delay), from_ntp_short(header.root_dispersion));
}

/// Returns std::nullopt if the reference timestamp is zero or in the future, and so cannot age.
std::optional<std::int32_t> get_reference_age_s(const NtpHeader& header) {
  // Such a server reads its reference for each request. In interleaved mode, both fields are a poll
  // old.
  if (header.reference == header.transmit) {
    return 0;
  }
  // The difference wraps, so it is right across the end of an NTP era. A server may read its
  // reference timestamp just after the receive timestamp.
  const auto age_s = static_cast<std::int32_t>((header.receive - header.reference) >> 32);
  return header.reference != 0 && age_s >= -1 ? std::optional{std::max(age_s, 0)} : std::nullopt;
}

ReplyStatus classify_kiss_code(std::uint32_t reference_id) {
  switch (reference_id) {
    case make_reference_id("RATE"):
      return ReplyStatus::kKissRate;
    case make_reference_id("DENY"):
    case make_reference_id("RSTR"):
      return ReplyStatus::kKissDeny;
    default:
      return ReplyStatus::kUnsynchronized;
  }
}

NtpTimestamp generate_nonzero_nonce(NonceSource& nonce_source, NtpTimestamp excluded_value) {
  NtpTimestamp nonce = 0;
  while (nonce == 0 || nonce == excluded_value) {
    nonce = nonce_source.generate_nonce();
  }
  return nonce;
}

}  // namespace

ClientAssociation::ClientAssociation(const AssociationSettings& settings)
    : authenticator_(settings.key), use_interleaved_mode_(settings.use_interleaved_mode) {}

NtpPacket ClientAssociation::make_request(std::uint64_t counter_send, NonceSource& nonce_source) {
  NtpHeader header{.transmit = generate_nonzero_nonce(nonce_source, 0)};
  // After a lost or outstanding request the previous exchange is stale, and a basic reply is more
  // useful.
  if (use_interleaved_mode_ && request_count_ >= basic_mode_end_index_ && previous_exchange_ &&
      previous_exchange_->request_index == request_count_) {
    header.origin = previous_exchange_->server_receive;
    header.receive = generate_nonzero_nonce(nonce_source, header.transmit);
  }
  ++request_count_;
  requests_[request_count_ % kRequestWindowSize] = {.transmit_nonce = header.transmit,
                                                    .receive_nonce = header.receive,
                                                    .origin = header.origin,
                                                    .counter_send = counter_send,
                                                    .index = request_count_};
  NtpPacket packet;
  encode_header(header, packet);
  if (extension_fallback_.select_next_request()) {
    append_fine_root_distance(kUnknownFineRootDistance, packet);
  }
  if (authenticator_) {
    authenticator_->sign_packet(packet);
  }
  return packet;
}

ReplyResult ClientAssociation::process_reply(ByteView bytes, std::uint64_t counter_receive,
                                             std::optional<std::uint64_t> counter_send) {
  ReplyResult result;
  result.status = measure_reply(bytes, counter_receive, counter_send, result.measurement);
  ++reply_counts_[static_cast<std::size_t>(result.status)];
  return result;
}

void ClientAssociation::discard_requests() {
  requests_ = {};
  previous_exchange_.reset();
  last_counter_receive_ = 0;
}

void ClientAssociation::handle_duplicate(const Request& request, NtpTimestamp server_receive) {
  const auto invalidate_timestamps = [&](bool Request::*is_used) {
    bool has_used_timestamp = false;
    for (Request& later : requests_) {
      has_used_timestamp |= later.index >= request.index && std::exchange(later.*is_used, false);
    }
    if (has_used_timestamp) {
      suspect_counter_ = request.counter_send;
      previous_exchange_.reset();
    }
    return has_used_timestamp;
  };
  if (server_receive != request.server_receive) {
    duplication_end_index_ = request_count_ + kDuplicationRequestCount;
    invalidate_timestamps(&Request::has_used_transmit_timestamp);
    return;
  }
  // If the server made the copy, an interleaved reply may give the departure of the later one.
  if (invalidate_timestamps(&Request::has_used_server_timestamp)) {
    basic_mode_end_index_ = request_count_ + kDuplicationRequestCount;
  } else if (previous_exchange_ && previous_exchange_->request_index == request.index) {
    previous_exchange_.reset();
  }
}

ClientAssociation::Request* ClientAssociation::find_request(NtpTimestamp origin) {
  for (std::size_t age = 0; origin != 0 && age < kRequestWindowSize; ++age) {
    Request& request = requests_[(request_count_ - age) % kRequestWindowSize];
    if (origin == request.transmit_nonce || origin == request.receive_nonce) {
      return &request;
    }
  }
  return nullptr;
}

ReplyStatus ClientAssociation::measure_reply(ByteView bytes, std::uint64_t counter_receive,
                                             std::optional<std::uint64_t> counter_send,
                                             Measurement& measurement) {
  std::optional<NtpHeader> header = decode_header(bytes);
  if (!header || header->mode != NtpMode::kServer || header->version < kMinReplyVersion ||
      header->version > kNtpVersion) {
    return ReplyStatus::kMalformed;
  }
  std::optional<NtpTrailer> trailer = decode_trailer(bytes);
  if (!trailer) {
    return ReplyStatus::kMalformed;
  }
  if (authenticator_ ? !authenticator_->verify_packet(bytes) : !trailer->mac.empty()) {
    return ReplyStatus::kAuthenticationFailed;
  }
  Request* const request = find_request(header->origin);
  if (request == nullptr) {
    return ReplyStatus::kUnknownOrigin;
  }
  if (std::exchange(request->is_answered, true)) {
    handle_duplicate(*request, header->receive);
    return ReplyStatus::kDuplicate;
  }
  request->server_receive = header->receive;
  if (has_duplicated_requests()) {
    counter_send.reset();
  }
  request->has_used_transmit_timestamp = counter_send.has_value();
  if (header->stratum == 0) {
    return classify_kiss_code(header->reference_id);
  }
  if (header->leap == LeapIndicator::kUnsynchronized || header->stratum > kMaxStratum) {
    return ReplyStatus::kUnsynchronized;
  }

  const std::optional<std::int32_t> reference_age_s = get_reference_age_s(*header);
  // A later counter_receive only widens the exchange's interval.
  measurement = {.counter_send = counter_send.value_or(request->counter_send),
                 .server_receive = from_ntp_timestamp(header->receive),
                 .server_transmit = from_ntp_timestamp(header->transmit),
                 .counter_receive = std::max(counter_receive, last_counter_receive_),
                 .reference_id = header->reference_id,
                 .reference_age_s = reference_age_s.value_or(0),
                 .has_reference_timestamp = reference_age_s.has_value(),
                 .leap = header->leap,
                 .stratum = header->stratum,
                 .request_index = request->index,
                 .answered_request_index = request->index};
  measurement.send_latency =
      measurement.counter_send - std::min(request->counter_send, measurement.counter_send);
  measurement.reply_flag = {measurement.counter_send, measurement.server_receive, header->leap};
  read_root_distance(*header, trailer->fine_root_field, measurement);
  if (header->receive == 0 || header->transmit == 0 || counter_receive < measurement.counter_send) {
    return ReplyStatus::kInvalidTimestamp;
  }
  if (is_fed_by_curlew(*header, fed_reference_id_)) [[unlikely]] {
    measurement.is_fed_by_curlew = true;
    // With the documented `refclock` line, the root delay already includes this error.
    if (from_ntp_short(header->root_delay) < 2 * kMaxFeedError) {
      measurement.root_distance += kMaxFeedError;
    }
  }
  if (measurement.root_distance >= kMaxRootDistance) {
    return ReplyStatus::kExcessiveDistance;
  }
  last_counter_receive_ = measurement.counter_receive;
  extension_fallback_.record_reply(measurement.has_fine_root_distance);
  if (!use_interleaved_mode_) {
    return ReplyStatus::kMeasured;
  }
  return advance_interleaved_state(*request, header->origin == request->receive_nonce,
                                   header->receive, measurement);
}

ReplyStatus ClientAssociation::advance_interleaved_state(const Request& request,
                                                         bool is_interleaved,
                                                         NtpTimestamp server_receive,
                                                         Measurement& measurement) {
  const std::optional<PreviousExchange> completed =
      std::exchange(previous_exchange_, PreviousExchange{.measurement = measurement,
                                                         .server_receive = server_receive,
                                                         .request_index = request.index,
                                                         .is_reported = !is_interleaved});
  if (!is_interleaved) {
    return ReplyStatus::kMeasured;
  }
  if (!completed || completed->is_reported || completed->server_receive != request.origin) {
    return ReplyStatus::kDeferred;
  }
  // The server may have left orphan mode, which the root distance of this reply would hide.
  if (measurement.stratum != completed->measurement.stratum) {
    return ReplyStatus::kDeferred;
  }
  if (Request& completed_request = requests_[completed->request_index % kRequestWindowSize];
      completed_request.index == completed->request_index) {
    completed_request.has_used_server_timestamp = true;
  }
  // Of the four timestamps, only server_transmit comes from this reply.
  measurement.counter_send = completed->measurement.counter_send;
  measurement.send_latency = completed->measurement.send_latency;
  measurement.server_receive = completed->measurement.server_receive;
  measurement.counter_receive = completed->measurement.counter_receive;
  measurement.request_index = completed->measurement.request_index;
  measurement.reference_id = completed->measurement.reference_id;
  measurement.reference_age_s = completed->measurement.reference_age_s;
  measurement.has_reference_timestamp &= completed->measurement.has_reference_timestamp;
  measurement.leap = completed->measurement.leap;
  measurement.root_distance =
      std::max(measurement.root_distance, completed->measurement.root_distance);
  measurement.is_fed_by_curlew |= completed->measurement.is_fed_by_curlew;
  measurement.has_fine_root_distance &= completed->measurement.has_fine_root_distance;
  return ReplyStatus::kMeasured;
}

}  // namespace curlew
