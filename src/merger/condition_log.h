#pragma once

#include <fmt/format.h>

#include <functional>
#include <map>
#include <string>

namespace curlew {

/// Logs when a subject begins to fail, and when it recovers. Not thread-safe.
class ConditionLog {
 public:
  explicit ConditionLog(std::function<void(const std::string&)> log_message)
      : log_message_(std::move(log_message)) {}

  /// An empty `problem` means that there is none. A permanent one needs the operator, so it is
  /// logged even after another problem.
  void report_condition(const std::string& subject, const std::string& problem,
                        bool is_permanent = false) {
    bool has_changed = false;
    if (problem.empty()) {
      has_changed = failing_subjects_.erase(subject) != 0;
    } else if (failing_subjects_.contains(subject)) {
      has_changed = is_permanent && !std::exchange(failing_subjects_[subject], true);
    } else if (failing_subjects_.size() < kMaxSubjectCount) {
      has_changed = failing_subjects_.emplace(subject, is_permanent).second;
    }
    if (has_changed) {
      log_message_(fmt::format("{}: {}", subject, problem.empty() ? "recovered" : problem));
    }
  }

  [[nodiscard]] bool has_failing_subject() const { return !failing_subjects_.empty(); }

 private:
  /// During a larger outage, only the metrics name every source.
  static constexpr std::size_t kMaxSubjectCount = 100;

  std::function<void(const std::string&)> log_message_;
  std::map<std::string, bool> failing_subjects_;  ///< True once a permanent problem is logged.
};

}  // namespace curlew
