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

 private:
  FileDescriptor timer_;
  std::function<Duration()> read_total_duration_;
  Duration total_duration_;
};

}  // namespace curlew
