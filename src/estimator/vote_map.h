#pragma once

#include <algorithm>
#include <array>
#include <bitset>
#include <cstddef>
#include <cstdint>
#include <limits>
#include <utility>

#include "common/min_max.h"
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
    has_shared_vote_ = count_votes([](std::size_t) { return true; }) < server_count_;
  }

  [[nodiscard]] std::size_t get_server_count() const { return server_count_; }
  [[nodiscard]] std::size_t get_vote_count() const { return vote_count_; }
  [[nodiscard]] std::size_t get_liar_count() const { return liar_count_; }
  [[nodiscard]] bool has_shared_vote() const { return has_shared_vote_; }
  [[nodiscard]] std::size_t get_vote_index(std::size_t server_index) const {
    return vote_indexes_[server_index];
  }

  /// Returns the same votes, of which `liar_count` may lie. That is less than get_vote_count().
  [[nodiscard]] VoteMap tolerate_liars(std::size_t liar_count) const {
    VoteMap votes = *this;
    votes.liar_count_ = liar_count;
    return votes;
  }

  /// Returns the number of votes with a server whose index satisfies `predicate`.
  [[nodiscard]] std::size_t count_votes(const auto& predicate) const {
    if (!has_shared_vote_) [[likely]] {
      std::size_t count = 0;
      for (std::size_t index = 0; index < server_count_; ++index) {
        count += predicate(index) ? 1 : 0;
      }
      return count;
    }
    std::bitset<kMaxServerCount> votes;
    for (std::size_t index = 0; index < server_count_; ++index) {
      if (predicate(index)) {
        votes[vote_indexes_[index]] = true;
      }
    }
    return votes.count();
  }

  /// Returns whether the servers whose index satisfies `predicate` include an honest one.
  [[nodiscard]] bool has_quorum(const auto& predicate) const {
    return count_votes(predicate) > liar_count_;
  }

  /// Returns whether over twice the tolerated liars are left without the votes of the servers whose
  /// index satisfies `predicate`. The others then count as all of the honest ones.
  [[nodiscard]] bool has_too_few_witnesses(const auto& predicate) const {
    return vote_count_ - count_votes(predicate) > 2 * liar_count_;
  }

  /// Returns whether enough of the servers voted on a saved bound to include an honest one.
  [[nodiscard]] bool has_saved_quorum(const StateIndexes& indexes) const {
    return has_quorum([&](std::size_t index) { return index < indexes.size() && indexes[index]; });
  }

  /// Returns whether `server_index` has the lowest `get_error(index)` of the servers with its vote.
  [[nodiscard]] bool is_best_of_group(std::size_t server_index, const auto& get_error) const {
    for (std::size_t index = 0; index < server_count_ && has_shared_vote_; ++index) {
      if (vote_indexes_[index] == vote_indexes_[server_index] &&
          std::pair(get_error(index), index) < std::pair(get_error(server_index), server_index)) {
        return false;
      }
    }
    return true;
  }

  /// Returns the lowest upper limit that holds if each honest server's `get_limit(index)` does.
  [[nodiscard]] double find_honest_limit(const auto& get_limit) const {
    std::array<double, kMaxServerCount> limits;
    std::fill_n(limits.begin(), vote_count_, std::numeric_limits<double>::infinity());
    for (std::size_t index = 0; index < server_count_; ++index) {
      double& limit = limits[vote_indexes_[index]];
      limit = select_min(limit, get_limit(index));
    }
    // The first passes of a selection sort, which has no data-dependent branches.
    for (std::size_t rank = 0; rank <= liar_count_; ++rank) {
      for (std::size_t index = rank + 1; index < vote_count_; ++index) {
        const double lower = select_min(limits[rank], limits[index]);
        limits[index] = select_max(limits[rank], limits[index]);
        limits[rank] = lower;
      }
    }
    return limits[liar_count_];
  }

 private:
  std::size_t server_count_;
  std::size_t vote_count_;
  std::size_t liar_count_;
  /// The constructor counts the votes before it knows.
  bool has_shared_vote_ = true;
  std::array<std::uint8_t, kMaxServerCount> vote_indexes_{};
};

}  // namespace curlew
