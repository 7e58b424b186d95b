#include <cstddef>
#include <cstdint>
#include <string>

#include "bench/sim/scenario_file.h"
#include "fuzz/require_invariant.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace curlew;
  if (const auto scenario = sim::parse_scenario(std::string(data, data + size), "input")) {
    const std::string text = sim::format_scenario(*scenario);
    require_invariant(sim::parse_scenario(text, "copy").has_value());
  }
  return 0;
}
