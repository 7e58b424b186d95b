#pragma once

#include <chrono>
#include <cmath>
#include <cstdint>
#include <optional>

#include "curlew/clock.h"

namespace curlew {

/// A Clock with the types of std::chrono. It is no std::chrono clock, because a read can fail.
/// Arguments may have any duration type, and saturate at the range of TimePoint.
class ChronoClock {
 public:
  using TimePoint = std::chrono::sys_time<std::chrono::nanoseconds>;

  /// The interval from `earliest` to `latest` holds both true time and `time`.
  struct Stamp {
    TimePoint time;
    TimePoint earliest;
    TimePoint latest;
  };

  /// `clock` must outlive this object.
  explicit ChronoClock(const Clock& clock) noexcept : clock_(&clock) {}
  explicit ChronoClock(const Clock&&) = delete;

  [[nodiscard]] static constexpr TimePoint make_time_point(std::int64_t time_ns) noexcept {
    return TimePoint{std::chrono::nanoseconds{time_ns}};
  }

  [[nodiscard]] std::optional<Stamp> now() const noexcept {
    const std::optional<curlew::Stamp> stamp = clock_->now();
    if (!stamp) {
      return std::nullopt;
    }
    return Stamp{make_time_point(stamp->time_ns), make_time_point(stamp->earliest_ns),
                 make_time_point(stamp->latest_ns)};
  }

  [[nodiscard]] std::optional<TimePoint> get_commit_timestamp() const noexcept {
    const std::optional<std::int64_t> time_ns = clock_->get_commit_timestamp();
    return time_ns ? std::optional{make_time_point(*time_ns)} : std::nullopt;
  }

  template <typename Duration>
  [[nodiscard]] bool has_passed(std::chrono::sys_time<Duration> time) const noexcept {
    return clock_->has_passed(count_nanoseconds(time.time_since_epoch(), INT64_MAX));
  }

  template <typename Duration>
  [[nodiscard]] bool has_not_arrived(std::chrono::sys_time<Duration> time) const noexcept {
    return clock_->has_not_arrived(count_nanoseconds(time.time_since_epoch(), INT64_MIN));
  }

  template <typename Duration, typename Count, typename Period>
  [[nodiscard]] bool wait_until_passed(
      std::chrono::sys_time<Duration> time,
      std::chrono::duration<Count, Period> timeout) const noexcept {
    return clock_->wait_until_passed(count_nanoseconds(time.time_since_epoch(), INT64_MAX),
                                     std::chrono::nanoseconds{count_nanoseconds(timeout, 0)});
  }

 private:
  /// Rounds down, and returns `nan_result` for NaN. A long double holds every 64-bit count exactly.
  [[nodiscard]] static std::int64_t count_nanoseconds(
      std::chrono::duration<long double, std::nano> duration, std::int64_t nan_result) noexcept {
    const long double count = duration.count();
    if (std::isnan(count)) {
      return nan_result;
    }
    if (std::abs(count) >= static_cast<long double>(INT64_MAX)) {
      return count > 0 ? INT64_MAX : INT64_MIN;
    }
    return static_cast<std::int64_t>(std::floor(count));
  }

  const Clock* clock_;
};

}  // namespace curlew
