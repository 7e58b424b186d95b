#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <utility>

#include "client/vmclock.h"
#include "common/result.h"
#include "common/units.h"
#include "host/counter_identity.h"

namespace curlew {

/// Keeps the VmClockRecord of a page, against which readers and later daemons check the device.
class VmClockMonitor {
 public:
  /// An empty `path` selects the default device, and no device if that one cannot be mapped.
  [[nodiscard]] static Result<VmClockMonitor> open_device(const std::filesystem::path& path);

  [[nodiscard]] bool has_device() const { return marker_ != nullptr; }
  /// Says why the default device, which exists, is not used. Otherwise empty.
  [[nodiscard]] const std::string& get_warning() const { return warning_; }

  /// `page` starts a writable mapping of kClockPageFileSize bytes, and outlives the monitor. If
  /// `is_same_counter`, the first check_marker() reports a disruption since an earlier daemon's
  /// last check, also of another device. That call must precede the claim of the page.
  void attach_page(ClockPage& page, bool is_same_counter, CounterTicks now);

  /// Starts to use the default device if it has become available, as after a late driver or udev
  /// rule. Returns whether it has. The page must have its writer.
  bool retry_device(CounterTicks now);

  /// If the marker has changed, calls `end_answers` with the first counter value that may follow
  /// the disruption, and then lets readers accept the new marker. `now` is a counter value just
  /// read.
  template <typename EndAnswers>
  void check_marker(CounterTicks now, const EndAnswers& end_answers) {
    if (std::exchange(has_inherited_disruption_, false)) [[unlikely]] {
      end_answers(record_->verified_counter + kCheckTicks);
      reset_record(now);
    }
    if (!has_device()) {
      return;
    }
    const std::uint64_t marker = SharedMemory::load(*marker_);
    if (marker != record_->disruption_marker) [[unlikely]] {
      end_answers(record_->verified_counter + kCheckTicks);
      SharedMemory::store(record_->disruption_marker, marker);
    } else {
      SharedMemory::store(record_->verified_counter, now);
    }
  }

 private:
  /// Puts the end of the answers after a save of the same event, which it must supersede.
  static constexpr CounterTicks kCheckTicks = 16;

  void reset_record(CounterTicks now);
  void write_record(CounterTicks now);

  std::string path_;
  DisruptionMarker marker_;
  /// The record names another device, which has a new marker or can no longer be mapped.
  bool has_inherited_disruption_ = false;
  ClockPage* page_ = nullptr;
  VmClockRecord* record_ = nullptr;
  std::string warning_;
};

}  // namespace curlew
