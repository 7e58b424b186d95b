#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "daemon/nic_settings.h"
#include "daemon/timestamp_conversion.h"
#include "host/nic_clock_map.h"
#include "platform/nic_clock.h"
#include "platform/udp/datagram_batch.h"

namespace curlew {

/// A physical interface and its open clock.
struct TimestampingNic {
  std::string name;
  NicDescription description;
  NicClock clock;
};

struct NicScan {
  std::vector<TimestampingNic> nics;
  /// Why an interface is missing from `nics`, or cannot timestamp one direction.
  std::vector<std::string> errors;
};

/// Opens the clocks of the physical interfaces of `settings`. It may block.
[[nodiscard]] NicScan scan_nics(const NicSettings& settings);

[[nodiscard]] std::optional<VirtualClock> get_virtual_clock(const NicSettings& settings);

/// Narrows the software timestamps of exchanges with those of the NICs. One thread uses it for all
/// of its transports.
class HardwareTimestamper {
  struct Port;

 public:
  /// A reading of each NIC's clock. A bond may send through any of them.
  using Readings = std::vector<std::pair<std::weak_ptr<const Port>, ClockReading>>;

  /// `ticks_per_second` is the counter's nominal frequency.
  HardwareTimestamper(NicSettings settings, double ticks_per_second)
      : settings_(std::move(settings)), ticks_per_second_(ticks_per_second) {}

  /// Thread-safe.
  [[nodiscard]] const NicSettings& get_settings() const { return settings_; }

  /// Keeps what it has learned about the clocks that are unchanged.
  void set_nics(std::vector<TimestampingNic> nics);

  /// Call it before each request, and after each reply.
  [[nodiscard]] Readings read_clocks(const TransportClocks& clocks);

  /// Returns limits on the counter at a timestamp from between the readings `before` and the latest
  /// ones, or std::nullopt if it is doubtful or from an unlisted interface.
  [[nodiscard]] static std::optional<CounterRange> locate_timestamp(
      const std::optional<HardwareTimestamp>& timestamp, const Readings& before);

  /// Waits up to 1 ms until `read_timestamp`, which is called whenever the error queue of the
  /// socket `descriptor` has a message, returns true. For 100 ms after a timeout, it returns at
  /// once.
  void wait_for_timestamp(int descriptor, const std::function<bool()>& read_timestamp);

  [[nodiscard]] HostLatencyLimit& get_latency_limit() { return latency_limit_; }

 private:
  struct Port {
    TimestampingNic nic;
    NicClockMap map;
  };

  NicSettings settings_;
  double ticks_per_second_;
  std::vector<std::shared_ptr<Port>> ports_;
  HostLatencyLimit latency_limit_;
  std::chrono::steady_clock::time_point next_wait_time_;
};

/// Returns a reading of `clock` with the whole uncertainty of that read in its counter range, or
/// std::nullopt with the cause in `errno`.
[[nodiscard]] std::optional<ClockReading> read_nic_clock(NicClock& clock,
                                                         const TransportClocks& clocks);

}  // namespace curlew
