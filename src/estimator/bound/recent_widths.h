#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <numeric>
#include <optional>
#include <span>
#include <utility>

#include "estimator/bound/fault_model.h"

namespace curlew {

/// The widths of one server's latest exchanges, which describe its current route. Each `floor` is
/// at most get_floor(), and an exchange is *fast* if its width is near that floor.
class RecentWidths {
 public:
  RecentWidths() = default;

  /// Resumes from a result of find_steady_width().
  explicit RecentWidths(std::optional<Duration> steady_width) {
    while (steady_width && added_count_ < kCapacity) {
      add_width(*steady_width);
    }
  }

  [[nodiscard]] std::optional<Duration> find_steady_width() const {
    return is_steady(floor_) ? std::optional{floor_} : std::nullopt;
  }

  void add_width(Duration width) {
    if (added_count_ % kPeriodCount == 0) {
      floor_ = std::exchange(period_floor_, Duration::max());
    }
    widths_[added_count_++ % kCapacity] = width;
    floor_ = std::min(floor_, width);
    period_floor_ = std::min(period_floor_, width);
    if (const Duration recent = std::ranges::min(get_widths());
        recent > floor_ && is_steady(recent)) {
      floor_ = period_floor_ = recent;
    }
  }

  /// Returns the lowest width on the current route: of the last kCapacity exchanges if the path is
  /// steady, and otherwise of one to two periods. Requires a width, as do the other methods.
  [[nodiscard]] Duration get_floor() const { return floor_; }

  [[nodiscard]] bool is_last_fast(Duration floor) const {
    return is_fast(widths_[(added_count_ - 1) % kCapacity], floor);
  }

  /// On a path that is always queued, the lowest width is rare and may include queueing itself.
  [[nodiscard]] bool is_last_unqueued(Duration floor) const {
    constexpr std::size_t kMinFastExchangeCount = 3;
    return is_last_fast(floor) && count_fast_exchanges(floor) >= kMinFastExchangeCount;
  }

  /// On any other path, a small shift is more often a queue that has moved than a lie.
  [[nodiscard]] bool is_steady(Duration floor) const {
    return 4 * count_fast_exchanges(floor) >= 3 * kCapacity;
  }

  /// Returns whether `shift` is too large for a queue that is hidden in `floor`. It uses quantiles,
  /// because a few long waits say nothing about the floor.
  [[nodiscard]] bool exceeds_hidden_queue(Duration shift, Duration floor) const {
    return count_waits_below(shift, floor) >= kCapacity / 2 ||
           count_waits_below(shift / 4, floor) >= kCapacity / 4;
  }

  [[nodiscard]] bool exceeds_mean_wait(Duration shift, Duration floor) const {
    const auto add_share = [](Duration sum, Duration width) {
      return sum + width / static_cast<int>(kCapacity);
    };
    return added_count_ >= kCapacity &&
           shift > std::accumulate(widths_.begin(), widths_.end(), Duration{}, add_share) - floor;
  }

 private:
  static constexpr std::size_t kCapacity = 16;
  /// Even behind queues, the lowest of this many widths is near the route's.
  static constexpr std::size_t kPeriodCount = 64;

  [[nodiscard]] static bool is_fast(Duration width, Duration floor) {
    return width - floor < kMinRetractedShift;
  }

  [[nodiscard]] std::span<const Duration> get_widths() const {
    return std::span(widths_).first(std::min(added_count_, kCapacity));
  }

  [[nodiscard]] std::size_t count_fast_exchanges(Duration floor) const {
    return count_waits_below(kMinRetractedShift, floor);
  }

  [[nodiscard]] std::size_t count_waits_below(Duration limit, Duration floor) const {
    return std::ranges::count_if(get_widths(),
                                 [=](Duration width) { return width - floor < limit; });
  }

  /// A ring buffer.
  std::array<Duration, kCapacity> widths_{};
  std::size_t added_count_ = 0;
  Duration floor_ = Duration::max();
  Duration period_floor_ = Duration::max();
};

}  // namespace curlew
