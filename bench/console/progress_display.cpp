#include "bench/console/progress_display.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <utility>

namespace curlew {
namespace {

constexpr std::chrono::milliseconds kTerminalInterval{100};
constexpr std::chrono::milliseconds kLogInterval{5000};
constexpr int kBarWidth = 20;

constexpr const char* kEraseLine = "\r\x1b[K";
constexpr const char* kDisableWrap = "\x1b[?7l";
constexpr const char* kEnableWrap = "\x1b[?7h";

}  // namespace

ProgressDisplay::ProgressDisplay(std::string label)
    : label_(std::move(label)),
      is_terminal_(isatty(STDERR_FILENO) != 0),
      start_time_(std::chrono::steady_clock::now()),
      next_print_time_(start_time_) {}

ProgressDisplay::~ProgressDisplay() {
  if (is_terminal_) {
    std::fputs(kEraseLine, stderr);
  }
}

void ProgressDisplay::show_progress(double completed_fraction, std::string_view details) {
  const auto now = std::chrono::steady_clock::now();
  const std::scoped_lock lock(mutex_);
  if (now < next_print_time_) {
    return;
  }
  next_print_time_ = now + (is_terminal_ ? kTerminalInterval : kLogInterval);

  completed_fraction = std::clamp(completed_fraction, 0.0, 1.0);
  const std::string bar(static_cast<std::size_t>(completed_fraction * kBarWidth), '#');
  const std::string line = fmt::format("{} [{:.<{}}] {:3}% {}s{}{}", label_, bar, kBarWidth,
                                       static_cast<int>(completed_fraction * 100),
                                       (now - start_time_) / std::chrono::seconds{1},
                                       details.empty() ? "" : "  ", details);
  const std::string output =
      is_terminal_ ? fmt::format("{}{}{}{}", kEraseLine, kDisableWrap, line, kEnableWrap)
                   : line + '\n';
  std::fputs(output.c_str(), stderr);
}

void print_log_line(std::string_view line) {
  std::fputs(fmt::format("{}{}\n", isatty(STDERR_FILENO) != 0 ? kEraseLine : "", line).c_str(),
             stderr);
}

}  // namespace curlew
