#pragma once

#include <chrono>
#include <mutex>
#include <string>
#include <string_view>

namespace curlew {

/// Shows progress on standard error: one line that updates on a terminal, and a line every few
/// seconds elsewhere. Thread-safe.
class ProgressDisplay {
 public:
  explicit ProgressDisplay(std::string label);
  ProgressDisplay(const ProgressDisplay&) = delete;
  ProgressDisplay& operator=(const ProgressDisplay&) = delete;

  /// Erases the line from a terminal.
  ~ProgressDisplay();

  /// `completed_fraction` is from 0 to 1. Calls that come too soon after the last print nothing.
  void show_progress(double completed_fraction, std::string_view details = {});

 private:
  std::string label_;
  bool is_terminal_;
  std::chrono::steady_clock::time_point start_time_;
  std::mutex mutex_;
  std::chrono::steady_clock::time_point next_print_time_;
};

/// Writes `line` to standard error in one piece, replacing any progress line. Thread-safe.
void print_log_line(std::string_view line);

}  // namespace curlew
