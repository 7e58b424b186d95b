#pragma once

#include <optional>

#include "common/units.h"
#include "curlew/clock.h"

namespace curlew {

struct SystemOffset {
  UnixTime system_time;
  /// Served time minus `system_time`: positive when the system clock is behind.
  Duration offset{};
  Reading reading;
};

/// Compares `clock` with CLOCK_REALTIME. Returns std::nullopt while it is unsynchronized.
[[nodiscard]] std::optional<SystemOffset> measure_system_offset(const Clock& clock);

}  // namespace curlew
