#include "nts/packet_protector.h"

#include <algorithm>
#include <cstdlib>
#include <utility>

#include "ntp/packet.h"

namespace curlew {

PacketProtector::PacketProtector(NtsSession session)
    : session_(std::move(session)),
      request_cipher_(session_.request_key),
      reply_cipher_(session_.reply_key) {}

Bytes PacketProtector::protect_request(ByteView request) {
  struct {
    NtsUniqueId unique_id;
    NtsNonce nonce;
  } random_values{};
  arc4random_buf(&random_values, sizeof random_values);
  ++request_count_;
  get_request(0) = {random_values.unique_id};

  std::vector<Bytes>& cookies = session_.cookies;
  Bytes packet(request.begin(), request.end());
  append_nts_field(NtsFieldType::kUniqueId, random_values.unique_id, packet);
  append_nts_field(NtsFieldType::kCookie, cookies.front(), packet);
  // A longer packet has a longer delay, so lost cookies are replaced one at a time.
  if (std::exchange(needs_extra_cookie_, false)) {
    append_nts_field(NtsFieldType::kCookiePlaceholder, Bytes(cookies.front().size()), packet);
  }
  request_cipher_.seal_packet(random_values.nonce, {}, packet);
  is_last_cookie_used_ = cookies.size() == 1;
  if (!is_last_cookie_used_) {
    cookies.erase(cookies.begin());
  }
  return packet;
}

PacketProtector::Reply PacketProtector::verify_reply(ByteView reply) {
  NtsFields fields = reply_cipher_.open_packet(reply);
  const std::optional<NtpHeader> header = decode_header(reply);
  const std::optional<std::size_t> age = find_request_age(fields.unique_id, /*is_answered=*/false);
  if (!header || !age) {
    return {.is_duplicate = is_duplicate(fields)};
  }
  if (header->stratum == 0 && header->reference_id == make_reference_id("NTSN")) {
    return {Verdict::kNak};
  }
  if (!fields.is_authentic) {
    return {};
  }
  get_request(*age).is_answered = true;

  std::vector<Bytes>& cookies = session_.cookies;
  for (Bytes& cookie : fields.cookies) {
    if (std::exchange(is_last_cookie_used_, false) || cookies.size() == kNtsCookieCount) {
      cookies.erase(cookies.begin());
    }
    cookies.push_back(std::move(cookie));
  }
  // The replies to later requests are still expected, with a cookie each.
  needs_extra_cookie_ = cookies.size() + *age < kNtsCookieCount;
  return {Verdict::kAuthentic, std::move(fields.plain_packet)};
}

bool PacketProtector::is_duplicate(ByteView reply) {
  return is_duplicate(reply_cipher_.open_packet(reply));
}

bool PacketProtector::is_duplicate(const NtsFields& fields) {
  return fields.is_authentic && find_request_age(fields.unique_id, /*is_answered=*/true);
}

std::optional<std::size_t> PacketProtector::find_request_age(ByteView unique_id, bool is_answered) {
  for (std::size_t age = 0; age < kRequestWindowSize; ++age) {
    if (const Request& request = get_request(age);
        request.unique_id && request.is_answered == is_answered &&
        std::ranges::equal(*request.unique_id, unique_id)) {
      return age;
    }
  }
  return std::nullopt;
}

PacketProtector::Request& PacketProtector::get_request(std::size_t age) {
  return requests_[(request_count_ - age) % kRequestWindowSize];
}

}  // namespace curlew
