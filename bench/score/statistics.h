#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "bench/score/score.h"
#include "bench/score/tally_data.h"

// Conversions from accumulators to the figures of a score.
namespace curlew::accumulators {

inline constexpr double kNanosecondsPerMicrosecond = 1e3;
inline constexpr double kNanosecondsPerSecond = 1e9;
inline constexpr double kPptPerPpb = 1e3;

[[nodiscard]] inline std::optional<double> compute_ratio(Sum numerator, Sum denominator,
                                                         double unit = 1) {
  if (denominator.value == 0) {
    return std::nullopt;
  }
  return static_cast<double>(numerator.value) / (static_cast<double>(denominator.value) * unit);
}

[[nodiscard]] inline Share compute_coverage(Sum uncovered_count, Sum answer_count) {
  const Share uncovered_share = compute_ratio(uncovered_count, answer_count);
  return uncovered_share ? Share{1 - *uncovered_share} : std::nullopt;
}

[[nodiscard]] inline Share compute_coverage(const BoundChecks& checks) {
  return compute_coverage(checks.uncovered_count, checks.answer_count);
}

/// Returns the coverage of the wide intervals.
[[nodiscard]] inline Share compute_coverage(const RecordCell& records) {
  return compute_coverage(records.wide_uncovered_count, records.wide_interval_count);
}

[[nodiscard]] inline std::optional<double> convert_to_microseconds(Maximum nanoseconds) {
  if (nanoseconds.value == Maximum::kIdentity) {
    return std::nullopt;
  }
  return static_cast<double>(nanoseconds.value) / kNanosecondsPerMicrosecond;
}

/// Returns the largest error minus the smallest; empty if no probe was answered.
[[nodiscard]] inline std::optional<std::int64_t> compute_spread_ns(const SpanCell& span) {
  std::int64_t spread_ns = 0;
  if (__builtin_sub_overflow(span.max_error_ns.value, span.min_error_ns.value, &spread_ns) ||
      spread_ns < 0) {
    return std::nullopt;
  }
  return spread_ns;
}

[[nodiscard]] inline std::optional<double> compute_mean_wait_us(const QueueCell& queue) {
  return compute_ratio(queue.total_wait_ns, queue.request_count, kNanosecondsPerMicrosecond);
}

/// `unit` is the size of the result's unit in the histogram's unit.
template <unsigned kPrecisionBits>
[[nodiscard]] Quantiles compute_quantiles(const Histogram<kPrecisionBits>& histogram, double unit) {
  const auto convert = [unit](std::int64_t value) { return static_cast<double>(value) / unit; };
  return {.sample_count = histogram.count_values(),
          .p50 = convert(histogram.find_quantile(2)),
          .p99 = convert(histogram.find_quantile(100)),
          .p999 = convert(histogram.find_quantile(1000)),
          .max = convert(histogram.get_max())};
}

}  // namespace curlew::accumulators
