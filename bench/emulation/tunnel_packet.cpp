#include "bench/emulation/tunnel_packet.h"

namespace curlew {
namespace {

// The bytes 00 'C' 'W' '1'. The first is NTP version 0, so an NTP peer drops a tunneled packet.
constexpr std::uint32_t kMagic = 0x3157'4300;

// The bytes 00 'C' 'M' '1'.
constexpr std::uint32_t kBundleMagic = 0x314D'4300;

}  // namespace

void encode_tunnel_packet(const TunnelHeader& header, ByteView payload, Bytes& datagram) {
  datagram.clear();
  ByteWriter writer(datagram);
  writer.write_number(kMagic);
  writer.write_number(header.host_index);
  writer.write_number(header.request_time);
  writer.write_number(header.wire_time);
  for (const std::int64_t value : header.context) {
    writer.write_number(value);
  }
  writer.write_number(header.source_port);
  writer.write_number(header.request_host_latency_ns);
  writer.write_number(header.stamped_wait_ns);
  writer.write_bytes(payload);
}

std::optional<TunnelPacket> decode_tunnel_packet(ByteView datagram) {
  ByteReader reader(datagram);
  reader.require_valid(reader.read_number<std::uint32_t>() == kMagic);
  const TunnelHeader header{
      .host_index = reader.read_number<std::uint32_t>(),
      .request_time = reader.read_number<std::int64_t>(),
      .wire_time = reader.read_number<std::int64_t>(),
      .context = {reader.read_number<std::int64_t>(), reader.read_number<std::int64_t>()},
      .source_port = reader.read_number<std::uint16_t>(),
      .request_host_latency_ns = reader.read_number<std::uint32_t>(),
      .stamped_wait_ns = reader.read_number<std::uint32_t>()};
  if (reader.has_failed()) {
    return std::nullopt;
  }
  return TunnelPacket{header, datagram.subspan(kTunnelHeaderSize)};
}

void append_to_bundle(ByteView packet, Bytes& bundle) {
  ByteWriter writer(bundle);
  if (bundle.empty()) {
    writer.write_number(kBundleMagic);
  }
  writer.write_number(static_cast<std::uint16_t>(packet.size()));
  writer.write_bytes(packet);
}

std::vector<ByteView> split_bundle(ByteView datagram) {
  ByteReader reader(datagram);
  reader.require_valid(reader.read_number<std::uint32_t>() == kBundleMagic);
  std::vector<ByteView> packets;
  while (!reader.has_failed() && reader.get_remaining_size() > 0) {
    packets.push_back(reader.read_bytes(reader.read_number<std::uint16_t>()));
  }
  if (reader.has_failed()) {
    packets.clear();
  }
  return packets;
}

}  // namespace curlew
