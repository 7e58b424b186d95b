#pragma once

#include <cstdint>

#include "host/calibration_store.h"
#include "host/host_settings.h"

namespace curlew {

/// Which saved state applies to a starting host.
struct ResumePlan {
  /// The newest calibration of this machine, or nullptr. Its ceiling and leap state apply.
  const Calibration* calibration = nullptr;
  /// As in LoadedCalibrations.
  bool has_unread_calibration = false;
  bool is_same_boot = false;
  /// Whether its estimator state describes the host's counter source.
  bool is_same_oscillator = false;
  /// Whether its counter values are still valid.
  bool is_same_counter_run = false;
  /// Those of the previous process, which may be later than the calibration's.
  StateEpochs epochs;
  /// The last ceiling that the previous process knew to be durable, or zero.
  UnixTime confirmed_ceiling;
  /// The frequency that defines the estimator's nominal nanosecond. A measured nominal frequency
  /// varies between starts, so this is the saved one whenever the saved state applies.
  std::uint64_t ticks_per_second = 0;

  /// Requires a calibration. Whether the counter values of its estimator state are still valid.
  [[nodiscard]] bool has_current_state() const {
    return is_same_counter_run && !calibration->has_outdated_state;
  }

  /// Requires a calibration.
  [[nodiscard]] StateEpochs get_saved_epochs() const {
    return calibration->epochs.value_or(StateEpochs{});
  }

  /// Requires a calibration. A rate epoch of 0 means that no disruption is known, as in a new boot.
  [[nodiscard]] bool has_outdated_rate() const {
    return epochs.rate != 0 && epochs.rate != get_saved_epochs().rate;
  }
};

/// The result points into `calibrations`.
[[nodiscard]] ResumePlan make_resume_plan(const CounterIdentity& identity,
                                          const LoadedCalibrations& calibrations, CounterTicks now);

}  // namespace curlew
