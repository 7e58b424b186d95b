#include "stream/capture_encoding.h"

#include <algorithm>
#include <cstring>
#include <limits>

namespace curlew {
namespace {

template <typename... Numbers>
char* write_numbers(char* output, Numbers... numbers) {
  ((std::memcpy(output, &numbers, sizeof numbers), output += sizeof numbers), ...);
  return output;
}

template <typename... Numbers>
std::string encode_numbers(Numbers... numbers) {
  std::string bytes((sizeof numbers + ...), '\0');
  write_numbers(bytes.data(), numbers...);
  return bytes;
}

/// At least four bytes must follow the padded ones in `output`.
char* write_padded(char* output, std::string_view bytes) {
  std::memset(output + bytes.copy(output, bytes.size()), 0, 4);
  return output + pad_to_word(bytes.size());
}

/// Omits an empty `value`, and truncates one that is too long.
std::string encode_option(PcapngOption code, std::string_view value) {
  value = value.substr(0, std::numeric_limits<std::uint16_t>::max());
  std::string option = encode_numbers(code, static_cast<std::uint16_t>(value.size())) += value;
  option.resize(value.empty() ? 0 : pad_to_word(option.size()));
  return option;
}

/// `body` ends with options.
std::string encode_block(PcapngBlock type, const std::string& body) {
  const auto size = static_cast<std::uint32_t>(body.size() + 16);
  return encode_numbers(type, size) + body + encode_numbers(std::uint32_t{0}, size);
}

}  // namespace

std::string encode_pcap_header(std::span<const CaptureInterface> interfaces) {
  constexpr std::uint32_t kDefaultSnapshotSize = 262'144;
  constexpr std::uint32_t kEthernetLinkType = 1;
  std::uint32_t snapshot_size = interfaces.empty() ? kDefaultSnapshotSize : 0;
  for (const CaptureInterface& interface : interfaces) {
    snapshot_size = std::max(snapshot_size, interface.snapshot_size == 0 ? kDefaultSnapshotSize
                                                                         : interface.snapshot_size);
  }
  return encode_numbers(kNanosecondPcapMagic, std::uint16_t{2}, std::uint16_t{4}, std::uint32_t{0},
                        kConvertedPcapMarker, snapshot_size,
                        interfaces.empty() ? kEthernetLinkType : interfaces[0].link_type);
}

void append_pcap_record(std::string& output, const CapturedPacket& packet) {
  constexpr std::int64_t kSecondNs = 1'000'000'000;
  output += encode_numbers(static_cast<std::uint32_t>(packet.time_ns / kSecondNs),
                           static_cast<std::uint32_t>(packet.time_ns % kSecondNs),
                           static_cast<std::uint32_t>(packet.bytes.size()), packet.original_size);
  output += packet.bytes;
}

std::string encode_pcapng_section(std::string_view application_name) {
  constexpr std::int64_t kUnspecifiedSize = -1;
  return encode_block(
      PcapngBlock::kSectionHeader,
      encode_numbers(kPcapngByteOrderMagic, std::uint16_t{1}, std::uint16_t{0}, kUnspecifiedSize) +
          encode_option(PcapngOption::kApplication, application_name));
}

std::string encode_pcapng_interface(const CaptureInterface& interface,
                                    std::string_view description) {
  constexpr std::string_view kNanosecondResolution = "\x09";
  // One snapshot size for all interfaces lets libpcap read a file of one link type.
  return encode_block(PcapngBlock::kInterface,
                      encode_numbers(static_cast<std::uint16_t>(interface.link_type),
                                     std::uint16_t{0}, std::uint32_t{0}) +
                          encode_option(PcapngOption::kInterfaceName, interface.name) +
                          encode_option(PcapngOption::kInterfaceDescription, description) +
                          encode_option(PcapngOption::kTimeResolution, kNanosecondResolution));
}

std::string encode_pcapng_secrets(const DecryptionSecrets& secrets) {
  std::string body =
      encode_numbers(secrets.type, static_cast<std::uint32_t>(secrets.bytes.size())) +
      secrets.bytes;
  body.resize(pad_to_word(body.size()));
  return encode_block(PcapngBlock::kDecryptionSecrets, body);
}

char* write_pcapng_packet(char* output, const CapturedPacket& packet, std::string_view comment) {
  const auto size =
      static_cast<std::uint32_t>(get_pcapng_packet_size(packet.bytes.size(), comment.size()));
  output = write_numbers(output, PcapngBlock::kEnhancedPacket, size, packet.interface_index,
                         static_cast<std::uint32_t>(packet.time_ns >> 32),
                         static_cast<std::uint32_t>(packet.time_ns),
                         static_cast<std::uint32_t>(packet.bytes.size()), packet.original_size);
  output = write_padded(output, packet.bytes);
  if (!comment.empty()) {
    output =
        write_numbers(output, PcapngOption::kComment, static_cast<std::uint16_t>(comment.size()));
    output = write_numbers(write_padded(output, comment), PcapngOption::kEnd, std::uint16_t{0});
  }
  return write_numbers(output, size);
}

}  // namespace curlew
