#include "bench/live/host_machine.h"

#include <algorithm>

#include "bench/emulation/fault_injection.h"

namespace curlew {

HostMachine::HostMachine(const sim::Scenario& scenario, std::size_t host_index,
                         sim::ScenarioTime start_time)
    : counters_(BootCounter::build_counters(scenario, host_index, start_time)),
      faults_(sim::build_fault_schedule(scenario, host_index)) {
  // The applications get a new Clock after each suspend.
  enable_table_counter([](const std::filesystem::path& runtime_directory) {
    return FaultFile(runtime_directory / kFaultFileName).read_faults().suspended_duration;
  });
}

const BootCounter& HostMachine::get_counter(sim::ScenarioTime time) const {
  return *std::prev(std::ranges::upper_bound(counters_.begin() + 1, counters_.end(), time, {},
                                             &BootCounter::get_start_time));
}

bool HostMachine::has_fault_between(sim::ScenarioTime start_time,
                                    sim::ScenarioTime end_time) const {
  const auto fault = std::ranges::lower_bound(faults_, start_time, {}, &sim::HostFault::time);
  return fault != faults_.end() && fault->time <= end_time;
}

void HostMachine::start_applications(const std::filesystem::path& runtime_directory,
                                     sim::ScenarioTime time, const RunClock& run_clock) {
  auto clock = std::make_shared<CheckedClock>(runtime_directory, get_counter(time), run_clock);
  if (recorder_) {
    recorder_->start_recording(clock);
  }
  const std::scoped_lock lock(mutex_);
  clock_ = std::move(clock);
}

void HostMachine::stop_applications() {
  if (recorder_) {
    recorder_->stop_recording();
  }
  const std::scoped_lock lock(mutex_);
  clock_.reset();
}

std::shared_ptr<const CheckedClock> HostMachine::get_clock() const {
  const std::scoped_lock lock(mutex_);
  return clock_;
}

std::optional<TimedReading> HostMachine::read_clock() const {
  const std::shared_ptr<const CheckedClock> clock = get_clock();
  return clock ? clock->read_clock() : std::nullopt;
}

}  // namespace curlew
