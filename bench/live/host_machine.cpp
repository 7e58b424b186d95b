#include "bench/live/host_machine.h"

#include <algorithm>

#include "client/recorded_span.h"

namespace curlew {

std::optional<TimedReading> CheckedClock::read_clock(
    std::optional<CounterPiece>& cached_piece) const {
  const Reading reading = clock_.read();
  RecordedTime recorded;
  if (!reading.has_time()) {
    recorded = clock_.find_recorded_span(reading.counter).evaluate_counter(reading.counter);
    // A read without a page has no counter value.
    if (reading.counter == 0 || !recorded.has_estimate()) {
      return TimedReading{reading, run_clock_.read_time()};
    }
  }
  if (!cached_piece || !cached_piece->contains_ticks(reading.counter)) {
    cached_piece = counter_.find_piece(reading.counter, run_clock_.read_time());
  }
  if (!cached_piece) {
    return std::nullopt;
  }
  return TimedReading{reading, cached_piece->get_time(reading.counter), recorded};
}

const BootCounter& HostMachine::get_counter(sim::ScenarioTime time) const {
  return *std::prev(std::ranges::upper_bound(counters_.begin() + 1, counters_.end(), time, {},
                                             &BootCounter::get_start_time));
}

void HostMachine::start_applications(const std::filesystem::path& runtime_directory,
                                     sim::ScenarioTime time, const RunClock& run_clock) {
  auto clock = std::make_shared<CheckedClock>(runtime_directory, get_counter(time), run_clock);
  const std::scoped_lock lock(mutex_);
  clock_ = std::move(clock);
}

void HostMachine::stop_applications() {
  const std::scoped_lock lock(mutex_);
  clock_.reset();
}

std::shared_ptr<const CheckedClock> HostMachine::get_clock() const {
  const std::scoped_lock lock(mutex_);
  return clock_;
}

std::optional<TimedReading> HostMachine::read_clock() const {
  const std::shared_ptr<const CheckedClock> clock = get_clock();
  return clock ? clock->read_clock() : std::nullopt;
}

}  // namespace curlew
