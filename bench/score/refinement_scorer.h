#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <utility>

#include "bench/score/observations.h"
#include "bench/score/tally.h"
#include "history/bound_refiner.h"

namespace curlew {

/// Scores the intervals that the product's refiner gives one host's probes from its history. A
/// probe waits until the history after it is known.
class RefinementScorer {
 public:
  /// Gets the refined, proved time of each recorded probe, in order and with those of the warmup.
  using ResultHandler = std::function<void(const std::optional<RecordedTime>& proved)>;

  explicit RefinementScorer(std::uint32_t host_index, ResultHandler handle_result = {})
      : host_index_(host_index), handle_result_(std::move(handle_result)) {}

  /// Records a scheduled probe that read `counter`. Probes come in time order.
  void record_probe(const Probe& probe, CounterTicks counter, Tally& tally);

  /// Blocks come in the order of the history, each after the probes that it covers.
  void add_block(const HistoryBlock& block, Tally& tally);

  /// Scores the waiting probes with the blocks so far. Call at the end of each boot and of the run.
  void flush_probes(Tally& tally);

 private:
  struct PendingProbe {
    CounterTicks counter = 0;
    RecordedTime served;
    UnixTime true_time;
    Duration scenario_time{};
  };

  void score_probes_before(CounterTicks end_counter, Tally& tally);

  std::uint32_t host_index_;
  ResultHandler handle_result_;
  std::deque<PendingProbe> probes_;
  CounterRunKey run_key_;
  BoundRefiner refiner_;
};

}  // namespace curlew
