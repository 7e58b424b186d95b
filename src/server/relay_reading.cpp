#include "server/relay_reading.h"

#include <algorithm>
#include <chrono>

#include "client/publication.h"
#include "client/relay_state.h"
#include "ntp/relay_identity.h"

namespace curlew {
namespace {

/// Covers the rounding of a timestamp to NTP's format, and back to nanoseconds.
constexpr Duration kTimestampRounding{2};
/// In the end of a month, clients take a reply without an announcement for a denial. This covers
/// the 40 s of LeapTracker and the error of their clocks.
constexpr Duration kRelayDenialPeriod = std::chrono::seconds{41};
/// By then a relay has final denials, and its clients need no less.
constexpr Duration kRelayFinalDenialPeriod = std::chrono::milliseconds{3500};

UnixTime to_unix_time(std::int64_t time_ns) { return UnixTime{Duration{time_ns}}; }

Duration get_proved_distance(const RecordedTime& time) {
  return Duration{static_cast<std::int64_t>(
      std::min<std::uint64_t>(std::max(get_distance_ns(time.earliest_ns, time.time_ns),
                                       get_distance_ns(time.time_ns, time.latest_ns)),
                              kMaxBoundNs + 1))};
}

/// `time` is that of `segment` at `counter`.
LeapIndicator select_leap_indicator(const Segment& segment, const RelayState& state,
                                    std::uint64_t counter, UnixTime time) {
  using std::chrono::days;
  const std::chrono::sys_days midnight = std::chrono::floor<days>(time) + days{1};
  const Duration remaining = midnight - time;
  if ((state.leap_seconds == 0 && remaining > kRelayDenialPeriod) ||
      std::chrono::year_month_day{midnight}.day() != std::chrono::day{1}) {
    return LeapIndicator::kNone;
  }
  if (state.leap_seconds != 0) {
    return state.leap_seconds > 0 ? LeapIndicator::kInsertSecond : LeapIndicator::kDeleteSecond;
  }
  // Only a final denial lets the proved interval cross midnight. Only a fresh denial is current.
  const std::uint64_t span_ticks = WideExtension::decode_flags(segment.flags).span_ticks;
  const bool is_denied = ((state.has_provisional_denial && remaining > kRelayFinalDenialPeriod) ||
                          to_unix_time(extrapolate_estimate(
                              segment, segment.start_counter + span_ticks)) > midnight) &&
                         counter - segment.start_counter < segment.fresh_ticks;
  return is_denied ? LeapIndicator::kNone : LeapIndicator::kUnsynchronized;
}

ReferenceReading make_unsynchronized_reading() {
  return {.leap = LeapIndicator::kUnsynchronized,
          .stratum = 0,
          .has_fine_root_distance = true,
          .reference_id = make_reference_id("INIT")};
}

}  // namespace

ReferenceReading make_relay_reading(const Segment& segment, std::uint64_t counter_key,
                                    const RelayTiming& timing) {
  const std::optional<RelayState> state = load_relay_state(segment);
  if (!state || !evaluate_segment<UnsharedMemory>(segment, timing.transmit_counter).has_time()) {
    return make_unsynchronized_reading();
  }
  // The segment may correct its predecessor, so it also gives the receive timestamp.
  const RecordedTime receive =
      evaluate_wide_time(segment, is_counter_before(timing.receive_counter, segment.start_counter)
                                      ? segment.start_counter
                                      : timing.receive_counter);
  const RecordedTime transmit = evaluate_wide_time(segment, timing.transmit_counter);
  const Duration distance = std::max(get_proved_distance(receive), get_proved_distance(transmit));
  const auto is_encodable = [](const RecordedTime& time) {
    return time.has_interval() && 0 <= time.time_ns && time.time_ns < kTimestampLimit.count();
  };
  if (!is_encodable(receive) || !is_encodable(transmit) || distance.count() > kMaxBoundNs) {
    return make_unsynchronized_reading();
  }
  const LeapIndicator leap = select_leap_indicator(segment, *state, timing.transmit_counter,
                                                   to_unix_time(transmit.time_ns));
  if (leap == LeapIndicator::kUnsynchronized) {
    return make_unsynchronized_reading();
  }
  return {.receive = to_unix_time(receive.time_ns),
          .transmit = to_unix_time(transmit.time_ns),
          .root_dispersion = distance + kTimestampRounding,
          .leap = leap,
          .stratum = kRelayStratum,
          .has_fine_root_distance = true,
          .reference_id =
              encode_relay_identity({.tag = get_relay_tag(counter_key),
                                     .rests_on_declaration = state->rests_on_declaration,
                                     .is_untraceable = (segment.flags & kUntraceableFlag) != 0})};
}

ReferenceReading make_relay_reading(const RecordedSpan& span, std::uint64_t counter_key,
                                    const RelayTiming& timing) {
  return span.max_evidence == TimeEvidence::kAnswer
             ? make_relay_reading(span.segment, counter_key, timing)
             : make_unsynchronized_reading();
}

ReferenceReading make_relay_reading(const ClockPage& page, const RelayTiming& timing) {
  return make_relay_reading(find_recorded_span(page, timing.transmit_counter),
                            SharedMemory::load(page.counter_key), timing);
}

}  // namespace curlew
