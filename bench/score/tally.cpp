#include "bench/score/tally.h"

#include <utility>

#include "bench/score/tally_data.h"

namespace curlew {

Tally::Tally(const RunDescription& run)
    : Tally(TallyLayout{.grid = TimeGrid(run),
                        .host_count = count_hosts(run),
                        .site_count = run.sites.size(),
                        .server_count = run.servers.size()}) {}

Tally::Tally(const TallyLayout& layout)
    : data_(std::make_unique<TallyData>(TallyData{.layout = layout})) {}

Tally::Tally(const Tally& other) : data_(std::make_unique<TallyData>(*other.data_)) {}

Tally::Tally(Tally&& other) noexcept = default;

Tally& Tally::operator=(Tally other) noexcept {
  std::swap(data_, other.data_);
  return *this;
}

Tally::~Tally() = default;

void Tally::record_queue_wait(std::uint32_t server_index, Duration scenario_time, Duration wait) {
  const TallyLayout& layout = data_->layout;
  if (!layout.grid.is_scored(scenario_time)) {
    return;
  }
  const std::size_t period_index =
      layout.grid.find_period_index(layout.grid.find_second_index(scenario_time));
  accumulators::QueueCell& cell =
      data_->server_periods.get_cell(layout.find_server_period(server_index, period_index));
  cell.request_count.add_value(1);
  cell.total_wait_ns.add_value(wait.count());
  cell.max_wait_ns.add_value(wait.count());
}

void Tally::record_traffic(const ObservedTraffic& traffic) {
  data_->traffic.request_count.add_value(traffic.request_count);
  data_->traffic.exchange_count.add_value(traffic.exchange_count);
  data_->traffic.path_milliseconds.add_value(
      traffic.path_count * std::chrono::round<std::chrono::milliseconds>(traffic.elapsed).count());
}

void Tally::record_checked_stamps(std::uint32_t host_index, const CheckedStamps& stamps) {
  accumulators::HostCell& host = data_->hosts.get_cell(host_index);
  host.stamps.request_count.add_value(stamps.stamp_count);
  host.stamps.answer_count.add_value(stamps.stamp_count);
  host.stamps.uncovered_count.add_value(stamps.uncovered_count);
  host.stamps.oversized_count.add_value(stamps.oversized_count);
  host.backward_step_count.add_value(stamps.backward_count);
}

void Tally::record_alarm(const std::string& kind, std::int64_t alarm_count) {
  data_->alarms[kind].add_value(alarm_count);
}

void Tally::record_metric(const std::string& name, std::int64_t value, MetricMerge merge) {
  switch (merge) {
    case MetricMerge::kSum:
      return data_->sum_metrics[name].add_value(value);
    case MetricMerge::kMax:
      return data_->max_metrics[name].add_value(value);
    case MetricMerge::kMin:
      return data_->min_metrics[name].add_value(value);
  }
}

void Tally::record_invalid_reason(const std::string& reason) {
  data_->invalid_reasons[reason].add_value(1);
}

void Tally::merge_from(const Tally& other) { accumulators::merge_into(*data_, other.get_data()); }

Tally Tally::take_observations() { return std::exchange(*this, Tally(data_->layout)); }

}  // namespace curlew
