#include <benchmark/benchmark.h>

#include "ntp/client_association.h"
#include "ntp/server_responder.h"

namespace curlew {
namespace {

/// One request and reply through both state machines, without I/O.
void run_exchanges(benchmark::State& state, bool is_authenticated, bool has_field) {
  const std::array keys{SymmetricKey{1, Bytes(kAes128KeySize)}};
  ClientAssociation client({.key = is_authenticated ? std::optional(keys[0]) : std::nullopt});
  ServerResponder server(keys);
  SeededNonceSource nonce_source(1);
  std::uint64_t counter = 0;
  for ([[maybe_unused]] const auto iteration : state) {
    counter += 1'000'003;
    const UnixTime time{Duration{counter}};
    const NtpPacket request = client.make_request(counter, nonce_source);
    NtpPacket reply;
    if (!is_answered(server.answer_request(
            request.get_bytes(),
            {.receive = time, .transmit = time, .has_fine_root_distance = has_field}, reply)) ||
        client.process_reply(reply.get_bytes(), counter).measurement.server_receive != time) {
      state.SkipWithError("the exchange did not return the server's time");
      break;
    }
  }
}

BENCHMARK_CAPTURE(run_exchanges, plain, false, false);
BENCHMARK_CAPTURE(run_exchanges, fine_root_distance, false, true);
BENCHMARK_CAPTURE(run_exchanges, authenticated, true, false);

}  // namespace
}  // namespace curlew

BENCHMARK_MAIN();
