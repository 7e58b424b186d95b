#pragma once

#include <algorithm>
#include <optional>

#include "estimator/bound/recent_widths.h"
#include "estimator/bound/shift_history.h"
#include "estimator/bound/source_limits.h"

namespace curlew {

/// What a SourceMonitor keeps across a gap in which it cannot compare exchanges, such as a restart.
struct SavedSource {
  CounterTime mark_expiry;
  SavedShifts shifts;
  /// Set if the path is steady, so that the next shift counts at once.
  std::optional<Duration> steady_width;
  Duration poll_interval{};
};

/// Compares each exchange of one server with that server's earlier ones, once, when it arrives. Its
/// findings only remove or widen limits. They are inputs of the bound, which no replay revises.
class SourceMonitor {
 public:
  struct Finding {
    /// Whether the server's earlier limits still count.
    bool is_consistent = false;
    /// For LoggedExchange::min_width; unset if the exchange contradicts itself.
    std::optional<Duration> width;
  };

  SourceMonitor() = default;
  explicit SourceMonitor(const SavedSource& saved)
      : shifts_(saved.shifts),
        widths_(saved.steady_width),
        mark_expiry_(saved.mark_expiry),
        poll_interval_(std::max(saved.poll_interval, kMinPollInterval)) {}

  [[nodiscard]] SavedSource save_source(CounterTime counter) const {
    return {mark_expiry_, shifts_.save_shifts(counter), widths_.find_steady_width(),
            poll_interval_};
  }

  /// `limits` are the server's before `exchange`, and are normalized by `integrator`. An exchange
  /// that contradicts them marks the server.
  [[nodiscard]] Finding check_exchange(const Exchange& exchange, const SourceLimits& limits,
                                       const DriftIntegrator& integrator);

  /// Call when the server's last exchanges have turned out to be false.
  void forget_last_exchange() { last_fast_.reset(); }

  /// Whether the server has taken back a limit in the kLiarWindow before `counter`.
  [[nodiscard]] bool has_shifted(CounterTime counter) const { return shifts_.has_shifts(counter); }

  /// Returns how far the server's limits must move outward to include those before its shifts.
  [[nodiscard]] Interval<Duration> get_margin(CounterTime counter) const {
    return shifts_.get_offsets(counter);
  }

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

 private:
  static constexpr int kFreshPollCount = 4;
  static constexpr Duration kMinPollInterval = std::chrono::seconds{1};

  struct FastExchange {
    CounterTime counter;
    /// At `counter`.
    TimeInterval limits;
    Duration width{};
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

  /// If the exchange with the limits `normalized` has moved a one-way detour to the other
  /// direction, returns the width without the detour.
  [[nodiscard]] std::optional<Duration> find_detour_swap(const SourceLimits& limits,
                                                         const TimeInterval& normalized,
                                                         const Interval<Duration>& integral) const;

  /// Notes a mark, a retraction and a shift. Returns whether `limits` are still valid.
  bool compare_limits(const SourceLimits& limits, const TimeInterval& normalized,
                      CounterTime counter, const DriftIntegrator& integrator);

  void update_poll_interval(const Exchange& exchange);
  void update_direct_widths(const SourceLimits& limits, const SourceLimits& measured,
                            Duration width, const Interval<Duration>& integral);

  /// Corrects the last shift while exchanges remove its first exchange's queues from the limits.
  void refine_shift(SourceLimits limits, const SourceLimits& measured, CounterTime counter,
                    const Interval<Duration>& integral);

  ShiftHistory shifts_;
  RecentWidths widths_;
  std::optional<FastExchange> last_fast_;
  /// For each limit, the lowest width since its direction last gained delay.
  Interval<Duration> direct_widths_;
  CounterTime mark_expiry_;
  bool is_mark_explained_ = false;
  CounterTime retraction_expiry_;
  CounterTime last_counter_;
  Duration poll_interval_ = kMinPollInterval;
};

}  // namespace curlew
