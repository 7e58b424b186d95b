#include "apps/curlewctl/capture_file.h"

#include <fmt/compile.h>

#include <algorithm>

#include "common/text.h"
#include "platform/output_file.h"
#include "stream/capture_encoding.h"
#include "stream/capture_reader.h"

namespace curlew {
namespace {

Result<CaptureReader> reopen_capture(const std::string& path,
                                     const std::optional<SpillVector<char>>& piped_bytes) {
  if (piped_bytes) {
    return CaptureReader(
        path, [&bytes = *piped_bytes, offset = 0UL](std::span<char> buffer) mutable {
          const std::vector<char> part = bytes.read_elements(offset, buffer.size());
          std::ranges::copy(part, buffer.begin());
          offset += part.size();
          return part.size();
        });
  }
  CURLEW_ASSIGN_OR_RETURN(InputFile opened, InputFile::open_input(path));
  return CaptureReader(path, [file = std::make_shared<InputFile>(std::move(opened))](
                                 std::span<char> buffer) { return file->read_bytes(buffer); });
}

/// A pcap file has one link type.
bool needs_pcapng(const std::filesystem::path& path, std::span<const CaptureInterface> interfaces) {
  return equals_ignoring_case(path.extension().string(), ".pcapng") ||
         std::ranges::adjacent_find(interfaces, std::not_equal_to(),
                                    &CaptureInterface::link_type) != interfaces.end();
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

Result<> CaptureFile::read_timestamps(RestampTable& table) {
  if (output_path_ && !file_.is_reopenable()) {
    piped_bytes_.emplace();
  }
  CaptureReader reader(file_.get_path(), [this](std::span<char> buffer) {
    Result<std::size_t> size = file_.read_bytes(buffer);
    if (size && piped_bytes_) {
      piped_bytes_->append_elements(buffer.first(*size));
    }
    return size;
  });
  Result<std::optional<CapturedPacket>> packet = reader.read_packet();
  for (; packet && *packet; packet = reader.read_packet()) {
    const std::int64_t time_ns = (*packet)->time_ns;
    table.add_packet({time_ns, (*packet)->resolution_ns, (*packet)->interface_index},
                     fmt::format(FMT_COMPILE(",{},{}"), ++packet_count_, time_ns));
  }
  interfaces_ = reader.get_interfaces();
  return packet.map([](const auto&) {});
}

Result<std::size_t> CaptureFile::write_output(const RestampTable& table,
                                              BatchRestamper& restamper) {
  constexpr std::size_t kWriteSize = std::size_t{1} << 20;
  if (!output_path_) {
    return 0;
  }
  CURLEW_ASSIGN_OR_RETURN(CaptureReader reader, reopen_capture(file_.get_path(), piped_bytes_));
  CURLEW_ASSIGN_OR_RETURN(OutputFile output,
                          OutputFile::create_output(*output_path_, OutputKind::kRestampedCapture));
  const bool is_pcapng = needs_pcapng(*output_path_, interfaces_);
  std::string bytes =
      is_pcapng ? encode_pcapng_header(interfaces_) : encode_pcap_header(interfaces_);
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
      ++unconverted_count;
    }
    (is_pcapng ? append_pcapng_packet : append_pcap_record)(bytes, *packet);
    if (bytes.size() >= kWriteSize) {
      CURLEW_RETURN_IF_ERROR(output.write_text(bytes));
      bytes.clear();
    }
  }
  CURLEW_RETURN_IF_ERROR(output.write_text(bytes));
  CURLEW_RETURN_IF_ERROR(output.commit_file());
  return unconverted_count;
}

}  // namespace curlew
