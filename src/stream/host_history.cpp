#include "stream/host_history.h"

#include <algorithm>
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

/// As HostHistory::find_last_correction(), but only among the samples of `window`.
std::optional<std::int64_t> find_window_correction(std::int64_t time_ns,
                                                   const HostHistory::Window& window) {
  std::vector<std::int64_t> times_ns = window.restamper.list_sample_times(time_ns);
  SystemTimeRestamper::Cursor cursor;
  for (std::ranges::make_heap(times_ns); !times_ns.empty(); times_ns.pop_back()) {
    std::ranges::pop_heap(times_ns);
    if (const Reading reading = window.convert_system_time(times_ns.back(), 1, cursor);
        reading.has_time()) {
      return reading.time_ns - times_ns.back();
    }
  }
  return std::nullopt;
}

/// Returns the last system time before `end_ns` that `history` affects, or -1 without one.
std::int64_t find_last_indexed_time(const IndexedHistory& history, std::int64_t end_ns) {
  std::int64_t time_ns = -1;
  for (const IndexedHistory::Extent& extent : history.get_extents()) {
    if (extent.values.min_value < end_ns) {
      time_ns = std::max(time_ns, std::min(extent.values.max_value, end_ns - 1));
    }
  }
  return time_ns;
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

Result<std::int64_t> HostHistory::find_last_correction(std::int64_t time_ns, const Window& window) {
  // Limits the loads if a step of the system clock makes one extent span years.
  constexpr int kMaxWindowCount = 64;
  std::optional<std::int64_t> correction_ns = find_window_correction(time_ns, window);
  if (correction_ns) {
    return *correction_ns;
  }
  const std::scoped_lock lock(correction_mutex_);
  if (const auto cached = corrections_ns_.find(window.first_ns); cached != corrections_ns_.end()) {
    return cached->second;
  }
  const Duration duration{window.last_ns - window.first_ns + 1};
  std::int64_t end_ns = window.first_ns;
  for (int window_count = 0; !correction_ns && window_count < kMaxWindowCount; ++window_count) {
    const std::int64_t last_ns = find_last_indexed_time(*history_, end_ns);
    if (last_ns < 0) {
      break;
    }
    CURLEW_ASSIGN_OR_RETURN(const auto earlier_window, load_window(last_ns, duration));
    correction_ns = find_window_correction(last_ns, *earlier_window);
    end_ns = earlier_window->first_ns;
  }
  return corrections_ns_[window.first_ns] = correction_ns.value_or(0);
}

std::vector<std::string> HostHistory::take_defects() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(has_reported_defects_, true) ? std::vector<std::string>()
                                                    : history_->get_defects();
}

}  // namespace curlew
