#include "bench/emulation/envelope_handler.h"

#include <utility>

namespace curlew {
namespace {

/// Evaluates a reference for the current contents of `envelope`.
class EnvelopeClock final : public ReferenceClock {
 public:
  EnvelopeClock(const WireEnvelope& envelope, EnvelopeReference reference)
      : envelope_(envelope), reference_(std::move(reference)) {}

  std::optional<ReferenceReading> read_reference(const RequestTiming& /*timing*/) override {
    return reference_(envelope_);
  }

 private:
  const WireEnvelope& envelope_;
  EnvelopeReference reference_;
};

class EnvelopeHandler final : public RequestHandler {
 public:
  EnvelopeHandler(const NtpServerSettings& settings, EnvelopeReference reference,
                  Duration service_time)
      : service_time_(service_time),
        ntp_handler_(settings, std::make_unique<EnvelopeClock>(envelope_, std::move(reference)),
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
    const std::optional<EnvelopedPacket> packet = decode_envelope(request);
    if (!packet) {
      ++statistics.malformed_count;
      return {};
    }
    envelope_ = packet->envelope;
    const ServerReply reply = ntp_handler_.answer_request(packet->payload, timing, statistics);
    if (reply.bytes.empty()) {
      return {};
    }
    // Unsigned addition is defined for any received wire time.
    envelope_.wire_time = static_cast<std::int64_t>(
        static_cast<std::uint64_t>(envelope_.wire_time) + service_time_.count());
    encode_envelope(envelope_, reply.bytes, enveloped_reply_);
    return enveloped_reply_;
  }

  Duration service_time_;
  WireEnvelope envelope_;
  NtpRequestHandler ntp_handler_;
  Bytes enveloped_reply_;
  Bytes bundle_;
};

}  // namespace

std::unique_ptr<RequestHandler> make_envelope_handler(const NtpServerSettings& settings,
                                                      EnvelopeReference reference,
                                                      Duration service_time) {
  return std::make_unique<EnvelopeHandler>(settings, std::move(reference), service_time);
}

}  // namespace curlew
