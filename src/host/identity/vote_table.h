#pragma once

#include <algorithm>
#include <bitset>
#include <cstddef>
#include <vector>

#include "estimator/exchange.h"
#include "estimator/state_indexes.h"

namespace curlew {

/// One bit for each server index.
using ServerMask = std::bitset<kMaxServerCount>;

/// Maps servers to votes. The servers of one vote are one fault domain.
struct VoteTable {
  /// By server index, numbered from 0 without gaps.
  std::vector<std::size_t> vote_indexes;
  /// How many votes may lie.
  std::size_t liar_count = 0;

  /// Includes the silent votes that `liar_count` requires if lookups have merged too many.
  [[nodiscard]] std::size_t get_vote_count() const {
    return vote_indexes.empty() ? 0 : std::max(std::ranges::max(vote_indexes), 2 * liar_count) + 1;
  }

  /// Returns the number of votes that have a server in `servers`.
  [[nodiscard]] std::size_t count_votes(ServerMask servers) const {
    ServerMask votes;
    for (std::size_t index = 0; index < vote_indexes.size(); ++index) {
      if (servers[index]) {
        votes.set(vote_indexes[index]);
      }
    }
    return votes.count();
  }

  bool operator==(const VoteTable&) const = default;
};

}  // namespace curlew
