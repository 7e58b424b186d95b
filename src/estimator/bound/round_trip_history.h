#pragma once

#include <array>
#include <cstddef>
#include <optional>
#include <vector>

#include "estimator/exchange.h"

namespace curlew {

/// The latest round trips of one path, without the server's error.
class RoundTripHistory {
 public:
  /// So many of the latest round trips are the recent ones.
  static constexpr std::size_t kRecentCount = 16;

  void add_round_trip(Duration round_trip);

  [[nodiscard]] std::size_t get_added_count() const { return added_count_; }

  /// Returns the lowest recent round trip.
  [[nodiscard]] Duration get_minimum() const { return minimum_; }

  /// Returns the recent round trips, oldest first.
  [[nodiscard]] std::vector<Duration> copy_recent() const;

  /// Returns by how much queues may have inflated get_minimum(), or std::nullopt if there are too
  /// few round trips.
  [[nodiscard]] std::optional<Duration> find_jitter() const;

 private:
  static constexpr std::size_t kStoredCount = 64;

  /// `age` is 0 for the latest round trip.
  [[nodiscard]] Duration get_round_trip(std::size_t age) const {
    return round_trips_[(added_count_ - 1 - age) % kStoredCount];
  }

  /// A ring buffer.
  std::array<Duration, kStoredCount> round_trips_{};
  std::size_t added_count_ = 0;
  Duration minimum_ = Duration::max();
};

}  // namespace curlew
