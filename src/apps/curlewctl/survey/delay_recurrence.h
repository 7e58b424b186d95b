#pragma once

#include <cstdint>
#include <span>

#include "common/units.h"

namespace curlew {

/// The likely delay of one packet.
struct SurveyedDelay {
  Duration delay{};
  CounterTime time;
  std::uint32_t train_index = 0;
  std::uint32_t port_index = 0;
};

/// Returns whether the lowest of `samples`, which are one direction of a path in order of time, is
/// the delay of a route with empty queues. That delay recurs: on several ports, in several trains
/// of a port, and at distant times. The lowest delays behind a queue that never empties are instead
/// the rare tail of a distribution.
///
/// Delays within `resolution` of the minimum count as equal to it. `samples` must not be empty.
[[nodiscard]] bool does_minimum_recur(std::span<const SurveyedDelay> samples, Duration resolution);

}  // namespace curlew
