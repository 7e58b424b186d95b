#include "stream/host_history.h"

#include <atomic>
#include <utility>

namespace curlew {
namespace {

/// Limits the number of concurrent loads, each of which maps a history file of up to 16 MiB.
std::unique_lock<std::mutex> acquire_load_permit() {
  static std::array<std::mutex, 8> permits;
  static std::atomic<std::size_t> load_count = 0;
  return std::unique_lock(permits[load_count++ % permits.size()]);
}

}  // namespace

Result<std::shared_ptr<const HostHistory::Window>> HostHistory::load_window(std::int64_t time_ns,
                                                                            Duration duration) {
  const std::scoped_lock lock(mutex_);
  if (windows_[0] && windows_[0]->contains_time(time_ns)) {
    return windows_[0];
  }
  std::swap(windows_[0], windows_[1]);
  if (windows_[0] && windows_[0]->contains_time(time_ns)) {
    return windows_[0];
  }
  windows_[0].reset();
  const std::int64_t first_ns = time_ns - time_ns % duration.count();
  const std::int64_t last_ns = first_ns + duration.count() - 1;
  const auto permit = acquire_load_permit();
  if (!history_) {
    CURLEW_ASSIGN_OR_RETURN(
        history_, IndexedHistory::create_index(
                      {.state_directory = state_directory_, .max_slew_ppm = max_slew_ppm_}));
  }
  CURLEW_ASSIGN_OR_RETURN(SystemTimeRestamper restamper,
                          history_->load_system_times({first_ns, last_ns}));
  return windows_[0] = std::make_shared<Window>(first_ns, last_ns, std::move(restamper),
                                                &history_->get_contradiction_finder());
}

std::vector<std::string> HostHistory::take_defects() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(has_reported_defects_, true) ? std::vector<std::string>()
                                                    : history_->get_defects();
}

}  // namespace curlew
