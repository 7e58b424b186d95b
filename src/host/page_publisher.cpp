#include "host/page_publisher.h"

#include <algorithm>

namespace curlew {

// libcurlew cannot include common/units.h, so it has its own limit.
static_assert(kMaxTimeNs < kTimestampLimit.count());

PagePublisher::PagePublisher(PageWriter& page_writer, HostObserver& observer, CounterScale scale,
                             std::uint64_t page_ticks_per_second)
    : page_writer_(page_writer),
      observer_(observer),
      scale_(scale),
      nominal_offset_{(static_cast<double>(scale.get_ticks_per_second()) /
                           static_cast<double>(page_ticks_per_second) -
                       1) *
                      1e9},
      reported_sequence_(page_writer.get_sequence()) {}

void PagePublisher::publish_estimate(const Estimate& estimate, const LeapState& leap_state,
                                     std::optional<UnixTime> ceiling, CounterTicks now,
                                     std::optional<RelayState> relay_state) {
  constexpr Duration kLeapDuration = std::chrono::seconds{1};
  const auto to_page_time = [&leap_state](UnixTime time) {
    return (time - leap_state.offset).time_since_epoch().count();
  };
  const Bound& bound = estimate.bound;
  const std::optional<UnixTime> expiry_time = leap_state.get_expiry_time();
  const Bound& proved = estimate.proved_bound;
  Duration proof_margin =
      std::max({bound.earliest - proved.earliest, proved.latest - bound.latest, Duration::zero()});
  // Without a known date, the bound may have crossed a month end with a leap second.
  if (leap_state.leap_time == UnixTime{} && proved.latest - proved.earliest > kLeapDuration) {
    proof_margin += kLeapDuration;
  }
  page_writer_.publish(
      {.counter = now,
       .time_ns = to_page_time(estimate.time),
       .earliest_ns = to_page_time(bound.earliest),
       .latest_ns = to_page_time(bound.latest),
       .rate_ppb = to_page_rate(estimate.rate).ppb,
       .min_rate_ppb = to_page_rate(bound.min_rate).ppb,
       .max_rate_ppb = to_page_rate(bound.max_rate).ppb,
       .rate_change_limit_ppb_per_s = bound.rate_change_limit_ppb_per_s,
       .fresh_until_counter = bound.fresh_until < bound.counter
                                  ? now - 1
                                  : now + scale_.to_ticks(bound.fresh_until - bound.counter),
       .route_compensated = bound.route_compensated,
       .proof_margin_ns = proof_margin.count(),
       .proof_margin_ppb = std::max({bound.min_rate.ppb - proved.min_rate.ppb,
                                     proved.max_rate.ppb - bound.max_rate.ppb, 0.0}),
       .is_untraceable = is_untraceable_,
       .leap_seconds = leap_state.direction,
       .leap_time_ns = leap_state.leap_time.time_since_epoch().count(),
       .expiry_time_ns = expiry_time ? to_page_time(*expiry_time) : 0,
       .ceiling_ns = ceiling ? std::optional{to_page_time(*ceiling)} : std::nullopt,
       .relay_state = relay_state});
  report_new_segment();
}

void PagePublisher::publish_unsynchronized() {
  page_writer_.publish_unsynchronized();
  report_new_segment();
}

void PagePublisher::end_estimate(std::int64_t served_time_ns) {
  page_writer_.end_estimate(served_time_ns);
  report_new_segment();
}

void PagePublisher::end_estimate_since(CounterTicks begin_counter) {
  page_writer_.end_estimate_since(begin_counter);
  report_new_segment();
}

void PagePublisher::shorten_segment(CounterTicks end_counter) {
  page_writer_.shorten_segment(end_counter);
  report_new_segment();
}

void PagePublisher::extend_segment(UnixTime ceiling) {
  page_writer_.extend_segment(ceiling.time_since_epoch().count());
  report_new_segment();
}

void PagePublisher::end_counter_run(CounterTicks max_counter) {
  page_writer_.end_counter_run(max_counter);
  report_new_segment();
}

void PagePublisher::forget_served_time() {
  page_writer_.forget_served_time();
  report_new_segment();
}

Reading PagePublisher::predict_reading(CounterTicks now, Duration delay) const {
  const Segment& segment = get_segment();
  const CounterTicks counter = now + scale_.to_ticks(delay);
  return evaluate_segment(
      segment, is_counter_before(counter, segment.start_counter) ? segment.start_counter : counter);
}

RecordedTime PagePublisher::predict_wide_time(CounterTicks now) const {
  const Segment& segment = get_segment();
  const CounterTicks counter =
      is_counter_before(now, segment.start_counter) ? segment.start_counter : now;
  RecordedTime time = evaluate_wide_time(segment, counter);
  for (std::int64_t* time_ns : {&time.time_ns, &time.earliest_ns, &time.latest_ns}) {
    *time_ns -= scale_.to_counter_time(counter - now).time_since_epoch().count();
  }
  return time;
}

void PagePublisher::report_new_segment() {
  if (page_writer_.get_sequence() != reported_sequence_) {
    reported_sequence_ = page_writer_.get_sequence();
    observer_.handle_publication(get_segment());
  }
}

}  // namespace curlew
