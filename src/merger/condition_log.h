#pragma once

#include <fmt/format.h>

#include <functional>
#include <map>
#include <set>
#include <string>

namespace curlew {

/// Logs each new kind of problem of a subject, and its recovery. Not thread-safe.
class ConditionLog {
 public:
  explicit ConditionLog(std::function<void(const std::string&)> log_message)
      : log_message_(std::move(log_message)) {}

  /// An empty `problem` means that there is none. Problems that differ only in their digits are of
  /// one kind, which is logged once. A permanent one needs the operator, so it has a higher limit.
  void report_condition(const std::string& subject, const std::string& problem,
                        bool is_permanent = false) {
    bool has_changed = false;
    if (problem.empty()) {
      has_changed = failing_subjects_.erase(subject) != 0;
    } else if (failing_subjects_.contains(subject) || failing_subjects_.size() < kMaxSubjectCount) {
      std::string kind = problem;
      std::erase_if(kind, [](char character) { return character >= '0' && character <= '9'; });
      std::set<std::string>& kinds = failing_subjects_[subject];
      has_changed = kinds.size() < (is_permanent ? 2 : 1) * kMaxKindCount &&
                    kinds.insert(std::move(kind)).second;
    }
    if (has_changed) {
      log_message_(fmt::format("{}: {}", subject, problem.empty() ? "recovered" : problem));
    }
  }

  [[nodiscard]] bool has_failing_subject() const { return !failing_subjects_.empty(); }

 private:
  /// During a larger outage, only the metrics name every source.
  static constexpr std::size_t kMaxSubjectCount = 100;
  static constexpr std::size_t kMaxKindCount = 16;

  std::function<void(const std::string&)> log_message_;
  std::map<std::string, std::set<std::string>> failing_subjects_;  ///< With the logged kinds.
};

}  // namespace curlew
