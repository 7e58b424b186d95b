#include "estimator/bound/causal_source.h"

#include <algorithm>
#include <utility>

#include "estimator/bound/fault_model.h"

namespace curlew {

void CausalSource::copy_record(const CausalSource& other) {
  const CausalSource own = std::exchange(*this, other);
  normalized_limits_ = own.normalized_limits_;
  low_origin_ = own.low_origin_;
  high_origin_ = own.high_origin_;
  low_expiry_ = own.low_expiry_;
  high_expiry_ = own.high_expiry_;
}

void CausalSource::record_width(Duration width) {
  if (min_width_ - width >= kMinRetractedShift) {
    fast_exchanges_.reset();
    shifts_.remove_delay(min_width_ - width);
  }
  min_width_ = std::min(min_width_, width);
  fast_exchanges_ <<= 1;
  fast_exchanges_[0] = width - min_width_ < kMinRetractedShift;
  width_count_ = std::min(width_count_ + 1, kMeanWidthCount);
  mean_width_ += (width - mean_width_) / width_count_;
}

void CausalSource::add_exchange(const Exchange& exchange, const DriftIntegrator& integrator) {
  const CounterTime counter = exchange.counter_receive;
  // Without a schedule, the upper clamp keeps one outage from being read as a long poll interval,
  // and the lower one a pair of requests from being read as a short one.
  poll_interval_ =
      exchange.poll_interval > Duration::zero()
          ? exchange.poll_interval
          : std::clamp(counter - last_counter_,
                       std::max(kMinPollInterval, poll_interval_ - poll_interval_ / 16),
                       std::max(kMinPollInterval, 2 * poll_interval_));
  last_counter_ = counter;

  const Interval<Duration> integral = integrator.get_integral(counter);
  const LimitOrigin origin{get_max_honest_error(exchange), integral.get_width()};
  const TimeInterval normalized =
      integrator.normalize_exchange(exchange)
          .advance_by(Interval<Duration>{exchange.min_delays.reverse, -exchange.min_delays.forward})
          .widen_by(origin.root_distance);
  const TimeInterval received = normalized.advance_by(integral);
  const CounterTime expiry = exchange.counter_send + kLiarWindow;
  if (received.is_empty()) {
    mark_expiry_ = expiry;
    discard_limits();
    return;
  }

  // Interleaved mode completes an exchange late. The stored limits hold from the integrator's
  // counter value on; moved back to `counter`, they would narrow and could exclude true time.
  const CounterTime now = std::max(counter, integrator.get_counter());
  const Interval<Duration> current_integral = now == counter ? integral : integrator.get_integral();
  const TimeInterval measured = normalized.advance_by(current_integral);
  const std::optional<TimeInterval> stored = get_interval(now, current_integral);
  const bool is_consistent = stored && stored->overlaps_with(measured);
  if (stored && !is_consistent) {
    // The lie may be the older exchange, so the mark expires together with that exchange.
    mark_expiry_ = std::max(mark_expiry_, measured.high < stored->low ? low_expiry_ : high_expiry_);
  }
  // Limits that are closer together than any round trip cannot both be current. If the exchange is
  // unqueued, the older one is no better evidence, and may be a lie that has ended or precede a
  // freeze of the counter.
  record_width(received.get_width());
  const Duration max_shifted_width = min_width_ - kMinRetractedShift - min_width_ / 8;
  const Duration common_width =
      is_consistent ? stored->intersect_with(measured).get_width() : Duration::max();
  const bool is_retracted =
      common_width < max_shifted_width &&
      (is_last_exchange_unqueued() || exceeds_queueing(max_shifted_width - common_width));
  if (is_retracted) {
    retraction_expiry_ = counter + kRetractionWindow;
  }
  const bool is_replaced = !is_consistent || is_retracted;
  if (stored && (!is_consistent || (is_retracted && is_path_steady()))) {
    shifts_.add_shift((measured.low - stored->low) / 2 + (measured.high - stored->high) / 2,
                      counter);
  }
  if (is_replaced || normalized.low >= normalized_limits_.low ||
      expiry - low_expiry_ > kLimitReplacementAge) {
    normalized_limits_.low = normalized.low;
    low_origin_ = origin;
    low_expiry_ = expiry;
  }
  if (is_replaced || normalized.high <= normalized_limits_.high ||
      expiry - high_expiry_ > kLimitReplacementAge) {
    normalized_limits_.high = normalized.high;
    high_origin_ = origin;
    high_expiry_ = expiry;
  }
}

}  // namespace curlew
