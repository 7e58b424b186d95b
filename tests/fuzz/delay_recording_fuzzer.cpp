#include <chrono>
#include <cstddef>
#include <cstdint>
#include <string>

#include "bench/sim/delay_recording.h"
#include "fuzz/require_invariant.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace curlew;
  const std::string text(data, data + size);
  auto reader = CsvReader::open_text("input", text);
  if (!reader) {
    return 0;
  }
  if (const auto recording = sim::DelayRecording::read_rows(*reader)) {
    const auto delay =
        recording->find_delay(size, sim::Direction::kForward, std::chrono::seconds{size});
    require_invariant(!delay || *delay >= recording->get_min_delay(size, sim::Direction::kForward));
  }
  return 0;
}
