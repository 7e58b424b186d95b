#pragma once

#include <array>
#include <cstddef>

#include "estimator/bound/drift_integrator.h"

namespace curlew {

/// Recent voted bounds. True time passed through all of them, which limits the drift.
class BoundHistory {
 public:
  /// `counter` never decreases.
  void add_bound(CounterTime counter, const TimeInterval& bound);

  /// Returns `drift`, narrowed by the slopes from each stored bound to
  /// `bound`, which is valid at the integrator's counter value. Empty after a contradiction.
  [[nodiscard]] DriftInterval measure_drift(const TimeInterval& bound, DriftInterval drift,
                                            const DriftIntegrator& integrator) const;

 private:
  struct Entry {
    CounterTime counter;
    TimeInterval bound;
  };

  static constexpr std::size_t kCapacity = 12;

  /// A ring buffer.
  std::array<Entry, kCapacity> entries_;
  std::size_t added_count_ = 0;
  CounterTime first_counter_;
  CounterTime next_entry_counter_;
};

}  // namespace curlew
