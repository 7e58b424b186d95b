#include "server/relay_reference.h"

#include <fmt/core.h>

#include "client/recorded_span.h"
#include "client/relay_state.h"
#include "client/system_clock_map.h"
#include "server/relay_reading.h"

namespace curlew {
namespace {

/// `now` is this thread's latest result of `clock.read()`, which makes the checks of the counter
/// and the page file that a copied segment cannot.
ReferenceReading read_relay_clock(const Clock& clock, const Reading& now,
                                  const RelayTiming& timing) {
  return make_relay_reading(
      now.has_time() ? clock.find_recorded_span(timing.transmit_counter) : RecordedSpan{},
      thread_last_answer.counter_key, timing);
}

}  // namespace

RelayReference::RelayReference(const RelaySettings& settings) : clock_(settings.runtime_directory) {
  if (settings.max_slew_ppm) {
    converter_.declare_max_slew(*settings.max_slew_ppm);
  }
}

std::optional<CounterRange> RelayReference::locate_system_time(UnixTime time) const {
  const std::int64_t time_ns = time.time_since_epoch().count();
  const std::optional<SampleInterval> interval =
      map_ != nullptr ? map_->find_interval(time_ns, 1) : std::nullopt;
  return interval ? std::optional{interval->locate_time(time_ns)} : std::nullopt;
}

std::optional<ReferenceReading> RelayReference::read_reference(const RequestTiming& timing) {
  const std::optional<CounterRange> arrival = locate_system_time(timing.system_receive);
  const Reading now = clock_.read();
  const bool is_located = arrival && is_counter_before(arrival->latest, now.counter);
  return read_relay_clock(clock_, now, {is_located ? arrival->latest : now.counter, now.counter});
}

std::optional<ReferenceReading> RelayReference::read_departure(UnixTime system_transmit) {
  const std::optional<CounterRange> departure = locate_system_time(system_transmit);
  if (!departure) {
    return std::nullopt;
  }
  const ReferenceReading reading =
      read_relay_clock(clock_, clock_.read(), {departure->earliest, departure->earliest});
  return reading.leap != LeapIndicator::kUnsynchronized ? std::optional{reading} : std::nullopt;
}

ReferenceReading describe_relay_clock(const Clock& clock) {
  const Reading now = clock.read();
  return read_relay_clock(clock, now, {now.counter, now.counter});
}

std::optional<std::string> find_relay_problem(const Clock& clock) {
  if (describe_relay_clock(clock).leap != LeapIndicator::kUnsynchronized) {
    return std::nullopt;
  }
  const std::string directory = clock.get_runtime_directory()->string();
  if (const PageState state = clock.attach_page(); state != PageState::kAttached) {
    return fmt::format("{} has {} clock page; is curlewd running with that runtime_dir?", directory,
                       state == PageState::kMissing ? "no" : "no usable");
  }
  const Reading now = clock.read();
  if (!now.has_time()) {
    return fmt::format("the host is unsynchronized; run curlewctl status --runtime-dir {}",
                       directory);
  }
  if (!load_relay_state(clock.find_recorded_span(now.counter).segment)) {
    return fmt::format("the configuration of the curlewd in {} lacks relay = true", directory);
  }
  return "the host has no proved bound within 1 ms, or has not decided this month's leap second";
}

}  // namespace curlew
