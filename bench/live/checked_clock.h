#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

#include "bench/live/boot_counter.h"
#include "client/recorded_time.h"
#include "curlew/clock.h"

namespace curlew {

struct TimedCounter {
  std::uint64_t ticks = 0;
  sim::ScenarioTime time{};
};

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

  /// Returns std::nullopt while there is no page, or the counter is frozen.
  [[nodiscard]] std::optional<TimedCounter> read_counter() const;

  [[nodiscard]] const Clock& get_clock() const { return clock_; }
  [[nodiscard]] const BootCounter& get_counter() const { return counter_; }

 private:
  Clock clock_;
  const BootCounter& counter_;
  RunClock run_clock_;
};

}  // namespace curlew
