#include "ptp/message.h"

#include <algorithm>
#include <array>
#include <bit>
#include <tuple>

namespace curlew {
namespace {

constexpr std::uint8_t kPtpVersion = 2;
constexpr std::size_t kLengthOffset = 2;
constexpr std::uint8_t kTwoStepFlag = 2;
constexpr std::uint8_t kUnicastFlag = 4;
constexpr std::uint8_t kUnspecifiedInterval = 0x7F;
constexpr std::uint8_t kResponseAction = 2;
constexpr std::uint16_t kManagementTlv = 1;

template <typename Value>
Value swap_bytes(Value value) {
  auto bytes = std::bit_cast<std::array<std::uint8_t, sizeof value>>(value);
  std::ranges::reverse(bytes);
  return std::bit_cast<Value>(bytes);
}

// Each visit_*() function states one layout for both of these classes. It derives a packed field
// from the message, visits it, and unpacks it again.

struct PtpEncoder {
  void operator()(auto... values) {
    (writer.write_bytes(std::bit_cast<std::array<std::uint8_t, sizeof values>>(swap_bytes(values))),
     ...);
  }
  void skip_bytes(std::size_t count) { std::ignore = writer.append_zeros(count); }
  void visit_text(const std::string& text) {
    (*this)(static_cast<std::uint8_t>(text.size()));
    writer.write_bytes(view_as_bytes(text));
    skip_bytes((text.size() + 1) % 2);
  }

  ByteWriter writer;
};

struct PtpDecoder {
  void operator()(auto&... values) { (read_value(values), ...); }
  void skip_bytes(std::size_t count) { std::ignore = reader.read_bytes(count); }
  void visit_text(std::string& text) {
    text = view_as_text(reader.read_bytes(reader.read_number<std::uint8_t>()));
  }
  template <typename Value>
  void read_value(Value& value) {
    std::array<std::uint8_t, sizeof value> bytes{};
    std::ranges::reverse_copy(reader.read_bytes(bytes.size()), bytes.begin());
    value = std::bit_cast<Value>(bytes);
  }

