#include "nts/key_records.h"

#include <algorithm>
#include <bitset>

#include "nts/network_order.h"
#include "nts/session.h"

namespace curlew {
namespace {

constexpr std::uint16_t kCriticalBit = 0x8000;
constexpr std::size_t kMaxHostSize = 255;

enum RecordType : std::uint16_t {
  kEndOfMessage,
  kNextProtocol,
  kError,
  kWarning,
  kAeadAlgorithm,
  kNewCookie,
  kNtpServer,
  kNtpServerPort,
  kRecordTypeCount,
};

/// Returns std::nullopt unless `body` is exactly one 16-bit number.
std::optional<std::uint16_t> decode_record_number(ByteView body) {
  ByteReader reader(body);
  return body.size() == sizeof(std::uint16_t) ? std::optional(read_network_uint16(reader))
                                              : std::nullopt;
}

std::string_view describe_error_code(std::optional<std::uint16_t> code) {
  constexpr auto kDescriptions = std::to_array<std::string_view>(
      {"unrecognized critical record", "bad request", "internal server error"});
  return code && *code < kDescriptions.size() ? kDescriptions[*code] : "unknown error";
}

bool is_valid_host(std::string_view host) {
  const auto is_host_character = [](unsigned char character) {
    return std::isalnum(character) != 0 ||
           std::string_view("-._:").find(static_cast<char>(character)) != std::string_view::npos;
  };
  return !host.empty() && host.size() <= kMaxHostSize &&
         std::ranges::all_of(host, is_host_character);
}

Result<> apply_record(RecordType type, ByteView body, KeyResponse& response) {
  const std::optional<std::uint16_t> number = decode_record_number(body);
  if (type == kError) {
    return make_failure("the server reports an error: {}", describe_error_code(number));
  }
  if (type == kWarning) {
    // RFC 8915 defines no warning code, and an unknown one is an error.
    return make_failure("the server reports warning {}", number.value_or(0));
  }
  if (type == kNextProtocol && number != kNtsProtocolNtpv4) {
    return make_failure("the server does not offer NTPv4");
  }
  if (type == kAeadAlgorithm && number != kAeadAesSivCmac256) {
    return make_failure("the server does not offer AEAD_AES_SIV_CMAC_256");
  }
  if (type == kNewCookie && response.cookies.size() < kNtsCookieCount) {
    if (!is_usable_cookie(body)) {
      return make_failure("a cookie must have 1 to {} bytes, got {}", kMaxNtsCookieSize,
                          body.size());
    }
    response.cookies.emplace_back(body.begin(), body.end());
  }
  if (type == kNtpServer) {
    if (!is_valid_host(view_as_text(body))) {
      return make_failure("the response has an invalid NTP server name");
    }
    response.ntp_host = view_as_text(body);
  }
  if (type == kNtpServerPort) {
    if (number.value_or(0) == 0) {
      return make_failure("the response has an invalid NTP port");
    }
    response.ntp_port = number;
  }
  return {};
}

}  // namespace

Bytes encode_key_request() {
  Bytes request;
  ByteWriter writer(request);
  const auto write_record = [&](RecordType type, std::initializer_list<std::uint16_t> numbers) {
    write_network_uint16(writer, kCriticalBit | type);
    write_network_uint16(writer, numbers.size() * sizeof(std::uint16_t));
    for (const std::uint16_t number : numbers) {
      write_network_uint16(writer, number);
    }
  };
  write_record(kNextProtocol, {kNtsProtocolNtpv4});
  write_record(kAeadAlgorithm, {kAeadAesSivCmac256});
  write_record(kEndOfMessage, {});
  return request;
}

Result<std::optional<KeyResponse>> decode_key_response(ByteView bytes) {
  KeyResponse response;
  std::bitset<kRecordTypeCount> has_record;
  for (ByteReader reader(bytes); !has_record[kEndOfMessage];) {
    const std::uint16_t type_word = read_network_uint16(reader);
    const ByteView body = reader.read_bytes(read_network_uint16(reader));
    if (reader.has_failed()) {
      return std::nullopt;
    }
    const std::size_t type = type_word % kCriticalBit;
    if (type >= kRecordTypeCount) {
      if (type_word >= kCriticalBit) {
        return make_failure("the response has a critical record of the unknown type {}", type);
      }
      continue;
    }
    if (has_record[type] && type != kNewCookie) {
      return make_failure("the response has two records of type {}", type);
    }
    has_record.set(type);
    CURLEW_RETURN_IF_ERROR(apply_record(static_cast<RecordType>(type), body, response));
  }
  if (!has_record[kNextProtocol] || !has_record[kAeadAlgorithm] || !has_record[kNewCookie]) {
    return make_failure("the response lacks a protocol, an algorithm or a cookie");
  }
  return response;
}

}  // namespace curlew
