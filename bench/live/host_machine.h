#pragma once

#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>
#include <string_view>
#include <vector>

#include "bench/live/checked_clock.h"
#include "bench/live/event_recorder.h"
#include "bench/sim/fault_schedule.h"

namespace curlew {

/// Name of a host's FaultFile in its runtime directory.
inline constexpr std::string_view kFaultFileName = "faults";

/// The part of a live host that other threads use. Thread-safe.
class HostMachine {
 public:
  HostMachine(const sim::Scenario& scenario, std::size_t host_index, sim::ScenarioTime start_time);

  /// Returns the counter of the boot that includes `time`.
  [[nodiscard]] const BootCounter& get_counter(sim::ScenarioTime time) const;

  /// Returns whether a fault of this host starts or ends from `start_time` to `end_time`.
  [[nodiscard]] bool has_fault_between(sim::ScenarioTime start_time,
                                       sim::ScenarioTime end_time) const;

  /// Adds `recorder` to the applications. Call it before they first start, from any one thread.
  void set_recorder(std::shared_ptr<EventRecorder> recorder) { recorder_ = std::move(recorder); }

  /// Lets applications run, on the boot that includes `time`.
  void start_applications(const std::filesystem::path& runtime_directory, sim::ScenarioTime time,
                          const RunClock& run_clock);
  void stop_applications();

  /// Returns null while applications do not run.
  [[nodiscard]] std::shared_ptr<const CheckedClock> get_clock() const;

  /// Returns std::nullopt while applications do not run.
  [[nodiscard]] std::optional<TimedReading> read_clock() const;

 private:
  std::vector<BootCounter> counters_;
  std::vector<sim::HostFault> faults_;
  std::shared_ptr<EventRecorder> recorder_;
  mutable std::mutex mutex_;
  std::shared_ptr<const CheckedClock> clock_;
};

/// One shard's machines, by their offsets in its HostSet.
using HostMachines = std::vector<std::unique_ptr<HostMachine>>;

}  // namespace curlew
