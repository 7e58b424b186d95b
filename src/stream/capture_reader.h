#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "common/result.h"
#include "stream/capture_format.h"

namespace curlew {

/// dumpcap writes the packets of several interfaces in turns of up to this long.
inline constexpr std::chrono::nanoseconds kInterleavingDisorder = std::chrono::seconds{1};

/// Streaming reader of pcap and pcapng. libpcap cannot do this job: it hides the resolution of the
/// timestamps, and rejects a file whose interfaces differ.
class CaptureReader {
 public:
  /// Fills a prefix of `buffer` and returns its size, which is zero only at the end of the input.
  using ReadFunction = std::function<Result<std::size_t>(std::span<char> buffer)>;

  static constexpr std::size_t kSignatureSize = 12;
  /// Limits a packet with its header and options.
  static constexpr std::size_t kMaxRecordSize = std::size_t{4} << 20;
  static constexpr std::size_t kMaxInterfaceCount = 4096;

  /// `prefix` is the first kSignatureSize bytes of a file, or all of a shorter one.
  [[nodiscard]] static bool has_signature(std::string_view prefix);

  /// `name` is used in error messages.
  CaptureReader(std::string name, ReadFunction read)
      : name_(std::move(name)), read_(std::move(read)) {}

  /// Returns std::nullopt at the end. The packet's bytes are valid until the next call.
  [[nodiscard]] Result<std::optional<CapturedPacket>> read_packet();

  /// Returns the distinct interfaces read so far, by CapturedPacket::interface_index.
  [[nodiscard]] const std::vector<CaptureInterface>& get_interfaces() const { return interfaces_; }

  /// Returns the secrets that were read since the previous call. They precede their packets.
  [[nodiscard]] std::vector<DecryptionSecrets> take_secrets() {
    return std::exchange(secrets_, {});
  }
  [[nodiscard]] bool has_secrets() const { return !secrets_.empty(); }

 private:
  enum class Format { kUnread, kPcap, kPcapng };

  /// Gives the meaning of the timestamps of one interface.
  struct Timebase {
    std::uint32_t interface_index = 0;
    std::uint32_t sequence_index = 0;
    std::uint64_t ticks_per_second = 1'000'000;
    std::int64_t offset_seconds = 0;
    std::uint32_t tick_ns = 1000;  ///< 0 unless a tick is a whole number of nanoseconds.
  };

  using OptionHandler = std::function<void(PcapngOption code, std::string_view value)>;

  /// Returns the next `size` bytes without consuming them, or fewer at the end.
  Result<std::string_view> peek_bytes(std::size_t size);
  /// Fails if fewer than `size` bytes remain.
  Result<std::string_view> take_bytes(std::size_t size);
  template <typename Number>
  [[nodiscard]] Number load_number(std::string_view bytes, std::size_t offset) const;

  Result<> read_file_header();
  Result<std::optional<CapturedPacket>> read_pcap_record();
  /// Returns std::nullopt for a block without a packet.
  Result<std::optional<CapturedPacket>> read_pcapng_block();
  Result<> parse_options(std::string_view bytes, const OptionHandler& handle_option) const;
  Result<> parse_section_header(std::string_view body);
  Result<> parse_interface(std::string_view body);
  Result<> parse_secrets(std::string_view body);
  Result<std::optional<CapturedPacket>> parse_packet(PcapngBlock type, std::string_view body) const;
  [[nodiscard]] tl::unexpected<Error> make_packet_error(std::string_view cause) const;

  std::string name_;
  ReadFunction read_;
  /// Unread input is [begin_index_, end_index_).
  std::vector<char> buffer_;
  std::size_t begin_index_ = 0;
  std::size_t end_index_ = 0;
  Format format_ = Format::kUnread;
  bool is_big_endian_ = false;
  std::size_t pcap_record_header_size_ = 0;
  std::uint64_t packet_count_ = 0;
  std::vector<CaptureInterface> interfaces_;
  /// The key is an interface's index and its ticks per second.
  std::map<std::pair<std::uint32_t, std::uint64_t>, std::uint32_t> sequence_indices_;
  std::vector<DecryptionSecrets> secrets_;
  std::vector<Timebase> timebases_;  ///< Of the current section.
};

}  // namespace curlew
