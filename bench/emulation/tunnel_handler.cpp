#include "bench/emulation/tunnel_handler.h"

#include <utility>

namespace curlew {
namespace {

/// Evaluates a reference for the current contents of `header`.
class TunnelClock final : public ReferenceClock {
 public:
  TunnelClock(const TunnelHeader& header, TunnelReference reference)
      : header_(header), reference_(std::move(reference)) {}

  std::optional<ReferenceReading> read_reference(const RequestTiming& /*timing*/) override {
    return reference_(header_);
  }

 private:
  const TunnelHeader& header_;
  TunnelReference reference_;
};

class TunnelHandler final : public RequestHandler {
 public:
  TunnelHandler(const NtpServerSettings& settings, TunnelReference reference, Duration service_time)
      : service_time_(service_time),
        ntp_handler_(settings, std::make_unique<TunnelClock>(header_, std::move(reference)),
                     nullptr) {}

  ServerReply answer_request(ByteView request, const RequestTiming& timing,
                             ServerStatistics& statistics) override {
    const std::vector<ByteView> packets = split_bundle(request);
    if (packets.empty()) {
      return {answer_packet(request, timing, statistics)};
    }
    bundle_.clear();
    for (const ByteView packet : packets) {
      if (const ByteView reply = answer_packet(packet, timing, statistics); !reply.empty()) {
        append_to_bundle(reply, bundle_);
      }
    }
    return {bundle_};
  }

 private:
  ByteView answer_packet(ByteView request, const RequestTiming& timing,
                         ServerStatistics& statistics) {
    const std::optional<TunnelPacket> packet = decode_tunnel_packet(request);
    if (!packet) {
      ++statistics.malformed_count;
      return {};
    }
    header_ = packet->header;
    const ServerReply reply = ntp_handler_.answer_request(packet->payload, timing, statistics);
    if (reply.bytes.empty()) {
      return {};
    }
    // Unsigned addition is defined for any received wire time.
    header_.wire_time = static_cast<std::int64_t>(static_cast<std::uint64_t>(header_.wire_time) +
                                                  service_time_.count());
    encode_tunnel_packet(header_, reply.bytes, tunnel_reply_);
    return tunnel_reply_;
  }

  Duration service_time_;
  TunnelHeader header_;
  NtpRequestHandler ntp_handler_;
  Bytes tunnel_reply_;
  Bytes bundle_;
};

}  // namespace

std::unique_ptr<RequestHandler> make_tunnel_handler(const NtpServerSettings& settings,
                                                    TunnelReference reference,
                                                    Duration service_time) {
  return std::make_unique<TunnelHandler>(settings, std::move(reference), service_time);
}

}  // namespace curlew
