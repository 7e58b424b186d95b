#pragma once

#include <functional>

#include "common/units.h"
#include "curlew/clock_page.h"
#include "host/counter_identity.h"
#include "platform/file_descriptor.h"

namespace curlew {

/// Detects a suspend of the machine, during which the counter may stop or restart. It keeps the
/// SuspendRecord of a page, against which readers and later daemons make the same check.
class SuspendMonitor {
 public:
  struct Suspension {
    Duration duration;
    CounterTicks begin_counter = 0;  ///< The first counter value that may follow it.
  };

  /// `read_total_duration` returns the time that this boot has spent suspended. `page` starts a
  /// writable mapping of kClockPageFileSize bytes, and outlives the monitor. The record of an
  /// earlier daemon stays if `is_same_counter`.
  SuspendMonitor(std::function<Duration()> read_total_duration, ClockPage& page,
                 bool is_same_counter, CounterTicks now);

  /// Becomes readable when the machine resumes or the system clock is set, until take_step_count().
  [[nodiscard]] int get_descriptor() const { return timer_.get(); }
  /// Returns how often that has happened, and rearms the timer. Without /proc, at most 1.
  [[nodiscard]] std::size_t take_step_count();

  /// After a suspend, calls `end_answers`, and then lets readers accept the new total. `now` is a
  /// counter value just read.
  void check_suspension(CounterTicks now,
                        const std::function<void(const Suspension&)>& end_answers);

 private:
  void accept_total(Duration total_duration);

  FileDescriptor timer_;
  std::function<Duration()> read_total_duration_;
  const ClockPage& page_;
  SuspendRecord& record_;
};

}  // namespace curlew
