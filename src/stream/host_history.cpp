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

void add_window_samples(const HostHistory::Window& window,
                        std::vector<ClockCorrections::Sample>& samples) {
  SystemTimeRestamper::Cursor cursor;
  for (const SystemTimeRestamper::LoadedSample& loaded : window.restamper.list_samples()) {
    const std::int64_t time_ns = loaded.system_time_ns;
    if (!window.contains_time(time_ns)) {
      continue;
    }
    ClockCorrections::Sample& sample = samples.emplace_back(ClockCorrections::Sample{
        time_ns, time_ns - loaded.monotonic_time_ns, loaded.boot_id_hash, std::nullopt});
    if (const Reading reading = window.convert_system_time(time_ns, 1, cursor);
        reading.has_time()) {
      sample.correction_ns = reading.time_ns - time_ns;
    } else if (const RecordedTime estimate = window.estimate_system_time(time_ns, 1, cursor);
               reading.status != ClockStatus::kUnknown && estimate.has_estimate()) {
      sample.correction_ns = estimate.time_ns - time_ns;
    }
  }
}

/// Returns the nearest system time after `window` or before it that `history` affects.
std::optional<std::int64_t> find_neighbor_time(const IndexedHistory& history,
                                               const HostHistory::Window& window, bool is_later) {
  std::optional<std::int64_t> time_ns;
  for (const IndexedHistory::Extent& extent : history.get_extents()) {
    const auto [min_ns, max_ns] = extent.values;
    if (is_later && max_ns > window.last_ns) {
      time_ns = std::min(time_ns.value_or(INT64_MAX), std::max(min_ns, window.last_ns + 1));
    } else if (!is_later && min_ns < window.first_ns && window.first_ns > 0 && max_ns >= 0) {
      time_ns = std::max(time_ns.value_or(0), std::min(max_ns, window.first_ns - 1));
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
  CURLEW_ASSIGN_OR_RETURN(windows_[0], read_window(time_ns, duration));
  return windows_[0];
}

Result<std::shared_ptr<const HostHistory::Window>> HostHistory::read_window(std::int64_t time_ns,
                                                                            Duration duration) {
  const std::int64_t first_ns = time_ns - time_ns % duration.count();
  const std::int64_t last_ns = first_ns + duration.count() - 1;
  const auto permit = acquire_load_permit();
  if (!history_) {
    CURLEW_ASSIGN_OR_RETURN(history_, IndexedHistory::create_index(selection_));
  }
  CURLEW_ASSIGN_OR_RETURN(SystemTimeRestamper restamper,
                          history_->load_system_times({first_ns, last_ns}));
  return std::make_shared<Window>(first_ns, last_ns, std::move(restamper),
                                  &history_->get_contradiction_finder());
}

Result<std::shared_ptr<const StampRefiner>> HostHistory::load_stamps(ValueRange range,
                                                                     std::size_t max_count) {
  // About 10 minutes of history.
  constexpr std::size_t kStampExtentSize = std::size_t{128} << 10;
  const std::scoped_lock lock(mutex_);
  auto& refiners = stamp_refiners_by_first_ns_;
  if (const auto entry = refiners.find(range.min_value); entry != refiners.end()) {
    return entry->second;
  }
  if (!stamp_index_) {
    HistorySelection selection = selection_;
    selection.value_kind = ValueKind::kServedTime;
    selection.extent_size = kStampExtentSize;
    selection.keeps_served_bounds = false;
    stamp_index_ = IndexedHistory::create_index(std::move(selection));
  }
  CURLEW_ASSIGN_OR_RETURN(StampRefiner refiner,
                          stamp_index_->and_then([range](const IndexedHistory& index) {
                            return index.load_stamps(range);
                          }));
  // The merge advances in time, so the earliest range is the least likely to be needed again.
  if (!refiners.empty() && refiners.size() >= max_count) {
    refiners.erase(refiners.begin());
  }
  return refiners[range.min_value] = std::make_shared<StampRefiner>(std::move(refiner));
}

Result<> HostHistory::add_neighbor_samples(const Window& window, bool is_later,
                                           std::vector<ClockCorrections::Sample>& samples) {
  // Limits the loads if a step of the system clock makes one extent span years.
  constexpr int kMaxWindowCount = 64;
  const std::scoped_lock lock(mutex_);
  const std::size_t first_index = samples.size();
  std::optional<std::int64_t> time_ns = find_neighbor_time(*history_, window, is_later);
  for (int window_count = 0; time_ns && window_count < kMaxWindowCount; ++window_count) {
    CURLEW_ASSIGN_OR_RETURN(const auto neighbor,
                            read_window(*time_ns, Duration{window.last_ns - window.first_ns + 1}));
    add_window_samples(*neighbor, samples);
    const auto added = std::span(samples).subspan(first_index);
    if (std::ranges::any_of(added, [&added](const ClockCorrections::Sample& sample) {
          return sample.correction_ns || sample.boot_id_hash != added[0].boot_id_hash;
        })) {
      break;
    }
    time_ns = find_neighbor_time(*history_, *neighbor, is_later);
  }
  return {};
}

Result<ClockCorrection> HostHistory::find_correction(std::int64_t time_ns, const Window& window) {
  const std::scoped_lock lock(correction_mutex_);
  if (!window.corrections) {
    std::vector<ClockCorrections::Sample> samples;
    add_window_samples(window, samples);
    CURLEW_RETURN_IF_ERROR(add_neighbor_samples(window, false, samples));
    CURLEW_RETURN_IF_ERROR(add_neighbor_samples(window, true, samples));
    window.corrections.emplace(std::move(samples));
  }
  ClockCorrection correction = window.corrections->find_correction(time_ns);
  correction.first_ns = std::max(correction.first_ns, window.first_ns);
  correction.last_ns = std::min(correction.last_ns, window.last_ns);
  return correction;
}

std::vector<std::string> HostHistory::take_defects() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(has_reported_defects_, true) ? std::vector<std::string>()
                                                    : history_->get_defects();
}

}  // namespace curlew
