#include "daemon/vmclock_monitor.h"

#include <cerrno>
#include <system_error>

namespace curlew {

Result<VmClockMonitor> VmClockMonitor::open_device(const std::filesystem::path& path) {
  VmClockMonitor monitor;
  // Readers have other working directories.
  std::error_code error;
  monitor.path_ = path.empty() ? "/dev/vmclock0" : std::filesystem::absolute(path, error).string();
  if (constexpr std::size_t kMaxSize = sizeof(VmClockRecord::device_path) - 1;
      monitor.path_.size() > kMaxSize) {
    return make_input_error("vmclock: the path has at most {} bytes, got {}", kMaxSize,
                            monitor.path_.size());
  }
  monitor.marker_ = map_disruption_marker(monitor.path_);
  if (monitor.has_device() || (path.empty() && errno == ENOENT)) {
    return monitor;
  }
  const std::string cause =
      errno == EPROTO ? "it is not a VMClock of version 1" : std::generic_category().message(errno);
  monitor.warning_ = fmt::format("vmclock: cannot map {}: {}", monitor.path_, cause);
  if (!path.empty()) {
    return make_input_error("{}", monitor.warning_);
  }
  return monitor;
}

void VmClockMonitor::attach_page(ClockPage& page, bool is_same_counter, CounterTicks now) {
  page_ = &page;
  record_ = const_cast<VmClockRecord*>(&get_vmclock_record(page));
  if (const std::string earlier_path = read_vmclock_path(page);
      is_same_counter && !earlier_path.empty()) {
    if (has_device() && earlier_path == path_) {
      return;
    }
    // A migration can also have removed the device.
    const DisruptionMarker marker = map_disruption_marker(earlier_path);
    has_inherited_disruption_ =
        !marker || SharedMemory::load(*marker) != record_->disruption_marker;
  }
  if (!has_inherited_disruption_) {
    reset_record(now);
  }
}

bool VmClockMonitor::retry_device(CounterTicks now) {
  if (has_device() || has_inherited_disruption_) {
    return false;
  }
  marker_ = map_disruption_marker(path_);
  if (!has_device()) {
    return false;
  }
  warning_.clear();
  write_record(now);
  SharedMemory::store(page_->writer_state, page_->writer_state | kVmClockFlag);
  return true;
}

void VmClockMonitor::reset_record(CounterTicks now) {
  SharedMemory::store(page_->writer_state, page_->writer_state & ~kVmClockFlag);
  if (has_device()) {
    write_record(now);
    // Without a writer's ID or the exit flag, readers would take the page for a copy.
    SharedMemory::store(page_->writer_state, kVmClockFlag | kWriterExitedFlag);
  }
}

void VmClockMonitor::write_record(CounterTicks now) {
  for (std::size_t index = 0; index < record_->device_path.size(); ++index) {
    SharedMemory::store(record_->device_path[index], index < path_.size() ? path_[index] : '\0');
  }
  SharedMemory::store(record_->disruption_marker, SharedMemory::load(*marker_));
  SharedMemory::store(record_->verified_counter, now);
}

}  // namespace curlew
