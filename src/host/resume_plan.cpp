#include "host/resume_plan.h"

#include <algorithm>

#include "common/machine_id.h"
#include "host/counter_scale.h"

namespace curlew {
namespace {

/// Two nominal frequencies within 1 / 5,000 (200 ppm) are measurements of one oscillator.
constexpr std::uint64_t kFrequencyToleranceDivisor = 5000;

bool is_same_oscillator(const CounterIdentity& saved, const CounterIdentity& current) {
  const auto [low, high] =
      std::minmax(saved.nominal_ticks_per_second, current.nominal_ticks_per_second);
  return saved.source_name == current.source_name && high - low <= low / kFrequencyToleranceDivisor;
}

}  // namespace

ResumePlan make_resume_plan(const CounterIdentity& identity, const LoadedCalibrations& calibrations,
                            CounterTicks now) {
  ResumePlan plan{.has_unread_calibration = calibrations.has_unread_calibration,
                  .ticks_per_second = identity.nominal_ticks_per_second};
  for (const Calibration& calibration : calibrations.generations) {
    const CounterIdentity& saved = calibration.counter_identity;
    if (!matches_saved_machine_id(identity.machine_id, saved.machine_id)) {
      continue;
    }
    plan.calibration = &calibration;
    plan.is_same_boot = !saved.boot_id.empty() && saved.boot_id == identity.boot_id;
    plan.is_same_oscillator = is_same_oscillator(saved, identity);
    if (plan.is_same_oscillator) {
      plan.ticks_per_second = saved.nominal_ticks_per_second;
      plan.is_same_counter_run =
          plan.is_same_boot &&
          calibration.saved_counter <= CounterScale(plan.ticks_per_second).to_counter_time(now);
    }
    break;
  }
  return plan;
}

}  // namespace curlew
