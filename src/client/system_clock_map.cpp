#include "client/system_clock_map.h"

#include <algorithm>
#include <cmath>

#include "client/sorted_search.h"

namespace curlew {
namespace {

/// The spacing of the samples that are kept. Under a tight declaration, it suffices to measure a
/// rate. Otherwise the margin is proportional to the spacing.
constexpr std::int64_t kSparseSpacingNs = 1'000'000;
constexpr std::int64_t kDenseSpacingNs = 50'000;  // 10 s of samples take 8 MB.
constexpr std::uint32_t kMaxSparseSlewPpm = 1'000;
/// The intervals on each side of an event that show how steady the system clock's frequency is.
constexpr std::size_t kNeighborCount = 4;
/// A declared slew is raised by this multiple of the largest difference from a neighbor's rate,
/// which covers most violations of the declaration. See journal/system-time-conversion.md.
constexpr double kVariationFactor = 4;
/// The kernel's limit on a lasting frequency correction.
constexpr double kMaxFrequencyCorrection = 500e-6;

/// Keeps the sums and differences of corrected CLOCK_MONOTONIC values from overflowing.
std::int64_t clamp_monotonic_time(std::int64_t time_ns) {
  constexpr std::int64_t kLimitNs = (std::int64_t{1} << 61) - 1;
  return std::clamp(time_ns, -kLimitNs, kLimitNs);
}

double get_elapsed_ticks(const ClockSample& before, const ClockSample& after) {
  return static_cast<double>(
      static_cast<std::int64_t>(after.counter.get_midpoint() - before.counter.get_midpoint()));
}

double get_elapsed_ns(const ClockSample& before, const ClockSample& after) {
  return static_cast<double>(after.system_time_ns - before.system_time_ns);
}

double sum_bracket_ticks(const ClockSample& before, const ClockSample& after) {
  return static_cast<double>(before.counter.get_width() + after.counter.get_width());
}

/// Returns the index of the first of `samples`, from 1 on, that is not before `time_ns`. It
/// searches exponentially from the end, because live conversions are of recent times.
std::size_t find_recent_sample(const auto& samples, std::int64_t time_ns) {
  std::size_t distance = 1;
  const std::size_t last_index = samples.size() - 1;
  while (distance < last_index && samples[last_index - distance].system_time_ns >= time_ns) {
    distance = std::min(8 * distance, last_index);
  }
  return std::ranges::lower_bound(samples.end() - static_cast<std::ptrdiff_t>(distance),
                                  samples.end(), time_ns, {}, &ClockSample::system_time_ns) -
         samples.begin();
}

}  // namespace

bool SystemClockMap::add_sample(const ClockSample& clock_sample, bool is_step_reported,
                                std::optional<std::uint32_t> max_slew_ppm) {
  DeclaredSample sample{clock_sample, max_slew_ppm.value_or(kUndeclared)};
  sample.monotonic_time_ns = clamp_monotonic_time(sample.monotonic_time_ns + monotonic_offset_ns_);
  if (runs_.empty()) {
    runs_.push_back({sample.system_time_ns, sample.system_time_ns, {sample}});
    return false;
  }
  Run& run = runs_.back();
  const ClockSample& previous = run.samples.back();
  if (is_step_reported || is_stepped(previous, sample)) {
    if (const auto elapsed_ns = measure_namespace_change(previous, sample)) {
      sample.monotonic_time_ns = clamp_monotonic_time(previous.monotonic_time_ns + *elapsed_ns);
      monotonic_offset_ns_ = sample.monotonic_time_ns - clock_sample.monotonic_time_ns;
    }
    // The step was at any time in between, so either run may extend over the whole interval.
    const std::int64_t interval_ns =
        std::abs(sample.monotonic_time_ns - previous.monotonic_time_ns);
    run.max_time_ns += interval_ns;
    runs_.push_back({sample.system_time_ns - interval_ns, sample.system_time_ns, {sample}});
    return true;
  }
  if (sample.system_time_ns == previous.system_time_ns) {
    return false;
  }
  const std::int64_t spacing_ns =
      max_slew_ppm_.value_or(kUndeclared) <= kMaxSparseSlewPpm ? kSparseSpacingNs : kDenseSpacingNs;
  // An interval below the spacing stays only if the mean of it and the next one is not below it.
  if (run.samples.size() > 1 &&
      previous.system_time_ns - run.samples.end()[-2].system_time_ns < spacing_ns &&
      sample.system_time_ns - run.samples.end()[-2].system_time_ns < 2 * spacing_ns) {
    sample.max_slew_ppm = std::max(sample.max_slew_ppm, run.samples.back().max_slew_ppm);
    run.samples.back() = sample;
  } else {
    run.samples.push_back(sample);
  }
  run.max_time_ns = sample.system_time_ns;
  return false;
}

/// If the system clock and the counter agree and CLOCK_MONOTONIC does not, `sample` was taken in
/// another time namespace, whose offset is no elapsed time. Returns the elapsed time in that case.
/// A suspend only makes CLOCK_MONOTONIC advance less.
std::optional<std::int64_t> SystemClockMap::measure_namespace_change(
    const ClockSample& previous, const ClockSample& sample) const {
  const std::int64_t elapsed_ns = sample.system_time_ns - previous.system_time_ns;
  const std::int64_t monotonic_ns = sample.monotonic_time_ns - previous.monotonic_time_ns;
  const double counter_ns = get_elapsed_ticks(previous, sample) / nominal_ticks_per_ns_;
  const double tolerance_ns =
      kMaxSlewFraction * counter_ns + sum_bracket_ticks(previous, sample) / nominal_ticks_per_ns_;
  if (std::abs(static_cast<double>(elapsed_ns) - counter_ns) <= tolerance_ns &&
      (monotonic_ns < 0 || static_cast<double>(monotonic_ns) > counter_ns + tolerance_ns)) {
    // A step may be hidden as well, so this is the longest time that the counter allows.
    return std::llround(std::clamp(counter_ns + tolerance_ns, 0.0, 0x1p62));
  }
  return std::nullopt;
}

void SystemClockMap::discard_before(std::int64_t monotonic_time_ns) {
  monotonic_time_ns += monotonic_offset_ns_;
  while (runs_.size() > 1 && runs_[1].samples.front().monotonic_time_ns < monotonic_time_ns) {
    runs_.pop_front();
  }
  if (runs_.empty()) {
    return;
  }
  Run& run = runs_.front();
  while (run.samples.size() > kNeighborCount + 1 &&
         run.samples[kNeighborCount + 1].monotonic_time_ns < monotonic_time_ns) {
    run.samples.pop_front();
    run.min_time_ns = run.samples.front().system_time_ns;
  }
}

bool SystemClockMap::may_contain(std::int64_t time_ns) const {
  return std::ranges::any_of(runs_, [time_ns](const Run& run) {
    return run.min_time_ns <= time_ns && time_ns <= run.max_time_ns;
  });
}

std::optional<SampleInterval> SystemClockMap::find_interval(std::int64_t time_ns,
                                                            std::uint32_t resolution_ns,
                                                            std::size_t hint) const {
  const Run* run = nullptr;
  // The times around `time_ns` that no other run may have shown.
  std::int64_t min_time_ns = INT64_MIN;
  std::int64_t max_time_ns = INT64_MAX;
  for (const Run& candidate : runs_) {
    if (candidate.max_time_ns < time_ns) {
      min_time_ns = std::max(min_time_ns, candidate.max_time_ns + 1);
    } else if (time_ns < candidate.min_time_ns - resolution_ns) {
      max_time_ns = std::min(max_time_ns, candidate.min_time_ns - resolution_ns - 1);
    } else if (std::exchange(run, &candidate) != nullptr) {
      return std::nullopt;
    }
  }
  if (run == nullptr || run->samples.size() < 2 || time_ns < run->samples.front().system_time_ns ||
      time_ns > run->samples.back().system_time_ns) {
    return std::nullopt;
  }
  const std::size_t after_index =
      hint != 0
          ? find_upper_bound_index(run->samples, time_ns - 1, &ClockSample::system_time_ns, hint)
          : find_recent_sample(run->samples, time_ns);
  SampleInterval interval = make_interval(*run, std::max<std::size_t>(after_index, 1));
  interval.end_index = after_index;
  interval.min_time_ns = std::max(min_time_ns, std::min(time_ns, interval.start_time_ns + 1));
  interval.max_time_ns = std::min(max_time_ns, interval.end_time_ns);
  interval.resolution_ticks =
      static_cast<std::uint64_t>(std::ceil(resolution_ns * interval.max_ticks_per_ns));
  return interval;
}

SampleInterval SystemClockMap::make_interval(const Run& run, std::size_t after_index) const {
  const DeclaredSample& before = run.samples[after_index - 1];
  const DeclaredSample& after = run.samples[after_index];
  const double ticks_per_ns = get_elapsed_ticks(before, after) / get_elapsed_ns(before, after);
  const double mean_rate_error = std::abs(ticks_per_ns - nominal_ticks_per_ns_);
  SampleInterval interval{
      .start_time_ns = before.system_time_ns,
      .end_time_ns = after.system_time_ns,
      .locator = {before.get_system_reading(), after.get_system_reading(), ticks_per_ns},
      .max_rate_excess = kMaxSlewFraction * nominal_ticks_per_ns_ + mean_rate_error,
      .max_rate_deficit = kMaxShorteningFraction * nominal_ticks_per_ns_ + mean_rate_error,
      .max_ticks_per_ns = (1 + kMaxSlewFraction) * nominal_ticks_per_ns_,
      .bracket_ticks = sum_bracket_ticks(before, after)};
  const std::uint32_t max_slew_ppm =
      max_slew_ppm_.value_or(std::max(before.max_slew_ppm, after.max_slew_ppm));
  if (max_slew_ppm < kMaxSlewPpm) {
    const double slew_fraction = max_slew_ppm * 1e-6;
    interval.declared_rate_variation = slew_fraction / (1 - slew_fraction) * nominal_ticks_per_ns_ +
                                       measure_rate_variation(run, after_index, ticks_per_ns);
    // The mean may be at one end of the declared range, and the rate at the other.
    interval.max_ticks_per_ns = std::min(
        interval.max_ticks_per_ns, (1 + 2 * kMaxFrequencyCorrection) * nominal_ticks_per_ns_ +
                                       mean_rate_error + 2 * *interval.declared_rate_variation);
  }
  return interval;
}

bool SystemClockMap::is_stepped(const ClockSample& before, const ClockSample& after) const {
  const double elapsed_ns = get_elapsed_ns(before, after);
  const auto monotonic_ns = static_cast<double>(after.monotonic_time_ns - before.monotonic_time_ns);
  const double counter_ns = get_elapsed_ticks(before, after) / nominal_ticks_per_ns_;
  // Each clock reading is truncated to a nanosecond.
  const double tolerance_ns = sum_bracket_ticks(before, after) / nominal_ticks_per_ns_ + 2;
  return elapsed_ns < 0 || after.counter.earliest < before.counter.earliest ||
         std::abs(elapsed_ns - monotonic_ns) > tolerance_ns ||
         std::abs(elapsed_ns - counter_ns) > kMaxSlewFraction * elapsed_ns + tolerance_ns;
}

/// Returns what is added to a declared slew, in ticks per nanosecond, for the interval that ends at
/// the sample `after_index` and has the mean `ticks_per_ns`.
double SystemClockMap::measure_rate_variation(const Run& run, std::size_t after_index,
                                              double ticks_per_ns) const {
  std::optional<double> max_difference;
  double measurement_error = kMaxFrequencyCorrection * nominal_ticks_per_ns_;
  const std::size_t end_index = std::min(after_index + kNeighborCount + 1, run.samples.size());
  const std::size_t begin_index = after_index - std::min(after_index - 1, kNeighborCount);
  auto sample = run.samples.begin() + static_cast<std::ptrdiff_t>(begin_index - 1);
  for (std::size_t index = begin_index; index < end_index; ++index) {
    const ClockSample& before = *sample;
    const ClockSample& after = *++sample;
    // The brackets dominate the rate of a short interval.
    if (index != after_index && after.system_time_ns - before.system_time_ns >= kSparseSpacingNs) {
      const double elapsed_ns = get_elapsed_ns(before, after);
      const double difference = get_elapsed_ticks(before, after) / elapsed_ns - ticks_per_ns;
      const double bracket_error = sum_bracket_ticks(before, after) / elapsed_ns;
      // The brackets of a short neighbor can explain a large difference.
      max_difference = std::max(max_difference.value_or(0), std::abs(difference) - bracket_error);
      measurement_error = std::min(measurement_error, bracket_error);
    }
  }
  const double variation =
      measurement_error +
      kVariationFactor * max_difference.value_or(std::abs(ticks_per_ns - nominal_ticks_per_ns_));
  if (!counter_rate_) {
    return variation;
  }
  const double difference =
      std::max(max_difference.value_or(0), std::abs(ticks_per_ns - counter_rate_->value));
  return std::min(variation, counter_rate_->max_error + kVariationFactor * difference);
}

}  // namespace curlew
