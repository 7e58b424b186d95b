#include "estimator/bound/correction_check.h"

#include <algorithm>
#include <limits>

#include "estimator/bound/fault_model.h"

namespace curlew {
namespace {

/// The first two rounds of a burst have ended this long after its first reply.
constexpr Duration kBurstDuration = std::chrono::milliseconds{200};
/// An end at this distance from the other one can be served, wherever the estimate is.
constexpr double kMaxServableWidthNs = 850'000;
/// Wider limits, as those of imprecise servers, can give no answer.
constexpr double kMaxUsefulWidthNs = 1'800'000;

}  // namespace

void CorrectionCheck::add_exchange(const Exchange& exchange, const DriftIntegrator& integrator) {
  first_exchange_counter_ = first_exchange_counter_.value_or(exchange.counter_receive);
  Path& path = paths_[exchange.server_index];
  path.source.add_exchange(exchange, integrator);
  path.min_round_trip =
      std::min(path.min_round_trip, std::max(exchange.get_round_trip(), Duration{}));
}

CorrectionCheck::Verdict CorrectionCheck::check_bound(
    const TimeInterval& bound, const DriftIntegrator& integrator,
    std::span<const Duration> shortest_round_trips) const {
  const CounterTime now = integrator.get_counter();
  if (now - start_counter_ > kLiarWindow) {
    return {.is_final = true};
  }
  if (now - first_exchange_counter_.value_or(now) < kBurstDuration) {
    return {};
  }
  const auto find_excess_ns = [&](const auto& get_excess, bool excludes_added_delay) {
    return std::max(0.0, votes_.find_honest_limit([&](std::size_t index) {
      const Path& path = paths_[index];
      const auto limits = path.source.get_interval(now, integrator.get_integral());
      if (!limits) {
        return std::numeric_limits<double>::infinity();
      }
      const Duration added_delay =
          excludes_added_delay && index < shortest_round_trips.size()
              ? std::max(path.min_round_trip - shortest_round_trips[index], Duration{})
              : Duration{};
      return to_nanoseconds(get_excess(*limits) - added_delay);
    }));
  };
  const double width_ns = to_nanoseconds(bound.get_width());
  bool is_final = true;
  // A detour or a queue explains a loose limit, so it must not end the answers.
  const auto find_shift_ns = [&](const auto& get_excess) {
    const double excess_ns = find_excess_ns(get_excess, false);
    const bool is_servable = width_ns + excess_ns <= kMaxServableWidthNs;
    is_final = is_final && is_servable;
    return is_servable ? excess_ns : find_excess_ns(get_excess, true);
  };
  const double early_ns =
      find_shift_ns([&](const TimeInterval& limits) { return bound.low - limits.low; });
  const double late_ns =
      find_shift_ns([&](const TimeInterval& limits) { return limits.high - bound.high; });
  if (early_ns + width_ns + late_ns > kMaxUsefulWidthNs) {
    return {};
  }
  return {{-round_to_duration(early_ns), round_to_duration(late_ns)}, is_final};
}

}  // namespace curlew
