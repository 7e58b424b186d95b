#pragma once

#include <cstddef>
#include <memory>

#include "bench/sim/random.h"
#include "bench/sim/scenario.h"
#include "bench/sim/source_ports.h"

namespace curlew::sim {

/// What a delay can depend on.
struct PacketContext {
  ScenarioTime departure_time{};
  SourcePort source_port = 0;
  /// Whether the packet closely follows another through the host.
  bool is_host_awake = false;
};

/// The delay that one event with a DelayPlacement adds to one direction of one path.
class DelaySource {
 public:
  virtual ~DelaySource() = default;

  /// Returns the delay of `packet`, or infinity if it is dropped. `random` supplies the part that
  /// differs between packets.
  virtual double draw_delay_ns(const PacketContext& packet, Random& random) = 0;
};

/// Returns null if `event`, an element of scenario.events, has no DelayPlacement or does not apply
/// to `direction`, which is kForward or kReverse.
[[nodiscard]] std::unique_ptr<DelaySource> make_delay_source(const Scenario& scenario,
                                                             const Event& event,
                                                             std::size_t host_index,
                                                             std::size_t server_index,
                                                             Direction direction);

}  // namespace curlew::sim
