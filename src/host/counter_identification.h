#pragma once

#include <fmt/format.h>

#include <string>
#include <string_view>
#include <utility>

#include "client/counter_description.h"
#include "host/counter_identity.h"

namespace curlew {

[[nodiscard]] constexpr std::string_view get_name(CounterKind kind) {
  if (kind == CounterKind::kTsc) {
    return "tsc";
  }
  return is_monotonic_raw(kind) ? "monotonic_raw" : "external";
}

/// Returns the identity under which a host saves the calibration of `counter`.
[[nodiscard]] inline CounterIdentity identify_counter(const CounterDescription& counter,
                                                      std::string machine_id) {
  return {.machine_id = std::move(machine_id),
          .boot_id = fmt::format("{:02x}", fmt::join(counter.boot_id, "")),
          .source_name = std::string(get_name(counter.kind)),
          .nominal_ticks_per_second = counter.ticks_per_second};
}

}  // namespace curlew
