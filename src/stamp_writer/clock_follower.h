#pragma once

#include <cstdlib>
#include <filesystem>
#include <optional>

#include "client/clock_sample.h"
#include "client/recorded_span.h"
#include "curlew/clock.h"
#include "stamp_format/records.h"

namespace curlew {

/// Returns CLOCK_MONOTONIC_RAW without the offset of the time namespace. All writers of one boot
/// can read it, whether or not a daemon has chosen a counter.
[[nodiscard]] std::int64_t read_raw_clock_ns() noexcept;

/// A writer's own clock on one runtime directory, because the application may close its clocks
/// while events are buffered. Only the const functions are thread-safe.
class ClockFollower {
 public:
  explicit ClockFollower(const std::filesystem::path* directory)
      : directory_(directory), clock_(*directory) {}

  [[nodiscard]] const std::filesystem::path* get_directory() const { return directory_; }
  [[nodiscard]] std::uint64_t read_counter() const { return clock_.read_counter(); }
  [[nodiscard]] std::optional<CounterKind> get_counter_kind() const {
    return clock_.get_counter_kind();
  }
  /// The process may be unable to open the page again, as after chroot() or setuid().
  void adopt_page(const Clock& clock) const { clock_.adopt_page(clock); }

  /// Reads the counter beside the raw clock. The functions below apply to counter values that had
  /// passed by then.
  void update_sample();

  [[nodiscard]] bool has_page() const { return has_page_; }

  /// Returns the recorded time of the sample.
  [[nodiscard]] RecordedTime evaluate_sample() {
    return has_page_ ? evaluate_counter(line_.sample.counter.latest) : RecordedTime{};
  }

  /// Returns the estimate at the sample as a function of the raw clock, if there is one.
  [[nodiscard]] std::optional<stamp_format::ReferencePoint> find_reference();

  [[nodiscard, gnu::always_inline]] RecordedTime evaluate_counter(std::uint64_t counter) {
    if (is_of_previous_counter(counter)) [[unlikely]] {
      return {};
    }
    if (!span_.contains(counter)) [[unlikely]] {
      load_span(counter);
    }
    const RecordedTime time = span_.evaluate_counter(counter);
    // The caller's value is in the future, or the counter has jumped backward.
    if (time.has_interval() && is_counter_before(line_.sample.counter.latest, counter))
        [[unlikely]] {
      return {.evidence = TimeEvidence::kEstimate, .time_ns = time.time_ns};
    }
    return time;
  }

  /// Returns the identifier of the page that gave the last result of evaluate_counter().
  [[nodiscard]] std::uint32_t get_clock_id() const { return clock_id_; }

  [[nodiscard]] std::int64_t convert_to_raw_ns(std::uint64_t counter) const;

 private:
  /// The raw clock as a function of a counter.
  struct CounterLine {
    ClockReading sample;
    double raw_ns_per_tick = 0;

    [[nodiscard]] std::int64_t convert_to_raw_ns(std::uint64_t counter) const;
  };

  /// After a restart of the daemon on another counter, a buffered or captured value can be of
  /// either. The wrong line moves it by a large part of the uptime, and an event is recent.
  [[nodiscard]] bool is_of_previous_counter(std::uint64_t counter) const {
    const auto get_age_ns = [&](const CounterLine& line) {
      return std::abs(line.convert_to_raw_ns(counter) - line_.sample.value);
    };
    return previous_line_ && get_age_ns(*previous_line_) < get_age_ns(line_);
  }

  void load_span(std::uint64_t counter);

  const std::filesystem::path* directory_;
  Clock clock_;
  RecordedSpan span_;
  std::uint32_t clock_id_ = 0;
  bool has_page_ = false;
  std::optional<CounterKind> counter_kind_;  ///< Of `line_`.
  CounterLine line_;
  std::optional<CounterLine> previous_line_;
  /// The rate of the raw clock is measured from the older of these earlier samples.
  ClockReading older_sample_;
  ClockReading newer_sample_;
};

}  // namespace curlew
