#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "client/clock_sample.h"

namespace curlew {

/// Hardware timestamps are used while the NIC clock's mean frequency, relative to the counter's, is
/// within this fraction of the nominal one.
inline constexpr double kMaxNicRateError = 1e-3;
/// The margin for changes of frequency during an exchange, which its two readings may not show.
inline constexpr double kMaxNicSlew = 0.01;

/// Locates the timestamps of one NIC clock on the counter. It does no I/O.
///
/// Read the clock before each request and after each reply, and pass every reading to
/// add_reading(). No interface reports adjustments of a NIC clock, so a result assumes one of these
/// for its exchange: all steps and slews beyond kMaxNicRateError have one direction; or there is no
/// step, and the frequency stays within kMaxNicSlew.
class NicClockMap {
 public:
  /// `ticks_per_second` is the counter's nominal frequency.
  explicit NicClockMap(double ticks_per_second) : ticks_per_ns_(ticks_per_second * 1e-9) {}

  /// Readings are added in the order in which they were taken, and their times are in [0, 2^62).
  void add_reading(const ClockReading& reading);

  /// Returns limits on the counter at a timestamp from between the earlier reading `before` and the
  /// latest one. Returns std::nullopt if they are over 100 ms apart, or unless the clock has been
  /// within kMaxNicRateError since 10 ms before `before`.
  [[nodiscard]] std::optional<CounterRange> locate_timestamp(std::int64_t nic_time_ns,
                                                             const ClockReading& before) const;

 private:
  double ticks_per_ns_;
  std::optional<ClockReading> latest_reading_;
  /// No later reading has shown a step or a frequency beyond kMaxNicRateError.
  std::uint64_t steady_since_counter_ = 0;
};

/// The counter values of one exchange, and which of them rest on a hardware timestamp.
struct ExchangeCounters {
  /// Not after the request's departure.
  std::uint64_t counter_send = 0;
  /// Not before the reply's arrival.
  std::uint64_t counter_receive = 0;
  bool has_hardware_send = false;
  bool has_hardware_receive = false;

  bool operator==(const ExchangeCounters&) const = default;
};

/// Narrows `software` with the results of NicClockMap::locate_timestamp() for the request and the
/// reply. If either is outside the software timestamps, or they are out of order, neither is used.
[[nodiscard]] ExchangeCounters apply_hardware_timestamps(const ExchangeCounters& software,
                                                         std::optional<CounterRange> departure,
                                                         std::optional<CounterRange> arrival);

/// Limits the latency that a hardware timestamp removes to the median of recent exchanges. A longer
/// one may be a step of the NIC's clock that was undone, or a queue that a copy has bypassed.
class HostLatencyLimit {
 public:
  /// `hardware` is the result of apply_hardware_timestamps() for `software`.
  [[nodiscard]] ExchangeCounters limit_counters(const ExchangeCounters& software,
                                                ExchangeCounters hardware);

 private:
  struct Latencies {
    std::array<std::uint64_t, 15> ticks{};
    std::size_t count = 0;

    /// Records `latency_ticks`, and returns the part of it that earlier exchanges support.
    [[nodiscard]] std::uint64_t limit_latency(std::uint64_t latency_ticks);
  };

  Latencies send_latencies_;
  Latencies receive_latencies_;
};

}  // namespace curlew
