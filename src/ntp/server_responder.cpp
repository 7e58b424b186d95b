#include "ntp/server_responder.h"

#include "ntp/interleaved_table.h"

namespace curlew {
namespace {

constexpr NtpTimestamp kStoredBit = InterleavedTable::kStoredBit;

/// Never returns zero, which is the timestamp of the era rollover.
NtpTimestamp clear_stored_bit(NtpTimestamp timestamp) {
  return std::max(timestamp & ~kStoredBit, 2 * kStoredBit);
}

NtpHeader make_basic_reply(const NtpHeader& request, const ReferenceReading& reading) {
  return {.leap = reading.leap,
          .version = request.version,
          .mode = NtpMode::kServer,
          .stratum = reading.stratum,
          .poll_log2 = request.poll_log2,
          .precision_log2 = reading.precision_log2,
          .root_dispersion = to_ntp_short(reading.root_dispersion),
          .reference_id = reading.reference_id,
          .origin = request.transmit,
          .receive = clear_stored_bit(to_ntp_timestamp(reading.receive)),
          .transmit = to_ntp_timestamp(reading.transmit)};
}

}  // namespace

ServerResponder::ServerResponder(std::span<const SymmetricKey> keys,
                                 InterleavedTable* interleaved_table)
    : interleaved_table_(interleaved_table) {
  for (const SymmetricKey& key : keys) {
    authenticators_.try_emplace(key.id, key);
  }
}

RequestStatus ServerResponder::answer_request(ByteView request, const ReferenceReading& reading,
                                              NtpPacket& reply) {
  std::optional<NtpHeader> header = decode_header(request);
  if (!header || header->mode != NtpMode::kClient || header->version == 0 ||
      header->version > kNtpVersion) {
    return RequestStatus::kMalformed;
  }
  Authenticator* authenticator = nullptr;
  bool has_fine_root_field = false;
  if (request.size() != kNtpHeaderSize) {
    std::optional<NtpTrailer> trailer = decode_trailer(request);
    if (!trailer) {
      return RequestStatus::kMalformed;
    }
    if (!trailer->mac.empty()) {
      authenticator = authenticate_request(request, trailer->mac);
      if (authenticator == nullptr) {
        return RequestStatus::kAuthenticationFailed;
      }
    }
    has_fine_root_field = !trailer->fine_root_field.empty() && header->version == kNtpVersion;
  }

  NtpHeader reply_header = make_basic_reply(*header, reading);
  const bool is_stored = interleaved_table_ != nullptr && header->origin != 0 &&
                         header->receive != header->transmit && reading.stratum != 0 &&
                         reading.leap != LeapIndicator::kUnsynchronized;
  Duration root_dispersion = reading.root_dispersion;
  if (is_stored) {
    const TransmitError error = TransmitError::from_reading(reading);
    TransmitError previous_error;
    const auto previous_transmit =
        interleaved_table_->take_transmit_timestamp(header->origin, &previous_error);
    const NtpTimestamp exact_receive = reply_header.receive;
    reply_header.receive =
        interleaved_table_->insert_reply(exact_receive, reply_header.transmit, error);
    if (previous_transmit && previous_error.reference_id == error.reference_id) {
      reply_header.origin = header->receive;
      reply_header.transmit = *previous_transmit;
      root_dispersion =
          std::max(root_dispersion, from_ntp_fine_short(previous_error.root_dispersion));
    }
    if (error.reference_id != 0) {
      // The table has made the receive timestamp unique, in units of under 1/4 ns.
      root_dispersion += Duration{(reply_header.receive - exact_receive + 3) / 4};
    }
    reply_header.root_dispersion = to_ntp_short(root_dispersion);
  }
  // A basic client returns this value as its next origin, which must select no stored reply.
  reply_header.transmit = clear_stored_bit(reply_header.transmit);
  // The reference is read for each request. Clients reject a reference timestamp that is after the
  // transmit timestamp.
  if (reading.leap != LeapIndicator::kUnsynchronized) {
    reply_header.reference = reply_header.transmit;
  }
  // RFC 9769, section 2: a server never sends equal receive and transmit timestamps.
  if (reply_header.transmit == reply_header.receive) {
    reply_header.transmit += 2 * kStoredBit;
  }
  encode_header(reply_header, reply);
  if (has_fine_root_field && reading.has_fine_root_distance) {
    append_fine_root_distance({.root_dispersion = to_ntp_fine_short(root_dispersion)}, reply);
  }
  if (authenticator != nullptr) {
    authenticator->sign_packet(reply);
  }
  return is_stored ? RequestStatus::kAnsweredAndStored : RequestStatus::kAnswered;
}

Authenticator* ServerResponder::authenticate_request(ByteView request, ByteView mac) {
  const std::optional<std::uint32_t> key_id = get_mac_key_id(mac);
  const auto match = key_id ? authenticators_.find(*key_id) : authenticators_.end();
  const bool is_authentic = match != authenticators_.end() && match->second.verify_packet(request);
  return is_authentic ? &match->second : nullptr;
}

}  // namespace curlew
