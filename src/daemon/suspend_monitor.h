#pragma once

#include <functional>
#include <optional>

#include "common/units.h"
#include "platform/file_descriptor.h"

namespace curlew {

/// Detects suspension of the machine, during which the counter may stop or restart.
class SuspendMonitor {
 public:
  /// `read_total_duration` returns the time that this boot has spent suspended.
  explicit SuspendMonitor(std::function<Duration()> read_total_duration);

  /// Becomes readable when the machine resumes or the system clock is set, until rearm_timer().
  [[nodiscard]] int get_descriptor() const { return timer_.get(); }
  void rearm_timer();

  /// Returns the length of any suspension since the previous call.
  [[nodiscard]] std::optional<Duration> take_suspension();

  /// Returns the total suspended time as of the last take_suspension(), or of the construction.
  [[nodiscard]] Duration get_total_duration() const { return total_duration_; }

  /// Returns whether there has been a suspension since the total was `earlier_duration`.
  [[nodiscard]] bool has_suspended_since(Duration earlier_duration) const;

 private:
  FileDescriptor timer_;
  std::function<Duration()> read_total_duration_;
  Duration total_duration_;
};

}  // namespace curlew
