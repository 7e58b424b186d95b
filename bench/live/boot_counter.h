#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "bench/emulation/counter_table.h"
#include "bench/live/run_clock.h"
#include "bench/sim/scenario.h"

namespace curlew {

/// A range of counter values over which true time is linear.
struct CounterPiece {
  std::uint64_t first_ticks = 0;
  std::uint64_t tick_count = 0;
  sim::ScenarioTime start_time{};
  double nanoseconds_per_tick = 0;

  [[nodiscard]] bool contains_ticks(std::uint64_t ticks) const {
    return ticks - first_ticks < tick_count;
  }
  [[nodiscard]] sim::ScenarioTime get_time(std::uint64_t ticks) const {
    return start_time +
           round_to_duration(static_cast<double>(ticks - first_ticks) * nanoseconds_per_tick);
  }
};

/// A host's simulated counter during one boot, as a piecewise-linear function of true time. The
/// daemon and the readers evaluate the same knots, so this function is the ground truth, and not
/// an approximation of it. It extends past the boot's end, because a signal can be late. Immutable.
class BootCounter {
 public:
  /// Returns one counter for each boot from `start_time` to the end of the scenario. A boot starts
  /// at the power loss that ends its predecessor.
  [[nodiscard]] static std::vector<BootCounter> build_counters(const sim::Scenario& scenario,
                                                               std::size_t host_index,
                                                               sim::ScenarioTime start_time);

  [[nodiscard]] sim::ScenarioTime get_start_time() const {
    return sim::ScenarioTime{knots_.front().raw_ns};
  }

  /// Returns the knots of the counter table for a run on `clock`.
  [[nodiscard]] std::vector<CounterKnot> make_table_knots(const RunClock& clock) const;

  [[nodiscard]] std::uint64_t get_ticks(sim::ScenarioTime time) const {
    return interpolate_counter(knots_, time.count());
  }

  /// Returns the oscillator's instantaneous frequency error.
  [[nodiscard]] Rate get_rate(sim::ScenarioTime time) const;

  /// Returns, to 1 ns, the latest time up to `now` at which the counter had the value `ticks`.
  /// Returns std::nullopt if there is none, or if the counter was frozen at that value.
  [[nodiscard]] std::optional<sim::ScenarioTime> find_time(std::uint64_t ticks,
                                                           sim::ScenarioTime now) const;

  /// Returns the piece that find_time() evaluates.
  [[nodiscard]] std::optional<CounterPiece> find_piece(std::uint64_t ticks,
                                                       sim::ScenarioTime now) const;

 private:
  /// Returns the index of the knot that starts the piece for `time`.
  [[nodiscard]] std::size_t find_piece_index(sim::ScenarioTime time) const;

  /// `raw_ns` is scenario time here.
  std::vector<CounterKnot> knots_;
  std::vector<Rate> knot_rates_;
};

}  // namespace curlew
