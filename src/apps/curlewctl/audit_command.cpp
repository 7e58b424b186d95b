#include "apps/curlewctl/commands.h"

#include "audit/audit_format.h"
#include "common/duration_text.h"
#include "common/time_text.h"
#include "daemon/daemon_config.h"

namespace curlew {
namespace {

/// Differs from the codes of a bad input and of a failed write.
constexpr int kExitViolation = 3;

struct AuditOptions {
  std::vector<std::filesystem::path> fleet_directories;
  HostDirectories state_directories;
  std::optional<std::string> begin_text;
  std::optional<std::string> end_text;
  Duration tolerance = AuditSettings{}.tolerance;
  std::optional<std::string> machine_id;
  bool use_html = false;
  bool fails_on_violation = false;
  std::string judged_bounds = "served";
  bool allows_untraceable_time = false;
  bool allows_route_compensation = false;
  bool joins_machines = false;
};

Result<std::optional<UnixTime>> parse_period_end(std::string_view name,
                                                 const std::optional<std::string>& text) {
  if (!text) {
    return std::nullopt;
  }
  const Result<UnixTime> time = parse_time(*text);
  if (!time) {
    return make_input_error("{}: {}", name, time.error().message);
  }
  return *time;
}

/// Returns false, after a message, if lost records may have had evidence against `host`.
bool check_history_end(const AuditedHost& host) {
  if (host.has_damaged_end) {
    fmt::print(
        stderr,
        "warning: {}: a boot's newest records are unreadable, and may contradict earlier answers, "
        "so --fail-on-violation fails; add a backup that has them, or let curlewd write a later "
        "answer before the next reboot\n",
        host.state_directory.string());
  }
  return !host.has_damaged_end;
}

/// Returns whether every host was within the tolerance of UTC for the whole period.
Result<bool> print_audit(const AuditOptions& options, const AuditSettings& settings,
                         bool use_json) {
  const auto print_text = [](std::string_view text) {
    std::fwrite(text.data(), 1, text.size(), stdout);
  };
  const auto print_report = [&](const auto& report) {
    use_json ? write_audit_json(report, print_text) : write_audit_text(report, print_text);
  };
  const auto is_passed = [&options](const GradeDurations& served, bool is_traceable) {
    const GradeDurations durations =
        options.judged_bounds == "refined" ? served.get_refined_durations() : served;
    return durations.is_compliant() && (is_traceable || options.allows_untraceable_time) &&
           (durations.get_duration(Grade::kRouteCompensated).count() == 0 ||
            options.allows_route_compensation);
  };
  CURLEW_ASSIGN_OR_RETURN(std::vector<HostDirectories> hosts,
                          group_directories(options.fleet_directories, options.joins_machines));
  if (hosts.empty()) {
    hosts = {options.state_directories.empty() ? HostDirectories{kDefaultStateDirectory}
                                               : options.state_directories};
  }
  if (options.fleet_directories.empty() && !options.use_html) {
    CURLEW_ASSIGN_OR_RETURN(const AuditReport report, audit_host(hosts.front(), settings));
    print_report(report);
    return check_history_end(report.host) &&
           is_passed(report.host.durations, !report.host.untraceable_period);
  }
  CURLEW_ASSIGN_OR_RETURN(const FleetReport report, audit_fleet(hosts, settings));
  options.use_html ? write_audit_html(report, print_text) : print_report(report);
  return std::ranges::count_if(report.hosts, check_history_end) == std::ssize(report.hosts) &&
         is_passed(report.totals.durations, report.untraceable_host_count == 0);
}

Result<int> run_audit(const AuditOptions& options, bool use_json) {
  if (use_json && options.use_html) {
    return make_input_error("--html excludes --json");
  }
  if (options.fails_on_violation && !options.fleet_directories.empty() &&
      (!options.begin_text || !options.end_text)) {
    return make_input_error(
        "--fail-on-violation needs --from and --to for a fleet: over its own records, a host that "
        "stopped recording would pass");
  }
  CURLEW_RETURN_IF_ERROR(check_positive("--tolerance", options.tolerance));
  AuditSettings settings{.tolerance = options.tolerance, .machine_id = options.machine_id};
  CURLEW_ASSIGN_OR_RETURN(settings.begin, parse_period_end("--from", options.begin_text));
  CURLEW_ASSIGN_OR_RETURN(settings.end, parse_period_end("--to", options.end_text));
  CURLEW_ASSIGN_OR_RETURN(const bool is_compliant, print_audit(options, settings, use_json));
  return is_compliant || !options.fails_on_violation ? kExitSuccess : kExitViolation;
}

}  // namespace

void add_audit_command(Command& program, const GlobalOptions& global) {
  Command command = program.add_subcommand(
      "audit",
      "Report the share of time within a tolerance, and the failures, of a host or a fleet");
  auto& options = command.make_options<AuditOptions>();
  const Option state_directory =
      command
          .add_option("--state-dir", options.state_directories,
                      fmt::format("State directory of one host, or a copy; repeat it for backups "
                                  "and archives; default: {}",
                                  kDefaultStateDirectory))
          .set_value_name("DIR");
  command.add_option("DIR", options.fleet_directories, "State directories of a fleet's hosts")
      .exclude_option(state_directory);
  command
      .add_option("--from", options.begin_text, "RFC 3339 time or date; default: the first record")
      .set_value_name("TIME");
  command
      .add_option("--to", options.end_text,
                  "RFC 3339 time or date, exclusive; default: the last record")
      .set_value_name("TIME");
  command.add_option("--tolerance", options.tolerance, "Largest acceptable error bound");
  command
      .add_option("--machine-id", options.machine_id,
                  "Machine to audit; default: the one that wrote the newest record")
      .set_value_name("ID");
  command.add_flag("--join-machines", options.joins_machines,
                   "Audit the directories of a fleet that have one machine ID as one host");
  command.add_flag("--html", options.use_html, "Print one printable HTML page");
  command.add_flag(
      "--fail-on-violation", options.fails_on_violation,
      "Exit with code 3 unless every host was always proved within the tolerance of UTC");
  command
      .add_option(
          "--judge", options.judged_bounds,
          "With --fail-on-violation, judge the bounds as served, or as refined by later proofs")
      .set_choices({"served", "refined"});
  command.add_flag("--allow-untraceable", options.allows_untraceable_time,
                   "With --fail-on-violation, accept servers that have only a local clock");
  command.add_flag("--allow-route-compensated", options.allows_route_compensation,
                   "With --fail-on-violation, accept bounds that were carried through a detour");
  command.set_action([&options, &global] { return run_audit(options, global.use_json); });
}

}  // namespace curlew
