#pragma once

#include <array>
#include <cstddef>
#include <limits>
#include <optional>
#include <utility>

#include "host/polling/flow_id.h"
#include "host/polling/poll_sample.h"

namespace curlew {

/// Selects the source port, and so the route, of each poll of one server.
///
/// Invariant: three polls in four use the flows with the lowest recent delay of each direction. The
/// fourth probes the other flows in turn, and the worst of them is regularly replaced. No choice
/// can make the bound wrong, because every exchange limits true time on any route.
class FlowSelector {
 public:
  /// One less than a driver keeps, because it may still hold the port of a replaced flow.
  static constexpr std::size_t kFlowCount = kMaxFlowCount - 1;

  FlowSelector();

  [[nodiscard]] FlowId select_flow();

  /// These ignore a flow that has been replaced.
  void record_loss(FlowId flow_id);
  void record_reply(FlowId flow_id);
  /// Returns by how much the sample exceeds the flow's lowest recent delay, for each direction in
  /// which the flow is the preferred one.
  ByDirection<std::optional<double>> add_sample(FlowId flow_id, const PollSample& sample);

 private:
  static constexpr double kUnknown = std::numeric_limits<double>::infinity();

  struct Flow {
    /// Modulo kFlowCount, it is the index in `flows_`.
    FlowId id = 0;
    int consecutive_loss_count = 0;
    /// The lowest delays of the current block of polls, and of it and the previous block.
    ByDirection<double> block_delays_us{kUnknown, kUnknown};
    ByDirection<double> lowest_delays_us{kUnknown, kUnknown};

    [[nodiscard]] bool is_dead() const;
    /// These return kUnknown for a dead flow.
    [[nodiscard]] double get_cost_us(std::size_t direction_index) const;
    [[nodiscard]] double get_round_trip_cost_us() const { return get_cost_us(0) + get_cost_us(1); }
    /// Lower is better.
    [[nodiscard]] std::pair<bool, double> get_rank() const {
      return {is_dead(), get_round_trip_cost_us()};
    }
  };

  [[nodiscard]] Flow* find_flow(FlowId flow_id);
  [[nodiscard]] bool is_preferred(std::size_t flow_index) const;
  /// Among the flows that are not preferred.
  [[nodiscard]] std::size_t find_worst_index() const;
  [[nodiscard]] std::size_t select_probe_index();
  void update_preferred_flows();

  std::array<Flow, kFlowCount> flows_;
  /// Indexes of `flows_`.
  ByDirection<std::size_t> preferred_indexes_{};
  std::size_t probe_index_ = 0;
  std::size_t poll_count_ = 0;
  std::size_t probe_count_ = 0;
  /// Whether a cost has changed since `preferred_indexes_` was set.
  bool has_changed_ = false;
};

}  // namespace curlew
