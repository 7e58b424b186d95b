#include "estimator/bound/bound_history.h"

#include <algorithm>
#include <limits>
#include <utility>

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
    for (double slope = hull.empty() ? 0 : get_slope(hull.back(), point, sign, integrator);
         hull.size() >= 2; hull.pop_back()) {
      const double earlier_slope = get_slope(hull[hull.size() - 2], point, sign, integrator);
      if (earlier_slope > std::exchange(slope, earlier_slope)) {
        break;
      }
    }
    hull.push_back(point);
  };
  add_point(hulls_.low, {integrator.get_counter(), bound.low}, 1);
  add_point(hulls_.high, {integrator.get_counter(), bound.high}, -1);
}

DriftInterval BoundHistory::measure_drift(const TimeInterval& bound,
                                          const DriftIntegrator& integrator) {
  const auto find_min_slope = [&](const std::vector<Point>& hull, std::size_t& tangent_index,
                                  const Point& end, int sign) {
    const auto get_slope_from = [&](std::size_t index) {
      return get_slope(hull[index], end, sign, integrator);
    };
    const std::size_t count = hull.size() - (!hull.empty() && hull.back().counter == end.counter);
    if (count == 0) {
      return std::numeric_limits<double>::infinity();
    }
    // The slopes from a convex hull fall up to the tangent point, and then rise.
    tangent_index = std::min(tangent_index, count - 1);
    double min_slope = get_slope_from(tangent_index);
    const auto try_index = [&](std::size_t index) {
      const double slope = get_slope_from(index);
      const bool is_lower = slope < min_slope;
      if (is_lower) {
        min_slope = slope;
        tangent_index = index;
      }
      return is_lower;
    };
    const std::size_t first_index = tangent_index;
    while (tangent_index + 1 < count && try_index(tangent_index + 1)) {
    }
    while (0 < tangent_index && tangent_index <= first_index && try_index(tangent_index - 1)) {
    }
    return min_slope;
  };
  const CounterTime now = integrator.get_counter();
  return integrator.get_drift().intersect_with(
      {-find_min_slope(hulls_.high, tangent_indexes_.high, {now, bound.low}, -1),
       find_min_slope(hulls_.low, tangent_indexes_.low, {now, bound.high}, 1)});
}

}  // namespace curlew
