#pragma once

#include <cstdint>
#include <optional>

#include "bench/score/observations.h"
#include "bench/score/run_description.h"
#include "bench/score/tally.h"

namespace curlew {

/// Checks one host's answers and restarts, which must arrive in time order, and adds the outcomes
/// to a Tally. Each call may name a different tally. It lives for the whole run, across restarts.
class HostScorer {
 public:
  HostScorer(const RunDescription& run, std::uint32_t host_index);

  /// Records a scheduled probe. One in the warmup is treated as unscored.
  void record_probe(const Probe& probe, Tally& tally);

  /// Records an extra probe, which counts only toward backward steps, bounds over 1 ms and
  /// after-restart figures.
  void record_unscored_probe(const Probe& probe, Tally& tally);

  /// Records that the daemon was killed while its machine kept running.
  void record_crash();

  void record_restart(const ObservedRestart& restart, Tally& tally);

  /// Records what the daemon loaded at the last record_restart(): empty if it loaded nothing.
  /// Probes may come between the two calls. Omit the call if the outcome is unknown.
  void record_loaded_calibration(const std::optional<ObservedCalibration>& loaded, Tally& tally);

  /// True from a restart until the first answer within the target, and until the first that the new
  /// daemon published. To time them more finely than the probe interval, a runner takes unscored
  /// probes while this holds.
  [[nodiscard]] bool is_resynchronizing() const {
    return is_resynchronizing_ || is_rate_unchecked_;
  }

 private:
  void check_sequence(const Probe& probe, Tally& tally);
  void check_resynchronization(const Probe& probe, Tally& tally);
  void check_resumed_rate(const Probe& first_answer, Tally& tally);

  std::uint32_t host_index_;
  std::uint32_t site_index_;
  UnixTime latest_answer_time_ = UnixTime::min();
  bool is_recovering_from_crash_ = false;
  bool is_resynchronizing_ = false;
  bool has_answered_since_restart_ = false;
  bool is_rate_unchecked_ = false;
  /// Of the latest answer in this boot.
  std::optional<Rate> page_rate_;
  ObservedRestart restart_;
};

}  // namespace curlew
