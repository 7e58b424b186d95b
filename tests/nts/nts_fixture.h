#pragma once

#include <cstdint>

#include "ntp/packet.h"
#include "nts/network_order.h"
#include "nts/packet_fields.h"

namespace curlew {

inline constexpr UnixTime kTestTime{std::chrono::seconds{1'800'000'000}};
inline constexpr std::size_t kTestCookieSize = 100;

/// The cookies are filled with the numbers from 0, and the certificate is valid for `lifetime` on
/// each side of kTestTime.
inline NtsSession make_test_session(Duration lifetime = std::chrono::days{90}) {
  NtsSession session{.request_key = {1},
                     .reply_key = {2},
                     .ntp_address = parse_socket_address("192.0.2.1", kNtpPort).value(),
                     .validity = {kTestTime - lifetime, kTestTime + lifetime}};
  for (std::uint8_t index = 0; index < kNtsCookieCount; ++index) {
    session.cookies.emplace_back(kTestCookieSize, index);
  }
  return session;
}

inline Bytes encode_test_packet(const NtpHeader& header) {
  NtpPacket packet;
  encode_header(header, packet);
  append_fine_root_distance({7, 9}, packet);
  return {packet.get_bytes().begin(), packet.get_bytes().end()};
}

inline Bytes make_plain_reply(UnixTime time = kTestTime) {
  const NtpTimestamp timestamp = to_ntp_timestamp(time);
  return encode_test_packet(
      {.mode = NtpMode::kServer, .stratum = 1, .receive = timestamp, .transmit = timestamp});
}

/// Returns the bodies of the fields of `type` in a well-formed packet.
inline std::vector<Bytes> find_fields(ByteView packet, NtsFieldType type) {
  std::vector<Bytes> bodies;
  for (ByteReader reader(packet.subspan(kNtpHeaderSize)); reader.get_remaining_size() > 0;) {
    const auto field_type = static_cast<NtsFieldType>(read_network_uint16(reader));
    const ByteView body = reader.read_bytes(read_network_uint16(reader) - 4U);
    if (field_type == type) {
      bodies.emplace_back(body.begin(), body.end());
    }
  }
  return bodies;
}

/// Answers the requests of make_test_session().
class TestNtsServer {
 public:
  Bytes answer_request(ByteView request, Bytes reply = make_plain_reply()) {
    copy_unique_id(request, reply);
    Bytes cookies;
    for (std::size_t count = find_fields(request, NtsFieldType::kCookiePlaceholder).size() + 1;
         count > 0; --count) {
      append_nts_field(NtsFieldType::kCookie, Bytes(kTestCookieSize, cookie_count_++), cookies);
    }
    cipher_.seal_packet({}, cookies, reply);
    return reply;
  }

  static Bytes make_nak(ByteView request) {
    Bytes reply =
        encode_test_packet({.mode = NtpMode::kServer, .reference_id = make_reference_id("NTSN")});
    copy_unique_id(request, reply);
    return reply;
  }

 private:
  static void copy_unique_id(ByteView request, Bytes& reply) {
    append_nts_field(NtsFieldType::kUniqueId, find_fields(request, NtsFieldType::kUniqueId).at(0),
                     reply);
  }

  NtsCipher cipher_{make_test_session().reply_key};
  std::uint8_t cookie_count_ = kNtsCookieCount;
};

}  // namespace curlew
