#include "estimator/bound/bound_history.h"

#include <algorithm>
#include <span>

namespace curlew {
namespace {

/// The best span for a bound of width w is sqrt(2 w / rate change limit): 38 s for 70 us and 141 s
/// for 1 ms. The entries cover that range, at a spacing that is no multiple of a poll interval.
constexpr Duration kMaxEntrySpacing = std::chrono::seconds{13};

/// The spacing starts here and grows with age, so the first round of replies is an entry.
constexpr Duration kMinEntrySpacing = std::chrono::milliseconds{20};

}  // namespace

void BoundHistory::add_bound(CounterTime counter, const TimeInterval& bound) {
  if (added_count_ == 0) {
    first_counter_ = counter;
  } else if (counter < next_entry_counter_) {
    return;
  }
  entries_[added_count_++ % kCapacity] = {counter, bound};
  next_entry_counter_ =
      counter + std::clamp(counter - first_counter_, kMinEntrySpacing, kMaxEntrySpacing);
}

DriftInterval BoundHistory::measure_drift(const TimeInterval& bound, DriftInterval drift,
                                          const DriftIntegrator& integrator) const {
  for (const Entry& entry : std::span(entries_).first(std::min(added_count_, kCapacity))) {
    const Duration span = integrator.get_counter() - entry.counter;
    if (span < kMinEntrySpacing) {
      continue;
    }
    const Interval<double> gain_ns{to_nanoseconds(bound.low - entry.bound.high - span),
                                   to_nanoseconds(bound.high - entry.bound.low - span)};
    drift = drift.intersect_with(
        integrator.infer_drift(gain_ns, entry.counter, integrator.get_counter()));
  }
  return drift;
}

}  // namespace curlew
