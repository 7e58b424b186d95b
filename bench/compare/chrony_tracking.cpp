#include "bench/compare/chrony_tracking.h"

#include <array>
#include <charconv>
#include <cmath>
#include <ranges>
#include <vector>

namespace curlew {
namespace {

/// Zero-based columns. Times are in seconds and frequencies in ppm.
enum TrackingColumn : std::size_t {
  kCorrection = 4,
  kFrequency = 7,
  kResidualFrequency,
  kSkew,
  kRootDelay,
  kRootDispersion,
  kLeapStatus = 13,
  kColumnCount,
};

/// About 130 years; sums of such values fit in a Duration.
constexpr double kMaxMagnitude = 4e9;

}  // namespace

Result<ChronyTracking> parse_chrony_tracking(std::string_view line) {
  std::vector<std::string_view> fields;
  for (const auto field : std::views::split(line, ',')) {
    fields.emplace_back(field.begin(), field.end());
  }
  std::array<double, kColumnCount> values{};
  for (std::size_t column = kCorrection; column <= kRootDispersion; ++column) {
    if (fields.size() != kColumnCount ||
        std::from_chars(fields[column].begin(), fields[column].end(), values[column]).ec !=
            std::errc{} ||
        !(std::abs(values[column]) < kMaxMagnitude)) {
      return make_failure("chronyc printed no tracking report: {}", line);
    }
  }
  return ChronyTracking{
      .is_synchronized = fields[kLeapStatus] != "Not synchronised",
      .correction = round_to_duration(values[kCorrection] * 1e9),
      .frequency = {values[kFrequency] * 1e3},
      .frequency_uncertainty = {(values[kSkew] + std::abs(values[kResidualFrequency])) * 1e3},
      .bound = round_to_duration((values[kRootDelay] / 2 + values[kRootDispersion]) * 1e9)};
}

ChronyTracking extrapolate_tracking(ChronyTracking tracking, Duration elapsed,
                                    Rate max_clock_error) {
  const double seconds = to_seconds(elapsed);
  tracking.correction -= round_to_duration(tracking.frequency.ppb * seconds);
  tracking.bound +=
      round_to_duration((tracking.frequency_uncertainty.ppb + max_clock_error.ppb) * seconds);
  return tracking;
}

}  // namespace curlew
