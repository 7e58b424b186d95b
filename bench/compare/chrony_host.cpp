#include "bench/compare/chrony_host.h"

#include <pwd.h>
#include <unistd.h>

#include <cmath>

#include "bench/process/scratch_directory.h"
#include "bench/sim/network_path.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

constexpr Duration kQueryTimeout = 30s;

/// A report's instant is known to half of the query's duration, during which the correction changes
/// at the frequency error. A query that leaves a larger uncertainty than this is repeated.
constexpr double kMaxCorrectionErrorNs = 250;
constexpr int kMaxQueryCount = 10;

const std::string& get_user_name() {
  static const std::string name = [] {
    const passwd* user = getpwuid(geteuid());
    return user != nullptr ? user->pw_name : "root";
  }();
  return name;
}

Duration compute_min_round_trip(sim::Scenario scenario, std::size_t host_index,
                                std::size_t server_index) {
  scenario.events.clear();
  sim::NetworkPath path(scenario, host_index, server_index);
  return path.get_min_delay(sim::Direction::kForward, 0s) +
         path.get_min_delay(sim::Direction::kReverse, 0s);
}

}  // namespace

Result<ChronyPrograms> find_chrony_programs(const std::optional<std::filesystem::path>& prefix) {
  CURLEW_ASSIGN_OR_RETURN(const auto curlewd, find_sibling_program("curlewd"));
  std::vector<std::filesystem::path> prefixes{"/usr/local", "/usr",
                                              curlewd.parent_path() / "../tools/usr"};
  if (prefix) {
    prefixes = {*prefix};
  }
  for (const std::filesystem::path& candidate : prefixes) {
    ChronyPrograms programs{candidate / "sbin/chronyd", candidate / "bin/chronyc"};
    if (access(programs.chronyd.c_str(), X_OK) == 0 &&
        access(programs.chronyc.c_str(), X_OK) == 0) {
      return programs;
    }
  }
  return make_input_error(
      "sbin/chronyd and bin/chronyc are not under {}; set --chrony-prefix, or run "
      "\"scripts/install-packages.sh unpacked\" in a checkout",
      prefix.value_or("/usr").string());
}

ChronyHost::ChronyHost(RunContext& run_context, std::size_t index, HostEnvironment host_environment,
                       const HostFrame& host_frame, ChronyPrograms programs, bool is_tuned)
    : ComparedHost(run_context, index, std::move(host_environment), host_frame),
      programs_(std::move(programs)),
      is_tuned_(is_tuned),
      socket_path_(environment.runtime_directory / "chronyd.sock") {}

Result<> ChronyHost::start_daemon() {
  const std::filesystem::path configuration_path = environment.directory / "chrony.conf";
  CURLEW_RETURN_IF_ERROR(write_scratch_file(configuration_path, format_configuration()));
  return daemon.start_process({.arguments = {programs_.chronyd, "-x", "-d", "-U", "-u",
                                             get_user_name(), "-f", configuration_path},
                               .log_path = environment.directory / "log"});
}

std::string ChronyHost::format_configuration() const {
  std::string text = fmt::format(
      "port 0\ncmdport 0\nbindacqaddress 127.0.0.1\nbindcmdaddress {}\npidfile {}\n"
      "maxclockerror {}\n{}",
      socket_path_.string(), (environment.runtime_directory / "chronyd.pid").string(),
      get_max_clock_error().ppb * 1e-3, is_tuned_ ? "maxjitter 0.001\n" : "");
  const long poll_log2 = std::lround(std::log2(to_seconds(context.plan.scenario.poll_interval)));
  for (const ServerAddress& server : environment.servers) {
    const std::string address = server.address.to_string();
    text += fmt::format("server {0} port {1} iburst extfield F323 minpoll {2} maxpoll {2}",
                        address.substr(0, address.find(':')), server.address.get_port(), poll_log2);
    if (is_tuned_) {
      text += fmt::format(" mindelay {:.9f} maxdelaydevratio 0.1 minsamples 16",
                          to_seconds(compute_min_round_trip(context.plan.scenario, host_index,
                                                            server.server_index)));
    }
    text += '\n';
  }
  return text;
}

Rate ChronyHost::get_max_clock_error() const {
  // The default of 1 ppm is less than a temperature step moves the frequency.
  return {is_tuned_ ? 20'000.0 : 1'000.0};
}

Result<> ChronyHost::update_tracking() {
  if (!chronyc_.get_process_id()) {
    if (access(socket_path_.c_str(), F_OK) != 0) {
      return {};  // chronyd is starting.
    }
    CURLEW_RETURN_IF_ERROR(
        chronyc_.start_process({.arguments = {programs_.chronyc, "-n", "-c", "-h", socket_path_},
                                .log_path = environment.directory / "chronyc.log",
                                .has_channel = true}));
  }
  Duration min_duration = Duration::max();
  for (int count = 0; count < kMaxQueryCount; ++count) {
    const sim::ScenarioTime start_time = context.plan.clock.read_time();
    CURLEW_RETURN_IF_ERROR(chronyc_.write_line("tracking"));
    CURLEW_ASSIGN_OR_RETURN(const std::string line, chronyc_.read_line(kQueryTimeout));
    if (const Duration duration = context.plan.clock.read_time() - start_time;
        duration < min_duration) {
      min_duration = duration;
      CURLEW_ASSIGN_OR_RETURN(tracking_, parse_chrony_tracking(line));
      tracking_time_ = start_time + duration / 2;
    }
    if (std::abs(tracking_.frequency.ppb) * to_seconds(min_duration) / 2 <= kMaxCorrectionErrorNs) {
      break;
    }
  }
  return {};
}

Result<std::optional<Probe>> ChronyHost::take_probe() {
  // While chronyd is stopped, a system clock that it disciplined would keep its last frequency.
  if (condition.is_daemon_running() && daemon.get_process_id()) {
    CURLEW_RETURN_IF_ERROR(update_tracking());
  }
  const sim::ScenarioTime now = context.plan.clock.read_time();
  const ChronyTracking tracking =
      extrapolate_tracking(tracking_, now - tracking_time_, get_max_clock_error());
  Probe probe = make_probe({}, now);
  if (tracking.is_synchronized) {
    const UnixTime time = measure_realtime_origin(context.plan.clock) + now + tracking.correction;
    if (tracking.bound <= Duration{kMaxBoundNs}) {
      probe.answer = {time, time - tracking.bound, time + tracking.bound, tracking.frequency};
    } else {
      probe.estimate = {time,
                        ProbeEstimate::Interval{time - tracking.bound, time + tracking.bound}};
    }
  }
  return probe;
}

}  // namespace curlew
