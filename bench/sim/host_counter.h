#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "bench/sim/fault_schedule.h"
#include "bench/sim/oscillator.h"

namespace curlew::sim {

/// A host's 1 GHz counter: its oscillator's phase from a random origin. The origin is drawn again
/// at each power loss, and the counter stops and jumps as the fault schedule says. The order of
/// queries is as free as for Oscillator.
class HostCounter {
 public:
  HostCounter(const Scenario& scenario, std::size_t host_index);

  /// Reads the faults again after events were appended to `scenario`.
  void load_faults(const Scenario& scenario, std::size_t host_index);

  std::uint64_t get_ticks(ScenarioTime time) {
    return evaluate_piece(get_piece(time), time).count();
  }

  /// Prepares get_history_ticks() for the times up to `time`.
  void extend_history(ScenarioTime time) {
    get_piece(time);
    oscillator_.get_phase(time);
  }

  /// As get_ticks(), but thread-safe.
  [[nodiscard]] std::uint64_t get_history_ticks(ScenarioTime time) const {
    const Piece& piece = find_applied_piece(time);
    return (piece.is_frozen ? piece.offset : piece.offset + oscillator_.get_history_phase(time))
        .count();
  }

  Rate get_rate(ScenarioTime time) { return oscillator_.get_rate(time); }

  /// Returns when a timer for `ticks` that is set at `now` expires if no fault intervenes.
  ScenarioTime find_time(std::uint64_t ticks, ScenarioTime now) {
    const Piece& piece = get_piece(now);
    return piece.is_frozen ? kNever : oscillator_.find_time(Duration(ticks) - piece.offset, now);
  }

  /// Frees the memory for times before `time`.
  void discard_history(ScenarioTime time);

  [[gnu::always_inline]] void prefetch_history() const { oscillator_.prefetch_history(); }

 private:
  /// From `start` on, the counter is `offset`, plus the oscillator's phase unless it is frozen.
  struct Piece {
    ScenarioTime start{};
    Duration offset{};
    bool is_frozen = false;
  };

  const Piece& get_piece(ScenarioTime time) {
    return time >= last_piece_.start && time < next_fault_time_ ? last_piece_ : find_piece(time);
  }
  Duration evaluate_piece(const Piece& piece, ScenarioTime time) {
    return piece.is_frozen ? piece.offset : piece.offset + oscillator_.get_phase(time);
  }
  const Piece& find_piece(ScenarioTime time);
  [[nodiscard]] const Piece& find_applied_piece(ScenarioTime time) const;
  void apply_fault(const HostFault& fault);
  Duration draw_origin();

  Piece last_piece_;
  ScenarioTime next_fault_time_{};
  Oscillator oscillator_;
  Random random_;
  std::vector<Piece> earlier_pieces_;
  std::vector<HostFault> faults_;
};

}  // namespace curlew::sim
