#include "audit/declaration_tracker.h"

#include <algorithm>
#include <utility>

#include "estimator/bound/fault_model.h"

namespace curlew {
namespace {

bool is_same_declaration(const ServerRecord& left, const ServerRecord& right) {
  return left.declarations.min_delays == right.declarations.min_delays &&
         (left.name == right.name || (!left.address.empty() && left.address == right.address));
}

}  // namespace

std::vector<Period> DeclarationTracker::add_block(const HistoryBlock& block, const Period& period) {
  std::vector<Period> overlaps;
  if (!block.declarations) {
    return overlaps;
  }
  const std::vector<Use> previous_uses = std::exchange(uses_, {});
  for (const ServerRecord& server : block.servers) {
    if (server.declarations.min_delays == MinDelays{}) {
      continue;
    }
    Use use{server, period.begin, block.declarations->tolerated_liar_count};
    bool was_disproved = false;
    for (const Use& previous : previous_uses) {
      if (is_same_declaration(previous.server, server)) {
        use.begin = std::min(use.begin, previous.begin);
        use.min_liar_count = std::min(use.min_liar_count, previous.min_liar_count);
        was_disproved |= previous.server.is_declaration_disproved;
      }
    }
    if (server.is_declaration_disproved && !was_disproved) {
      liar_periods_.push_back({use.begin, period.end + kLiarWindow});
      find_overlaps({use.begin, period.end}, use.min_liar_count, overlaps);
    }
    use.server.is_declaration_disproved |= was_disproved;
    uses_.push_back(std::move(use));
  }
  return overlaps;
}

/// Appends the parts of `period` that more than `liar_count` of the liar periods cover.
void DeclarationTracker::find_overlaps(const Period& period, std::size_t liar_count,
                                       std::vector<Period>& overlaps) const {
  std::vector<UnixTime> begins;
  std::vector<UnixTime> ends;
  for (const Period& liar_period : liar_periods_) {
    if (const Period part = liar_period.intersect_with(period); !part.is_empty()) {
      begins.push_back(part.begin);
      ends.push_back(part.end);
    }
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
