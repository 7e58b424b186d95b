#include "bench/emulation/tunnel_handler.h"

#include <utility>

#include "bench/sim/server_model.h"

namespace curlew {
namespace {

/// A few replies for each host of the largest live fleet.
constexpr std::size_t kTunnelInterleavedEntryCount = 800'000;

/// Evaluates a reference for the current contents of `header`, and keeps the result.
class TunnelClock final : public ReferenceClock {
 public:
  TunnelClock(const TunnelHeader& header, TunnelReference reference,
              std::optional<ReferenceReading>& last_reading)
      : header_(header), last_reading_(last_reading), reference_(std::move(reference)) {}

  std::optional<ReferenceReading> read_reference(const RequestTiming& /*timing*/) override {
    return last_reading_ = reference_(header_);
  }

 private:
  const TunnelHeader& header_;
  std::optional<ReferenceReading>& last_reading_;
  TunnelReference reference_;
};

class TunnelHandler final : public RequestHandler {
 public:
  TunnelHandler(const NtpServerSettings& settings, TunnelReference reference,
                const sim::Server& server)
      : residence_time_(server.service_time + server.transmit_latency),
        transmit_latency_(server.transmit_latency),
        interleaved_table_(server.interleaved ? kTunnelInterleavedEntryCount : 0),
        ntp_handler_(settings,
                     std::make_unique<TunnelClock>(header_, std::move(reference), last_reading_),
                     server.interleaved ? &interleaved_table_ : nullptr) {}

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
    sim::record_reply_departure(interleaved_table_, reply.bytes,
                                last_reading_->transmit + transmit_latency_);
    // Unsigned addition is defined for any received wire time.
    header_.wire_time = static_cast<std::int64_t>(static_cast<std::uint64_t>(header_.wire_time) +
                                                  residence_time_.count());
    encode_tunnel_packet(header_, reply.bytes, tunnel_reply_);
    return tunnel_reply_;
  }

  Duration residence_time_;
  Duration transmit_latency_;
  InterleavedTable interleaved_table_;
  std::optional<ReferenceReading> last_reading_;
  TunnelHeader header_;
  NtpRequestHandler ntp_handler_;
  Bytes tunnel_reply_;
  Bytes bundle_;
};

}  // namespace

std::unique_ptr<RequestHandler> make_tunnel_handler(const NtpServerSettings& settings,
                                                    TunnelReference reference,
                                                    const sim::Server& server) {
  return std::make_unique<TunnelHandler>(settings, std::move(reference), server);
}

}  // namespace curlew
