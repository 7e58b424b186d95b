#include <fcntl.h>
#include <fmt/format.h>
#include <grp.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "apps/curlewctl/commands.h"
#include "client/counter_source.h"
#include "common/duration_text.h"
#include "daemon/daemon_config.h"
#include "daemon/hardware_timestamper.h"
#include "daemon/ptp_config.h"
#include "daemon/status_file.h"

namespace curlew {
namespace {

struct EnableNicOptions {
  std::filesystem::path config_path = kDefaultConfigPath;
  std::string group_name = "curlew";
};

Result<int> report_nic_errors(const std::vector<std::string>& errors) {
  if (!errors.empty()) {
    return make_failure("{}", fmt::join(errors, "; "));
  }
  return kExitSuccess;
}

/// Leaves a device alone if the administrator has given another group access to it.
Result<> grant_read_access(const std::filesystem::path& path, const std::string& group_name) {
  const group* const entry = ::getgrnam(group_name.c_str());  // NOLINT(concurrency-mt-unsafe)
  if (entry == nullptr) {
    return make_input_error("--group: there is no group \"{}\"", group_name);
  }
  if (!parse_clock_path(resolve_device_path(path))) {
    return make_failure("{} is no PTP hardware clock such as /dev/ptp0, and no link to one",
                        path.string());
  }
  // The unit's device policy permits this open, as it does for the daemon.
  CURLEW_ASSIGN_OR_RETURN(const FileDescriptor device, open_file(path, O_RDONLY));
  struct stat status {};
  if (::fstat(device.get(), &status) != 0) {
    return make_errno_failure("cannot examine {}", path.string());
  }
  if ((status.st_mode & S_IROTH) != 0 ||
      (status.st_gid == entry->gr_gid && (status.st_mode & S_IRGRP) != 0)) {
    return {};
  }
  if ((status.st_mode & S_IRWXG) != 0) {
    return make_failure("{} belongs to group ID {}; add the user of curlewd to that group",
                        path.string(), status.st_gid);
  }
  if (::fchown(device.get(), static_cast<uid_t>(-1), entry->gr_gid) != 0 ||
      ::fchmod(device.get(), (status.st_mode & ACCESSPERMS) | S_IRGRP) != 0) {
    return make_errno_failure("cannot let the group {} read {}", group_name, path.string());
  }
  return {};
}

Result<> enable_nic(const std::string& name, const NicSettings& settings,
                    const std::string& group_name) {
  CURLEW_ASSIGN_OR_RETURN(const NicDescription description,
                          describe_nic(name, settings.virtual_clock_index));
  CURLEW_RETURN_IF_ERROR(enable_nic_timestamps(name));
  return grant_read_access(description.clock_path, group_name);
}

Result<int> enable_nics(const EnableNicOptions& options) {
  CURLEW_ASSIGN_OR_RETURN(const DaemonConfig config, load_daemon_config(options.config_path));
  std::vector<std::string> errors;
  for (const std::string& name : list_physical_interfaces(config.nics.interface_names)) {
    if (const Result<> result = enable_nic(name, config.nics, options.group_name); !result) {
      errors.push_back(result.error().message);
    }
  }
  for (const ServerConfig& server : config.servers) {
    if (const Result<> result = server.kind == SourceKind::kPhc
                                    ? grant_read_access(server.phc_paths.device, options.group_name)
                                    : Result<>{};
        !result) {
      errors.push_back(result.error().message);
    }
  }
  return report_nic_errors(errors);
}

Result<Duration> measure_read_uncertainty(TimestampingNic& nic, const TransportClocks& clocks) {
  std::array<std::uint64_t, 101> widths_ns{};
  for (std::uint64_t& width_ns : widths_ns) {
    const std::optional<ClockReading> reading = read_nic_clock(nic.clock, clocks);
    if (!reading) {
      return make_errno_failure("{}: cannot read its clock", nic.name);
    }
    width_ns = reading->counter.get_width();
  }
  std::ranges::sort(widths_ns);
  return Duration{widths_ns[widths_ns.size() / 2]};
}

/// Returns an error unless the daemon has had every permitted timestamp for some server.
Result<> print_daemon_use(const std::filesystem::path& runtime_directory, bool is_single_link) {
  CURLEW_ASSIGN_OR_RETURN(const DaemonReport report, read_daemon_status(runtime_directory));
  if (report.liveness != Liveness::kRunning) {
    return make_failure("curlewd is not running, so no packet was checked");
  }
  bool has_all = false;
  for (std::size_t index = 0; index < report.status.links.size(); ++index) {
    const HardwareTimestampUse& use = report.status.links[index].hardware_timestamps;
    fmt::print("{}: of {} exchanges, {} had a hardware transmit timestamp and {} a receive one\n",
               report.status.host.servers[index].name, use.reply_count, use.send_count,
               use.receive_count);
    has_all = has_all || ((use.send_count != 0 || !is_single_link) && use.receive_count != 0);
  }
  if (!is_single_link) {
    fmt::print("transmit timestamps are not used without single_link = true\n");
  }
  if (!has_all) {
    return make_failure(
        "curlewd has not used hardware timestamps {} for any server; see curlewctl status",
        is_single_link ? "in both directions" : "of replies");
  }
  return {};
}

Result<int> check_nics(const std::filesystem::path& config_path, const GlobalOptions& global) {
  CURLEW_ASSIGN_OR_RETURN(const DaemonConfig config, load_daemon_config(config_path));
  if (config.nics.interface_names.empty()) {
    return make_input_error("{}: hardware_timestamps lists no interface", config_path.string());
  }
  const TransportClocks clocks{
      .read_counter = [] { return read_posix_clock_ns(CLOCK_MONOTONIC_RAW); },
      .get_max_slew_ppm = [&config] { return config.max_slew_ppm; }};
  NicScan scan = scan_nics(config.nics);
  for (TimestampingNic& nic : scan.nics) {
    CURLEW_ASSIGN_OR_RETURN(const Duration uncertainty, measure_read_uncertainty(nic, clocks));
    fmt::print("{}: a read of {} is uncertain by {}\n", nic.name,
               nic.description.clock_path.string(), format_duration(uncertainty));
  }
  if (const Result<> result =
          print_daemon_use(global.runtime_directory, config.nics.is_single_link);
      !result) {
    scan.errors.push_back(result.error().message);
  }
  return report_nic_errors(scan.errors);
}

}  // namespace

void add_nic_commands(Command& program, const GlobalOptions& global) {
  Command enable = program.add_subcommand(
      "enable-nic", "Set up hardware_timestamps and each phc for curlewd, as root");
  auto& options = enable.make_options<EnableNicOptions>();
  enable.add_option("FILE", options.config_path, "Configuration file of curlewd");
  enable.add_option("--group", options.group_name, "Group that may read the NICs' clocks")
      .set_value_name("NAME");
  enable.set_action([&options] { return enable_nics(options); });

  Command check = program.add_subcommand(
      "check-nic", "Check the interfaces of hardware_timestamps, and that curlewd uses them");
  auto& config_path = check.make_options<std::filesystem::path>() = kDefaultConfigPath;
  check.add_option("FILE", config_path, "Configuration file of curlewd");
  check.set_action([&config_path, &global] { return check_nics(config_path, global); });
}

}  // namespace curlew
