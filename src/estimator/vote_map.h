#pragma once

#include <array>
#include <bitset>
#include <cstddef>
#include <cstdint>

#include "estimator/estimator.h"

namespace curlew {

/// Maps servers to their votes, of which get_liar_count() may lie.
class VoteMap {
 public:
  explicit VoteMap(const EstimatorSettings& settings)
      : server_count_(settings.server_count),
        vote_count_(settings.get_vote_count()),
        liar_count_(settings.get_liar_count()) {
    for (std::size_t index = 0; index < server_count_; ++index) {
      vote_indexes_[index] = static_cast<std::uint8_t>(settings.get_vote_index(index));
    }
  }

  [[nodiscard]] std::size_t get_server_count() const { return server_count_; }
  [[nodiscard]] std::size_t get_vote_count() const { return vote_count_; }
  [[nodiscard]] std::size_t get_liar_count() const { return liar_count_; }
  [[nodiscard]] std::size_t get_vote_index(std::size_t server_index) const {
    return vote_indexes_[server_index];
  }

  /// Returns the number of votes with a server whose index satisfies `predicate`.
  [[nodiscard]] std::size_t count_votes(const auto& predicate) const {
    std::bitset<kMaxServerCount> votes;
    for (std::size_t index = 0; index < server_count_; ++index) {
      if (predicate(index)) {
        votes[vote_indexes_[index]] = true;
      }
    }
    return votes.none() ? 0 : votes.count();
  }

  /// Returns whether the servers whose index satisfies `predicate` include an honest one.
  [[nodiscard]] bool has_quorum(const auto& predicate) const {
    return count_votes(predicate) > liar_count_;
  }

 private:
  std::size_t server_count_;
  std::size_t vote_count_;
  std::size_t liar_count_;
  std::array<std::uint8_t, kMaxServerCount> vote_indexes_{};
};

}  // namespace curlew
