#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "common/result.h"
#include "common/units.h"
#include "platform/file_descriptor.h"

namespace curlew {

/// Replaces each bond, VLAN or bridge in `names` by the interfaces below it, without duplicates.
[[nodiscard]] std::vector<std::string> list_physical_interfaces(
    const std::vector<std::string>& names,
    const std::filesystem::path& sysfs_directory = "/sys/class/net");

/// Returns /dev/ptpN for the index N.
[[nodiscard]] std::filesystem::path get_clock_path(int clock_index);

/// The inverse of get_clock_path().
[[nodiscard]] std::optional<int> parse_clock_path(const std::string& path);

/// An interface that can timestamp packets with its own clock.
struct NicDescription {
  int interface_index = 0;
  /// The clock's device, such as /dev/ptp0.
  std::filesystem::path clock_path;
  /// Whether the NIC is configured to timestamp sent packets, and received NTP packets. Both are
  /// true if the driver cannot report its configuration.
  bool is_transmit_enabled = false;
  bool is_receive_enabled = false;
};

/// Needs no privilege, but may block on the kernel's lock of the network configuration.
/// `virtual_clock_index` replaces the NIC's own clock.
[[nodiscard]] Result<NicDescription> describe_nic(const std::string& name,
                                                  std::optional<int> virtual_clock_index = {});

/// Turns on the timestamps that NTP needs, and keeps those that a PTP daemon uses. Needs
/// CAP_NET_ADMIN unless they are on already.
[[nodiscard]] Result<> enable_nic_timestamps(const std::string& name);

/// A reading of a NIC's clock, between two readings of the system clock by the kernel.
struct NicClockSample {
  UnixTime system_time_before;
  std::int64_t nic_time_ns = 0;
  UnixTime system_time_after;
};

/// Reads a PTP hardware clock. It never adjusts the clock.
class NicClock {
 public:
  [[nodiscard]] static Result<NicClock> open_device(const std::filesystem::path& path);

  /// Returns the narrowest of a few readings, or std::nullopt with the cause in `errno`.
  [[nodiscard]] std::optional<NicClockSample> read_sample();

 private:
  explicit NicClock(FileDescriptor device) : device_(std::move(device)) {}

  FileDescriptor device_;
  bool has_extended_read_ = true;
};

}  // namespace curlew
