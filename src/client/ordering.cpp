// The calls that order instants by the proved interval, at any width.

#include <algorithm>
#include <ctime>

#include "client/cancellation_deferral.h"
#include "client/recorded_span.h"
#include "curlew/clock.h"

namespace curlew {
namespace {

/// Covers the default timer slack of 50 us and the latency of a wakeup.
constexpr std::chrono::nanoseconds kSpinDuration = std::chrono::microseconds{200};
/// A new publication can end a wait at any time.
constexpr std::chrono::nanoseconds kMaxSleepDuration = std::chrono::milliseconds{2};

/// Keeps later loads behind the counter read, so that they see what was committed before it.
void finish_counter_read() {
#if defined(__x86_64__)
  __builtin_ia32_lfence();
#endif
}

}  // namespace

std::optional<Stamp> Clock::read_proved_interval() const noexcept {
  const std::uint64_t publish_counter = SharedMemory::load(get_page().publish_counter);
  const Reading reading = read();
  finish_counter_read();
  if (reading.has_time() && !reading.route_compensated) [[likely]] {
    return reading.get_stamp();
  }
  // After a backward jump of the counter, the page would take it for a past value.
  if (reading.counter == 0 || is_counter_before(reading.counter, publish_counter)) {
    return std::nullopt;
  }
  RecordedSpan span = find_recorded_span(reading.counter);
  // read() has a reason of its own to withhold an answer that the page has.
  if (!reading.has_time() && span.evaluate_counter(reading.counter).has_answer()) {
    return std::nullopt;
  }
  span.max_evidence = std::max(span.max_evidence, TimeEvidence::kWideInterval);
  const RecordedTime time = span.evaluate_counter(reading.counter);
  if (!time.has_interval()) {
    return std::nullopt;
  }
  return Stamp{time.time_ns, time.earliest_ns, time.latest_ns};
}

std::optional<std::int64_t> Clock::get_commit_timestamp() const noexcept {
  // The caller's earlier stores, such as those that take its locks, precede the counter read.
  std::atomic_thread_fence(std::memory_order_seq_cst);
  const std::optional<Stamp> interval = read_proved_interval();
  if (!interval || interval->latest_ns == INT64_MAX) {
    return std::nullopt;
  }
  return interval->latest_ns + 1;
}

bool Clock::has_passed(std::int64_t time_ns) const noexcept {
  const std::optional<Stamp> interval = read_proved_interval();
  return interval && interval->earliest_ns > time_ns;
}

bool Clock::has_not_arrived(std::int64_t time_ns) const noexcept {
  const std::optional<std::int64_t> timestamp_ns = get_commit_timestamp();
  return timestamp_ns && *timestamp_ns <= time_ns;
}

bool Clock::wait_until_passed(std::int64_t time_ns,
                              std::chrono::nanoseconds timeout) const noexcept {
  const auto start_time = std::chrono::steady_clock::now();
  while (true) {
    const std::chrono::nanoseconds elapsed = std::chrono::steady_clock::now() - start_time;
    const std::optional<Stamp> interval = read_proved_interval();
    if (interval && interval->earliest_ns > time_ns) {
      return true;
    }
    if (elapsed >= timeout) {
      return false;
    }
    const std::uint64_t gap_ns =
        interval ? get_distance_ns(interval->earliest_ns, time_ns) : UINT64_MAX;
    if (gap_ns > kSpinDuration.count()) {
      const std::chrono::nanoseconds sleep_duration(
          std::min<std::uint64_t>(gap_ns - kSpinDuration.count(), kMaxSleepDuration.count()));
      const timespec request{.tv_nsec = std::min(sleep_duration, timeout - elapsed).count()};
      const CancellationDeferral deferral;
      // sleep_for() would continue after each signal, and add the timer slack each time.
      ::nanosleep(&request, nullptr);
    }
  }
}

}  // namespace curlew
