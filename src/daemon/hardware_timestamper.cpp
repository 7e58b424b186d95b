#include "daemon/hardware_timestamper.h"

#include <fmt/ranges.h>
#include <poll.h>

#include <algorithm>

namespace curlew {
namespace {

using namespace std::chrono_literals;
using std::chrono::steady_clock;

constexpr Duration kTransmitTimestampTimeout = 1ms;
/// A NIC that loses its transmit timestamps then blocks the daemon for at most 1% of the time.
constexpr Duration kWaitBackoff = 100ms;

Result<TimestampingNic> open_nic(const std::string& name, const NicSettings& settings) {
  CURLEW_ASSIGN_OR_RETURN(const NicDescription description,
                          describe_nic(name, settings.virtual_clock_index));
  if (settings.virtual_clock_index) {
    CURLEW_ASSIGN_OR_RETURN(const UdpSocket socket, UdpSocket::open_socket(AF_INET));
    CURLEW_RETURN_IF_ERROR(socket.enable_hardware_timestamps(get_virtual_clock(settings)));
  } else if (!settings.trusts_nic_clock) {
    return make_failure(
        "{}: its timestamps are not used, because another program could step {} unnoticed; set "
        "virtual_clock, or trust_nic_clock = true if nothing or only ptp4l adjusts that clock",
        name, description.clock_path.string());
  }
  Result<NicClock> clock = NicClock::open_device(description.clock_path);
  if (!clock) {
    return make_failure("{}: {}", name, clock.error().message);
  }
  if (!clock->read_sample()) {
    return make_errno_failure("{}: cannot read {}", name, description.clock_path.string());
  }
  return TimestampingNic{name, description, std::move(*clock)};
}

}  // namespace

std::optional<VirtualClock> get_virtual_clock(const NicSettings& settings) {
  if (!settings.virtual_clock_index) {
    return std::nullopt;
  }
  return VirtualClock{settings.interface_names.front(), *settings.virtual_clock_index};
}

NicScan scan_nics(const NicSettings& settings) {
  NicScan scan;
  const std::vector<std::string> names = list_physical_interfaces(settings.interface_names);
  // The kernel would convert each member's timestamps as if they were from the one clock's NIC.
  if (settings.virtual_clock_index && names.size() > 1) {
    scan.errors.push_back(
        fmt::format("virtual_clock needs one physical interface, got {}", fmt::join(names, ", ")));
    return scan;
  }
  for (const std::string& name : names) {
    Result<TimestampingNic> nic = open_nic(name, settings);
    if (!nic) {
      scan.errors.push_back(nic.error().message);
      continue;
    }
    const NicDescription& description = nic->description;
    if (!description.is_transmit_enabled || !description.is_receive_enabled) {
      scan.errors.push_back(fmt::format(
          "{}: the NIC does not timestamp {} NTP packets; run curlewctl enable-nic as root", name,
          description.is_transmit_enabled  ? "received"
          : description.is_receive_enabled ? "sent"
                                           : "sent or received"));
    }
    scan.nics.push_back(std::move(*nic));
  }
  return scan;
}

void HardwareTimestamper::set_nics(std::vector<TimestampingNic> nics) {
  std::vector<std::shared_ptr<Port>> ports;
  for (TimestampingNic& nic : nics) {
    const auto port = std::ranges::find_if(ports_, [&](const std::shared_ptr<Port>& other) {
      return other->nic.description.interface_index == nic.description.interface_index &&
             other->nic.description.clock_path == nic.description.clock_path;
    });
    if (port == ports_.end()) {
      ports.push_back(std::make_shared<Port>(Port{std::move(nic), NicClockMap(ticks_per_second_)}));
    } else {
      // After a reset of the NIC, only the new descriptor works.
      ports.emplace_back(*port)->nic = std::move(nic);
    }
  }
  ports_ = std::move(ports);
}

HardwareTimestamper::Readings HardwareTimestamper::read_clocks(const TransportClocks& clocks) {
  Readings readings;
  for (const std::shared_ptr<Port>& port : ports_) {
    if (const std::optional<ClockReading> reading = read_nic_clock(port->nic.clock, clocks)) {
      port->map.add_reading(*reading);
      readings.emplace_back(port, *reading);
    } else {
      // Its latest reading would no longer follow the timestamps.
      port->map = NicClockMap(ticks_per_second_);
    }
  }
  return readings;
}

std::optional<CounterRange> HardwareTimestamper::locate_timestamp(
    const std::optional<HardwareTimestamp>& timestamp, const Readings& before) {
  for (const auto& [weak_port, reading] : before) {
    if (const std::shared_ptr<const Port> port = weak_port.lock();
        port && timestamp && port->nic.description.interface_index == timestamp->interface_index) {
      return port->map.locate_timestamp(timestamp->nic_time_ns, reading);
    }
  }
  return std::nullopt;
}

void HardwareTimestamper::wait_for_timestamp(int descriptor,
                                             const std::function<bool()>& read_timestamp) {
  const auto start_time = steady_clock::now();
  if (start_time < next_wait_time_) {
    return;
  }
  for (Duration elapsed{}; elapsed < kTransmitTimestampTimeout;
       elapsed = steady_clock::now() - start_time) {
    // POLLERR needs no request.
    pollfd entry{descriptor, 0};
    const timespec timeout{0, (kTransmitTimestampTimeout - elapsed).count()};
    if (::ppoll(&entry, 1, &timeout, nullptr) > 0 && read_timestamp()) {
      return;
    }
  }
  next_wait_time_ = start_time + kWaitBackoff;
}

std::optional<ClockReading> read_nic_clock(NicClock& clock, const TransportClocks& clocks) {
  const TransportSample before = clocks.take_sample();
  const std::optional<NicClockSample> sample = clock.read_sample();
  if (!sample) {
    return std::nullopt;
  }
  const std::uint64_t latest = clocks.locate_packet(sample->system_time_after, before).latest;
  return ClockReading{{clocks.locate_packet(sample->system_time_before, before).earliest, latest},
                      sample->nic_time_ns};
}

}  // namespace curlew
