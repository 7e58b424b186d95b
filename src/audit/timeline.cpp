#include "audit/timeline.h"

#include <array>
#include <optional>

namespace curlew {
namespace {

/// Combines the entries that cover one instant.
class EntryCombiner {
 public:
  void add_entry(const GradedPeriod& entry) {
    if (entry.is_dated_by_system_clock) {
      fallback_entry_ = entry;
      return;
    }
    combined_.max_bound = std::max(combined_.max_bound, entry.max_bound);
    combined_.limits |= entry.limits;
    if (entry.grade == Grade::kContradicted) {
      is_contradicted_ = true;
      contradiction_causes_ |= entry.causes;
      return;
    }
    combined_.causes |= entry.causes;
    combined_.is_unrefined = combined_.is_unrefined || entry.is_unrefined;
    if (entry.grade != Grade::kGap) {
      combined_.grade = std::max(combined_.grade, entry.grade);
      combined_.undeclared_grade = std::max(combined_.undeclared_grade, entry.undeclared_grade);
      combined_.max_undeclared_bound =
          std::max(combined_.max_undeclared_bound, entry.max_undeclared_bound);
      has_record_ = true;
    }
  }

  [[nodiscard]] GradedPeriod make_part(const Period& period) const {
    if (!has_record_ && fallback_entry_) {
      return {period,
              fallback_entry_->grade,
              {},
              fallback_entry_->limits,
              combined_.causes | fallback_entry_->causes};
    }
    GradedPeriod part = combined_;
    part.period = period;
    part.grade = has_record_ ? part.grade : Grade::kGap;
    if (part.grade >= Grade::kUnsynchronized) {
      part.max_bound = {};
    } else if (contradiction_causes_ == to_causes(FailureCause::kFalseDeclarations) &&
               part.undeclared_grade != Grade::kContradicted) {
      part.grade = std::max(part.grade, part.undeclared_grade);
      part.max_bound = std::max(part.max_bound, part.max_undeclared_bound);
      part.causes |= contradiction_causes_;
    } else if (is_contradicted_) {
      part.grade = Grade::kContradicted;
      part.causes = contradiction_causes_;
    }
    return part;
  }

 private:
  GradedPeriod combined_{.grade = Grade::kProved, .undeclared_grade = Grade::kProved};
  FailureCauses contradiction_causes_;
  bool is_contradicted_ = false;
  bool has_record_ = false;
  std::optional<GradedPeriod> fallback_entry_;
};

}  // namespace

std::string_view get_name(Grade grade) {
  constexpr std::array<std::string_view, kGradeCount> kNames = {
      "proved", "route_compensated", "above_tolerance", "contradicted", "unsynchronized", "gap"};
  return kNames[static_cast<std::size_t>(grade)];
}

[[gnu::noinline]] void Timeline::add_entry(GradedPeriod entry) {
  if (entries_.empty() || entry.period.begin < entries_.back().period.end) {
    runs_.push_back({entry.period.begin, entries_.size(), entries_.size()});
  }
  entries_.push_back(entry);
  ++runs_.back().end_index;
}

void Timeline::visit_periods(const Period& period,
                             const std::function<void(const GradedPeriod&)>& handle_period) const {
  std::vector<Run> future_runs = runs_;
  std::ranges::sort(future_runs, std::greater(), &Run::begin);
  std::vector<Run> open_runs;
  for (UnixTime time = period.begin; time < period.end;) {
    for (; !future_runs.empty() && future_runs.back().begin <= time; future_runs.pop_back()) {
      open_runs.push_back(future_runs.back());
    }
    UnixTime end =
        future_runs.empty() ? period.end : std::min(period.end, future_runs.back().begin);
    EntryCombiner combiner;
    for (Run& run : open_runs) {
      const GradedPeriod* entry = advance_run(run, time);
      if (entry != nullptr && entry->period.begin > time) {
        end = std::min(end, entry->period.begin);
      } else if (entry != nullptr) {
        end = std::min(end, entry->period.end);
        combiner.add_entry(*entry);
      }
    }
    std::erase_if(open_runs, [](const Run& run) { return run.pending_entries.empty(); });
    handle_period(combiner.make_part({time, end}));
    time = end;
  }
}

const GradedPeriod* Timeline::advance_run(Run& run, UnixTime time) const {
  constexpr std::size_t kChunkLength = 256;
  std::vector<GradedPeriod>& pending = run.pending_entries;
  for (; !pending.empty() || run.next_index < run.end_index; pending.pop_back()) {
    if (pending.empty()) {
      pending = entries_.read_elements(run.next_index,
                                       std::min(kChunkLength, run.end_index - run.next_index));
      run.next_index += pending.size();
      std::ranges::reverse(pending);
    }
    if (pending.back().period.end > time) {
      return &pending.back();
    }
  }
  return nullptr;
}

}  // namespace curlew
