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
  ClockReading sample = read_sample();
  if (!has_page_ && sample.counter.earliest != 0) {
    // This page may have another counter than the previous one.
    older_sample_ = newer_sample_ = sample;
    std::this_thread::sleep_for(kFirstRateWindow);
    sample = read_sample();
  }
  has_page_ = sample.counter.earliest != 0 && sample.counter.latest != 0;
  if (!has_page_) {
    // Buffered counter values stay on the line through the last sample, if there is one.
    sample_.value = raw_ns_per_tick_ != 0 ? sample_.value : sample.value;
    return;
  }
  sample_ = sample;
  if (sample_.value - newer_sample_.value >= kRateWindowNs) {
    older_sample_ = std::exchange(newer_sample_, sample_);
  }
  const auto tick_count = static_cast<std::int64_t>(sample_.counter.get_midpoint() -
                                                    older_sample_.counter.get_midpoint());
  if (tick_count > 0) {
    raw_ns_per_tick_ =
        static_cast<double>(sample_.value - older_sample_.value) / static_cast<double>(tick_count);
  }
}

std::optional<stamp_format::ReferencePoint> ClockFollower::find_reference() {
  // A larger rate means that the counter jumped between the samples.
  constexpr double kMaxRatePpb = 1e6;
  const RecordedTime time = evaluate_counter(sample_.counter.get_midpoint());
  if (!has_page_ || !time.has_estimate()) {
    return std::nullopt;
  }
  const double true_ns_per_tick =
      std::ldexp(static_cast<double>(span_.segment.target_slope), -kFractionBits);
  const double rate_ppb = (raw_ns_per_tick_ / true_ns_per_tick - 1) * 1e9;
  return {{sample_.value, time.time_ns,
           std::abs(rate_ppb) <= kMaxRatePpb ? static_cast<std::int32_t>(rate_ppb) : 0}};
}

std::int64_t ClockFollower::convert_to_raw_ns(std::uint64_t counter) const {
  constexpr double kMaxElapsedNs = 1e18;
  const auto tick_count = static_cast<std::int64_t>(counter - sample_.counter.get_midpoint());
  const double elapsed_ns = static_cast<double>(tick_count) * raw_ns_per_tick_;
  return sample_.value + std::llround(std::clamp(elapsed_ns, -kMaxElapsedNs, kMaxElapsedNs));
}

void ClockFollower::load_span(std::uint64_t counter) {
  const std::uint32_t page_id = clock_.get_page_id();
  span_ = clock_.find_recorded_span(counter);
  clock_id_ = clock_.get_page_id() == page_id ? page_id : 0;
}

}  // namespace curlew
