#include "audit/traceability_tracker.h"

#include <algorithm>
#include <set>
#include <string_view>
#include <utility>

#include "ntp/local_reference.h"

namespace curlew {
namespace {

/// Returns whether the host had a fresh quorum without that server, from the start of the block.
bool is_server_superseded(const HistoryBlock& block, std::size_t server_index) {
  const auto is_silent = [server_index](const StatusRecord& status) {
    return status.verdicts[server_index] == ServerVerdict::kSilent;
  };
  return !block.statuses.empty() && std::ranges::all_of(block.statuses, is_silent) &&
         block.statuses.front().limit != ServiceLimit::kHoldover &&
         std::cmp_greater(
             std::ranges::count(block.statuses.front().verdicts, ServerVerdict::kAccepted),
             block.declarations->tolerated_liar_count);
}

bool has_reply(const HistoryBlock& block, std::size_t server_index) {
  return std::ranges::any_of(block.statuses, [server_index](const StatusRecord& status) {
    return status.verdicts[server_index] != ServerVerdict::kSilent;
  });
}

}  // namespace

std::optional<Period> TraceabilityTracker::add_block(const HistoryBlock& block,
                                                     BlockTransition transition,
                                                     const Period& period,
                                                     const HoldoverTracker& holdovers) {
  if (transition >= BlockTransition::kReboot) {
    is_local_by_name_.clear();
    untraceable_end_.reset();
  }
  if (block.declarations && update_references(block, transition)) {
    untraceable_end_ = period.end;
    return holdovers.include_recovered_answers(period);
  }
  std::optional<Period> inherited_period;
  for (const Period& holdover : holdovers.get_block_holdovers()) {
    if (untraceable_end_ >= holdover.begin && untraceable_end_ < holdover.end) {
      inherited_period = {period.begin, holdover.end};
      untraceable_end_ = holdover.end;
    }
  }
  return inherited_period;
}

bool TraceabilityTracker::update_references(const HistoryBlock& block, BlockTransition transition) {
  std::set<std::pair<std::string_view, std::string_view>> local_votes;
  for (std::size_t index = 0; index < block.servers.size(); ++index) {
    const ServerRecord& server = block.servers[index];
    const bool is_local = is_local_reference(server.stratum, server.reference_id);
    auto entry = is_local_by_name_.find(server.name);
    // After an interruption, the first status does not describe the answers before it.
    if (transition == BlockTransition::kContinuation && is_server_superseded(block, index)) {
      entry = is_local_by_name_.insert_or_assign(server.name, false).first;
    } else if (server.stratum != 0 && (entry == is_local_by_name_.end() || block.statuses.empty() ||
                                       has_reply(block, index))) {
      entry = is_local_by_name_.insert_or_assign(server.name, is_local).first;
    }
    if (entry != is_local_by_name_.end() && entry->second) {
      local_votes.emplace(server.group, server.group.empty() ? server.name : std::string_view());
    }
  }
  // As many such servers as may lie are outvoted like any other liars.
  return local_votes.size() > block.declarations->tolerated_liar_count;
}

}  // namespace curlew
