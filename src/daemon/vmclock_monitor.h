#pragma once

#include <filesystem>
#include <optional>
#include <string>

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

  /// `page` starts a writable mapping, with room for the record if has_device(), and outlives the
  /// monitor. Keeps the record of an earlier daemon if `is_same_counter` and it names this device.
  void attach_page(ClockPage& page, bool is_same_counter, CounterTicks now);

  /// If the marker has changed, calls `end_answers` with the first counter value that may follow
  /// the disruption, and then lets readers accept the new marker. `now` is a counter value just
  /// read.
  template <typename EndAnswers>
  void check_marker(CounterTicks now, const EndAnswers& end_answers) {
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

  std::string path_;
  DisruptionMarker marker_;
  VmClockRecord* record_ = nullptr;
  std::string warning_;
};

}  // namespace curlew
