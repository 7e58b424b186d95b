#include "bench/sim/nic_clock.h"

#include <algorithm>
#include <chrono>

namespace curlew::sim {
namespace {

constexpr double kMaxNicCrystalError = 100e-6;

/// Returns the sum of the steps and slews that a nic_fault event has made until `time`.
double compute_adjustment_ns(const Event& event, ScenarioTime time) {
  const auto& fault = std::get<NicFault>(event.effect);
  const std::size_t started_count = event.count_started_occurrences(time);
  const std::size_t ended_count =
      event.duration ? event.count_started_occurrences(time - *event.duration) : 0;
  double slewed_ns =
      static_cast<double>(ended_count) * to_nanoseconds(event.duration.value_or(Duration{}));
  for (std::size_t index = ended_count; index < started_count; ++index) {
    slewed_ns += to_nanoseconds(time - event.get_occurrence(index).start);
  }
  return static_cast<double>(started_count) * to_nanoseconds(fault.step) +
         fault.slew_ppm * 1e-6 * slewed_ns;
}

}  // namespace

NicClock::NicClock(const Scenario& scenario, std::size_t host_index)
    : random_(scenario.seed, RandomStream::kNicClock, host_index),
      origin_(std::chrono::years{50} + random_.draw_duration(std::chrono::years{1})),
      frequency_error_(random_.draw_uniform(-kMaxNicCrystalError, kMaxNicCrystalError)),
      read_time_(scenario.nic_read_time),
      time_before_latch_(random_.draw_duration(read_time_)),
      timeline_(scenario, [&scenario, host_index](const Event& event) {
        return event.has_kind<NicFault>() && scenario.is_host_selected(event, host_index);
      }) {}

NicRead NicClock::read_clock(ScenarioTime time) {
  NicRead read{compute_time_ns(time), time_before_latch_, read_time_ - time_before_latch_};
  timeline_.seek_time(time);
  Random random = random_.derive_stream(2 * time.count());
  for (const ActiveEvent& active : timeline_.get_active_events()) {
    const auto& fault = std::get<NicFault>(active.event->effect);
    read.time_before_latch += random.draw_duration(fault.delay_before_latch);
    read.time_after_latch += random.draw_duration(fault.delay_after_latch);
  }
  return read;
}

std::optional<std::int64_t> NicClock::find_timestamp(ScenarioTime time) {
  timeline_.seek_time(time);
  Random random = random_.derive_stream(2 * time.count() + 1);
  for (const ActiveEvent& active : timeline_.get_active_events()) {
    if (random.draw_bernoulli(std::get<NicFault>(active.event->effect).timestamp_loss)) {
      return std::nullopt;
    }
  }
  return compute_time_ns(time);
}

std::int64_t NicClock::compute_time_ns(ScenarioTime time) const {
  // Keeps the result positive and far from overflow under any number of events.
  constexpr double kMaxErrorNs = 1e18;
  double error_ns = frequency_error_ * to_nanoseconds(time);
  for (const Event* event : timeline_.get_events()) {
    error_ns += compute_adjustment_ns(*event, time);
  }
  return (origin_ + time + round_to_duration(std::clamp(error_ns, -kMaxErrorNs, kMaxErrorNs)))
      .count();
}

}  // namespace curlew::sim
