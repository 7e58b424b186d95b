#include "bench/score/queue_summary.h"

#include <algorithm>
#include <vector>

#include "bench/score/statistics.h"

namespace curlew {
namespace {

/// The mean wait of one second is noisy, and the largest of many would overstate the swell.
constexpr std::size_t kMinWindowSeconds = 10;

/// The quiet wait is the lowest decile of the windows, so faults may fill most of a run.
constexpr std::size_t kQuietRankDivisor = 10;

}  // namespace

QueueSummary summarize_queue(const TallyData& data, std::size_t server_index,
                             Duration service_time) {
  const TimeGrid& grid = data.layout.grid;
  const std::size_t periods_per_window = (kMinWindowSeconds - 1) / grid.get_period_seconds() + 1;
  accumulators::CellArray<accumulators::QueueCell> windows(grid.get_period_count());
  for (std::size_t period_index = 0; period_index < grid.get_period_count(); ++period_index) {
    merge_into(
        windows.get_cell(period_index / periods_per_window),
        data.server_periods.read_cell(data.layout.find_server_period(server_index, period_index)));
  }
  std::vector<double> mean_waits_us;
  for (const accumulators::QueueCell& window : windows.get_stored_cells()) {
    if (const auto mean_wait_us = compute_mean_wait_us(window)) {
      mean_waits_us.push_back(*mean_wait_us);
    }
  }
  if (mean_waits_us.empty()) {
    return {};
  }
  std::ranges::sort(mean_waits_us);

  const accumulators::QueueCell total = merge_all_cells(windows);
  QueueSummary summary{
      .request_count = total.request_count.value,
      .quiet_mean_wait_us = mean_waits_us[mean_waits_us.size() / kQuietRankDivisor],
      .peak_mean_wait_us = mean_waits_us.back(),
      .max_wait_us = convert_to_microseconds(total.max_wait_ns).value_or(0)};
  if (const double service_us = to_microseconds(service_time); service_us > 0) {
    summary.swell =
        (summary.peak_mean_wait_us + service_us) / (summary.quiet_mean_wait_us + service_us);
  }
  return summary;
}

}  // namespace curlew
