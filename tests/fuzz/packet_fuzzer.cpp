#include "bench/emulation/tunnel_packet.h"
#include "fuzz/require_invariant.h"
#include "ntp/client_association.h"
#include "ntp/interleaved_table.h"
#include "ntp/server_responder.h"

namespace curlew {
namespace {

/// Small values, which the fuzzer finds quickly.
class CountingNonceSource final : public NonceSource {
 public:
  std::uint64_t generate_nonce() override { return ++nonce_count_; }

 private:
  std::uint64_t nonce_count_ = 0;
};

/// Checks the preconditions of Estimator::add_exchange().
void check_measurement(const Measurement& measurement, std::uint64_t& last_counter_receive) {
  constexpr UnixTime kTimeLimit{Duration{std::int64_t{1} << 62}};
  for (const UnixTime time : {measurement.server_receive, measurement.server_transmit}) {
    require_invariant(time >= UnixTime{} && time < kTimeLimit);
  }
  require_invariant(measurement.root_distance >= Duration{0} &&
                    measurement.root_distance < std::chrono::seconds{16});
  require_invariant(measurement.counter_send <= measurement.counter_receive);
  require_invariant(measurement.counter_receive > last_counter_receive);
  last_counter_receive = measurement.counter_receive;
}

/// `input` is a sequence of packets, each after one length byte. Both sides receive each packet.
void process_packets(ByteView input) {
  static const std::array keys{SymmetricKey{7, Bytes(kAes128KeySize)}};
  InterleavedTable table(8);
  ServerResponder responder(keys, &table);
  ClientAssociation association({.use_interleaved_mode = input.size() % 2 == 1});
  CountingNonceSource nonce_source;
  std::uint64_t counter = 0;
  std::uint64_t last_counter_receive = 0;

  for (ByteReader reader(input); !reader.has_failed();) {
    // A copy lets ASan detect a read past the packet's end.
    const ByteView packet_view = reader.read_bytes(reader.read_number<std::uint8_t>());
    const Bytes packet(packet_view.begin(), packet_view.end());
    for (const ByteView part : split_bundle(packet)) {
      std::ignore = decode_tunnel_packet(part);
    }
    const auto tunneled = decode_tunnel_packet(packet);
    const ByteView payload = tunneled ? tunneled->payload : packet;

    NtpPacket reply;
    if (is_answered(responder.answer_request(payload, {.has_fine_root_distance = true}, reply))) {
      require_invariant(reply.size <= payload.size());
    }
    std::ignore = association.make_request(++counter, nonce_source);
    const ReplyResult result = association.process_reply(payload, ++counter);
    if (result.status == ReplyStatus::kMeasured) {
      check_measurement(result.measurement, last_counter_receive);
      require_invariant(association.process_reply(payload, ++counter).status ==
                        ReplyStatus::kDuplicate);
    }
  }
}

}  // namespace
}  // namespace curlew

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  curlew::process_packets({data, size});
  return 0;
}
