#include "bench/ptp_mock/mock_ptp.h"
#include "estimator/exchange.h"
#include "fuzz/require_invariant.h"
#include "ptp/port_conflict.h"
#include "ptp/ptp_source.h"

namespace curlew {
namespace {

/// One source and its mock peer. The input corrupts what the peer sends.
class PtpSession {
 public:
  PtpSession(SourceKind kind, ByteView input) : source_(make_ptp_source(kind, {})), input_(input) {}

  void run_polls() {
    while (!input_.has_failed()) {
      counter_ += 1 + input_.read_number<std::uint8_t>() * std::uint64_t{10'000'000};
      const UnixTime time{std::chrono::seconds{1'800'000'000} + Duration(counter_)};
      const PtpActions actions = source_->start_poll(counter_, get_now(), nonce_source_);
      for (const Bytes& request : actions.messages) {
        receive_packets(server_.handle_message(request, time), time);
        receive_packets(ptp4l_.handle_message(request, time), time);
      }
      receive_packets(server_.handle_timer(time), time);
      std::ignore = source_->describe_problem(get_now());
    }
  }

 private:
  [[nodiscard]] CounterTime get_now() const { return CounterTime{Duration(counter_)}; }

  /// For each packet, the input has an offset, and a count of the bytes that it flips from there.
  void receive_packets(std::vector<Bytes> packets, UnixTime time) {
    for (Bytes& packet : packets) {
      std::size_t offset = input_.read_number<std::uint8_t>();
      for (const std::uint8_t mask : input_.read_bytes(input_.read_number<std::uint8_t>())) {
        packet.resize(std::max(packet.size(), offset + 1));
        packet[offset++] ^= mask;
      }
      detector_.record_reply(packet, Duration(counter_));
      ++counter_;
      PtpActions actions =
          source_->process_packet(packet, counter_, std::nullopt, get_now(), get_now());
      if (actions.clock_request) {
        actions = source_->process_reading(
            {actions.clock_request->request_index, counter_,
             Duration{ptp4l_.get_clock_time(time).count() ^ input_.read_number<std::int64_t>()},
             counter_, Duration{input_.read_number<std::int64_t>()}});
      }
      for (const Measurement& measurement : actions.measurements) {
        require_invariant(
            Exchange{.counter_send = CounterTime{Duration(measurement.counter_send)},
                     .server_receive = measurement.server_receive,
                     .server_transmit = measurement.server_transmit,
                     .counter_receive = CounterTime{Duration(measurement.counter_receive)},
                     .root_distance = measurement.root_distance}
                .is_in_range());
      }
    }
  }

  std::unique_ptr<PtpSource> source_;
  ByteReader input_;
  MockPtpServer server_;
  MockPtp4l ptp4l_;
  PortConflictDetector detector_;
  SeededNonceSource nonce_source_{1};
  std::uint64_t counter_ = 0;
};

}  // namespace
}  // namespace curlew

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace curlew;
  if (const std::optional<PtpMessage> message = decode_ptp_message({data, size});
      message && size < UINT16_MAX / 2) {
    require_invariant(decode_ptp_message(encode_ptp_message(*message)) == message);
  }
  PtpSession(SourceKind::kPtp, {data, size}).run_polls();
  PtpSession(SourceKind::kPhc, {data, size}).run_polls();
  return 0;
}
