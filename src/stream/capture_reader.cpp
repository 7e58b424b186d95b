#include "stream/capture_reader.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

namespace curlew {
namespace {

constexpr std::uint32_t kMicrosecondPcapMagic = 0xa1b2'c3d4;
/// A Linux variant whose record headers have 8 more bytes.
constexpr std::uint32_t kModifiedPcapMagic = 0xa1b2'cd34;
constexpr std::uint64_t kCaptureNsPerSecond = 1'000'000'000;
/// The year 2106, past which pcap cannot store a time.
constexpr std::int64_t kEndOfCaptureSeconds = std::int64_t{1} << 32;
/// 4,000 inputs take 63 MiB.
constexpr std::size_t kCaptureBufferSize = std::size_t{16} << 10;
constexpr std::string_view kConvertedFileCause =
    "curlewctl wrote this file, so its timestamps are not system times";

template <typename Number>
Number load_in_byte_order(std::string_view bytes, std::size_t offset, bool is_big_endian) {
  std::array<char, sizeof(Number)> representation{};
  std::memcpy(representation.data(), &bytes[offset], sizeof(Number));
  if (is_big_endian) [[unlikely]] {
    std::ranges::reverse(representation);
  }
  return std::bit_cast<Number>(representation);
}

bool is_pcap_magic(std::uint32_t magic) {
  return magic == kMicrosecondPcapMagic || magic == kNanosecondPcapMagic ||
         magic == kModifiedPcapMagic;
}

/// Returns 0 if the result exceeds 64 bits.
std::uint64_t compute_ticks_per_second(std::uint8_t resolution_option) {
  constexpr std::uint8_t kBinaryFlag = 0x80;
  const std::uint64_t base = (resolution_option & kBinaryFlag) != 0 ? 2 : 10;
  std::uint64_t ticks_per_second = 1;
  for (int exponent = resolution_option % kBinaryFlag; exponent > 0; --exponent) {
    if (__builtin_mul_overflow(ticks_per_second, base, &ticks_per_second)) {
      return 0;
    }
  }
  return ticks_per_second;
}

}  // namespace

bool CaptureReader::has_signature(std::string_view prefix) {
  return std::ranges::any_of(std::array{false, true}, [prefix](bool is_big_endian) {
    const auto load_word = [&](std::size_t offset) {
      return prefix.size() < offset + 4
                 ? 0
                 : load_in_byte_order<std::uint32_t>(prefix, offset, is_big_endian);
    };
    return is_pcap_magic(load_word(0)) ||
           (PcapngBlock{load_word(0)} == PcapngBlock::kSectionHeader &&
            load_word(8) == kPcapngByteOrderMagic);
  });
}

template <typename Number>
Number CaptureReader::load_number(std::string_view bytes, std::size_t offset) const {
  return load_in_byte_order<Number>(bytes, offset, is_big_endian_);
}

tl::unexpected<Error> CaptureReader::make_packet_error(std::string_view cause) const {
  return make_input_error("{}: packet {}: {}", name_, packet_count_ + 1, cause);
}

Result<std::string_view> CaptureReader::peek_bytes(std::size_t size) {
  while (end_index_ - begin_index_ < size) [[unlikely]] {
      if (size > kMaxRecordSize) {
        return make_packet_error(
            fmt::format("a record of {} bytes exceeds the limit of {}", size, kMaxRecordSize));
      }
      buffer_.erase(buffer_.begin(), buffer_.begin() + static_cast<std::ptrdiff_t>(begin_index_));
      end_index_ -= std::exchange(begin_index_, 0);
      buffer_.resize(std::max(size, kCaptureBufferSize));
      CURLEW_ASSIGN_OR_RETURN(const std::size_t count,
                              read_(std::span(buffer_).subspan(end_index_)));
      end_index_ += count;
      size = count == 0 ? end_index_ : size;
    }
  return std::string_view(buffer_.data() + begin_index_, size);
}

Result<std::string_view> CaptureReader::take_bytes(std::size_t size) {
  CURLEW_ASSIGN_OR_RETURN(const std::string_view bytes, peek_bytes(size));
  if (bytes.size() < size) {
    return make_packet_error(
        fmt::format("truncated: expected {} more bytes, got {}", size, bytes.size()));
  }
  begin_index_ += size;
  return bytes;
}

Result<> CaptureReader::read_file_header() {
  constexpr std::size_t kPcapHeaderSize = 24;
  CURLEW_ASSIGN_OR_RETURN(const std::string_view prefix, peek_bytes(kSignatureSize));
  if (!has_signature(prefix)) {
    return make_input_error("{}: byte 0: expected a pcap or pcapng file", name_);
  }
  if (load_number<PcapngBlock>(prefix, 0) == PcapngBlock::kSectionHeader) {
    format_ = Format::kPcapng;
    return {};
  }
  CURLEW_ASSIGN_OR_RETURN(const std::string_view header, take_bytes(kPcapHeaderSize));
  is_big_endian_ = !is_pcap_magic(load_number<std::uint32_t>(header, 0));
  if (const auto version = load_number<std::uint16_t>(header, 4); version != 2) {
    return make_input_error("{}: byte 4: expected pcap version 2, got {}", name_, version);
  }
  if (load_number<std::uint32_t>(header, 12) == kConvertedPcapMarker) {
    return make_packet_error(kConvertedFileCause);
  }
  const auto magic = load_number<std::uint32_t>(header, 0);
  format_ = Format::kPcap;
  pcap_record_header_size_ = magic == kModifiedPcapMagic ? 24 : 16;
  timebases_ = {{.tick_ns = magic == kNanosecondPcapMagic ? 1U : 1000U}};
  interfaces_ = {{.link_type = load_number<std::uint32_t>(header, 20),
                  .snapshot_size = load_number<std::uint32_t>(header, 16)}};
  return {};
}

Result<std::optional<CapturedPacket>> CaptureReader::read_pcap_record() {
  CURLEW_ASSIGN_OR_RETURN(const std::string_view header, take_bytes(pcap_record_header_size_));
  const auto captured_size = load_number<std::uint32_t>(header, 8);
  if (captured_size == 0 && has_signature(header)) [[unlikely]] {
    return make_packet_error(
        "expected a packet, got the header of another pcap file; pass the files separately");
  }
  const std::uint32_t tick_ns = timebases_[0].tick_ns;
  const auto seconds = load_number<std::uint32_t>(header, 0);
  const std::uint64_t fraction_ns = std::uint64_t{load_number<std::uint32_t>(header, 4)} * tick_ns;
  if (fraction_ns >= kCaptureNsPerSecond) {
    return make_packet_error(
        fmt::format("invalid timestamp of {} s and {} ns", seconds, fraction_ns));
  }
  CapturedPacket packet{
      .time_ns = static_cast<std::int64_t>(seconds * kCaptureNsPerSecond + fraction_ns),
      .resolution_ns = tick_ns,
      .original_size = load_number<std::uint32_t>(header, 12)};
  if (packet.original_size == 0) [[unlikely]] {
    if (seconds == 0 && fraction_ns == 0) {
      return make_packet_error("the record is all zeros, as in a file truncated by a power loss");
    }
    // The zeros may also start inside the record's header.
    CURLEW_ASSIGN_OR_RETURN(const std::string_view next_bytes,
                            peek_bytes(pcap_record_header_size_));
    if (!next_bytes.empty() && next_bytes.find_first_not_of('\0') == std::string_view::npos) {
      return make_packet_error("the record ends in zeros, as in a file truncated by a power loss");
    }
  }
  CURLEW_ASSIGN_OR_RETURN(packet.bytes, take_bytes(captured_size));
  return packet;
}

Result<> CaptureReader::parse_options(std::string_view bytes,
                                      const OptionHandler& handle_option) const {
  while (bytes.size() >= 4 && load_number<PcapngOption>(bytes, 0) != PcapngOption::kEnd) {
    const std::size_t size = load_number<std::uint16_t>(bytes, 2);
    if (4 + pad_to_word(size) > bytes.size()) {
      return make_packet_error(fmt::format("an option of {} bytes exceeds its block", size));
    }
    handle_option(load_number<PcapngOption>(bytes, 0), bytes.substr(4, size));
    bytes.remove_prefix(4 + pad_to_word(size));
  }
  return {};
}

Result<> CaptureReader::parse_section_header(std::string_view body) {
  constexpr std::size_t kFixedSize = 16;
  if (body.size() < kFixedSize || load_number<std::uint16_t>(body, 4) != 1) {
    return make_packet_error("expected a section header of pcapng version 1");
  }
  timebases_.clear();
  bool is_converted = false;
  CURLEW_RETURN_IF_ERROR(
      parse_options(body.substr(kFixedSize), [&](PcapngOption code, std::string_view value) {
        is_converted |=
            code == PcapngOption::kApplication && value.starts_with(kConverterApplicationName);
      }));
  return is_converted ? make_packet_error(kConvertedFileCause) : Result<>{};
}

Result<> CaptureReader::parse_interface(std::string_view body) {
  constexpr std::size_t kFixedSize = 8;
  constexpr std::size_t kMaxNameSize = 256;
  if (body.size() < kFixedSize) {
    return make_packet_error("an interface description is shorter than its fields");
  }
  CaptureInterface described{.link_type = load_number<std::uint16_t>(body, 0),
                             .snapshot_size = load_number<std::uint32_t>(body, 4),
                             .section_index = static_cast<std::uint32_t>(timebases_.size())};
  Timebase timebase;
  CURLEW_RETURN_IF_ERROR(
      parse_options(body.substr(kFixedSize), [&](PcapngOption code, std::string_view value) {
        if (code == PcapngOption::kInterfaceName) {
          described.name = value.substr(0, std::min(kMaxNameSize, value.find('\0')));
        } else if (code == PcapngOption::kTimeResolution) {
          timebase.ticks_per_second = value.size() == 1 ? compute_ticks_per_second(value[0]) : 0;
        } else if (code == PcapngOption::kTimeOffset) {
          timebase.offset_seconds = value.size() == 8 ? load_number<std::int64_t>(value, 0) : 0;
        }
      }));
  if (timebase.ticks_per_second == 0) {
    return make_packet_error(
        "if_tsresol must be one byte, for at most 2^63 or 10^19 ticks a second");
  }
  timebase.tick_ns =
      static_cast<std::uint32_t>(kCaptureNsPerSecond % timebase.ticks_per_second == 0
                                     ? kCaptureNsPerSecond / timebase.ticks_per_second
                                     : 0);
  timebase.interface_index =
      static_cast<std::uint32_t>(std::ranges::find(interfaces_, described) - interfaces_.begin());
  timebase.sequence_index = sequence_indices_
                                .try_emplace({timebase.interface_index, timebase.ticks_per_second},
                                             static_cast<std::uint32_t>(sequence_indices_.size()))
                                .first->second;
  if (timebase.sequence_index == kMaxInterfaceCount) {
    return make_packet_error(
        fmt::format("the file exceeds the limit of {} interfaces", kMaxInterfaceCount));
  }
  if (timebase.interface_index == interfaces_.size()) {
    interfaces_.push_back(std::move(described));
  }
  timebases_.push_back(timebase);
  return {};
}

Result<> CaptureReader::parse_secrets(std::string_view body) {
  constexpr std::size_t kFixedSize = 8;
  if (body.size() < kFixedSize || load_number<std::uint32_t>(body, 4) > body.size() - kFixedSize) {
    return make_packet_error("the decryption secrets exceed their block");
  }
  secrets_.push_back({load_number<std::uint32_t>(body, 0),
                      std::string(body.substr(kFixedSize, load_number<std::uint32_t>(body, 4)))});
  return {};
}

Result<std::optional<CapturedPacket>> CaptureReader::parse_packet(PcapngBlock type,
                                                                  std::string_view body) const {
  const std::size_t fixed_size = type == PcapngBlock::kSimplePacket ? 4 : 20;
  if (body.size() < fixed_size) {
    return make_packet_error("the block is shorter than its fields");
  }
  const std::uint32_t index =
      type == PcapngBlock::kEnhancedPacket   ? load_number<std::uint32_t>(body, 0)
      : type == PcapngBlock::kObsoletePacket ? load_number<std::uint16_t>(body, 0)
                                             : 0;
  if (index >= timebases_.size()) {
    return make_packet_error(fmt::format("interface {} has no description", index));
  }
  const Timebase& timebase = timebases_[index];
  CapturedPacket packet{.interface_index = timebase.interface_index,
                        .sequence_index = timebase.sequence_index,
                        .original_size = load_number<std::uint32_t>(body, fixed_size - 4)};
  if (type == PcapngBlock::kSimplePacket) {  // It has no timestamp and no captured size.
    const std::uint32_t snapshot_size = interfaces_[timebase.interface_index].snapshot_size;
    packet.bytes = body.substr(fixed_size, packet.original_size);
    packet.bytes = snapshot_size == 0 ? packet.bytes : packet.bytes.substr(0, snapshot_size);
    return packet;
  }
  const auto captured_size = load_number<std::uint32_t>(body, 12);
  packet.bytes = body.substr(fixed_size, captured_size);
  if (packet.bytes.size() < captured_size) {
    return make_packet_error(fmt::format("{} captured bytes exceed their block", captured_size));
  }
  const std::uint64_t ticks = std::uint64_t{load_number<std::uint32_t>(body, 4)} << 32 |
                              load_number<std::uint32_t>(body, 8);
  __int128_t time_ns = __int128_t{timebase.offset_seconds} * kCaptureNsPerSecond;
  if (timebase.tick_ns != 0) {
    time_ns += __int128_t{ticks} * timebase.tick_ns;
    packet.resolution_ns = timebase.tick_ns;
  } else {
    // Rounding the tick's start down and its length up each adds less than a nanosecond.
    time_ns += __int128_t{ticks} * kCaptureNsPerSecond / timebase.ticks_per_second;
    packet.resolution_ns =
        static_cast<std::uint32_t>(kCaptureNsPerSecond / timebase.ticks_per_second + 2);
  }
  if (time_ns < 0 || time_ns >= __int128_t{kEndOfCaptureSeconds} * kCaptureNsPerSecond) {
    return make_packet_error(fmt::format("invalid timestamp of {} ns", time_ns));
  }
  packet.time_ns = static_cast<std::int64_t>(time_ns);
  return packet;
}

Result<std::optional<CapturedPacket>> CaptureReader::read_pcapng_block() {
  // The type and the size precede the body, and the size follows it again.
  constexpr std::size_t kFrameSize = 12;
  CURLEW_ASSIGN_OR_RETURN(const std::string_view prefix, peek_bytes(kFrameSize));
  if (prefix.size() < kFrameSize) {
    return make_packet_error("truncated inside a block header");
  }
  const auto type = load_number<PcapngBlock>(prefix, 0);
  if (type == PcapngBlock::kSectionHeader) {
    is_big_endian_ ^= load_number<std::uint32_t>(prefix, 8) != kPcapngByteOrderMagic;
  }
  const auto size = load_number<std::uint32_t>(prefix, 4);
  if (size < kFrameSize || size % 4 != 0) {
    return make_packet_error(fmt::format("invalid block size {}", size));
  }
  CURLEW_ASSIGN_OR_RETURN(const std::string_view block, take_bytes(size));
  if (const auto final_size = load_number<std::uint32_t>(block, size - 4); final_size != size) {
    return make_packet_error(fmt::format("a block has the sizes {} and {}", size, final_size));
  }
  const std::string_view body = block.substr(8, size - kFrameSize);
  switch (type) {
    case PcapngBlock::kEnhancedPacket:
    case PcapngBlock::kObsoletePacket:
    case PcapngBlock::kSimplePacket:
      return parse_packet(type, body);
    case PcapngBlock::kSectionHeader:
      CURLEW_RETURN_IF_ERROR(parse_section_header(body));
      break;
    case PcapngBlock::kDecryptionSecrets:
      CURLEW_RETURN_IF_ERROR(parse_secrets(body));
      break;
    case PcapngBlock::kInterface:
      CURLEW_RETURN_IF_ERROR(parse_interface(body));
      break;
  }
  return std::nullopt;
}

Result<std::optional<CapturedPacket>> CaptureReader::read_packet() {
  if (format_ == Format::kUnread) {
    CURLEW_RETURN_IF_ERROR(read_file_header());
  }
  while (true) {
    CURLEW_ASSIGN_OR_RETURN(const std::string_view next_byte, peek_bytes(1));
    if (next_byte.empty()) {
      buffer_.clear();
      buffer_.shrink_to_fit();
      return std::nullopt;
    }
    auto packet = format_ == Format::kPcap ? read_pcap_record() : read_pcapng_block();
    if (!packet || *packet) {
      ++packet_count_;
      return packet;
    }
  }
}

}  // namespace curlew
