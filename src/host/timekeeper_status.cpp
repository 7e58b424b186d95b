// The members of Timekeeper that explain its state to operators.

#include <algorithm>

#include "host/timekeeper.h"

namespace curlew {

ServiceLimit Timekeeper::find_limit(CounterTicks now) const {
  const Reading reading = publisher_.predict_reading(now);
  if (reading.has_time()) {
    return get_answer_limit(reading);
  }
  if (!published_estimate_) {
    return withholding_limit_;
  }
  const CounterTime counter_time = scale_.to_counter_time(now);
  const UnixTime time = published_estimate_->time + get_elapsed_time(counter_time);
  if (const std::optional<UnixTime> leap_start = leap_tracker_.get_leap_start();
      leap_start && std::chrono::abs(time - *leap_start) <= std::chrono::seconds{1}) {
    return ServiceLimit::kLeapSecond;
  }
  if (is_at_answer_ceiling(time) && can_answer_after(*published_estimate_, {})) {
    return ServiceLimit::kCommitWait;
  }
  if (const Segment& segment = publisher_.get_segment();
      segment.span_ticks != 0 && segment.start_time_ns > segment.latest_ns) {
    return ServiceLimit::kBehindServedTime;
  }
  return published_estimate_->bound.fresh_until >= counter_time ? ServiceLimit::kBoundTooWide
                                                                : ServiceLimit::kNoQuorum;
}

void Timekeeper::fill_status(CounterTicks now, HostStatus& status) const {
  const CounterTime counter_time = std::max(now_, scale_.to_counter_time(now));
  const EstimatorDiagnostics diagnostics = estimator_->get_diagnostics(counter_time);
  const auto to_page_rate = [this](const std::optional<Rate>& rate) {
    return rate ? std::optional{publisher_.to_page_rate(*rate)} : std::nullopt;
  };
  status.limit = find_limit(now);
  status.bound_terms = diagnostics.bound_terms;
  if (const std::optional<BoundTerms>& terms = status.bound_terms;
      status.limit == ServiceLimit::kBoundTooWide && terms &&
      terms->root_distance > terms->path + terms->rate_uncertainty) {
    status.limit = ServiceLimit::kRootDistance;
  }
  status.local_rate = to_page_rate(diagnostics.local_rate);
  status.baseline_rate = to_page_rate(diagnostics.baseline_rate);
  status.baseline_span = diagnostics.baseline_span;
  status.tolerated_liar_count = votes_.liar_count;
  status.contradiction_count = earlier_contradiction_count_ + diagnostics.contradiction_count;

  if (published_estimate_ && publisher_.predict_reading(now).has_time()) {
    Estimate& estimate = status.estimate.emplace(*published_estimate_);
    if (estimate.time < leap_tracker_.get_leap_start()) {
      status.pending_leap_time = leap_tracker_.get_state().leap_time;
      status.pending_leap_direction = leap_tracker_.get_state().direction;
    }
    for (UnixTime* time : {&estimate.time, &estimate.bound.earliest, &estimate.bound.latest}) {
      *time = leap_tracker_.to_utc(*time);
    }
    for (Rate* rate : {&estimate.rate, &estimate.bound.min_rate, &estimate.bound.max_rate}) {
      *rate = publisher_.to_page_rate(*rate);
    }
  }

  for (std::size_t index = 0; index < std::min(status.servers.size(), diagnostics.sources.size());
       ++index) {
    ServerStatus& server = status.servers[index];
    SourceDiagnostics& source = server.diagnostics = diagnostics.sources[index];
    if (!source.earliest || !source.latest) {
      continue;
    }
    if (published_estimate_) {
      const UnixTime midpoint = *source.earliest + (*source.latest - *source.earliest) / 2;
      server.offset = midpoint - published_estimate_->time - get_elapsed_time(counter_time);
    }
    source.earliest = leap_tracker_.to_utc(*source.earliest);
    source.latest = leap_tracker_.to_utc(*source.latest);
  }
}

}  // namespace curlew
