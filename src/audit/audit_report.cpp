#include "audit/audit_report.h"

#include <fmt/format.h>

#include <cmath>
#include <numeric>

namespace curlew {
namespace {

/// Calls `handle_day` with each UTC day of `period` and the duration of its part.
void visit_days(const Period& period, const auto& handle_day) {
  for (auto day = std::chrono::floor<std::chrono::days>(period.begin); day < period.end;
       day += std::chrono::days{1}) {
    handle_day(day, period.intersect_with({day, day + std::chrono::days{1}}).get_duration());
  }
}

}  // namespace

void GradeDurations::add_part(const GradedPeriod& part, Total duration) {
  add_duration(part.grade, duration);
  if (part.grade == Grade::kProved && part.undeclared_grade == Grade::kProved) {
    undeclared_total_ += duration;
  }
}

void GradeDurations::add_durations(const GradeDurations& other) {
  undeclared_total_ += other.undeclared_total_;
  refined_wide_total_ += other.refined_wide_total_;
  refined_carried_total_ += other.refined_carried_total_;
  std::ranges::transform(totals_, other.totals_, totals_.begin(), std::plus());
}

GradeDurations GradeDurations::get_refined_durations() const {
  GradeDurations refined;
  refined.totals_ = totals_;
  refined.add_duration(Grade::kProved, refined_wide_total_ + refined_carried_total_);
  refined.add_duration(Grade::kAboveTolerance, -refined_wide_total_);
  refined.add_duration(Grade::kRouteCompensated, -refined_carried_total_);
  return refined;
}

GradeDurations::Total GradeDurations::get_total() const {
  return std::accumulate(totals_.begin(), totals_.end(), Total{});
}

double GradeDurations::get_share(Total part) const {
  const Total total = get_total();
  return part == total
             ? 1
             : std::min(static_cast<double>(part.count()) / static_cast<double>(total.count()),
                        std::nextafter(1.0, 0.0));
}

FailedPeriod to_failed_period(const GradedPeriod& part) {
  return {part.period,
          part.period.get_duration(),
          1U << static_cast<unsigned>(part.grade),
          part.max_bound,
          part.limits,
          part.causes};
}

void join_failed_periods(std::vector<FailedPeriod>& periods, std::size_t max_count) {
  const auto get_separation = [](auto later) { return later->period.begin - later[-1].period.end; };
  while (periods.size() > max_count) {
    auto closest = periods.begin() + 1;
    Duration min_separation = get_separation(closest);
    for (auto later = closest + 1; later != periods.end(); ++later) {
      if (const Duration separation = get_separation(later); separation < min_separation) {
        min_separation = separation;
        closest = later;
      }
    }
    FailedPeriod& joined = closest[-1];
    joined.period.end = closest->period.end;
    joined.failed_duration += closest->failed_duration;
    joined.grades |= closest->grades;
    joined.max_bound = std::max(joined.max_bound, closest->max_bound);
    joined.limits |= closest->limits;
    joined.causes |= closest->causes;
    joined.incident_indexes.merge(closest->incident_indexes);
    periods.erase(closest);
  }
}

std::string format_reference(const ServerReference& reference) {
  auto bytes = std::bit_cast<std::array<std::uint8_t, 4>>(reference.id);
  std::ranges::reverse(bytes);
  const std::string_view text = view_as_text(bytes);
  const std::string_view name = text.substr(0, text.find_last_not_of('\0') + 1);
  const bool is_printable =
      std::ranges::all_of(name, [](char byte) { return byte >= ' ' && byte <= '~'; });
  return reference.stratum == 1 && !name.empty() && is_printable
             ? std::string(name)
             : fmt::format("{}", fmt::join(bytes, "."));
}

void AuditedHost::add_period(const GradedPeriod& part) {
  if (part.period.is_empty()) {
    return;
  }
  durations.add_part(part, part.period.get_duration());
  max_bound = std::max(max_bound, part.max_bound);
  if (part.grade >= Grade::kAboveTolerance) {
    failed_periods.push_back(to_failed_period(part));
    join_failed_periods(failed_periods, kMaxFailedPeriodCount);
  }
  period = period.extend_over(part.period);
  if (part.grade != Grade::kGap) {
    visit_days(part.period, [&](std::chrono::sys_days day, Duration duration) {
      recorded_days[day].add_part(part, duration);
    });
  }
}

void AuditedHost::add_refined_period(const GradedPeriod& part) {
  const Grade grade = part.get_refined_grade();
  if (grade != part.grade) {
    durations.add_refined_duration(part.grade, part.period.get_duration());
    visit_days(part.period, [&](std::chrono::sys_days day, Duration duration) {
      recorded_days[day].add_refined_duration(part.grade, duration);
    });
  } else if (grade >= Grade::kAboveTolerance) {
    if (refined_failed_periods.empty() ||
        refined_failed_periods.back().period.end != part.period.begin) {
      refined_failed_periods.push_back({part.period});
      join_failed_periods(refined_failed_periods, kMaxFailedPeriodCount);
    }
    FailedPeriod& failed = refined_failed_periods.back();
    failed.period.end = part.period.end;
    failed.failed_duration += part.period.get_duration();
    failed.grades.set(static_cast<std::size_t>(grade));
  }
}

std::string AuditedHost::get_label() const {
  if (host_name.empty()) {
    return state_directory.string();
  }
  return is_name_shared ? fmt::format("{} ({})", host_name, state_directory.string()) : host_name;
}

Period AuditedHost::clip_days(const Period& days) const {
  return {std::clamp(period.begin, days.begin, days.end),
          std::clamp(period.end, days.begin, days.end)};
}

GradeDurations AuditedHost::sum_days(const Period& days) const {
  GradeDurations sum;
  for (auto day = recorded_days.lower_bound(std::chrono::floor<std::chrono::days>(days.begin));
       day != recorded_days.end() && day->first < days.end; ++day) {
    sum.add_durations(day->second);
  }
  sum.add_duration(Grade::kGap, clip_days(days).get_duration() - sum.get_total());
  return sum;
}

}  // namespace curlew
