#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <span>

#include "estimator/exchange.h"
#include "estimator/point/sample.h"

namespace curlew::point {

/// An interval-intersection vote on the clock's error.
class ErrorVote {
 public:
  /// By one path, the clock is at most limits_us[kForward] behind and limits_us[kReverse] ahead.
  void add_interval(const std::array<double, 2>& limits_us) {
    for (const std::size_t direction : kDirections) {
      if (limits_us[direction] < 0) {
        negative_limits_us_[direction][counts_[direction]++] = limits_us[direction];
      }
    }
  }

  /// Returns the smallest advance of the clock that at most `max_excluding_count` paths exclude on
  /// a side.
  [[nodiscard]] double find_advance_us(std::size_t max_excluding_count) {
    double advance_us = 0;
    for (const std::size_t direction : kDirections) {
      if (counts_[direction] > max_excluding_count) {
        const std::span limits =
            std::span(negative_limits_us_[direction]).first(counts_[direction]);
        std::ranges::sort(limits);
        advance_us += kDirectionSigns[direction] * limits[max_excluding_count];
      }
    }
    return advance_us;
  }

 private:
  std::array<std::array<double, kMaxServerCount>, 2> negative_limits_us_;
  std::array<std::size_t, 2> counts_{};
};

}  // namespace curlew::point
