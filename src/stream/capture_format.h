#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

// What the readers and writers of pcap (draft-ietf-opsawg-pcap) and pcapng
// (draft-ietf-opsawg-pcapng) share.
namespace curlew {

inline constexpr std::uint32_t kNanosecondPcapMagic = 0xa1b2'3c4d;
inline constexpr std::uint32_t kPcapngByteOrderMagic = 0x1a2b'3c4d;
/// Starts the application name of a pcapng file whose times are already converted.
inline constexpr std::string_view kConverterApplicationName = "curlewctl";
/// "CRLW" marks a pcap file whose times are already converted. It is in the header's second
/// reserved field, which other readers ignore.
inline constexpr std::uint32_t kConvertedPcapMarker = 0x574c'5243;

enum class PcapngBlock : std::uint32_t {
  kInterface = 1,
  kObsoletePacket = 2,
  kSimplePacket = 3,
  kEnhancedPacket = 6,
  kDecryptionSecrets = 10,
  kSectionHeader = 0x0a0d'0d0a,
};

/// The meaning of a code depends on the block.
enum class PcapngOption : std::uint16_t {
  kEnd = 0,
  kComment = 1,
  kInterfaceName = 2,
  kInterfaceDescription = 3,
  kApplication = 4,
  kTimeResolution = 9,
  kTimeOffset = 14,
};

struct CaptureInterface {
  /// From a pcap file, the upper 16 bits may describe a frame check sequence.
  std::uint32_t link_type = 0;
  std::uint32_t snapshot_size = 0;  ///< 0 is unlimited.
  std::uint32_t section_index = 0;  ///< Its index in its pcapng section.
  std::string name;

  bool operator==(const CaptureInterface&) const = default;
};

/// Keys without which encrypted payloads are unreadable, as from editcap --inject-secrets.
struct DecryptionSecrets {
  std::uint32_t type = 0;
  std::string bytes;

  auto operator<=>(const DecryptionSecrets&) const = default;
};

struct CapturedPacket {
  /// Unix time, not negative. The event was less than `resolution_ns` later.
  std::int64_t time_ns = 0;
  std::uint32_t resolution_ns = 1;
  std::uint32_t interface_index = 0;
  /// Equal for packets of one interface and resolution, whose timestamps give their order.
  std::uint32_t sequence_index = 0;
  std::uint32_t original_size = 0;
  std::string_view bytes;
};

[[nodiscard]] constexpr std::size_t pad_to_word(std::size_t size) { return (size + 3) / 4 * 4; }

}  // namespace curlew
