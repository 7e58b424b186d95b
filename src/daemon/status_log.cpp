#include "daemon/status_log.h"

namespace curlew {
namespace {

bool is_routine(ServiceLimit limit) {
  return limit == ServiceLimit::kNone || limit == ServiceLimit::kDistantQuorum;
}

bool is_routine(ServerVerdict verdict) {
  return verdict == ServerVerdict::kAccepted || verdict == ServerVerdict::kOutlier;
}

template <typename State>
void log_change(State previous, State current, std::string_view subject, std::string_view reason,
                Log& log) {
  if (previous != current && !(is_routine(previous) && is_routine(current))) {
    log.write_line(LogLevel::kInfo, "{}: {}: {}", subject, get_name(current), reason);
  }
}

}  // namespace

void log_alarm(const Alarm& alarm, Log& log) {
  log.write_line(LogLevel::kWarn, "alarm {} {}: {}", get_name(alarm.kind),
                 alarm.is_active ? "raised" : "ended", alarm.message);
}

void log_status_changes(const HostStatus& previous, const HostStatus& current, Log& log) {
  // After a restart, the page answers before the host has an estimate.
  const bool is_serving = is_routine(current.limit) || current.limit == ServiceLimit::kHoldover;
  log_change(previous.limit, current.limit,
             is_serving ? "serving time; limit" : "unsynchronized; limit",
             get_description(current.limit), log);
  if (current.vote_count != previous.vote_count && current.vote_count < current.servers.size()) {
    log.write_line(LogLevel::kInfo, "servers: {}, votes: {}, tolerated liars: {}",
                   current.servers.size(), current.vote_count, current.tolerated_liar_count);
    const bool has_quorum = current.vote_count > current.tolerated_liar_count;
    log.write_line(has_quorum ? LogLevel::kInfo : LogLevel::kWarn, "votes: {}",
                   describe_shared_votes(current.servers, current.tolerated_liar_count));
  }
  for (std::size_t index = 0; index < previous.servers.size(); ++index) {
    const ServerStatus& server = current.servers[index];
    log_change(previous.servers[index].verdict, server.verdict, server.name, server.reason, log);
  }
}

}  // namespace curlew
