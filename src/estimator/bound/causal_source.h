#pragma once

#include <bitset>
#include <optional>

#include "estimator/bound/drift_integrator.h"
#include "estimator/bound/shift_history.h"
#include "estimator/exchange.h"

namespace curlew {

/// The tightest limits on true time that causality gives from one server's recent exchanges.
/// Every call takes the same integrator.
class CausalSource {
 public:
  CausalSource() = default;
  explicit CausalSource(CounterTime mark_expiry) : mark_expiry_(mark_expiry) {}

  /// An exchange that contradicts the stored limits replaces them and marks the server.
  void add_exchange(const Exchange& exchange, const DriftIntegrator& integrator);

  void discard_limits() { low_expiry_ = high_expiry_ = CounterTime{}; }

  void widen_limits(const Interval<Duration>& shifts) {
    normalized_limits_ = normalized_limits_.advance_by(shifts);
  }

  /// Copies all that `other` knows of the same server except its limits, so `other` may have
  /// another integrator.
  void copy_record(const CausalSource& other);

  /// The exchange behind one stored limit.
  struct LimitOrigin {
    Duration root_distance{};
    /// Width of the integrals at that exchange.
    Duration integral_width{};
  };

  [[nodiscard]] const LimitOrigin& get_low_origin() const { return low_origin_; }
  [[nodiscard]] const LimitOrigin& get_high_origin() const { return high_origin_; }

  /// Returns the limits at `counter`, where the integrals are `integral`, or std::nullopt if the
  /// server is silent. `counter` does not precede any added exchange.
  [[nodiscard]] std::optional<TimeInterval> get_interval(CounterTime counter,
                                                         const Interval<Duration>& integral) const {
    if (counter >= std::min(low_expiry_, high_expiry_)) {
      return std::nullopt;
    }
    return normalized_limits_.advance_by(integral);
  }

  /// As get_interval(), but widened by the server's recent shifts, because either side of a shift
  /// may be the lie. A lie that starts with one therefore votes only once the limits of every lie
  /// that ended before it have expired.
  [[nodiscard]] std::optional<TimeInterval> get_widest_interval(
      CounterTime counter, const Interval<Duration>& integral) const {
    const std::optional<TimeInterval> interval = get_interval(counter, integral);
    if (!interval || !has_shifted(counter)) [[likely]] {
      return interval;
    }
    return interval->advance_by(shifts_.get_offsets());
  }

  /// Whether the server has taken back a limit in the kLiarWindow before `counter`.
  [[nodiscard]] bool has_shifted(CounterTime counter) const { return shifts_.has_shifts(counter); }

  /// Whether two exchanges of the kLiarWindow before `counter` contradict each other.
  [[nodiscard]] bool is_marked(CounterTime counter) const { return counter < mark_expiry_; }
  [[nodiscard]] CounterTime get_mark_expiry() const { return mark_expiry_; }

  /// Whether the server has recently withdrawn a limit, or contradicted one.
  [[nodiscard]] bool has_retracted(CounterTime counter) const {
    return counter < retraction_expiry_ || is_marked(counter);
  }

  void clear_retraction() { retraction_expiry_ = {}; }

  /// Returns the counter value at which the server will have missed several polls in a row.
  [[nodiscard]] CounterTime get_fresh_until() const {
    return last_counter_ + kFreshPollCount * poll_interval_;
  }

 private:
  static constexpr int kFreshPollCount = 4;
  static constexpr Duration kMinPollInterval = std::chrono::seconds{1};
  static constexpr int kMeanWidthCount = 16;

  void record_width(Duration width);

  /// On a path that is always queued, the lowest width is rare and may include queueing itself.
  [[nodiscard]] bool is_last_exchange_unqueued() const {
    constexpr std::size_t kMinFastExchangeCount = 3;
    return fast_exchanges_[0] && fast_exchanges_.count() >= kMinFastExchangeCount;
  }

  /// Returns whether `shift` is too large for a queue that is hidden in the lowest width.
  [[nodiscard]] bool exceeds_queueing(Duration shift) const {
    return width_count_ == kMeanWidthCount && shift > mean_width_ - min_width_;
  }

  /// On any other path, a shift is more often a queue that has moved than a lie.
  [[nodiscard]] bool is_path_steady() const {
    return 4 * fast_exchanges_.count() >= 3 * fast_exchanges_.size();
  }

  TimeInterval normalized_limits_;
  ShiftHistory shifts_;
  LimitOrigin low_origin_;
  LimitOrigin high_origin_;
  CounterTime low_expiry_;
  CounterTime high_expiry_;
  CounterTime mark_expiry_;
  CounterTime retraction_expiry_;
  /// Of any one exchange.
  Duration min_width_ = Duration::max();
  /// An exponential mean over about `width_count_` exchanges.
  Duration mean_width_{};
  int width_count_ = 0;
  /// Which of the latest exchanges, newest first, were near `min_width_`.
  std::bitset<16> fast_exchanges_;
  CounterTime last_counter_;
  Duration poll_interval_ = kMinPollInterval;
};

}  // namespace curlew
