#pragma once

#include <array>
#include <cstddef>

#include "estimator/point/sample.h"
#include "estimator/vote_map.h"

namespace curlew::point {

/// An interval-intersection vote on the clock's error.
class ErrorVote {
 public:
  explicit ErrorVote(const VoteMap& votes) : votes_(votes) {
    std::fill_n(limits_us_.begin(), votes.get_server_count(), std::array<double, 2>{});
  }

  /// By one path, the clock is at most limits_us[kForward] behind and limits_us[kReverse] ahead.
  void add_interval(std::size_t server_index, const std::array<double, 2>& limits_us) {
    for (const std::size_t direction : kDirections) {
      limits_us_[server_index][direction] = select_min(0.0, limits_us[direction]);
      excluding_counts_[direction] += limits_us[direction] < 0 ? 1 : 0;
    }
  }

  /// Returns the smallest advance of the clock that only the tolerated liars exclude on a side.
  [[nodiscard]] double find_advance_us() const {
    double advance_us = 0;
    for (const std::size_t direction : kDirections) {
      if (excluding_counts_[direction] > votes_.get_liar_count()) {
        advance_us += kDirectionSigns[direction] * votes_.find_honest_limit([&](std::size_t index) {
          return limits_us_[index][direction];
        });
      }
    }
    return advance_us;
  }

 private:
  VoteMap votes_;
  std::array<std::array<double, 2>, kMaxServerCount> limits_us_;
  std::array<std::size_t, 2> excluding_counts_{};
};

}  // namespace curlew::point
