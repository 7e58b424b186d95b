#include "apps/curlewctl/capture_file.h"

#include <fmt/compile.h>

#include <algorithm>

#include "common/output_extension.h"
#include "platform/output_file.h"
#include "stream/capture_encoding.h"
#include "stream/capture_reader.h"

namespace curlew {
namespace {

CaptureReader make_capture_reader(InputFile& file) {
  return {file.get_path(), [&file](std::span<char> buffer) { return file.read_bytes(buffer); }};
}

std::string encode_pcapng_header(std::span<const CaptureInterface> interfaces) {
  std::string header = encode_pcapng_section(fmt::format("{} restamp", kConverterApplicationName));
  for (const CaptureInterface& interface : interfaces) {
    header += encode_pcapng_interface(interface);
  }
  return header;
}

void append_pcapng_packet(std::string& output, const CapturedPacket& packet) {
  const std::size_t offset = output.size();
  output.resize(offset + get_pcapng_packet_size(packet.bytes.size(), 0));
  write_pcapng_packet(&output[offset], packet, {});
}

}  // namespace

bool CaptureFile::choose_pcapng() const {
  const std::string extension = get_lower_case_extension(*output_path_);
  const bool has_one_link_type =
      std::ranges::adjacent_find(interfaces_, std::not_equal_to(), &CaptureInterface::link_type) ==
      interfaces_.end();
  if (extension != ".pcap") {
    return extension == ".pcapng" || !has_one_link_type || has_secrets_;
  }
  if (!has_one_link_type || has_secrets_) {
    fmt::print(stderr, "warning: --output: {}; use the extension .pcapng\n",
               has_one_link_type ? "pcap cannot hold the capture's decryption secrets"
                                 : "the file is pcapng, because pcap has only one link type");
  }
  return !has_one_link_type;
}

Result<> CaptureFile::read_timestamps(RestampTable& table) {
  CaptureReader reader = make_capture_reader(file_);
  Result<std::optional<CapturedPacket>> packet = reader.read_packet();
  for (; packet && *packet; packet = reader.read_packet()) {
    const std::int64_t time_ns = (*packet)->time_ns;
    table.add_packet({time_ns, (*packet)->resolution_ns, (*packet)->interface_index},
                     fmt::format(FMT_COMPILE(",{},{}"), ++packet_count_, time_ns));
  }
  interfaces_ = reader.get_interfaces();
  has_secrets_ = reader.has_secrets();
  return packet.map([](const auto&) {});
}

Result<std::size_t> CaptureFile::write_output(const RestampTable& table,
                                              BatchRestamper& restamper) {
  constexpr std::size_t kWriteSize = std::size_t{1} << 20;
  if (!output_path_) {
    return 0;
  }
  InputFile file = file_.reopen_input();
  CaptureReader reader = make_capture_reader(file);
  CURLEW_ASSIGN_OR_RETURN(OutputFile output,
                          OutputFile::create_output(*output_path_, OutputKind::kRestampedCapture));
  const bool is_pcapng = choose_pcapng();
  std::string bytes =
      is_pcapng ? encode_pcapng_header(interfaces_) : encode_pcap_header(interfaces_);
  const auto append_secrets = [&] {
    for (const DecryptionSecrets& secrets : reader.take_secrets()) {
      bytes += is_pcapng ? encode_pcapng_secrets(secrets) : "";
    }
  };
  std::size_t unconverted_count = 0;
  std::vector<RestampValue> values;
  std::span<const Reading> readings;
  for (std::size_t index = 0; index < packet_count_; ++index) {
    constexpr std::size_t kBatchLength = BatchRestamper::kBatchLength;
    if (index % kBatchLength == 0) {
      values = table.read_batch(index);
      CURLEW_ASSIGN_OR_RETURN(readings, restamper.convert_values(values));
    }
    CURLEW_ASSIGN_OR_RETURN(std::optional<CapturedPacket> packet, reader.read_packet());
    if (!packet) {
      return make_failure("{} was truncated while it was read", file_.get_path());
    }
    if (const RestampValue& expected = values[index % kBatchLength];
        packet->time_ns != expected.value || packet->interface_index != expected.interface_index) {
      return make_failure("{} was replaced or overwritten while it was read: packet {} has changed",
                          file_.get_path(), index + 1);
    }
    if (const Reading& reading = readings[index % kBatchLength]; reading.has_time()) {
      packet->time_ns = reading.time_ns;
    } else {
      const RecordedTime estimate = restamper.get_estimate(index % kBatchLength);
      packet->time_ns =
          estimate.has_estimate() ? std::max<std::int64_t>(estimate.time_ns, 0) : packet->time_ns;
      ++unconverted_count;
    }
    append_secrets();
    (is_pcapng ? append_pcapng_packet : append_pcap_record)(bytes, *packet);
    if (bytes.size() >= kWriteSize) {
      CURLEW_RETURN_IF_ERROR(output.write_text(bytes));
      bytes.clear();
    }
  }
  std::ignore = reader.read_packet();  // Secrets can follow the last packet.
  append_secrets();
  CURLEW_RETURN_IF_ERROR(output.write_text(bytes));
  CURLEW_RETURN_IF_ERROR(output.commit_file());
  return unconverted_count;
}

}  // namespace curlew
