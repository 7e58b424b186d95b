#include "audit/declaration_tracker.h"

#include <algorithm>

#include "estimator/bound/fault_model.h"

namespace curlew {
namespace {

/// A new declaration is recorded, and the answers of a withdrawn one end, within this time.
constexpr Duration kTransitionDuration = std::chrono::seconds{2};

bool is_same_path(const ServerRecord& left, const ServerRecord& right) {
  return left.name == right.name || (!left.address.empty() && left.address == right.address);
}

bool is_same_declaration(const ServerRecord& left, const ServerRecord& right) {
  return left.declarations.min_delays == right.declarations.min_delays && is_same_path(left, right);
}

Duration get_declared_round_trip(const ServerRecord& server) {
  return server.declarations.min_delays.forward + server.declarations.min_delays.reverse;
}

}  // namespace

std::vector<Period> DeclarationTracker::add_block(const HistoryBlock& block, const Period& period) {
  std::vector<Period> overlaps;
  if (!block.declarations) {
    return overlaps;
  }
  ++block_count_;
  const std::vector<ServerRecord> previous_servers = std::exchange(disproved_servers_, {});
  for (const ServerRecord& server : block.servers) {
    if (server.declarations.min_delays == MinDelays{}) {
      continue;
    }
    const bool was_disproved = std::ranges::any_of(
        previous_servers,
        [&server](const ServerRecord& previous) { return is_same_declaration(previous, server); });
    if (was_disproved || server.is_declaration_disproved) {
      disproved_servers_.push_back(server);
    }
    if (!was_disproved) {
      record_use(server, period, block.declarations->tolerated_liar_count);
      if (server.is_declaration_disproved) {
        add_disproof(server, overlaps);
      }
    }
  }
  return overlaps;
}

void DeclarationTracker::record_use(const ServerRecord& server, const Period& period,
                                    std::uint32_t liar_count) {
  const auto use = std::find_if(uses_.rbegin(), uses_.rend(), [&](const Use& candidate) {
    return candidate.last_block_number + 1 == block_count_ && candidate.liar_count == liar_count &&
           is_same_declaration(candidate.server, server);
  });
  if (use == uses_.rend()) {
    uses_.push_back(
        {server, {period.begin - kTransitionDuration, period.end}, liar_count, block_count_});
    return;
  }
  if (use->server.address != server.address || use->server.name != server.name) {
    use->server = server;
  }
  use->period = use->period.extend_over(period);
  use->last_block_number = block_count_;
}

void DeclarationTracker::add_disproof(const ServerRecord& server, std::vector<Period>& overlaps) {
  PeriodSet& liar_periods = liar_periods_[{server.group, server.group.empty() ? server.name : ""}];
  for (Use& use : uses_) {
    if (!is_same_path(use.server, server) ||
        get_declared_round_trip(use.server) < get_declared_round_trip(server)) {
      continue;
    }
    // The change of route also answers any later disproof of this use.
    use.period.begin =
        std::max(use.period.begin, server.route_change_time.value_or(use.period.begin));
    if (use.period.begin <= use.period.end) {
      liar_periods.add_period({use.period.begin, use.period.end + kLiarWindow});
      find_overlaps({use.period.begin, use.period.end + kTransitionDuration}, use.liar_count,
                    overlaps);
    }
  }
}

/// Appends the parts of `period` that more than `liar_count` of the liar periods cover.
void DeclarationTracker::find_overlaps(const Period& period, std::size_t liar_count,
                                       std::vector<Period>& overlaps) const {
  std::vector<UnixTime> begins;
  std::vector<UnixTime> ends;
  for (const auto& [vote, liar_periods] : liar_periods_) {
    liar_periods.visit_periods([&](const Period& liar_period) {
      if (const Period part = liar_period.intersect_with(period); !part.is_empty()) {
        begins.push_back(part.begin);
        ends.push_back(part.end);
      }
    });
  }
  std::ranges::sort(begins);
  std::ranges::sort(ends);
  for (std::size_t index = liar_count; index < begins.size(); ++index) {
    if (const Period overlap{begins[index], ends[index - liar_count]}; !overlap.is_empty()) {
      overlaps.push_back(overlap);
    }
  }
}

}  // namespace curlew
