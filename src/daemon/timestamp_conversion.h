#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>

#include "client/clock_sample.h"
#include "common/system_clock.h"
#include "common/units.h"

namespace curlew {

/// Returns a function whose result increases whenever the kernel has reported a step of the system
/// clock since its previous call, also if the step was undone. Throws without a free descriptor.
[[nodiscard]] std::function<std::uint64_t()> make_step_counter();

class HardwareTimestamper;

/// The state of the system clock before a request is sent.
struct TransportSample {
  ClockReading reading;
  std::uint64_t step_count = 0;
};

struct TransportClocks {
  /// An ordered read of the raw counter.
  std::function<std::uint64_t()> read_counter;
  /// The counter's nominal frequency.
  double ticks_per_second = 1e9;
  std::function<UnixTime()> read_system_time = read_system_clock;
  std::function<std::uint64_t()> count_clock_steps = make_step_counter();
  /// The operator's limit on slews of the system clock.
  std::function<std::optional<std::uint32_t>()> get_max_slew_ppm = [] { return std::nullopt; };
  /// Null if only software timestamps are used.
  std::shared_ptr<HardwareTimestamper> hardware_timestamper;

  [[nodiscard]] ClockReading read_system_clock_bracketed() const;
  [[nodiscard]] TransportSample take_sample() const;

  /// Returns limits on the counter at a packet that left or arrived after `before` was taken.
  /// Without a usable `kernel_time`, they are the counter at `before` and now.
  [[nodiscard]] CounterRange locate_packet(std::optional<UnixTime> kernel_time,
                                           const TransportSample& before) const;
};

/// Uses an EventLocator with the margins for an exchange, which is too short to measure a rate.
/// They cover slews of up to `max_slew_ppm`, or else the kernel's fastest.
[[nodiscard]] CounterRange convert_kernel_time(UnixTime kernel_time, const ClockReading& before,
                                               const ClockReading& after, double ticks_per_second,
                                               std::optional<std::uint32_t> max_slew_ppm);

}  // namespace curlew
