#pragma once

#include <fmt/core.h>

#include <memory>
#include <string>

#include "daemon/daemon_config.h"
#include "platform/worker.h"

namespace spdlog {
class logger;
}  // namespace spdlog

namespace curlew {

/// Writes to standard error without blocking. Lines are dropped while the worker's queue is full.
class Log {
 public:
  explicit Log(LogLevel min_level);

  template <typename... Arguments>
  void write_line(LogLevel level, fmt::format_string<Arguments...> format,
                  Arguments&&... arguments) {
    if (level >= min_level_) {
      post_line(level, fmt::format(format, std::forward<Arguments>(arguments)...));
    }
  }

  [[nodiscard]] Worker& get_worker() { return worker_; }

 private:
  void post_line(LogLevel level, std::string line);

  LogLevel min_level_;
  std::shared_ptr<spdlog::logger> logger_;
  Worker worker_;
};

/// The current error of a repeated operation. Logs each change, and no repetition.
class ErrorTracker {
 public:
  ErrorTracker(Log& log, std::string subject) : log_(log), subject_(std::move(subject)) {}

  void record_result(const Result<>& result);

  /// Empty unless the last result was an error.
  [[nodiscard]] const std::string& get_error() const { return error_; }

 private:
  Log& log_;
  std::string subject_;
  std::string error_;
};

}  // namespace curlew
