#include "estimator/bound/bound_history.h"

#include <algorithm>
#include <limits>
#include <ranges>

namespace curlew {
namespace {

/// Returns the mean drift from `earlier` to `later`, plus the most that it can rise by `later`.
/// With a `sign` of -1, it returns the same for the negated drift.
double get_slope(const auto& earlier, const auto& later, int sign,
                 const DriftIntegrator& integrator) {
  const Duration span = later.counter - earlier.counter;
  const double seconds = to_seconds(span);
  return sign * to_nanoseconds(later.time - earlier.time - span) / seconds +
         integrator.get_max_drift_change(seconds / 2);
}

}  // namespace

void BoundHistory::add_bound(const TimeInterval& bound, const DriftIntegrator& integrator) {
  const auto add_point = [&](std::vector<Point>& hull, const Point& point, int sign) {
    if (!hull.empty() && hull.back().counter == point.counter) {
      return;
    }
    while (hull.size() >= 2 && get_slope(hull[hull.size() - 2], point, sign, integrator) <=
                                   get_slope(hull.back(), point, sign, integrator)) {
      hull.pop_back();
    }
    hull.push_back(point);
  };
  add_point(hulls_.low, {integrator.get_counter(), bound.low}, 1);
  add_point(hulls_.high, {integrator.get_counter(), bound.high}, -1);
}

DriftInterval BoundHistory::measure_drift(const TimeInterval& bound,
                                          const DriftIntegrator& integrator) const {
  const auto find_min_slope = [&](const std::vector<Point>& hull, const Point& end, int sign) {
    const auto get_slope_from = [&](std::size_t index) {
      return get_slope(hull[index], end, sign, integrator);
    };
    const std::size_t count = hull.size() - (!hull.empty() && hull.back().counter == end.counter);
    if (count == 0) {
      return std::numeric_limits<double>::infinity();
    }
    // The slopes from a convex hull fall up to the tangent point, and then rise.
    const auto indexes = std::views::iota(std::size_t{0}, count - 1);
    const auto tangent = std::ranges::partition_point(indexes, [&](std::size_t index) {
      return get_slope_from(index + 1) < get_slope_from(index);
    });
    return get_slope_from(static_cast<std::size_t>(tangent - indexes.begin()));
  };
  const CounterTime now = integrator.get_counter();
  return integrator.get_drift().intersect_with({-find_min_slope(hulls_.high, {now, bound.low}, -1),
                                                find_min_slope(hulls_.low, {now, bound.high}, 1)});
}

}  // namespace curlew
