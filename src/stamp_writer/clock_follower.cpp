#include "stamp_writer/clock_follower.h"

#include <algorithm>
#include <cmath>
#include <thread>
#include <utility>

#include "client/counter_source.h"
#include "client/time_namespace.h"

namespace curlew {

std::int64_t read_raw_clock_ns() noexcept {
  return read_posix_clock_ns(CLOCK_MONOTONIC_RAW) - read_namespace_offset_ns().value_or(0);
}

void ClockFollower::update_sample() {
  constexpr int kAttemptCount = 3;
  constexpr std::int64_t kRateWindowNs = 1'000'000'000;
  constexpr std::chrono::milliseconds kFirstRateWindow{1};
  const auto read_sample = [this] {
    return read_bracketed([this] { return read_counter(); }, read_raw_clock_ns, kAttemptCount);
  };
  span_ = {};
  const auto kind = read_counter() != 0 ? clock_.get_counter_kind() : std::nullopt;
  ClockReading sample = read_sample();
  if (kind && (!has_page_ || kind != counter_kind_)) {
    older_sample_ = newer_sample_ = sample;
    std::this_thread::sleep_for(kFirstRateWindow);
    sample = read_sample();
  }
  has_page_ = kind && clock_.get_counter_kind() == kind && sample.counter.earliest != 0 &&
              sample.counter.latest != 0;
  if (!has_page_) {
    // Buffered counter values stay on the line through the last sample, if there is one.
    line_.sample.value = line_.raw_ns_per_tick != 0 ? line_.sample.value : sample.value;
    return;
  }
  if (const auto previous_kind = std::exchange(counter_kind_, kind);
      previous_kind && previous_kind != kind) {
    previous_line_ = line_;
  }
  line_.sample = sample;
  if (sample.value - newer_sample_.value >= kRateWindowNs) {
    older_sample_ = std::exchange(newer_sample_, sample);
  }
  const auto tick_count = static_cast<std::int64_t>(sample.counter.get_midpoint() -
                                                    older_sample_.counter.get_midpoint());
  if (tick_count > 0) {
    line_.raw_ns_per_tick =
        static_cast<double>(sample.value - older_sample_.value) / static_cast<double>(tick_count);
  }
}

std::optional<stamp_format::ReferencePoint> ClockFollower::find_reference() {
  // A larger rate means that the counter jumped between the samples.
  constexpr double kMaxRatePpb = 1e6;
  const RecordedTime time = evaluate_counter(line_.sample.counter.get_midpoint());
  if (!has_page_ || !time.has_estimate()) {
    return std::nullopt;
  }
  const double true_ns_per_tick =
      std::ldexp(static_cast<double>(span_.segment.target_slope), -kFractionBits);
  const double rate_ppb = (line_.raw_ns_per_tick / true_ns_per_tick - 1) * 1e9;
  return {{line_.sample.value, time.time_ns,
           std::abs(rate_ppb) <= kMaxRatePpb ? static_cast<std::int32_t>(rate_ppb) : 0}};
}

std::int64_t ClockFollower::CounterLine::convert_to_raw_ns(std::uint64_t counter) const {
  constexpr double kMaxElapsedNs = 1e18;
  const auto tick_count = static_cast<std::int64_t>(counter - sample.counter.get_midpoint());
  const double elapsed_ns = static_cast<double>(tick_count) * raw_ns_per_tick;
  return sample.value + std::llround(std::clamp(elapsed_ns, -kMaxElapsedNs, kMaxElapsedNs));
}

std::int64_t ClockFollower::convert_to_raw_ns(std::uint64_t counter) const {
  return (is_of_previous_counter(counter) ? *previous_line_ : line_).convert_to_raw_ns(counter);
}

void ClockFollower::load_span(std::uint64_t counter) {
  const std::uint32_t page_id = clock_.get_page_id();
  span_ = clock_.find_recorded_span(counter);
  if (clock_.get_counter_kind() != counter_kind_) {
    span_ = {};  // The daemon has changed the counter since the sample.
  }
  clock_id_ = clock_.get_page_id() == page_id ? page_id : 0;
}

}  // namespace curlew
