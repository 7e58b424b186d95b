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
                                                     const Period& period) {
  if (transition >= BlockTransition::kReboot) {
    is_local_by_name_.clear();
    unattributed_period_.reset();
  }
  if (!block.declarations) {
    return std::nullopt;
  }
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
  const Period total_period = unattributed_period_.value_or(period).extend_over(period);
  const bool has_answer = std::ranges::any_of(
      block.spans, [](const ServedSpan& span) { return span.segment.span_ticks != 0; });
  // The references may have changed after the last block of the crashed daemon.
  if (std::ranges::none_of(block.servers, &ServerRecord::stratum)) {
    unattributed_period_ = has_answer ? total_period : unattributed_period_;
  } else {
    unattributed_period_.reset();
  }
  // As many such servers as may lie are outvoted like any other liars.
  return local_votes.size() > block.declarations->tolerated_liar_count ? std::optional{total_period}
                                                                       : std::nullopt;
}

}  // namespace curlew
