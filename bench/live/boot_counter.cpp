#include "bench/live/boot_counter.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "bench/sim/fault_schedule.h"
#include "bench/sim/host_counter.h"

namespace curlew {
namespace {

using sim::HostFaultKind;
using sim::ScenarioTime;

/// At the envelope's 0.1 ppm/s, a chord of this length is within 13 ns of the oscillator model.
constexpr std::chrono::seconds kKnotSpacing{1};

constexpr Duration kNanosecond{1};

/// Returns the knot times of a boot. A step takes one nanosecond.
std::set<ScenarioTime> list_knot_times(sim::TimeSpan boot,
                                       const std::vector<sim::HostFault>& faults) {
  std::set<ScenarioTime> times{boot.start,
                               std::max(boot.start + kNanosecond, boot.end - kNanosecond)};
  // A long last piece keeps the slope of the extension accurate.
  for (ScenarioTime time = boot.start; time < boot.end - Duration{kKnotSpacing} / 2;
       time += kKnotSpacing) {
    times.insert(time);
  }
  for (const sim::HostFault& fault : faults) {
    if (fault.time > boot.start && fault.time < boot.end &&
        (fault.kind == HostFaultKind::kFreeze || fault.kind == HostFaultKind::kThaw ||
         fault.kind == HostFaultKind::kCounterJump)) {
      times.insert(fault.time);
      times.insert(fault.kind == HostFaultKind::kCounterJump ? fault.time - kNanosecond
                                                             : fault.time);
    }
  }
  return times;
}

}  // namespace

std::vector<BootCounter> BootCounter::build_counters(const sim::Scenario& scenario,
                                                     std::size_t host_index,
                                                     ScenarioTime start_time) {
  const std::vector<sim::HostFault> faults = sim::build_fault_schedule(scenario, host_index);
  std::vector<ScenarioTime> boundaries{start_time};
  for (const sim::HostFault& fault : faults) {
    if (fault.kind == HostFaultKind::kPowerLoss && fault.time > start_time) {
      boundaries.push_back(fault.time);
    }
  }
  boundaries.push_back(scenario.duration + kKnotSpacing);

  sim::HostCounter model(scenario, host_index);
  std::vector<BootCounter> boots(boundaries.size() - 1);
  for (std::size_t index = 0; index < boots.size(); ++index) {
    for (const ScenarioTime time :
         list_knot_times({boundaries[index], boundaries[index + 1]}, faults)) {
      boots[index].knots_.push_back({time.count(), model.get_ticks(time)});
      boots[index].knot_rates_.push_back(model.get_rate(time));
    }
  }
  return boots;
}

std::vector<CounterKnot> BootCounter::make_table_knots(const RunClock& clock) const {
  std::vector<CounterKnot> knots = knots_;
  for (CounterKnot& knot : knots) {
    knot.raw_ns = clock.to_raw_ns(ScenarioTime{knot.raw_ns});
  }
  return knots;
}

Rate BootCounter::get_rate(ScenarioTime time) const {
  const std::size_t index = find_piece_index(time);
  const double fraction = static_cast<double>(time.count() - knots_[index].raw_ns) /
                          static_cast<double>(knots_[index + 1].raw_ns - knots_[index].raw_ns);
  return {std::lerp(knot_rates_[index].ppb, knot_rates_[index + 1].ppb,
                    std::clamp(fraction, 0.0, 1.0))};
}

std::optional<ScenarioTime> BootCounter::find_time(std::uint64_t ticks, ScenarioTime now) const {
  const std::optional<CounterPiece> piece = find_piece(ticks, now);
  return piece ? std::optional(piece->get_time(ticks)) : std::nullopt;
}

std::optional<CounterPiece> BootCounter::find_piece(std::uint64_t ticks, ScenarioTime now) const {
  std::size_t index = find_piece_index(now);
  std::uint64_t last_ticks = interpolate_counter(std::span(knots_).subspan(index, 2), now.count());
  for (; ticks < knots_[index].counter || ticks > last_ticks; --index) {
    if (index == 0) {
      return std::nullopt;
    }
    last_ticks = knots_[index].counter;
  }
  const CounterKnot& left = knots_[index];
  const CounterKnot& right = knots_[index + 1];
  if (right.counter <= left.counter) {
    return std::nullopt;
  }
  const std::uint64_t tick_count = right.counter - left.counter;
  return CounterPiece{
      left.counter, tick_count, ScenarioTime{left.raw_ns},
      static_cast<double>(right.raw_ns - left.raw_ns) / static_cast<double>(tick_count)};
}

std::size_t BootCounter::find_piece_index(ScenarioTime time) const {
  const auto inner_knots = std::span(knots_).subspan(1, knots_.size() - 2);
  return std::ranges::upper_bound(inner_knots, time.count(), {}, &CounterKnot::raw_ns) -
         inner_knots.begin();
}

}  // namespace curlew
