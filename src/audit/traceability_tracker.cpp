#include "audit/traceability_tracker.h"

#include <algorithm>
#include <set>
#include <string_view>
#include <utility>

#include "client/publication.h"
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

void TraceabilityTracker::add_span(const ServedSpan& span, const SpanDater& dater) {
  const Segment& segment = span.segment;
  const CounterTicks end_counter =
      std::min(span.end_counter, segment.start_counter + segment.span_ticks);
  if ((segment.flags & kUntraceableFlag) != 0 && span.begin_counter < end_counter) {
    const Period period{dater.estimate_time(span.begin_counter), dater.estimate_time(end_counter)};
    flagged_period_ = flagged_period_.value_or(period).extend_over(period);
  }
}

std::optional<Period> TraceabilityTracker::add_block(const HistoryBlock& block,
                                                     BlockTransition transition,
                                                     const Period& period,
                                                     const HoldoverTracker& holdovers) {
  if (transition >= BlockTransition::kReboot) {
    is_local_by_name_.clear();
    traceable_names_.clear();
    untraceable_end_.reset();
  }
  // The flag outlasts a crash that loses the references, and the host keeps it in a holdover.
  std::optional<Period> result = std::exchange(flagged_period_, std::nullopt);
  const auto add_period = [&result](const Period& part) {
    result = result.value_or(part).extend_over(part);
  };
  if (block.declarations && update_references(block, transition)) {
    untraceable_end_ = period.end;
    add_period(holdovers.include_recovered_answers(period));
    return result;
  }
  for (const Period& holdover : holdovers.get_block_holdovers()) {
    if (untraceable_end_ >= holdover.begin && untraceable_end_ < holdover.end) {
      add_period({period.begin, holdover.end});
      untraceable_end_ = holdover.end;
    }
  }
  return result;
}

bool TraceabilityTracker::update_references(const HistoryBlock& block, BlockTransition transition) {
  const auto stays_traceable = [](const ServerRecord& server, const std::string& name) {
    return is_same_text(server.name, name) &&
           !is_local_reference(server.stratum, server.reference_id);
  };
  if (std::ranges::equal(block.servers, traceable_names_, stays_traceable)) [[likely]] {
    return false;
  }
  traceable_names_.clear();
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
  for (const ServerRecord& server : block.servers) {
    if (const auto entry = is_local_by_name_.find(server.name);
        entry != is_local_by_name_.end() && !entry->second) {
      traceable_names_.push_back(server.name);
    }
  }
  // As many such servers as may lie are outvoted like any other liars.
  return local_votes.size() > block.declarations->tolerated_liar_count;
}

}  // namespace curlew
