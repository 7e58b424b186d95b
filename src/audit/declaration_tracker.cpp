#include "audit/declaration_tracker.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "estimator/bound/fault_model.h"

namespace curlew {
namespace {

/// A new declaration is recorded, and the answers of a withdrawn one end, within this time.
constexpr Duration kTransitionDuration = std::chrono::seconds{2};
/// The first round trips of a start may include queueing and address resolution.
constexpr Duration kRoundTripSettlingDuration = std::chrono::seconds{20};

bool is_same_path(const ServerRecord& left, const ServerRecord& right) {
  return left.name == right.name || (!left.address.empty() && left.address == right.address);
}

bool is_same_declaration(const ServerRecord& left, const ServerRecord& right) {
  return left.declarations.min_delays == right.declarations.min_delays && is_same_path(left, right);
}

DeclarationDisproof make_disproof(const ServerRecord& server) {
  return {server.name,
          server.address.empty() ? std::vector<std::string>{} : std::vector{server.address},
          get_declared_round_trip(server), server.min_round_trip};
}

bool is_any_use(const RecordedUse& /*use*/) { return true; }

/// The margin covers the error of the counter's frequency.
bool is_below_declaration(std::optional<Duration> round_trip, const ServerRecord& server) {
  const Duration declared_round_trip = get_declared_round_trip(server);
  return round_trip && *round_trip < declared_round_trip - declared_round_trip / 1000;
}

}  // namespace

std::vector<Period> DeclarationTracker::add_block(const HistoryBlock& block,
                                                  BlockTransition transition,
                                                  const Period& period) {
  std::vector<Period> overlaps;
  const bool was_continued = std::exchange(is_last_block_continued_, block.is_continued);
  const CounterTicks last_end_counter = std::exchange(last_end_counter_, block.end_counter);
  if (transition != BlockTransition::kContinuation) {
    // Only the ring of a kept page reaches back into the last block.
    const bool is_recovered = transition == BlockTransition::kDaemonRestart &&
                              block.spans.front().begin_counter < last_end_counter;
    for (const std::size_t use_index : std::exchange(trusted_use_indexes_, {})) {
      if (std::ranges::count(interrupted_uses_, use_index, &InterruptedUse::use_index) == 0) {
        interrupted_uses_.push_back({use_index, was_continued && !is_recovered});
      }
    }
  }
  if (!block.declarations) {
    return overlaps;
  }
  ++block_count_;
  trusted_use_indexes_.clear();
  const std::vector<ServerRecord> previous_servers = std::exchange(disproved_servers_, {});
  for (const ServerRecord& server : block.servers) {
    if (server.declarations.min_delays == MinDelays{}) {
      continue;
    }
    if (server.is_declaration_disproved && add_earlier_disproof(server, previous_servers)) {
      continue;
    }
    const std::size_t use_index = record_use(server, block, period);
    if (server.is_declaration_disproved) {
      disproofs_.push_back(add_disproof(use_index, server.min_round_trip, overlaps));
    } else {
      trusted_use_indexes_.push_back(use_index);
    }
  }
  add_outvoted_servers(block, period);
  const std::size_t overlap_count = overlaps.size();
  std::erase_if(interrupted_uses_, [&](InterruptedUse& interrupted) {
    return check_interrupted_use(interrupted, block, period, overlaps);
  });
  has_inferred_disproof_ = overlaps.size() > overlap_count;
  return overlaps;
}

/// A disproof starts a block, and is written with the block before it. In the first block of a
/// history it is therefore older than every answer, or a checkpoint has its uses.
bool DeclarationTracker::add_earlier_disproof(const ServerRecord& server,
                                              std::span<const ServerRecord> previous_servers) {
  disproved_servers_.push_back(server);
  const auto previous = std::ranges::find_if(previous_servers, [&](const ServerRecord& candidate) {
    return is_same_declaration(candidate, server);
  });
  const bool is_known = previous != previous_servers.end();
  if (!is_known && (block_count_ != 1 || follows_lost_blocks_)) {
    return false;
  }
  if (!is_known || (previous->address.empty() && !server.address.empty())) {
    disproofs_.push_back(make_disproof(server));
  }
  return true;
}

std::size_t DeclarationTracker::record_use(const ServerRecord& server, const HistoryBlock& block,
                                           const Period& period) {
  const std::uint32_t liar_count = block.declarations->tolerated_liar_count;
  auto use = std::find_if(uses_.rbegin(), uses_.rend(), [&](const RecordedUse& candidate) {
    return candidate.last_block_number == block_count_ - 1 && candidate.liar_count == liar_count &&
           candidate.server.group == server.group && is_same_declaration(candidate.server, server);
  });
  const bool is_new = use == uses_.rend();
  if (is_new) {
    uses_.push_back({.server = server,
                     .period = {period.begin - kTransitionDuration, period.end},
                     .liar_count = liar_count,
                     .vote_index = find_vote(server, block.servers)});
    use = uses_.rbegin();
  }
  if (is_new || use->server.address != server.address || use->server.name != server.name) {
    use->server = server;
    if (!server.address.empty() && !std::ranges::binary_search(use->addresses, server.address)) {
      use->addresses.insert(std::ranges::lower_bound(use->addresses, server.address),
                            server.address);
    }
  }
  use->period = use->period.extend_over(period);
  use->last_block_number = block_count_;
  return uses_.rend() - use - 1;
}

void DeclarationTracker::add_outvoted_servers(const HistoryBlock& block, const Period& period) {
  for (std::size_t index = 0; !trusted_use_indexes_.empty() && index < block.servers.size();
       ++index) {
    if (has_wrong_verdict(block, index)) [[unlikely]] {
      const ServerRecord& server = block.servers[index];
      const std::size_t vote_index = find_vote(server, block.servers);
      PeriodSet& periods = vote_index < uses_.size()
                               ? liar_periods_[vote_index]
                               : liar_periods_[server.group.empty() ? "server " + server.name
                                                                    : "group " + server.group];
      periods.add_period({period.begin - kTransitionDuration, period.end + kLiarWindow});
    }
  }
}

std::size_t DeclarationTracker::find_vote(const ServerRecord& server,
                                          std::span<const ServerRecord> current_servers) const {
  const auto earlier = std::find_if(uses_.rbegin(), uses_.rend(), [&](const RecordedUse& use) {
    const auto has_path = [&use](const ServerRecord& other) {
      return is_same_path(use.server, other);
    };
    // If a name and its address went to two servers, neither may share the other's vote.
    return use.server.group == server.group &&
           (!server.group.empty() ||
            (has_path(server) && std::ranges::count_if(current_servers, has_path) <= 1));
  });
  return earlier == uses_.rend() ? uses_.size() : earlier->vote_index;
}

bool DeclarationTracker::check_interrupted_use(InterruptedUse& interrupted,
                                               const HistoryBlock& block, const Period& period,
                                               std::vector<Period>& overlaps) {
  const RecordedUse& use = uses_[interrupted.use_index];
  const auto keeps_declaration = [&use](const ServerRecord& candidate) {
    const MinDelays& delays = candidate.declarations.min_delays;
    return is_same_path(candidate, use.server) &&
           delays.forward >= use.server.declarations.min_delays.forward &&
           delays.reverse >= use.server.declarations.min_delays.reverse;
  };
  if (std::exchange(interrupted.has_lost_records, false) &&
      std::ranges::none_of(block.servers, keeps_declaration)) {
    add_disproof(interrupted.use_index, std::nullopt, overlaps);
    return true;
  }
  const auto server = std::ranges::find_if(block.servers, [&use](const ServerRecord& candidate) {
    return std::ranges::binary_search(use.addresses, candidate.address) ||
           (candidate.address.empty() && candidate.name == use.server.name);
  });
  // The host itself checks a declaration that is still configured.
  if (server == block.servers.end() || use.last_block_number == block_count_ ||
      (interrupted.deadline && period.begin > *interrupted.deadline)) {
    return true;
  }
  if (!server->min_round_trip) {
    return false;
  }
  interrupted.deadline = interrupted.deadline.value_or(period.end + kRoundTripSettlingDuration);
  if (!is_below_declaration(server->min_round_trip, use.server)) {
    return false;
  }
  disproofs_.push_back(add_disproof(interrupted.use_index, server->min_round_trip, overlaps));
  return true;
}

DeclarationDisproof DeclarationTracker::add_disproof(std::size_t use_index,
                                                     std::optional<Duration> round_trip,
                                                     std::vector<Period>& overlaps) {
  const RecordedUse& use = uses_[use_index];
  DeclarationDisproof disproof{use.server.name, use.addresses, get_declared_round_trip(use.server),
                               round_trip};
  mark_uses(disproof, is_any_use, overlaps);
  return disproof;
}

std::vector<Period> DeclarationTracker::apply_disproof(const DeclarationDisproof& disproof) {
  std::vector<Period> overlaps;
  mark_uses(disproof, is_any_use, overlaps);
  return overlaps;
}

std::vector<Period> DeclarationTracker::apply_external_disproof(
    const DeclarationDisproof& disproof) {
  const auto is_in_scope = [&disproof](const RecordedUse& use) {
    return get_declared_round_trip(use.server) == disproof.declared_round_trip;
  };
  std::vector<Period> overlaps;
  mark_uses(disproof, is_in_scope, overlaps);
  return overlaps;
}

void DeclarationTracker::restore_use(RecordedUse use) {
  use.vote_index = find_vote(use.server, {});
  uses_.push_back(std::move(use));
}

void DeclarationTracker::mark_uses(const DeclarationDisproof& disproof,
                                   const std::function<bool(const RecordedUse&)>& is_in_scope,
                                   std::vector<Period>& overlaps) {
  const std::vector<std::string>& addresses = disproof.addresses;
  for (RecordedUse& use : uses_) {
    // A name that an operator has given to another address has another path.
    const bool has_same_path =
        addresses.empty() || use.addresses.empty()
            ? use.server.name == disproof.server_name
            : std::ranges::find_first_of(addresses, use.addresses) != addresses.end();
    if (!has_same_path || !is_in_scope(use) ||
        (get_declared_round_trip(use.server) < disproof.declared_round_trip &&
         !is_below_declaration(disproof.round_trip, use.server))) {
      continue;
    }
    use.is_disproved = true;
    liar_periods_[use.vote_index].add_period({use.period.begin, use.period.end + kLiarWindow});
    find_overlaps({use.period.begin, use.period.end + kTransitionDuration}, use.liar_count,
                  overlaps);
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
