#include "common/byte_stream.h"
#include "fuzz/require_invariant.h"
#include "stream/capture_encoding.h"
#include "stream/capture_reader.h"

namespace curlew {
namespace {

CaptureReader open_capture_bytes(std::string_view bytes, std::size_t max_read_size) {
  return {"input", [bytes, max_read_size](std::span<char> buffer) mutable {
            const std::size_t size =
                bytes.copy(buffer.data(), std::min(buffer.size(), max_read_size));
            bytes.remove_prefix(size);
            return size;
          }};
}

/// Every packet that the reader accepts must survive both encoders.
void check_round_trip(const CaptureInterface& interface, CapturedPacket packet) {
  packet.interface_index = 0;
  std::string pcapng = encode_pcapng_section("fuzzer") + encode_pcapng_interface(interface);
  const std::size_t offset = pcapng.size();
  pcapng.resize(offset + get_pcapng_packet_size(packet.bytes.size(), interface.name.size()));
  require_invariant(write_pcapng_packet(&pcapng[offset], packet, interface.name) ==
                    pcapng.data() + pcapng.size());
  std::string pcap = encode_pcap_header({&interface, 1});
  append_pcap_record(pcap, packet);
  // The reader refuses a converted file, until its marker is cleared.
  require_invariant(!open_capture_bytes(pcap, pcap.size()).read_packet());
  constexpr std::size_t kMarkerOffset = 12;
  pcap.replace(kMarkerOffset, sizeof kConvertedPcapMarker, sizeof kConvertedPcapMarker, '\0');
  for (const std::string& bytes : {pcapng, pcap}) {
    CaptureReader reader = open_capture_bytes(bytes, bytes.size());
    const std::optional<CapturedPacket> copy = reader.read_packet().value_or(std::nullopt);
    require_invariant(copy && copy->time_ns == packet.time_ns && copy->bytes == packet.bytes &&
                      copy->original_size == packet.original_size);
  }
}

}  // namespace
}  // namespace curlew

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace curlew;
  CaptureReader reader = open_capture_bytes(view_as_text({data, size}), 1 + size % 97);
  while (const auto packet = reader.read_packet().value_or(std::nullopt)) {
    require_invariant(packet->time_ns >= 0 && packet->resolution_ns > 0 &&
                      packet->interface_index < reader.get_interfaces().size());
    if (packet->original_size > 0) {  // Otherwise its pcap record may be all zeros.
      check_round_trip(reader.get_interfaces()[packet->interface_index], *packet);
    }
  }
  return 0;
}
