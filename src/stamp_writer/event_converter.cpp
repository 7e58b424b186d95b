#include "stamp_writer/event_converter.h"

#include <optional>

#include "client/time_namespace.h"

namespace curlew {

using stamp_format::EventKind;
using stamp_format::RecordedEvent;

namespace {

/// The first measurement of the raw clock's rate has a window of only 1 ms.
constexpr std::int64_t kRateRefinementNs = 1'000'000'000;

}  // namespace

stamp_format::ReferencePoint EventConverter::get_refined_reference() const {
  return latest_reference_.counter_ns - first_reference_.counter_ns >= kRateRefinementNs
             ? latest_reference_
             : stamp_format::ReferencePoint{};
}

void EventConverter::sample_clock(ClockFollower* clock) {
  sampled_clock_ = clock;
  clock->update_sample();
  suspended_ns_ = read_suspended_ns();
  if (const auto reference = clock->find_reference()) {
    if (!first_reference_.has_value()) {
      first_reference_ = *reference;
    } else if (latest_reference_.counter_ns - first_reference_.counter_ns < kRateRefinementNs) {
      first_reference_.rate_ppb = reference->rate_ppb;
    }
    latest_reference_ = *reference;
    reference_suspended_ns_ = suspended_ns_;
    interruption_raw_ns_.reset();
  } else if (latest_reference_.has_value() && clock->has_page() && !interruption_raw_ns_) {
    interruption_raw_ns_ = read_raw_clock_ns();
  }
}

std::int64_t EventConverter::extrapolate_time_ns(std::int64_t raw_ns) const {
  const std::int64_t suspend_ns = suspended_ns_ - reference_suspended_ns_;
  return latest_reference_.convert_counter(raw_ns + (suspend_ns >= kMinSuspendNs ? suspend_ns : 0));
}

bool EventConverter::awaits_estimate(ClockFollower* clock) {
  constexpr std::int64_t kTimeoutNs = 5'000'000'000;
  if (clock == nullptr) {
    return false;
  }
  sample_clock(clock);
  return interruption_raw_ns_ && read_raw_clock_ns() - *interruption_raw_ns_ < kTimeoutNs;
}

std::int64_t EventConverter::read_earliest_time_ns(ClockFollower* clock) {
  if (clock == nullptr) {
    return stamp_format::kNoTimeNs;
  }
  sample_clock(clock);
  if (const RecordedTime time = clock->evaluate_sample(); time.has_interval()) {
    return time.earliest_ns;
  }
  return latest_reference_.has_value() ? extrapolate_time_ns(read_raw_clock_ns())
                                       : stamp_format::kNoTimeNs;
}

[[gnu::always_inline]] inline RecordedEvent EventConverter::convert_counter(
    const BufferedEvent& event, std::uint32_t& clock_id) {
  const bool is_append_time = event.source == BufferedEvent::Source::kAppendCounter;
  const auto make_event = [&](std::int64_t time_ns, EventKind kind) {
    return RecordedEvent{{time_ns, time_ns, time_ns}, event.event_id, kind};
  };
  const EventKind estimate_kind =
      is_append_time ? EventKind::kAppendEstimate : EventKind::kEstimate;
  auto raw_ns = static_cast<std::int64_t>(event.value);
  if (event.detail.clock != nullptr) [[likely]] {
    const RecordedTime time = event.detail.clock->evaluate_counter(event.value);
    if (time.has_interval() && !is_append_time) [[likely]] {
      if (event.source == BufferedEvent::Source::kCurrentCounter) {
        clock_id = event.detail.clock->get_clock_id();
      }
      return {{time.time_ns, time.earliest_ns, time.latest_ns},
              event.event_id,
              time.has_answer() ? EventKind::kSynchronized : EventKind::kWideInterval};
    }
    if (time.has_estimate()) {
      return make_event(time.time_ns, estimate_kind);
    }
    raw_ns = event.detail.clock->convert_to_raw_ns(event.value);
  }
  if (latest_reference_.has_value()) {
    return make_event(extrapolate_time_ns(raw_ns), estimate_kind);
  }
  return make_event(raw_ns, is_append_time ? EventKind::kAppendCounter : EventKind::kCounter);
}

stamp_format::EncodedBlock EventConverter::encode_block(std::span<const BufferedEvent> events,
                                                        ClockFollower* default_clock) {
  sampled_clock_ = nullptr;
  converted_events_.resize(std::max(converted_events_.size(), events.size()));
  std::optional<std::uint32_t> common_clock_id;
  std::size_t count = 0;
  for (; count < events.size() && (count == 0 || events[count].refused_count == 0); ++count) {
    const BufferedEvent& event = events[count];
    RecordedEvent& converted = converted_events_[count];
    std::uint32_t clock_id = event.clock_id;
    if (event.source == BufferedEvent::Source::kStamp) {
      const auto time_ns = static_cast<std::int64_t>(event.value);
      converted = {{time_ns, time_ns - event.detail.distances.earliest_ns,
                    time_ns + event.detail.distances.latest_ns},
                   event.event_id,
                   EventKind::kSynchronized};
    } else {
      if (ClockFollower* const clock =
              event.detail.clock != nullptr ? event.detail.clock : default_clock;
          clock != sampled_clock_ && clock != nullptr) [[unlikely]] {
        sample_clock(clock);
      }
      converted = convert_counter(event, clock_id);
    }
    if (converted.kind == EventKind::kSynchronized) {
      common_clock_id = common_clock_id.value_or(clock_id) == clock_id ? clock_id : 0;
    }
  }
  auto block = stamp_format::encode_block(std::span(converted_events_).first(count), encoder_);
  block.totals.refused_event_count = events.front().refused_count;
  block.totals.clock_id = common_clock_id.value_or(0);
  return block;
}

}  // namespace curlew
