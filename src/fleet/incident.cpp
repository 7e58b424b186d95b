#include "fleet/incident.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "common/number_text.h"

namespace curlew {
namespace {

struct IncidentCauseText {
  std::string_view name;
  /// A noun phrase.
  std::string_view meaning;
};

constexpr auto kIncidentCauseTexts = std::to_array<IncidentCauseText>({
    {"contradiction",
     "more wrong servers than the hosts tolerate, a false declaration, or a jump of the hosts' "
     "counters"},
    {"cut_site", "a failed connection of the site"},
    {"detour", "a longer route, or a queue that stays full"},
    {"congestion",
     "a queue in the network or at the server, or a route that changes every few seconds"},
    {"wrong_server", "a wrong clock of the server"},
    {"dead_server",
     "a server that is down, disconnected or without time, or that refuses requests"},
    {"unreachable_server", "a failed route or a filter between these hosts and the server"},
    {"mass_reboot", "a loss of power, or a reboot of many machines"},
    {"hosts_down", "machines that are off, or exporters that are stopped or unreachable"},
    {"daemon_down", "a stopped, killed or paused curlewd"},
    {"unsynchronized", "unknown; run curlewctl status on one of the hosts"},
});
static_assert(kIncidentCauseTexts.size() == kIncidentCauseCount);

constexpr std::size_t kMaxListedNameCount = 8;

std::string_view get_meaning(IncidentCause cause) {
  return kIncidentCauseTexts.at(static_cast<std::size_t>(cause)).meaning;
}

/// Returns `prefix` and the sites, or nothing if no host has a label.
std::string format_sites(std::string_view prefix, std::vector<std::string> sites) {
  if (sites.empty() || sites == std::vector<std::string>{""}) {
    return "";
  }
  std::ranges::replace(sites, std::string(), std::string("(no label)"));
  return fmt::format("{}site{} {}", prefix, sites.size() == 1 ? "" : "s",
                     format_name_list(sites, kMaxListedNameCount));
}

/// Keeps two significant digits.
std::string format_increase(Duration increase) {
  const double increase_us = to_microseconds(increase);
  if (increase_us < 995) {
    return fmt::format("{}us", std::lround(increase_us / 10) * 10);
  }
  return increase_us < 9950 ? fmt::format("{:.2g}ms", increase_us / 1e3)
                            : fmt::format("{:.0f}ms", increase_us / 1e3);
}

std::string describe_delay(const IncidentDiagnosis& diagnosis, const std::string& servers) {
  const std::string packets =
      diagnosis.direction == PathDirection::kReverse
          ? fmt::format("replies from {}{}", servers, format_sites(" to ", diagnosis.sites))
          : fmt::format("{}{} to {}",
                        diagnosis.direction == PathDirection::kForward ? "requests" : "round trips",
                        format_sites(" from ", diagnosis.sites), servers);
  return fmt::format(
      fmt::runtime(diagnosis.cause == IncidentCause::kDetour ? "{} take {} longer"
                                                             : "{} wait about {} longer in queues"),
      packets, format_increase(diagnosis.delay_increase));
}

std::string describe_cut(const IncidentDiagnosis& diagnosis, const std::string& servers) {
  std::string sites = format_sites("", diagnosis.sites);
  sites = sites.empty() ? "the site without a label" : sites;
  if (diagnosis.is_mutual) {
    return fmt::format("{} are cut off from one another", sites);
  }
  return fmt::format("{} {} cut off{}", sites, diagnosis.sites.size() == 1 ? "is" : "are",
                     servers.empty() ? "" : ", with " + servers);
}

}  // namespace

std::string_view get_name(IncidentCause cause) {
  return kIncidentCauseTexts.at(static_cast<std::size_t>(cause)).name;
}

std::string describe_incident(const IncidentDiagnosis& diagnosis) {
  const std::string servers = format_name_list(diagnosis.servers, kMaxListedNameCount);
  const bool is_plural = diagnosis.servers.size() > 1;
  const std::string hosts = "hosts" + format_sites(" of ", diagnosis.sites);
  switch (diagnosis.cause) {
    case IncidentCause::kContradiction:
      return hosts + " have found their servers' time to contradict their own";
    case IncidentCause::kCutSite:
      return describe_cut(diagnosis, servers);
    case IncidentCause::kDetour:
    case IncidentCause::kCongestion:
      return describe_delay(diagnosis, servers);
    case IncidentCause::kWrongServer:
      return fmt::format("{} {} a wrong time{}", servers, is_plural ? "give" : "gives",
                         format_sites(" to ", diagnosis.sites));
    case IncidentCause::kDeadServer:
      return fmt::format("{} {} no host a usable reply", servers, is_plural ? "give" : "gives");
    case IncidentCause::kUnreachableServer:
      return fmt::format("{} get no usable reply from {}, although others do", hosts, servers);
    case IncidentCause::kMassReboot:
      return hosts + " have rebooted together";
    case IncidentCause::kHostsDown:
      return hosts + " do not answer scrapes";
    case IncidentCause::kDaemonDown:
      return "curlewd does not run on " + hosts;
    case IncidentCause::kUnsynchronized:
      break;
  }
  return hosts + " are unsynchronized for no known cause";
}

std::string explain_incident(const IncidentDiagnosis& diagnosis) {
  std::string text = fmt::format("The cause is {}.", get_meaning(diagnosis.cause));
  for (const IncidentCause cause : diagnosis.alternatives) {
    text += fmt::format(" The evidence also fits {}.", get_meaning(cause));
  }
  if (diagnosis.cause == IncidentCause::kContradiction) {
    text += " The hosts follow the majority of their servers, which may be wrong.";
  }
  if (diagnosis.is_mutual) {
    text += " Nothing shows on which side it is.";
  }
  if (diagnosis.delay_increase != Duration::zero() &&
      diagnosis.direction == PathDirection::kUnknown) {
    text +=
        " The direction is unknown, because the daemons started later, or because the server's "
        "time or the direction has changed.";
  }
  return text;
}

std::string format_name_list(const std::vector<std::string>& names, std::size_t max_count) {
  if (names.size() <= 1) {
    return names.empty() ? "" : names.front();
  }
  const auto head_count = static_cast<std::ptrdiff_t>(std::min(names.size() - 1, max_count));
  const std::ptrdiff_t tail_count = std::ssize(names) - head_count;
  return fmt::format("{} and {}", fmt::join(names.begin(), names.begin() + head_count, ", "),
                     tail_count == 1 ? names.back() : format_count(tail_count) + " more");
}

}  // namespace curlew
