#include "host/polling/flow_selector.h"

#include <algorithm>
#include <utility>

#include "common/min_max.h"

namespace curlew {
namespace {

constexpr std::size_t kPollsPerProbe = 4;
/// A new port every 32 polls keeps the tables of firewalls and NATs small.
constexpr std::size_t kProbesPerReplacement = 8;
/// A delay is forgotten after one or two blocks, which lets a flow follow a longer route.
constexpr std::size_t kPollsPerBlock = 64;
constexpr double kEqualDelayUs = 5;
/// Rare under a random loss of 10%.
constexpr int kDeadLossCount = 3;

}  // namespace

bool FlowSelector::Flow::is_dead() const { return consecutive_loss_count >= kDeadLossCount; }

double FlowSelector::Flow::get_cost_us(std::size_t direction_index) const {
  if (is_dead()) {
    return kUnknown;
  }
  return lowest_delays_us[direction_index];
}

FlowSelector::FlowSelector() {
  for (FlowId index = 0; index < kFlowCount; ++index) {
    flows_[index].id = index;
  }
}

FlowId FlowSelector::select_flow() {
  if (++poll_count_ % kPollsPerBlock == 0) {
    for (Flow& flow : flows_) {
      flow.lowest_delays_us = std::exchange(flow.block_delays_us, {kUnknown, kUnknown});
    }
    has_changed_ = true;
  }
  if (poll_count_ <= kFlowCount) {  // The start-up burst measures each flow.
    return flows_[poll_count_ - 1].id;
  }
  if (std::exchange(has_changed_, false)) {
    update_preferred_flows();
  }
  const std::size_t probe_count = poll_count_ / kPollsPerProbe;
  const Flow& preferred = flows_[preferred_indexes_[(poll_count_ - probe_count) % 2]];
  return poll_count_ % kPollsPerProbe == 0 || preferred.get_round_trip_cost_us() == kUnknown
             ? flows_[select_probe_index()].id
             : preferred.id;
}

void FlowSelector::record_loss(FlowId flow_id) {
  if (Flow* const flow = find_flow(flow_id)) {
    ++flow->consecutive_loss_count;
    has_changed_ = true;
  }
}

void FlowSelector::record_reply(FlowId flow_id) {
  if (Flow* const flow = find_flow(flow_id)) {
    has_changed_ |= std::exchange(flow->consecutive_loss_count, 0) != 0;
  }
}

ByDirection<std::optional<double>> FlowSelector::add_sample(FlowId flow_id,
                                                            const PollSample& sample) {
  ByDirection<std::optional<double>> queue_delays_us;
  Flow* const flow = find_flow(flow_id);
  if (flow == nullptr) {
    return queue_delays_us;
  }
  for (const std::size_t index : kDirectionIndexes) {
    const double delay_us = sample.delays_us[index];
    flow->block_delays_us[index] = select_min(flow->block_delays_us[index], delay_us);
    has_changed_ |= delay_us < flow->lowest_delays_us[index];
    flow->lowest_delays_us[index] = select_min(flow->lowest_delays_us[index], delay_us);
    if (flow == &flows_[preferred_indexes_[index]]) {
      queue_delays_us[index] = delay_us - flow->lowest_delays_us[index];
    }
  }
  return queue_delays_us;
}

FlowSelector::Flow* FlowSelector::find_flow(FlowId flow_id) {
  Flow& flow = flows_[flow_id % kFlowCount];
  return flow.id == flow_id ? &flow : nullptr;
}

bool FlowSelector::is_preferred(std::size_t flow_index) const {
  return flow_index == preferred_indexes_[0] || flow_index == preferred_indexes_[1];
}

std::size_t FlowSelector::find_worst_index() const {
  std::size_t worst_index = kFlowCount;
  for (std::size_t index = 0; index < kFlowCount; ++index) {
    if (!is_preferred(index) &&
        (worst_index == kFlowCount || flows_[worst_index].get_rank() < flows_[index].get_rank())) {
      worst_index = index;
    }
  }
  return worst_index;
}

std::size_t FlowSelector::select_probe_index() {
  const bool is_replacement_due = ++probe_count_ % kProbesPerReplacement == 0;
  if (is_replacement_due || std::ranges::any_of(flows_, &Flow::is_dead)) {
    const std::size_t worst_index = find_worst_index();
    if (is_replacement_due || flows_[worst_index].is_dead()) {
      flows_[worst_index] = {.id = flows_[worst_index].id + FlowId{kFlowCount}};
      return worst_index;
    }
  }
  do {
    probe_index_ = (probe_index_ + 1) % kFlowCount;
  } while (is_preferred(probe_index_));
  return probe_index_;
}

void FlowSelector::update_preferred_flows() {
  const auto shortest = std::ranges::min_element(flows_, {}, &Flow::get_round_trip_cost_us);
  for (const std::size_t index : kDirectionIndexes) {
    const auto get_cost_us = [index](const Flow& flow) { return flow.get_cost_us(index); };
    const auto fastest = std::ranges::min_element(flows_, {}, get_cost_us);
    // One flow for both directions gives each of them twice the samples.
    preferred_indexes_[index] =
        (get_cost_us(*shortest) <= get_cost_us(*fastest) + kEqualDelayUs ? shortest : fastest) -
        flows_.begin();
  }
}

}  // namespace curlew
