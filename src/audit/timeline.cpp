#include "audit/timeline.h"

#include <array>
#include <optional>

namespace curlew {

std::string_view get_name(Grade grade) {
  constexpr std::array<std::string_view, kGradeCount> kNames = {
      "proved", "route_compensated", "above_tolerance", "contradicted", "unsynchronized", "gap"};
  return kNames[static_cast<std::size_t>(grade)];
}

void Timeline::add_period(const GradedPeriod& entry) {
  if (entries_.empty() || entry.period.begin < entries_.back().period.end) {
    runs_.push_back({entry.period.begin, entries_.size(), entries_.size()});
  } else if (entry.period.begin == entries_.back().period.end &&
             entry.grade == entries_.back().grade) {
    entries_.back().append_period(entry);
    return;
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
    GradedPeriod part{.period = {time, period.end}};
    if (!future_runs.empty()) {
      part.period.end = std::min(period.end, future_runs.back().begin);
    }
    Grade worst_grade = Grade::kProved;
    bool has_record = false;
    FailureCauses contradiction_causes;
    for (Run& run : open_runs) {
      const GradedPeriod* entry = advance_run(run, time);
      if (entry != nullptr && entry->period.begin > time) {
        part.period.end = std::min(part.period.end, entry->period.begin);
      } else if (entry != nullptr) {
        part.period.end = std::min(part.period.end, entry->period.end);
        part.max_bound = std::max(part.max_bound, entry->max_bound);
        part.limits |= entry->limits;
        (entry->grade == Grade::kContradicted ? contradiction_causes : part.causes) |=
            entry->causes;
        if (entry->grade != Grade::kGap) {
          worst_grade = std::max(worst_grade, entry->grade);
          has_record = has_record || entry->grade != Grade::kContradicted;
        }
      }
    }
    std::erase_if(open_runs, [](const Run& run) { return run.pending_entries.empty(); });
    part.grade = has_record ? worst_grade : Grade::kGap;
    if (part.grade >= Grade::kUnsynchronized) {
      part.max_bound = {};
    } else if (part.grade == Grade::kContradicted) {
      part.causes = contradiction_causes;
    }
    handle_period(part);
    time = part.period.end;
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
