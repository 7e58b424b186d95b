#include "bench/live/checked_clock.h"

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

std::optional<TimedCounter> CheckedClock::read_counter() const {
  const std::uint64_t ticks = clock_.read_counter();
  const std::optional<sim::ScenarioTime> time =
      ticks != 0 ? counter_.find_time(ticks, run_clock_.read_time()) : std::nullopt;
  return time ? std::optional<TimedCounter>({ticks, *time}) : std::nullopt;
}

}  // namespace curlew
