#pragma once

#include <cstdint>

#include "client/page_writer.h"
#include "estimator/estimate.h"
#include "host/calibration.h"
#include "host/counter_scale.h"
#include "host/host_observer.h"

namespace curlew {

[[nodiscard]] inline bool answers_at_start(const Segment& segment) {
  return evaluate_segment(segment, segment.start_counter).has_time();
}

/// Converts estimates to the units of the clock page, and reports each new segment.
class PagePublisher {
 public:
  /// `scale` is the estimator's. The references must outlive the publisher.
  PagePublisher(PageWriter& page_writer, HostObserver& observer, CounterScale scale,
                std::uint64_t page_ticks_per_second);

  /// `estimate` applies at `now`, and no answer reaches `ceiling`. Both are on the continuous
  /// scale.
  void publish_estimate(const Estimate& estimate, const LeapState& leap_state,
                        std::optional<UnixTime> ceiling, CounterTicks now,
                        std::optional<RelayState> relay_state = {});
  /// As the functions of PageWriter with the same names.
  void publish_unsynchronized();
  void end_estimate(std::int64_t served_time_ns = -kMaxTimeNs);
  void end_estimate_since(CounterTicks begin_counter);
  void shorten_segment(CounterTicks end_counter);
  void extend_segment(UnixTime ceiling);
  void end_counter_run(CounterTicks max_counter);
  void forget_served_time();

  /// Whether later estimates get kUntraceableFlag.
  [[nodiscard]] bool is_untraceable() const { return is_untraceable_; }
  void set_untraceable(bool is_untraceable) { is_untraceable_ = is_untraceable; }

  [[nodiscard]] const Segment& get_segment() const { return page_writer_.get_newest_segment(); }

  /// Whether no estimate has passed the guards on this counter.
  [[nodiscard]] bool is_page_new() const {
    return page_writer_.find_newest_segment(
               [this](const Segment& segment) { return &segment != &get_segment(); }) == nullptr;
  }

  /// As PageWriter::find_newest_segment().
  [[nodiscard]] const Segment* find_newest_segment(const auto& predicate) const {
    return page_writer_.find_newest_segment(predicate);
  }

  /// Returns the newest segment's answer `delay` after `now`, or at its start if that is later.
  [[nodiscard]] Reading predict_reading(CounterTicks now, Duration delay = {}) const;

  /// Returns the newest segment's estimate and proved interval at `now`, or at its start if that is
  /// later, moved back to `now` at the nominal rate.
  [[nodiscard]] RecordedTime predict_wide_time(CounterTicks now) const;

  /// Converts from the estimator's nominal frequency to the page's.
  [[nodiscard]] Rate to_page_rate(Rate rate) const {
    return {rate.ppb + nominal_offset_.ppb * (1 + rate.ppb * 1e-9)};
  }

 private:
  void report_new_segment();

  PageWriter& page_writer_;
  HostObserver& observer_;
  CounterScale scale_;
  Rate nominal_offset_;
  std::uint64_t reported_sequence_;
  bool is_untraceable_ = (get_segment().flags & kUntraceableFlag) != 0;
};

}  // namespace curlew
