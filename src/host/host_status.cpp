#include "host/host_status.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <set>

#include "host/identity/server_identity.h"

namespace curlew {
namespace {

struct Label {
  std::string_view name;
  std::string_view description;
};

constexpr auto kAlarmNames = std::to_array<std::string_view>(
    {"contradiction", "forward_jump", "behind_served_time", "counter_discontinuity", "quorum_lost",
     "save_failed", "save_stalled", "calibration_rejected", "operator_consent", "implausible_time",
     "declaration_disproved", "duplicate_server"});
static_assert(kAlarmNames.size() == kAlarmKindCount);

constexpr auto kLimitLabels = std::to_array<Label>({
    {"none", "the bound is within 50 us"},
    {"distant_quorum", "a 50 us bound needs a learned rate and more nearby servers than may lie"},
    {"holdover", "no quorum has answered recently, so the bound grows until it reaches 1 ms"},
    {"no_quorum", "too few servers answer consistently to outvote the tolerated number of liars"},
    {"bound_too_wide", "round trips or disagreement among the servers keep the bound above 1 ms"},
    {"contradiction",
     "no time fits the fault model: too many servers lie, or the counter stopped, jumped or left "
     "its envelope"},
    {"commit_wait",
     "the first answer waits until any earlier answer is in the past, or durable_ceiling waits for "
     "a "
     "save"},
    {"behind_served_time",
     "the servers are behind time that may already have been served; the host waits for it to pass "
     "or for the operator's consent"},
    {"forward_jump",
     "the servers are more than max_forward_jump ahead; the host waits for them to return or for "
     "the operator's consent"},
    {"leap_second", "a leap second is in progress"},
    {"implausible_time",
     "the servers' date is implausible, or too few of them contradict the system clock; the host "
     "waits for more servers or for the operator's consent"},
    {"root_distance",
     "the root distance that the servers advertise keeps the bound above 1 ms; set max_error for "
     "servers that are better than they advertise"},
});
static_assert(kLimitLabels.size() == kServiceLimitCount);

constexpr auto kVerdictLabels = std::to_array<Label>({
    {"accepted", "agrees with the voted bound and contributes to the estimate"},
    {"silent", "has sent no recent reply"},
    {"outlier", "is inside the voted bound, but disagrees with the other servers' likely time"},
    {"falseticker", "its interval excludes the voted bound"},
    {"self_contradictory", "a recent reply contradicts its earlier replies"},
    {"invalid_replies", "its replies fail validation"},
    {"kiss_code", "asked this host to poll less often or to stop"},
    {"duplicate", "may be the same server as another entry, so it is not polled"},
});
static_assert(kVerdictLabels.size() == kServerVerdictCount);

const Label& get_label(ServiceLimit limit) {
  return kLimitLabels.at(static_cast<std::size_t>(limit));
}

const Label& get_label(ServerVerdict verdict) {
  return kVerdictLabels.at(static_cast<std::size_t>(verdict));
}

}  // namespace

std::string_view get_name(AlarmKind kind) { return kAlarmNames.at(static_cast<std::size_t>(kind)); }
std::string_view get_name(ServiceLimit limit) { return get_label(limit).name; }
std::string_view get_name(ServerVerdict verdict) { return get_label(verdict).name; }
std::string_view get_description(ServiceLimit limit) { return get_label(limit).description; }
std::string_view get_description(ServerVerdict verdict) { return get_label(verdict).description; }

std::string_view find_shared_vote_reason(const ServerStatus& server) {
  const std::string_view reason = server.reason;
  return reason.substr(std::min(reason.find(kSharedVotePrefix), reason.size()));
}

std::string describe_shared_votes(std::span<const ServerStatus> servers,
                                  std::size_t tolerated_liar_count) {
  std::set<std::size_t> vote_indexes;
  std::string cause;
  for (const ServerStatus& server : servers) {
    if (server.verdict != ServerVerdict::kDuplicate) {
      vote_indexes.insert(server.vote_index);
    }
    if (const std::string_view reason = find_shared_vote_reason(server);
        !reason.empty() && (cause.empty() || server.verdict == ServerVerdict::kDuplicate)) {
      cause = fmt::format("; {} {}", server.name, reason);
    }
  }
  if (vote_indexes.size() == servers.size()) {
    return "";
  }
  return fmt::format("{} for {} servers{}{}", vote_indexes.size(), servers.size(),
                     vote_indexes.size() <= tolerated_liar_count
                         ? fmt::format(", but an answer needs {}", tolerated_liar_count + 1)
                         : "",
                     cause);
}

}  // namespace curlew
