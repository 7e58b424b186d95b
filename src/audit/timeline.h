#pragma once

#include <bitset>
#include <cstdint>
#include <functional>
#include <string_view>
#include <vector>

#include "audit/failure_cause.h"
#include "audit/spill_vector.h"
#include "host/host_status.h"

namespace curlew {

/// The UTC times in [begin, end).
struct Period {
  UnixTime begin;
  UnixTime end;

  [[nodiscard]] Duration get_duration() const { return end - begin; }
  [[nodiscard]] bool is_empty() const { return begin >= end; }
  [[nodiscard]] Period intersect_with(const Period& other) const {
    return {std::max(begin, other.begin), std::min(end, other.end)};
  }
  [[nodiscard]] Period extend_over(const Period& other) const {
    return {std::min(begin, other.begin), std::max(end, other.end)};
  }
};

/// What a host can show for an instant, from best to worst.
enum class Grade : std::uint8_t {
  kProved,            ///< The bound was within the tolerance, from causal limits alone.
  kRouteCompensated,  ///< The bound was within the tolerance, under one more assumption.
  kAboveTolerance,
  kContradicted,  ///< The host answered, and later evidence put the answer in doubt.
  kUnsynchronized,
  kGap,  ///< There is no record.
};
inline constexpr std::size_t kGradeCount = 6;

/// Returns a snake_case identifier, such as "above_tolerance".
[[nodiscard]] std::string_view get_name(Grade grade);

struct GradedPeriod {
  Period period;
  Grade grade = Grade::kGap;
  /// Zero without an answer.
  Duration max_bound{};
  /// The limits that the host reported meanwhile, indexed by ServiceLimit.
  std::bitset<kServiceLimitCount> limits;
  FailureCauses causes;
  /// Such an entry may be misplaced, so Timeline uses it only where no other has a record.
  bool is_dated_by_system_clock = false;
  /// The grade and the largest bound without any declaration: kProved, kAboveTolerance, or
  /// kContradicted and zero if no such bound is known.
  Grade undeclared_grade = Grade::kContradicted;
  Duration max_undeclared_bound{};
  /// Whether later proofs leave the grade as it is. Timeline combines it like a cause.
  bool is_unrefined = false;

  [[nodiscard]] Grade get_refined_grade() const {
    return grade <= Grade::kAboveTolerance && !is_unrefined ? Grade::kProved : grade;
  }

  /// Adds a later period of the same grade.
  void append_period(const GradedPeriod& next) {
    period.end = next.period.end;
    max_bound = std::max(max_bound, next.max_bound);
    max_undeclared_bound = std::max(max_undeclared_bound, next.max_undeclared_bound);
    limits |= next.limits;
    causes |= next.causes;
  }
};

/// Orders graded periods by time. They arrive in ascending runs, which overlap after a leap second
/// or a backward jump. Memory grows only with the number of runs.
class Timeline {
 public:
  /// `entry.period` must not be empty. An entry with Grade::kContradicted only lowers the grade of
  /// other entries' answers, and does not fill a gap. If its cause is
  /// kFalseDeclarations, they get their `undeclared_grade`. One with Grade::kGap only adds its
  /// causes.
  void add_period(const GradedPeriod& entry) {
    if (!entries_.empty() && entry.period.begin == entries_.back().period.end &&
        entry.grade == entries_.back().grade && entry.limits == entries_.back().limits &&
        entry.undeclared_grade == entries_.back().undeclared_grade &&
        entry.is_unrefined == entries_.back().is_unrefined &&
        entry.is_dated_by_system_clock == entries_.back().is_dated_by_system_clock) {
      entries_.back().append_period(entry);
    } else {
      add_entry(entry);
    }
  }

  /// Calls `handle_period` for consecutive parts of `period`, each with the worst of its grades.
  void visit_periods(const Period& period,
                     const std::function<void(const GradedPeriod&)>& handle_period) const;

 private:
  struct Run {
    UnixTime begin;
    std::size_t next_index = 0;
    std::size_t end_index = 0;
    /// The entries before `next_index` that have not ended, latest first.
    std::vector<GradedPeriod> pending_entries;
  };

  void add_entry(GradedPeriod entry);
  /// Returns the first entry of `run` that ends after `time`, or nullptr.
  const GradedPeriod* advance_run(Run& run, UnixTime time) const;

  SpillVector<GradedPeriod> entries_;
  std::vector<Run> runs_;
};

}  // namespace curlew