  ByteReader reader;
};

void visit_timestamp(Duration& timestamp, auto& codec) {
  const auto seconds = static_cast<std::uint64_t>(timestamp / std::chrono::seconds{1});
  auto high_seconds = static_cast<std::uint16_t>(seconds >> 32);
  auto low_seconds = static_cast<std::uint32_t>(seconds);
  auto nanoseconds = static_cast<std::uint32_t>((timestamp % std::chrono::seconds{1}).count());
  codec(high_seconds, low_seconds, nanoseconds);
  timestamp = high_seconds == 0 && nanoseconds < std::nano::den
                  ? std::chrono::seconds{low_seconds} + Duration{nanoseconds}
                  : Duration{};
}

/// From grandmasterPriority1 to grandmasterIdentity.
void visit_clock_quality(Grandmaster& grandmaster, auto& codec) {
  codec.skip_bytes(1);
  codec(grandmaster.clock_class, grandmaster.clock_accuracy);
  codec.skip_bytes(3);
  codec(grandmaster.identity);
}

/// Visits everything before the TLVs. Returns false for an unknown type or version.
bool visit_fixed_fields(PtpMessage& message, auto& codec) {
  using enum PtpMessageType;
  constexpr auto kControlTypes =
      std::to_array({kSync, kDelayRequest, kFollowUp, kDelayResponse, kManagement});
  auto control = static_cast<std::uint8_t>(std::ranges::find(kControlTypes, message.type) -
                                           kControlTypes.begin());
  std::uint8_t version = kPtpVersion;
  std::uint8_t flags = kUnicastFlag | (message.is_two_step ? kTwoStepFlag : 0);
  std::uint8_t time_flags = message.type == kAnnounce ? message.grandmaster.time_flags : 0;
  std::uint8_t log_interval = kUnspecifiedInterval;
  // The high bits of the type's byte are the sdoId, so any other than 0 gives an unknown type.
  codec(message.type, version);
  codec.skip_bytes(2);
  codec(message.domain);
  codec.skip_bytes(1);
  codec(flags, time_flags, message.correction);
  codec.skip_bytes(4);
  codec(message.source.clock_identity, message.source.port_number, message.sequence_id, control,
        log_interval);
  message.is_two_step = (flags & kTwoStepFlag) != 0;
  if (message.type != kSignaling && message.type != kManagement) {
    visit_timestamp(message.timestamp, codec);
  }
  if (message.type == kDelayResponse || message.type == kSignaling || message.type == kManagement) {
    codec(message.target.clock_identity, message.target.port_number);
  }
  if (message.type == kAnnounce) {
    message.grandmaster.time_flags = time_flags;
    codec(message.grandmaster.utc_offset_s);
    codec.skip_bytes(1);
    visit_clock_quality(message.grandmaster, codec);
    codec.skip_bytes(3);
  } else if (message.type == kManagement) {
    // With no boundary hops, ptp4l does not forward a request to the network.
    std::uint8_t action = message.is_response ? kResponseAction : 0;
    codec.skip_bytes(2);
    codec(action);
    codec.skip_bytes(1);
    message.is_response = (action & 0xF) == kResponseAction;
  }
  return (version & 0xF) == kPtpVersion &&
         (message.type == kAnnounce || message.type == kSignaling ||
          std::ranges::count(kControlTypes, message.type) != 0);
}

void visit_unicast_tlv(UnicastTlv& tlv, auto& codec) {
  auto type_byte = static_cast<std::uint8_t>(static_cast<unsigned>(tlv.message_type) << 4);
  codec(type_byte);
  tlv.message_type = static_cast<PtpMessageType>(type_byte >> 4);
  if (tlv.type > UnicastTlv::Type::kGrant) {
    codec.skip_bytes(1);
    return;
  }
  codec(tlv.log_interval, tlv.duration_s);
  codec.skip_bytes(tlv.type == UnicastTlv::Type::kGrant ? 2 : 0);
}

void visit_management_tlv(PtpMessage& message, auto& codec) {
  codec(message.management_id);
  if (!message.is_response) {
    return;
  }
  switch (message.management_id) {
    case ManagementId::kParentDataSet:
      codec.skip_bytes(18);
      visit_clock_quality(message.grandmaster, codec);
      break;
    case ManagementId::kTimePropertiesDataSet:
      codec(message.grandmaster.utc_offset_s, message.grandmaster.time_flags);
      codec.skip_bytes(1);
      break;
    case ManagementId::kTimeStatus:
      codec(message.servo.master_offset_ns, message.servo.ingress_time_ns);
      codec.skip_bytes(34);
      break;
    case ManagementId::kPortProperties:
      codec.skip_bytes(10);
      codec(message.port.state, message.port.timestamping);
      codec.visit_text(message.port.interface_name);
      break;
  }
}

}  // namespace

Bytes encode_ptp_message(PtpMessage message) {
  Bytes bytes;
  PtpEncoder encoder{ByteWriter(bytes)};
  const auto set_length = [&bytes](std::size_t offset, std::size_t length) {
    bytes[offset] = static_cast<std::uint8_t>(length >> 8);
    bytes[offset + 1] = static_cast<std::uint8_t>(length);
  };
  const auto append_tlv = [&](auto type, const auto& append_value) {
    encoder(type, std::uint16_t{0});
    const std::size_t start = bytes.size();
    append_value();
    set_length(start - 2, bytes.size() - start);
  };
  visit_fixed_fields(message, encoder);
  for (UnicastTlv& tlv : message.unicast_tlvs) {
    append_tlv(tlv.type, [&] { visit_unicast_tlv(tlv, encoder); });
  }
  if (message.type == PtpMessageType::kManagement) {
    append_tlv(kManagementTlv, [&] { visit_management_tlv(message, encoder); });
  }
  set_length(kLengthOffset, bytes.size());
  return bytes;
}

std::optional<PtpMessage> decode_ptp_message(ByteView bytes) {
  std::uint16_t length = 0;
  PtpDecoder decoder{ByteReader(bytes)};
  decoder.skip_bytes(kLengthOffset);
  decoder(length);
  // A datagram may have padding after its message.
  decoder = {ByteReader(ByteReader(bytes).read_bytes(length))};
  PtpMessage message;
  if (!visit_fixed_fields(message, decoder)) {
    return std::nullopt;
  }
  const bool is_management = message.type == PtpMessageType::kManagement;
  const auto read_tlv = [&] {
    std::uint16_t type = 0;
    decoder(type, length);
    PtpDecoder value{ByteReader(decoder.reader.read_bytes(length))};
    if (const auto unicast_type = static_cast<UnicastTlv::Type>(type); is_management) {
      value.reader.require_valid(type == kManagementTlv);
      visit_management_tlv(message, value);
    } else if (unicast_type >= UnicastTlv::Type::kRequest &&
               unicast_type <= UnicastTlv::Type::kAcknowledgeCancel) {
      visit_unicast_tlv(message.unicast_tlvs.emplace_back(UnicastTlv{unicast_type}), value);
    }
    decoder.reader.require_valid(!value.reader.has_failed());
  };
  if (is_management) {
    read_tlv();
  }
  while (message.type == PtpMessageType::kSignaling && !decoder.reader.has_failed() &&
         decoder.reader.get_remaining_size() != 0) {
    read_tlv();
  }
  return decoder.reader.has_failed() ? std::nullopt : std::optional{std::move(message)};
}

}  // namespace curlew
