#pragma once

#include <span>
#include <string>
#include <string_view>

#include "stream/capture_format.h"

// Encoders of little-endian capture files with nanosecond timestamps.
namespace curlew {

/// Marks the file as converted. `interfaces` must have one link type.
[[nodiscard]] std::string encode_pcap_header(std::span<const CaptureInterface> interfaces);
void append_pcap_record(std::string& output, const CapturedPacket& packet);

[[nodiscard]] std::string encode_pcapng_section(std::string_view application_name);
/// Interfaces take the indices 0, 1 and so on, and must precede their packets.
[[nodiscard]] std::string encode_pcapng_interface(const CaptureInterface& interface,
                                                  std::string_view description = {});
[[nodiscard]] std::string encode_pcapng_secrets(const DecryptionSecrets& secrets);

/// Returns the size of the block that write_pcapng_packet() writes.
[[nodiscard]] constexpr std::size_t get_pcapng_packet_size(std::size_t captured_size,
                                                           std::size_t comment_size) {
  constexpr std::size_t kFixedSize = 32;
  constexpr std::size_t kOptionHeadersSize = 8;
  return kFixedSize + pad_to_word(captured_size) +
         (comment_size == 0 ? 0 : kOptionHeadersSize + pad_to_word(comment_size));
}

/// `comment` is shorter than 64 KiB, and may be empty. Returns the end of the block.
char* write_pcapng_packet(char* output, const CapturedPacket& packet, std::string_view comment);

}  // namespace curlew
