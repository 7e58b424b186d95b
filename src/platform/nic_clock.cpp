#include "platform/nic_clock.h"

#include <fcntl.h>
#include <linux/ethtool.h>
#include <linux/net_tstamp.h>
#include <linux/ptp_clock.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <charconv>

namespace curlew {
namespace {

/// The first reading warms the caches.
constexpr unsigned kNicReadingCount = 3;

void append_physical_interfaces(const std::string& name,
                                const std::filesystem::path& sysfs_directory,
                                std::vector<std::string>& names) {
  constexpr std::string_view kPrefix = "lower_";
  std::vector<std::string> lower_names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(sysfs_directory / name, error), end;
       !error && entry != end; entry.increment(error)) {
    if (const std::string file_name = entry->path().filename(); file_name.starts_with(kPrefix)) {
      lower_names.push_back(file_name.substr(kPrefix.size()));
    }
  }
  if (lower_names.empty() && std::ranges::count(names, name) == 0) {
    names.push_back(name);
  }
  std::ranges::sort(lower_names);
  // The kernel permits no cycle.
  for (const std::string& lower_name : lower_names) {
    append_physical_interfaces(lower_name, sysfs_directory, names);
  }
}

/// Calls an interface's ioctl(2) with `data`. Returns std::nullopt with the cause in `errno`.
std::optional<ifreq> control_interface(const std::string& name, unsigned long request,
                                       void* data = nullptr) {
  const FileDescriptor socket(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ifreq argument{};
  name.copy(argument.ifr_name, IFNAMSIZ - 1);
  argument.ifr_data = static_cast<char*>(data);
  if (!socket.is_open() || ::ioctl(socket.get(), request, &argument) != 0) {
    return std::nullopt;
  }
  return argument;
}

Result<ethtool_ts_info> query_capabilities(const std::string& name) {
  ethtool_ts_info info{.cmd = ETHTOOL_GET_TS_INFO};
  if (!control_interface(name, SIOCETHTOOL, &info)) {
    return make_errno_failure("{}: cannot query its timestamping capabilities", name);
  }
  if ((info.so_timestamping & SOF_TIMESTAMPING_RAW_HARDWARE) == 0 || info.phc_index < 0) {
    return make_failure("{}: the interface has no hardware clock", name);
  }
  return info;
}

bool includes_ntp(int receive_filter) {
  return receive_filter == HWTSTAMP_FILTER_ALL || receive_filter == HWTSTAMP_FILTER_NTP_ALL;
}

/// Returns std::nullopt for a time that no later arithmetic could hold.
std::optional<Duration> to_duration(const ptp_clock_time& time) {
  if (time.sec < 0 || time.sec >= kTimestampLimit / std::chrono::seconds{1}) {
    return std::nullopt;
  }
  return std::chrono::seconds{time.sec} + Duration{time.nsec};
}

/// `get_times` returns the three consecutive times of the reading with an index.
std::optional<NicClockSample> select_narrowest(const auto& get_times) {
  std::optional<NicClockSample> best;
  for (unsigned index = 0; index < kNicReadingCount; ++index) {
    const ptp_clock_time* const times = get_times(index);
    const auto before = to_duration(times[0]);
    const auto nic_time = to_duration(times[1]);
    const auto after = to_duration(times[2]);
    if (before && nic_time && after && *before <= *after &&
        (!best || *after - *before < best->system_time_after - best->system_time_before)) {
      best = {UnixTime{*before}, nic_time->count(), UnixTime{*after}};
    }
  }
  if (!best) {
    errno = ERANGE;
  }
  return best;
}

}  // namespace

std::vector<std::string> list_physical_interfaces(const std::vector<std::string>& names,
                                                  const std::filesystem::path& sysfs_directory) {
  std::vector<std::string> physical_names;
  for (const std::string& name : names) {
    append_physical_interfaces(name, sysfs_directory, physical_names);
  }
  return physical_names;
}

std::filesystem::path get_clock_path(int clock_index) {
  return fmt::format("/dev/ptp{}", clock_index);
}

std::optional<int> parse_clock_path(const std::string& path) {
  int index = 0;
  const std::size_t digit_offset = std::min(path.find_first_of("0123456789"), path.size());
  std::from_chars(path.data() + digit_offset, path.data() + path.size(), index);
  return get_clock_path(index).string() == path ? std::optional{index} : std::nullopt;
}

Result<NicDescription> describe_nic(const std::string& name,
                                    std::optional<int> virtual_clock_index) {
  const std::optional<ifreq> index = control_interface(name, SIOCGIFINDEX);
  if (!index) {
    return make_errno_failure("{}: cannot find the interface", name);
  }
  CURLEW_ASSIGN_OR_RETURN(const ethtool_ts_info info, query_capabilities(name));
  hwtstamp_config config{};
  const bool is_known = control_interface(name, SIOCGHWTSTAMP, &config).has_value();
  return NicDescription{.interface_index = index->ifr_ifindex,
                        .clock_path = get_clock_path(virtual_clock_index.value_or(info.phc_index)),
                        .is_transmit_enabled = !is_known || config.tx_type != HWTSTAMP_TX_OFF,
                        .is_receive_enabled = !is_known || includes_ntp(config.rx_filter)};
}

Result<> enable_nic_timestamps(const std::string& name) {
  CURLEW_ASSIGN_OR_RETURN(const ethtool_ts_info info, query_capabilities(name));
  // A driver that cannot report its configuration leaves this one, with both directions off.
  hwtstamp_config current{};
  control_interface(name, SIOCGHWTSTAMP, &current);
  hwtstamp_config config = current;
  if (config.tx_type == HWTSTAMP_TX_OFF && (info.tx_types >> HWTSTAMP_TX_ON & 1) != 0) {
    config.tx_type = HWTSTAMP_TX_ON;
  }
  if (!includes_ntp(config.rx_filter) && (info.rx_filters >> HWTSTAMP_FILTER_ALL & 1) != 0) {
    config.rx_filter = HWTSTAMP_FILTER_ALL;
  } else if (config.rx_filter == HWTSTAMP_FILTER_NONE &&
             (info.rx_filters >> HWTSTAMP_FILTER_NTP_ALL & 1) != 0) {
    config.rx_filter = HWTSTAMP_FILTER_NTP_ALL;
  }
  // Some drivers reset the link at each call.
  if ((config.tx_type != current.tx_type || config.rx_filter != current.rx_filter) &&
      !control_interface(name, SIOCSHWTSTAMP, &config)) {
    return make_errno_failure("{}: cannot enable hardware timestamps", name);
  }
  return {};
}

Result<NicClock> NicClock::open_device(const std::filesystem::path& path) {
  CURLEW_ASSIGN_OR_RETURN(FileDescriptor device, open_file(path, O_RDONLY));
  return NicClock(std::move(device));
}

std::optional<NicClockSample> NicClock::read_sample() {
  // PTP_SYS_OFFSET_PRECISE is not used, because it reports no limit on its error.
  if (has_extended_read_) {
    ptp_sys_offset_extended offset{.n_samples = kNicReadingCount};
    if (::ioctl(device_.get(), PTP_SYS_OFFSET_EXTENDED, &offset) == 0) {
      return select_narrowest([&](std::size_t index) { return offset.ts[index]; });
    }
    has_extended_read_ = errno != EOPNOTSUPP && errno != ENOTTY;
  }
  ptp_sys_offset offset{.n_samples = kNicReadingCount};
  if (::ioctl(device_.get(), PTP_SYS_OFFSET, &offset) != 0) {
    return std::nullopt;
  }
  return select_narrowest([&](std::size_t index) { return &offset.ts[2 * index]; });
}

}  // namespace curlew
