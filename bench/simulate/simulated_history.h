#pragma once

#include <cstddef>
#include <optional>

#include "bench/score/refinement_scorer.h"
#include "bench/sim/simulated_disk.h"
#include "bench/simulate/nic_timestamper.h"
#include "bench/simulate/simulation.h"
#include "history/history_recorder.h"

namespace curlew {

/// Records and flushes one host's history as curlewd does, so a power loss takes the blocks that
/// it would take there, and scores the probes that those blocks refine.
class SimulatedHistory {
 public:
  /// `scenario`, `page`, `disk` and `observer`, which may be null, must outlive the history.
  SimulatedHistory(const sim::Scenario& scenario, const RunDescription& run, std::size_t host_index,
                   const ClockPage& page, const sim::SimulatedDisk& disk,
                   SimulationObserver* observer);

  /// `tally` receives the results until the next call.
  void set_tally(Tally& tally) { tally_ = &tally; }

  /// `settings` must stay valid until handle_daemon_stop().
  void handle_daemon_start(const HostSettings& settings, HostInstant now);
  /// Loses what has not been flushed.
  void handle_daemon_stop();

  /// Call after each publication, and at least every few seconds while the daemon runs.
  void record_page(HostInstant now, bool forces_flush = false);
  void record_withdrawal(CounterTicks now);
  void record_alarm(const Alarm& alarm, CounterTicks now);

  void record_probe(const Probe& probe, CounterTicks counter);
  /// Scores the pending probes with the blocks so far.
  void flush_probes();

 private:
  const sim::Scenario& scenario_;
  const ClockPage& page_;
  const sim::SimulatedDisk& disk_;
  SimulationObserver* observer_;
  Tally* tally_ = nullptr;
  /// Null without a daemon.
  const HostSettings* settings_ = nullptr;
  /// Without an observer, it starts shortly before the end of the warmup.
  std::optional<HistoryRecorder> recorder_;
  /// Unset for a reference estimator, whose bounds are no proofs, and for a relay.
  std::optional<RefinementScorer> scorer_;
};

}  // namespace curlew
