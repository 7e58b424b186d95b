#pragma once

#include <cstddef>
#include <memory>

#include "bench/sim/random.h"
#include "bench/sim/scenario.h"

namespace curlew::sim {

/// The delay that one event with a DelayPlacement adds to one direction of one path.
class DelaySource {
 public:
  virtual ~DelaySource() = default;

  /// Returns the delay of a packet that leaves at `time`, or infinity if it is dropped. `random`
  /// supplies the part that differs between packets.
  virtual double draw_delay_ns(ScenarioTime time, Random& random) = 0;
};

/// Returns null if `event`, an element of scenario.events, has no DelayPlacement or does not apply
/// to `direction`, which is kForward or kReverse.
[[nodiscard]] std::unique_ptr<DelaySource> make_delay_source(const Scenario& scenario,
                                                             const Event& event,
                                                             std::size_t host_index,
                                                             std::size_t server_index,
                                                             Direction direction);

}  // namespace curlew::sim
