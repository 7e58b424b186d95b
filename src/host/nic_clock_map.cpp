#include "host/nic_clock_map.h"

#include <algorithm>
#include <span>

#include "curlew/clock_page.h"

namespace curlew {
namespace {

/// Limits the time in which two opposite adjustments could cancel, also if the daemon is paused.
constexpr double kMaxExchangeNs = 100e6;
/// Long enough to show a fast slew, which could reverse during the exchange.
constexpr double kMinSteadyNs = 10e6;

double get_tick_difference(std::uint64_t earlier, std::uint64_t later) {
  return static_cast<double>(static_cast<std::int64_t>(later - earlier));
}

}  // namespace

void NicClockMap::add_reading(const ClockReading& reading) {
  if (!latest_reading_ ||
      !is_mean_rate_within(*latest_reading_, reading, ticks_per_ns_, kMaxNicRateError)) {
    steady_since_counter_ = reading.counter.latest;
  }
  latest_reading_ = reading;
}

std::optional<CounterRange> NicClockMap::locate_timestamp(std::int64_t nic_time_ns,
                                                          const ClockReading& before) const {
  if (!latest_reading_) {
    return std::nullopt;
  }
  const ClockReading& after = *latest_reading_;
  if (nic_time_ns < before.value || nic_time_ns > after.value ||
      get_tick_difference(steady_since_counter_, before.counter.earliest) <
          kMinSteadyNs * ticks_per_ns_ ||
      get_tick_difference(before.counter.earliest, after.counter.latest) >
          kMaxExchangeNs * ticks_per_ns_) {
    return std::nullopt;
  }
  const auto [near_ns, far_ns] = std::minmax({static_cast<double>(nic_time_ns - before.value),
                                              static_cast<double>(after.value - nic_time_ns)});
  // After a step, only the farther reading may be valid. The times are truncated to nanoseconds.
  const double margin_ticks =
      (std::max(near_ns * kMaxNicSlew, far_ns * kMaxNicRateError) / (1 - kMaxNicSlew) + 1) *
      ticks_per_ns_;
  return EventLocator(before, after, ticks_per_ns_)
      .locate_event(nic_time_ns, {margin_ticks, margin_ticks});
}

ExchangeCounters apply_hardware_timestamps(const ExchangeCounters& software,
                                           std::optional<CounterRange> departure,
                                           std::optional<CounterRange> arrival) {
  ExchangeCounters counters = software;
  if (departure && !is_counter_before(departure->earliest, software.counter_send)) {
    counters.counter_send = departure->earliest;
    counters.has_hardware_send = true;
  }
  if (arrival && !is_counter_before(software.counter_receive, arrival->latest)) {
    counters.counter_receive = arrival->latest;
    counters.has_hardware_receive = true;
  }
  // One impossible timestamp shows that the NIC clock or its driver cannot be trusted.
  const bool is_possible =
      !(departure && is_counter_before(departure->latest, software.counter_send)) &&
      !(arrival && is_counter_before(software.counter_receive, arrival->earliest)) &&
      is_counter_before(counters.counter_send, counters.counter_receive);
  return is_possible ? counters : software;
}

std::uint64_t HostLatencyLimit::Latencies::limit_latency(std::uint64_t latency_ticks) {
  auto sorted = ticks;
  const std::size_t size = std::min(count, ticks.size());
  std::ranges::sort(std::span(sorted).first(size));
  ticks[count++ % ticks.size()] = latency_ticks;
  return size == 0 ? 0 : std::min(latency_ticks, sorted[(size - 1) / 2]);
}

ExchangeCounters HostLatencyLimit::limit_counters(const ExchangeCounters& software,
                                                  ExchangeCounters hardware) {
  if (hardware.has_hardware_send) {
    hardware.counter_send =
        software.counter_send +
        send_latencies_.limit_latency(hardware.counter_send - software.counter_send);
  }
  if (hardware.has_hardware_receive) {
    hardware.counter_receive =
        software.counter_receive -
        receive_latencies_.limit_latency(software.counter_receive - hardware.counter_receive);
  }
  return hardware;
}

}  // namespace curlew
