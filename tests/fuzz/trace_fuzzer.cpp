#include <limits>

#include "common/byte_stream.h"
#include "fuzz/require_invariant.h"
#include "host/replay.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  auto reader =
      curlew::CsvReader::open_text("trace", curlew::view_as_text({data, size}), size % 64 + 1);
  const auto trace = reader.and_then(curlew::read_trace);
  if (!trace) {
    curlew::require_invariant(trace.error().kind == curlew::ErrorKind::kBadInput);
    return 0;
  }
  std::int64_t last_time_ns = std::numeric_limits<std::int64_t>::min();
  curlew::replay_trace(*trace, {.has_diagnostics = true}, [&](const curlew::ReplayAnswer& answer) {
    const curlew::Reading& reading = answer.reading;
    if (reading.has_time()) {
      curlew::require_invariant(reading.time_ns >= last_time_ns &&
                                reading.get_bound_ns() <= curlew::kMaxBoundNs);
      last_time_ns = reading.time_ns;
    }
  });
  return 0;
}
