#include "history/undeclared_margins.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "history/time_step.h"

namespace curlew {

std::optional<UndeclaredMargins> compute_undeclared_margins(const ServedSpan& span,
                                                            const UndeclaredBound& bound,
                                                            std::uint64_t ticks_per_second) {
  const Segment& segment = span.segment;
  const CounterTicks end_counter =
      std::min(span.end_counter, segment.start_counter + segment.span_ticks);
  if (end_counter <= span.begin_counter || span.begin_counter < bound.counter) {
    return std::nullopt;
  }
  // `sign` is -1 for the lower limit and 1 for the upper one.
  const auto compute_excess_ns = [&](CounterTicks counter, int sign) {
    const bool is_upper = sign > 0;
    const CounterTicks ticks = counter - segment.start_counter;
    const std::int64_t served_ns =
        evaluate_line(is_upper ? segment.latest_ns : segment.earliest_ns,
                      (is_upper ? segment.latest_slope : segment.earliest_slope) +
                          sign * scale_ticks(ticks, segment.curvature),
                      ticks);
    const double nominal_ns =
        static_cast<double>(counter - bound.counter) * 1e9 / static_cast<double>(ticks_per_second);
    const double rate = 1 + (is_upper ? bound.min_rate : bound.max_rate).ppb * 1e-9;
    const double change = bound.rate_change_limit_ppb_per_s * 1e-18;
    // Solves nominal_ns = rate * elapsed_ns - sign * change * elapsed_ns^2 / 2.
    const double elapsed_ns =
        2 * nominal_ns / (rate + std::sqrt(rate * rate - 2 * sign * change * nominal_ns));
    const UnixTime origin = is_upper ? bound.latest : bound.earliest;
    return sign * (elapsed_ns - subtract_times(served_ns, origin.time_since_epoch().count()));
  };
  // The excess is a parabola, so it is farthest from its chord in the middle.
  const auto compute_margin_ns = [&](int sign) {
    const double first_ns = compute_excess_ns(span.begin_counter, sign);
    const double middle_ns =
        compute_excess_ns(std::midpoint(span.begin_counter, end_counter), sign);
    const double last_ns = compute_excess_ns(end_counter, sign);
    return std::ceil(std::max(last_ns, first_ns) +
                     std::max(middle_ns - std::midpoint(first_ns, last_ns), 0.0));
  };
  const double lower_ns = compute_margin_ns(-1);
  const double upper_ns = compute_margin_ns(1);
  if (!(lower_ns <= UINT32_MAX) || !(upper_ns <= UINT32_MAX)) {
    return std::nullopt;
  }
  return UndeclaredMargins{static_cast<std::uint32_t>(std::max(lower_ns, 0.0)),
                           static_cast<std::uint32_t>(std::max(upper_ns, 0.0))};
}

}  // namespace curlew
