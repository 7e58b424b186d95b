#pragma once

#include <optional>
#include <utility>

#include "estimator/bound/drift_integrator.h"
#include "estimator/bound/recent_widths.h"
#include "estimator/bound/saved_state.h"
#include "estimator/bound/shift_history.h"
#include "estimator/exchange.h"

namespace curlew {

/// The tightest limits on true time that causality gives from one server's recent exchanges.
/// Every call takes the same integrator.
class CausalSource {
 public:
  CausalSource() = default;
  explicit CausalSource(const SavedSource& saved)
      : shifts_(saved.shifts), widths_(saved.steady_width), mark_expiry_(saved.mark_expiry) {}

  [[nodiscard]] SavedSource save_source(CounterTime counter) const {
    return {mark_expiry_, shifts_.save_shifts(counter), widths_.find_steady_width()};
  }

  /// An exchange that contradicts the stored limits replaces them and marks the server.
  void add_exchange(const Exchange& exchange, const DriftIntegrator& integrator);

  void discard_limits() { limits_ = {}; }

  /// Keeps only the result of save_source(), and the poll interval, which sets the lifetime of the
  /// generations.
  void discard_exchanges(CounterTime counter) {
    poll_interval_ = std::exchange(*this, CausalSource(save_source(counter))).poll_interval_;
  }

  void widen_limits(const Interval<Duration>& shifts) {
    limits_.normalized = limits_.normalized.advance_by(shifts);
  }

  /// Copies all that `other` knows of the same server except its limits, so `other` may have
  /// another integrator.
  void copy_record(const CausalSource& other) { limits_ = std::exchange(*this, other).limits_; }

  /// The exchange behind one stored limit.
  struct LimitOrigin {
    Duration root_distance{};
    /// Width of the integrals at that exchange.
    Duration integral_width{};
  };

  [[nodiscard]] const LimitOrigin& get_low_origin() const { return limits_.low.origin; }
  [[nodiscard]] const LimitOrigin& get_high_origin() const { return limits_.high.origin; }

  /// Returns the limits at `counter`, where the integrals are `integral`, or std::nullopt if the
  /// server is silent. `counter` does not precede any added exchange.
  [[nodiscard]] std::optional<TimeInterval> get_interval(CounterTime counter,
                                                         const Interval<Duration>& integral) const {
    if (counter >= std::min(limits_.low.expiry, limits_.high.expiry)) {
      return std::nullopt;
    }
    return limits_.normalized.advance_by(integral);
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
    return widen_by_offsets(*interval, shifts_.get_offsets(counter));
  }

  /// Returns how much wider get_widest_interval() is than get_interval().
  [[nodiscard]] Duration get_shift_margin(CounterTime counter) const {
    return has_shifted(counter) ? shifts_.get_offsets(counter).get_width() : Duration{};
  }

  /// Whether the server has taken back a limit in the kLiarWindow before `counter`.
  [[nodiscard]] bool has_shifted(CounterTime counter) const { return shifts_.has_shifts(counter); }

  /// Whether two exchanges of the kLiarWindow before `counter` contradict each other.
  [[nodiscard]] bool is_marked(CounterTime counter) const { return counter < mark_expiry_; }

  /// Whether it is marked, other than by a lie that the vote excluded and that has ended.
  [[nodiscard]] bool has_unexplained_mark(CounterTime counter) const {
    return is_marked(counter) && !is_mark_explained_;
  }

  /// Call when a server that the bound excluded agrees with it again. A new mark undoes this.
  void explain_mark() { is_mark_explained_ = true; }

  /// Whether the server has recently withdrawn a limit, or contradicted one.
  [[nodiscard]] bool has_retracted(CounterTime counter) const {
    return counter < retraction_expiry_ || has_unexplained_mark(counter);
  }

  void clear_retraction() { retraction_expiry_ = {}; }

  /// Returns the counter value at which the server will have missed several polls in a row.
  [[nodiscard]] CounterTime get_fresh_until() const {
    return last_counter_ + kFreshPollCount * poll_interval_;
  }

  [[nodiscard]] Duration get_poll_interval() const { return poll_interval_; }

  /// Whether `other` has replied since this server stopped being fresh.
  [[nodiscard]] bool is_superseded_by(const CausalSource& other) const {
    return get_fresh_until() < other.last_counter_;
  }

 private:
  static constexpr int kFreshPollCount = 4;
  static constexpr Duration kMinPollInterval = std::chrono::seconds{1};

  struct LimitRecord {
    LimitOrigin origin;
    CounterTime expiry;
    /// Of any one exchange since the origin, including it.
    Duration min_width = Duration::max();
  };

  /// Everything that depends on the integrator.
  struct Limits {
    TimeInterval normalized;
    LimitRecord low;
    LimitRecord high;
    /// The normalized limits and the width of the last fast exchange.
    TimeInterval last_fast;
    Duration last_fast_width{};
  };

  enum class Retraction {
    kNone,
    kUnconfirmed,  ///< A shift in an exchange that is too wide to replace the stored limits.
    kQueue,        ///< A queue that has moved can explain it.
    kShift,        ///< The server may have started or ended a lie.
  };

  /// Returns whether the last exchange, whose limits are `measured`, takes back `earlier` limits
  /// that overlap them. No exchange since those has been narrower than `floor`.
  [[nodiscard]] Retraction find_retraction(const TimeInterval& measured,
                                           const TimeInterval& earlier, Duration floor) const;

  /// Returns whether the limit of `record` is so recent that its drift cannot hide a detour.
  [[nodiscard]] static bool is_current(const LimitRecord& record, Duration direct_width,
                                       const Interval<Duration>& integral);

  /// If the exchange with the limits `normalized` has moved a one-way detour to the other
  /// direction, returns the width without the detour.
  [[nodiscard]] std::optional<Duration> find_detour_swap(const TimeInterval& normalized,
                                                         const Interval<Duration>& integral) const;

  /// Notes a mark, a retraction and a shift. Returns whether the stored limits are still valid.
  bool compare_limits(const TimeInterval& normalized, CounterTime counter,
                      const DriftIntegrator& integrator);

  /// Corrects the last shift while exchanges remove its first exchange's queues from the limits.
  /// `previous` are the normalized limits before the last exchange, if that exchange kept them.
  void refine_shift(const std::optional<TimeInterval>& previous,
                    const Interval<Duration>& integral);

  Limits limits_;
  ShiftHistory shifts_;
  RecentWidths widths_;
  /// For each limit, the lowest width since its direction last gained delay.
  Interval<Duration> direct_widths_;
  CounterTime mark_expiry_;
  bool is_mark_explained_ = false;
  CounterTime retraction_expiry_;
  CounterTime last_counter_;
  Duration poll_interval_ = kMinPollInterval;
};

}  // namespace curlew
