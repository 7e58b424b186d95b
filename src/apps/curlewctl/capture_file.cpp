#include "apps/curlewctl/capture_file.h"

#include <unistd.h>

#include <cstdio>
#include <limits>

namespace curlew {

Result<CaptureReader> CaptureReader::open_file(const std::filesystem::path& path) {
  if (std::error_code error; !std::filesystem::is_regular_file(path, error)) {
    return make_input_error("{}: {}", path.string(),
                            error ? error.message() : "a capture must be a regular file");
  }
  char message[PCAP_ERRBUF_SIZE] = "";
  CaptureReader reader;
  reader.path_ = path;
  reader.handle_.reset(
      pcap_open_offline_with_tstamp_precision(path.c_str(), PCAP_TSTAMP_PRECISION_NANO, message));
  if (!reader.handle_) {
    return make_input_error("{}: cannot read a pcap or pcapng file: {}", path.string(), message);
  }
  return reader;
}

Result<std::optional<CapturedPacket>> CaptureReader::read_packet() {
  pcap_pkthdr* header = nullptr;
  const std::uint8_t* bytes = nullptr;
  const int status = pcap_next_ex(handle_.get(), &header, &bytes);
  if (status == PCAP_ERROR_BREAK) {
    return std::nullopt;
  }
  ++packet_count_;
  if (status != 1) {
    return make_input_error("{}: packet {}: {}", path_.string(), packet_count_,
                            pcap_geterr(handle_.get()));
  }
  // libpcap reads the unsigned 32-bit seconds of a pcap file as signed, which matters from 2038.
  const auto seconds = static_cast<std::uint32_t>(header->ts.tv_sec);
  // At this precision, tv_usec holds nanoseconds.
  const Duration fraction{header->ts.tv_usec};
  if (header->ts.tv_sec < std::numeric_limits<std::int32_t>::min() || header->ts.tv_sec > seconds ||
      fraction < Duration::zero() || fraction >= std::chrono::seconds{1}) {
    return make_input_error("{}: packet {}: invalid timestamp of {} s and {} ns", path_.string(),
                            packet_count_, header->ts.tv_sec, fraction.count());
  }
  return CapturedPacket{UnixTime{std::chrono::seconds{seconds} + fraction}, header, bytes};
}

Result<CaptureWriter> CaptureWriter::create_file(const std::filesystem::path& path,
                                                 const CaptureReader& reader) {
  // A capture cannot be repeated, so a mistyped name must not replace one.
  if (std::error_code error; std::filesystem::exists(path, error)) {
    return make_input_error("{}: the output file already exists", path.string());
  }
  CURLEW_ASSIGN_OR_RETURN(OutputFile output, OutputFile::create_output(path));
  std::FILE* const file = ::fdopen(::dup(output.get_descriptor().get()), "w");
  if (file == nullptr) {
    return make_errno_failure("cannot create {}", path.string());
  }
  CaptureWriter writer(path, std::move(output));
  writer.dumper_.reset(pcap_dump_fopen(reader.get_handle(), file));
  if (!writer.dumper_) {
    return make_failure("cannot write {}: {}", path.string(), pcap_geterr(reader.get_handle()));
  }
  return writer;
}

void CaptureWriter::write_packet(const CapturedPacket& packet) {
  const Duration time = packet.time.time_since_epoch();
  pcap_pkthdr header = *packet.header;
  header.ts = {time / std::chrono::seconds{1}, (time % std::chrono::seconds{1}).count()};
  pcap_dump(reinterpret_cast<std::uint8_t*>(dumper_.get()), &header, packet.bytes);
}

Result<> CaptureWriter::finish_file() {
  std::FILE* const file = pcap_dump_file(dumper_.get());
  if (std::fflush(file) != 0 || std::ferror(file) != 0) {
    return make_errno_failure("cannot write {}", path_.string());
  }
  return output_.commit_file();
}

}  // namespace curlew
