#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/byte_stream.h"
#include "common/units.h"

// The messages of IEEE 1588 version 2, with the fields that Curlew uses.
namespace curlew {

/// General messages use the next port.
inline constexpr std::uint16_t kPtpEventPort = 319;

enum class PtpMessageType : std::uint8_t {
  kSync = 0,
  kDelayRequest = 1,
  kFollowUp = 8,
  kDelayResponse = 9,
  kAnnounce = 11,
  kSignaling = 12,
  kManagement = 13,
};

/// The default is the wildcard.
struct PortIdentity {
  std::uint64_t clock_identity = UINT64_MAX;
  std::uint16_t port_number = UINT16_MAX;

  bool operator==(const PortIdentity&) const = default;
};

/// What an Announce message, or ptp4l's data sets, say about the origin of the time.
struct Grandmaster {
  /// The bits of `time_flags`.
  static constexpr std::uint8_t kLeap61 = 1;
  static constexpr std::uint8_t kLeap59 = 2;
  static constexpr std::uint8_t kUtcOffsetValid = 4;
  static constexpr std::uint8_t kPtpTimescale = 8;

  std::uint64_t identity = 0;
  std::uint8_t clock_class = 0;
  std::uint8_t clock_accuracy = 0;
  std::uint8_t time_flags = 0;
  /// TAI minus UTC.
  std::int16_t utc_offset_s = 0;

  bool operator==(const Grandmaster&) const = default;
};

/// A TLV of the unicast negotiation.
struct UnicastTlv {
  enum class Type : std::uint16_t { kRequest = 4, kGrant, kCancel, kAcknowledgeCancel };

  Type type = Type::kRequest;
  PtpMessageType message_type = PtpMessageType::kSync;
  /// Only in a request or a grant. A grant of 0 s is a refusal.
  std::int8_t log_interval = 0;
  std::uint32_t duration_s = 0;

  bool operator==(const UnicastTlv&) const = default;
};

/// The last two are extensions of linuxptp.
enum class ManagementId : std::uint16_t {
  kParentDataSet = 0x2002,
  kTimePropertiesDataSet = 0x2003,
  kTimeStatus = 0xC000,
  kPortProperties = 0xC004,
};

/// Of ManagementId::kTimeStatus.
struct ServoStatus {
  std::int64_t master_offset_ns = 0;
  /// The clock's time at the last Sync message; 0 after a step.
  std::int64_t ingress_time_ns = 0;

  bool operator==(const ServoStatus&) const = default;
};

/// Of ManagementId::kPortProperties.
struct PortProperties {
  /// The value of `state` while the port's servo is locked.
  static constexpr std::uint8_t kSlaveState = 9;
  static constexpr std::uint8_t kSoftwareTimestamping = 0;

  std::uint8_t state = 0;
  std::uint8_t timestamping = 0;
  std::string interface_name;

  bool operator==(const PortProperties&) const = default;
};

struct PtpMessage {
  PtpMessageType type = PtpMessageType::kSync;
  std::uint8_t domain = 0;
  bool is_two_step = false;
  /// In units of 2^-16 ns.
  std::int64_t correction = 0;
  PortIdentity source;
  std::uint16_t sequence_id = 0;
  /// On the sender's time scale, in [0, kTimestampLimit). An invalid one is decoded as zero.
  Duration timestamp{};
  /// The requesting port of a Delay_Resp, or the target of a signaling or management message.
  PortIdentity target;
  /// All of it in an Announce message, and a part in the response with each standard data set.
  Grandmaster grandmaster;
  std::vector<UnicastTlv> unicast_tlvs;
  /// A management message is a GET without data, or its response.
  ManagementId management_id{};
  bool is_response = false;
  ServoStatus servo;
  PortProperties port;

  bool operator==(const PtpMessage&) const = default;
};

/// Returns whether the encoded `message` goes to the event port.
[[nodiscard]] inline bool is_event_message(ByteView message) {
  return !message.empty() &&
         (message[0] & 0xF) < static_cast<std::uint8_t>(PtpMessageType::kFollowUp);
}

/// Sets the unicast flag.
[[nodiscard]] Bytes encode_ptp_message(PtpMessage message);

/// Accepts any bytes. Returns std::nullopt for a truncated message, another version or sdoId, a
/// type that PtpMessageType lacks, and a management error. Skips unknown TLVs.
[[nodiscard]] std::optional<PtpMessage> decode_ptp_message(ByteView bytes);

}  // namespace curlew
