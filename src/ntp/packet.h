#pragma once

#include <endian.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string_view>

#include "common/byte_stream.h"
#include "ntp/timestamp.h"

namespace curlew {

inline constexpr std::uint16_t kNtpPort = 123;
inline constexpr std::uint8_t kNtpVersion = 4;
inline constexpr std::size_t kNtpHeaderSize = 48;
/// The size of the extension field 0xF323.
inline constexpr std::size_t kFineRootFieldSize = 28;
/// A 4-byte key ID and a 16-byte AES-CMAC.
inline constexpr std::size_t kNtpMacSize = 20;
inline constexpr std::uint8_t kMaxStratum = 15;

enum class LeapIndicator : std::uint8_t { kNone, kInsertSecond, kDeleteSecond, kUnsynchronized };

/// A decoded header may hold any value from 0 to 7.
enum class NtpMode : std::uint8_t { kClient = 3, kServer = 4 };

/// Packs up to four ASCII characters, such as "GPS" or the kiss code "RATE".
[[nodiscard]] constexpr std::uint32_t make_reference_id(std::string_view text) {
  std::uint32_t reference_id = 0;
  for (std::size_t index = 0; index < sizeof reference_id; ++index) {
    reference_id =
        reference_id << 8 | (index < text.size() ? static_cast<std::uint8_t>(text[index]) : 0U);
  }
  return reference_id;
}

/// The fields of RFC 5905, section 7.3, in host byte order.
struct NtpHeader {
  LeapIndicator leap = LeapIndicator::kNone;
  std::uint8_t version = kNtpVersion;
  NtpMode mode = NtpMode::kClient;
  std::uint8_t stratum = 0;
  std::int8_t poll_log2 = 0;
  std::int8_t precision_log2 = 0;
  NtpShort root_delay = 0;
  NtpShort root_dispersion = 0;
  std::uint32_t reference_id = 0;
  NtpTimestamp reference = 0;
  NtpTimestamp origin = 0;
  NtpTimestamp receive = 0;
  NtpTimestamp transmit = 0;

  bool operator==(const NtpHeader&) const = default;
};

/// The values of the extension field 0xF323 that replace the header's.
struct FineRootDistance {
  NtpFineShort root_delay = 0;
  NtpFineShort root_dispersion = 0;
};

/// The values of a request. They are saturated, so a server that echoes the field states no limit.
inline constexpr FineRootDistance kUnknownFineRootDistance{UINT32_MAX, UINT32_MAX};

/// What follows the header of a received packet.
struct NtpTrailer {
  /// Empty if the packet has no extension field 0xF323.
  ByteView fine_root_field;
  /// Includes the key ID. Empty in an unauthenticated packet.
  ByteView mac;
};

/// An outgoing packet: a header, an optional extension field 0xF323 and an optional MAC.
struct NtpPacket {
  std::array<std::uint8_t, kNtpHeaderSize + kFineRootFieldSize + kNtpMacSize> storage;
  std::size_t size = 0;

