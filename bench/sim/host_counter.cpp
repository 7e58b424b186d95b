#include "bench/sim/host_counter.h"

#include <algorithm>
#include <chrono>

namespace curlew::sim {

HostCounter::HostCounter(const Scenario& scenario, std::size_t host_index)
    : oscillator_(scenario, host_index),
      random_(scenario.seed, RandomStream::kCounterOrigin, host_index) {
  load_faults(scenario, host_index);
  last_piece_.offset = draw_origin();
}

void HostCounter::load_faults(const Scenario& scenario, std::size_t host_index) {
  faults_ = build_fault_schedule(scenario, host_index);
  std::erase_if(faults_, [](const HostFault& fault) {
    return fault.kind != HostFaultKind::kPowerLoss && fault.kind != HostFaultKind::kFreeze &&
           fault.kind != HostFaultKind::kThaw && fault.kind != HostFaultKind::kCounterJump;
  });
  next_fault_time_ = {};
}

void HostCounter::discard_history(ScenarioTime time) {
  get_piece(time);
  oscillator_.discard_history(time);
}

const HostCounter::Piece& HostCounter::find_piece(ScenarioTime time) {
  // Each applied fault has added one piece.
  next_fault_time_ = kNever;
  for (std::size_t index = earlier_pieces_.size(); index < faults_.size(); ++index) {
    if (faults_[index].time > time) {
      next_fault_time_ = faults_[index].time;
      break;
    }
    apply_fault(faults_[index]);
  }
  return find_applied_piece(time);
}

const HostCounter::Piece& HostCounter::find_applied_piece(ScenarioTime time) const {
  return time >= last_piece_.start
             ? last_piece_
             : *std::prev(std::ranges::upper_bound(earlier_pieces_, time, {}, &Piece::start));
}

void HostCounter::apply_fault(const HostFault& fault) {
  Duration value = evaluate_piece(last_piece_, fault.time);
  bool is_frozen = fault.kind == HostFaultKind::kFreeze;
  if (fault.kind == HostFaultKind::kPowerLoss) {
    value = draw_origin();
  } else if (fault.kind == HostFaultKind::kCounterJump) {
    value = std::max(value + fault.amount, Duration::zero());
    is_frozen = last_piece_.is_frozen;
  }
  earlier_pieces_.push_back(last_piece_);
  last_piece_ = {fault.time, is_frozen ? value : value - oscillator_.get_phase(fault.time),
                 is_frozen};
}

Duration HostCounter::draw_origin() {
  // Wide enough that a reboot moves the counter either way, so its value does not reveal the boot.
  constexpr Duration kMaxOrigin = std::chrono::days{10};
  return random_.draw_duration(kMaxOrigin);
}

}  // namespace curlew::sim
