#include "bench/simulate/relay_recording.h"

#include <algorithm>
#include <chrono>

#include "bench/score/promises.h"
#include "bench/score/score_limits.h"
#include "server/relay_reading.h"

namespace curlew {

void RelayRecording::select_span(sim::TimeSpan span) {
  end_time_ = span.end;
  counter_.extend_history(span.end);
  counter_.discard_history(span.start);
  while (states_.size() > kSegmentRingSize && states_[kSegmentRingSize].time < span.start) {
    states_.pop_front();
  }
}

std::optional<ReferenceReading> RelayRecording::read_reference(sim::TimeSpan service) const {
  return service.end < end_time_ ? make_reading(service) : std::nullopt;
}

void RelayRecording::record_metrics(Tally& tally) const {
  tally.record_metric("relay_probe_count", probe_count_, MetricMerge::kSum);
  tally.record_metric("relay_answer_count", answer_count_, MetricMerge::kSum);
  tally.record_metric(kRelayWrongAnswerMetric, wrong_answer_count_, MetricMerge::kSum);
  if (violation_count_ > answer_count_ / score_limits::kAnswersPerPermittedMiss) {
    tally.record_metric(kFailingRelayMetric, 1, MetricMerge::kSum);
  }
  tally.record_metric("relay_root_distance_sum_ns", root_distance_sum_.count(), MetricMerge::kSum);
}

void RelayRecording::handle_page(sim::ScenarioTime time, const ClockPage& page,
                                 bool is_machine_running) {
  states_.push_back({time, page.get_segment(page.head / 2), page.counter_key, is_machine_running});
}

void RelayRecording::handle_probe(const Probe& probe, const Reading& /*reading*/) {
  ++probe_count_;
  counter_.extend_history(probe.scenario_time);
  const std::optional reading = make_reading({probe.scenario_time, probe.scenario_time});
  if (reading && reading->leap != LeapIndicator::kUnsynchronized) {
    ++answer_count_;
    root_distance_sum_ += reading->root_dispersion;
    if (std::chrono::abs(reading->transmit - probe.true_time) > reading->root_dispersion) {
      ++wrong_answer_count_;
      violation_count_ += std::ranges::none_of(unproved_spans_,
                                               [&probe](sim::TimeSpan span) {
                                                 return span.contains_time(probe.scenario_time);
                                               })
                              ? 1
                              : 0;
    }
  }
}

std::optional<ReferenceReading> RelayRecording::make_reading(sim::TimeSpan service) const {
  auto state = std::prev(std::ranges::upper_bound(states_, service.end, {}, &PageState::time));
  const RelayTiming timing{.receive_counter = counter_.get_history_ticks(service.start),
                           .transmit_counter = counter_.get_history_ticks(service.end)};
  if (!state->is_machine_running) {
    return std::nullopt;
  }
  // As in the page's ring, a segment applies from its start on. A power loss has left an empty one.
  while (state != states_.begin() &&
         is_counter_before(timing.transmit_counter, state->newest_segment.start_counter)) {
    --state;
  }
  return make_relay_reading(state->newest_segment, state->counter_key, timing);
}

}  // namespace curlew
