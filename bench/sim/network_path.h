#pragma once

#include <algorithm>
#include <array>
#include <chrono>
#include <cstddef>
#include <memory>
#include <optional>
#include <vector>

#include "bench/sim/delay_source.h"
#include "bench/sim/event_timeline.h"
#include "bench/sim/random_process.h"
#include "bench/sim/scenario.h"

namespace curlew::sim {

/// A packet that takes longer is dropped, which bounds the memory for an overloaded server. It is
/// the maximum segment lifetime of the Internet protocols.
inline constexpr Duration kMaxPacketLifetime = std::chrono::minutes{2};

/// The parts of a packet's delay that depend on its source port and on the host's other packets.
struct FlowDelay {
  /// The extra delay of the multipath members.
  Duration route{};
  /// The time between the host's NIC and its software timestamp.
  Duration host_latency{};

  [[nodiscard]] Duration get_total() const { return route + host_latency; }
};

struct Arrival {
  /// At the receiver's software timestamp; kNever if the packet is lost.
  ScenarioTime time = kNever;
  Duration host_latency{};
};

/// The network between one host and one server. A packet meets the events that are active when it
/// leaves. Times may come in any order; each draw advances the path's random stream. A `direction`
/// is kForward or kReverse.
class NetworkPath {
 public:
  /// `server_index` is an index into scenario.servers.
  NetworkPath(const Scenario& scenario, std::size_t host_index, std::size_t server_index);

  /// Returns when a request that the daemon sends at `time` leaves the host: at `time`, or under
  /// poll_lockstep within the window after the next whole second.
  ScenarioTime draw_departure_time(ScenarioTime time) {
    seek_time(time);
    return lockstep_window_ ? std::chrono::ceil<std::chrono::seconds>(time) +
                                  random_.draw_duration(*lockstep_window_)
                            : time;
  }

  /// Draws the whole delay of a packet that leaves at `time`.
  Arrival draw_arrival(Direction direction, ScenarioTime time, SourcePort port = 0) {
    const ScenarioTime base_time = draw_base_arrival_time(direction, time);
    if (base_time == kNever) {
      return {};
    }
    const FlowDelay delay = draw_flow_delay(direction, {time, base_time}, port);
    return {base_time + delay.get_total(), delay.host_latency};
  }

  /// Returns the arrival time without the FlowDelay, or kNever. It can be drawn before the host has
  /// selected the packet's port.
  ScenarioTime draw_base_arrival_time(Direction direction, ScenarioTime time) {
    seek_time(time);
    const DirectionState& state = directions_[static_cast<std::size_t>(direction)];
    if (!random_.draw_likely_success(state.delivery_probability)) {
      return kNever;
    }
    double wait_ns = jitter_ns_ * random_.draw_exponential();
    // An exponential variable exceeds -log(p) with probability p, and the excess is exponential
    // again. This form needs no unpredictable branch.
    const double excess = random_.draw_exponential() + log_utilization_;
    wait_ns += queue_mean_ns_ * 0.5 * (excess + std::abs(excess));
    if (state.has_further_wait) {
      wait_ns += draw_further_wait_ns(direction, time);
      if (wait_ns > kMaxWaitNs) {
        return kNever;
      }
    }
    return time + state.min_delay + round_to_duration(wait_ns);
  }

  /// `transit` ends at the packet's base arrival time. The host is awake for a packet that closely
  /// follows the one of the previous call in that direction.
  FlowDelay draw_flow_delay(Direction direction, TimeSpan transit, SourcePort port) {
    return extension_ ? draw_extended_flow_delay(direction, transit, port) : FlowDelay{};
  }

  /// Returns how long after a reply that leaves at `time` its duplicate arrives, if it has one.
  std::optional<Duration> draw_duplicate_delay(ScenarioTime time) {
    seek_time(time);
    if (duplicate_probability_ > 0 && random_.draw_bernoulli(duplicate_probability_)) {
      return random_.draw_duration(kMaxDuplicateDelay);
    }
    return std::nullopt;
  }

  /// Returns the one-way delay without jitter or queues.
  Duration get_min_delay(Direction direction, ScenarioTime time) {
    seek_time(time);
    return directions_[static_cast<std::size_t>(direction)].min_delay;
  }

 private:
  static constexpr Duration kMaxDuplicateDelay = std::chrono::seconds{2};
  /// A longer wait is a loss, so that times cannot overflow.
  static constexpr double kMaxWaitNs = 1e18;

  struct DirectionState {
    Duration min_delay{};
    double delivery_probability = 1;
    bool has_further_wait = false;
  };

  struct EventDelay {
    const Event* event;
    LoadSelector load;
    std::unique_ptr<DelaySource> source;
    /// Occurrences may overlap.
    std::size_t active_count = 0;
  };

  /// The DelaySources of one direction.
  struct DirectionDelays {
    std::vector<EventDelay> base;
    std::vector<EventDelay> route;
    std::vector<EventDelay> host_latency;
    /// When the previous packet entered and left the host's network stack.
    TimeSpan last_host_transit{ScenarioTime::min(), ScenarioTime::min()};

    std::vector<EventDelay>& select_list(const Event& event);
  };

  /// The state that only a path with recorded delays or a DelaySource needs.
  struct Extension {
    HostLoad load;
    Duration awake_time;
    const DelayRecording* recording;
    /// The server's index among those that the host polls.
    std::size_t series_index;
    /// By direction.
    std::array<DirectionDelays, 2> delays;
  };

  void seek_time(ScenarioTime time) {
    if (timeline_.seek_time(time)) {
      apply_active_events();
    }
  }
  void build_extension(const Scenario& scenario, const Link& link, std::size_t host_index,
                       std::size_t server_index);
  void apply_active_events();
  void apply_effect(const Effect& effect, Direction direction);
  double draw_further_wait_ns(Direction direction, ScenarioTime time);
  FlowDelay draw_extended_flow_delay(Direction direction, TimeSpan transit, SourcePort port);
  double draw_event_delays_ns(const std::vector<EventDelay>& delays, const PacketContext& packet);
  double draw_congestion_wait_ns(Direction direction, ScenarioTime time);

  Random random_;
  std::array<DirectionState, 2> directions_;
  double jitter_ns_;
  double queue_mean_ns_;
  double log_utilization_;
  double duplicate_probability_ = 0;
  std::optional<Duration> lockstep_window_;
  EventTimeline timeline_;
  /// The state with no event active.
  std::array<DirectionState, 2> base_directions_;
  std::unique_ptr<Extension> extension_;
};

}  // namespace curlew::sim
