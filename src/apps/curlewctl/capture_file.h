#pragma once

#include <pcap/pcap.h>

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>

#include "common/result.h"
#include "common/units.h"
#include "platform/output_file.h"

namespace curlew {

struct CapturedPacket {
  /// Not before 1970.
  UnixTime time;
  /// Both are valid until the next packet is read.
  const pcap_pkthdr* header = nullptr;
  const std::uint8_t* bytes = nullptr;
};

/// Reads a pcap or pcapng file.
class CaptureReader {
 public:
  /// Fails unless `path` is a regular file with the header of either format.
  [[nodiscard]] static Result<CaptureReader> open_file(const std::filesystem::path& path);

  /// Returns std::nullopt at the end of the file.
  [[nodiscard]] Result<std::optional<CapturedPacket>> read_packet();

  [[nodiscard]] pcap_t* get_handle() const { return handle_.get(); }

 private:
  std::filesystem::path path_;
  std::unique_ptr<pcap_t, decltype(&pcap_close)> handle_{nullptr, pcap_close};
  std::uint64_t packet_count_ = 0;
};

/// Writes a pcap file with nanosecond timestamps.
class CaptureWriter {
 public:
  /// The file has the link type of `reader`. Fails if `path` exists.
  [[nodiscard]] static Result<CaptureWriter> create_file(const std::filesystem::path& path,
                                                         const CaptureReader& reader);

  void write_packet(const CapturedPacket& packet);

  /// The file appears, complete and durable, only if this succeeds.
  [[nodiscard]] Result<> finish_file();

 private:
  CaptureWriter(std::filesystem::path path, OutputFile output)
      : path_(std::move(path)), output_(std::move(output)) {}

  std::filesystem::path path_;
  OutputFile output_;
  std::unique_ptr<pcap_dumper_t, decltype(&pcap_dump_close)> dumper_{nullptr, pcap_dump_close};
};

}  // namespace curlew