  [[nodiscard]] ByteView get_bytes() const { return {storage.data(), size}; }
};

namespace ntp_detail {

/// Type, length, and the magic number that distinguishes this use of an experimental type.
inline constexpr std::uint64_t kFineRootFieldPrefix =
    0xF323ULL << 48 | std::uint64_t{kFineRootFieldSize} << 32 | 0xF5BE'DD9A;

[[nodiscard]] inline std::uint64_t load_word(ByteView bytes, std::size_t word_index) {
  std::uint64_t word = 0;
  std::memcpy(&word, bytes.data() + word_index * sizeof word, sizeof word);
  return be64toh(word);
}

inline void store_word(NtpPacket& packet, std::size_t word_index, std::uint64_t value) {
  const std::uint64_t word = htobe64(value);
  std::memcpy(packet.storage.data() + word_index * sizeof word, &word, sizeof word);
}

}  // namespace ntp_detail

/// Replaces the contents of `packet` with `header`.
inline void encode_header(const NtpHeader& header, NtpPacket& packet) {
  using ntp_detail::store_word;
  const auto shift_byte = [](auto field, int bit_count) {
    return std::uint64_t{static_cast<std::uint8_t>(field)} << bit_count;
  };
  store_word(packet, 0,
             shift_byte(header.leap, 62) | shift_byte(header.version, 59) |
                 shift_byte(header.mode, 56) | shift_byte(header.stratum, 48) |
                 shift_byte(header.poll_log2, 40) | shift_byte(header.precision_log2, 32) |
                 header.root_delay);
  store_word(packet, 1, std::uint64_t{header.root_dispersion} << 32 | header.reference_id);
  store_word(packet, 2, header.reference);
  store_word(packet, 3, header.origin);
  store_word(packet, 4, header.receive);
  store_word(packet, 5, header.transmit);
  packet.size = kNtpHeaderSize;
}

/// `packet` must hold only a header. The field's monotonic timestamp and epoch are zero: unknown.
inline void append_fine_root_distance(FineRootDistance distance, NtpPacket& packet) {
  using namespace ntp_detail;
  std::memset(packet.storage.data() + kNtpHeaderSize, 0, kFineRootFieldSize);
  store_word(packet, 6, kFineRootFieldPrefix);
  store_word(packet, 7, std::uint64_t{distance.root_delay} << 32 | distance.root_dispersion);
  packet.size = kNtpHeaderSize + kFineRootFieldSize;
}

/// Returns std::nullopt if `bytes` is shorter than a header. Validates no field.
[[nodiscard]] inline std::optional<NtpHeader> decode_header(ByteView bytes) {
  using ntp_detail::load_word;
  if (bytes.size() < kNtpHeaderSize) {
    return std::nullopt;
  }
  return NtpHeader{.leap = static_cast<LeapIndicator>(bytes[0] >> 6),
                   .version = static_cast<std::uint8_t>((bytes[0] >> 3) & 7),
                   .mode = static_cast<NtpMode>(bytes[0] & 7),
                   .stratum = bytes[1],
                   .poll_log2 = static_cast<std::int8_t>(bytes[2]),
                   .precision_log2 = static_cast<std::int8_t>(bytes[3]),
                   .root_delay = static_cast<NtpShort>(load_word(bytes, 0)),
                   .root_dispersion = static_cast<NtpShort>(load_word(bytes, 1) >> 32),
                   .reference_id = static_cast<std::uint32_t>(load_word(bytes, 1)),
                   .reference = load_word(bytes, 2),
                   .origin = load_word(bytes, 3),
                   .receive = load_word(bytes, 4),
                   .transmit = load_word(bytes, 5)};
}

namespace ntp_detail {
[[nodiscard]] bool split_trailer(ByteView bytes, NtpTrailer& trailer);
}  // namespace ntp_detail

/// Skips unknown extension fields (RFC 7822). Returns std::nullopt if a length is invalid.
[[nodiscard]] inline std::optional<NtpTrailer> decode_trailer(ByteView bytes) {
  using namespace ntp_detail;
  // The two unauthenticated packets that Curlew sends are on the simulator's hot path.
  if (bytes.size() == kNtpHeaderSize || (bytes.size() == kNtpHeaderSize + kFineRootFieldSize &&
                                         load_word(bytes, 6) == kFineRootFieldPrefix)) {
    return NtpTrailer{.fine_root_field = bytes.subspan(kNtpHeaderSize)};
  }
  NtpTrailer trailer;
  return split_trailer(bytes, trailer) ? std::optional(trailer) : std::nullopt;
}

/// `field` is an NtpTrailer::fine_root_field that is not empty.
[[nodiscard]] inline FineRootDistance decode_fine_root_distance(ByteView field) {
  const std::uint64_t word = ntp_detail::load_word(field, 1);
  return {static_cast<NtpFineShort>(word >> 32), static_cast<NtpFineShort>(word)};
}

}  // namespace curlew
