#pragma once

#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "bench/live/boot_counter.h"
#include "client/recorded_time.h"
#include "curlew/clock.h"

namespace curlew {

struct TimedReading {
  Reading reading;
  /// The true time at which the reading's counter value was read.
  sim::ScenarioTime time{};
  /// Set only if `reading` has no time.
  RecordedTime recorded;
};

/// An application's Clock on one boot of a host, with the ground truth. Thread-safe.
class CheckedClock {
 public:
  CheckedClock(const std::filesystem::path& runtime_directory, const BootCounter& counter,
               const RunClock& run_clock)
      : clock_(runtime_directory), counter_(counter), run_clock_(run_clock) {}

  /// The true time comes from the reading's own counter value, so it is exact even if the caller is
  /// preempted. Returns std::nullopt while the counter is frozen.
  [[nodiscard]] std::optional<TimedReading> read_clock() const {
    std::optional<CounterPiece> piece;
    return read_clock(piece);
  }

  /// Faster for a burst of reads that share `cached_piece`, which starts empty.
  [[nodiscard]] std::optional<TimedReading> read_clock(
      std::optional<CounterPiece>& cached_piece) const;

  [[nodiscard]] const BootCounter& get_counter() const { return counter_; }

 private:
  Clock clock_;
  const BootCounter& counter_;
  RunClock run_clock_;
};

/// The part of a live host that other threads use. Thread-safe.
class HostMachine {
 public:
  HostMachine(const sim::Scenario& scenario, std::size_t host_index, sim::ScenarioTime start_time)
      : counters_(BootCounter::build_counters(scenario, host_index, start_time)) {
    enable_table_counter();
  }

  /// Returns the counter of the boot that includes `time`.
  [[nodiscard]] const BootCounter& get_counter(sim::ScenarioTime time) const;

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
  mutable std::mutex mutex_;
  std::shared_ptr<const CheckedClock> clock_;
};

/// One shard's machines, from its first host on.
using HostMachines = std::vector<std::unique_ptr<HostMachine>>;

}  // namespace curlew
