#include "bench/live/stamping_task.h"

#include <algorithm>
#include <cmath>

#include "bench/simulate/worker_pool.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

constexpr Duration kBurstInterval = 1ms;
constexpr std::int64_t kBurstStampCount = 2'000;

/// A thread that falls further behind skips bursts, which lowers the reported rate.
constexpr Duration kMaxBacklog = 2s;

constexpr std::size_t kMaxStampingHostCount = 8;
/// A stamping thread uses about a quarter of a core; these ratios leave the rest to the daemons.
constexpr std::size_t kCoresPerStampingHost = 4;
constexpr std::size_t kHostsPerStampingHost = 8;

class StampingTask final : public ScheduledTask {
 public:
  StampingTask(RunContext& context, const HostMachine& machine, std::size_t host_index)
      : context_(context),
        machine_(machine),
        host_index_(static_cast<std::uint32_t>(host_index)),
        true_clock_(context.plan.scenario),
        next_time_(context.plan.scenario.warmup) {}

  [[nodiscard]] sim::ScenarioTime get_next_time() const override {
    return next_time_ < context_.plan.scenario.duration ? next_time_ : sim::kNever;
  }

  Result<> run_step() override {
    if (const std::shared_ptr<const CheckedClock> clock = machine_.get_clock()) {
      take_stamps(*clock);
    }
    next_time_ =
        std::max(next_time_ + kBurstInterval, context_.plan.clock.read_time() - kMaxBacklog);
    if (++burst_count_ % (1s / kBurstInterval) == 0) {
      record_stamps();
    }
    return {};
  }

  void stop_task() override {
    record_stamps();
    const sim::Scenario& scenario = context_.plan.scenario;
    const double stamps_per_second = static_cast<double>(burst_count_ * kBurstStampCount) /
                                     to_seconds(scenario.duration - scenario.warmup);
    context_.update_tally([&](Tally& tally) {
      tally.record_metric("stamping_host_count", 1, MetricMerge::kSum);
      tally.record_metric("min_stamps_per_second", std::llround(stamps_per_second),
                          MetricMerge::kMin);
    });
  }

 private:
  void take_stamps(const CheckedClock& clock) {
    std::optional<CounterPiece> cached_piece;
    for (std::int64_t count = 0; count < kBurstStampCount; ++count) {
      const std::optional<TimedReading> stamp = clock.read_clock(cached_piece);
      if (!stamp) {
        continue;
      }
      if (const Reading& reading = stamp->reading; reading.has_time()) {
        check_interval(reading.earliest_ns, reading.latest_ns, stamp->time);
        stamps_.backward_count += reading.time_ns < latest_time_ns_;
        latest_time_ns_ = std::max(latest_time_ns_, reading.time_ns);
      } else if (stamp->recorded.has_interval()) {
        check_interval(stamp->recorded.earliest_ns, stamp->recorded.latest_ns, stamp->time);
      }
    }
  }

  void check_interval(std::int64_t earliest_ns, std::int64_t latest_ns, sim::ScenarioTime time) {
    const std::int64_t true_ns = true_clock_.get_time(time).time_since_epoch().count();
    ++stamps_.stamp_count;
    stamps_.uncovered_count += true_ns < earliest_ns || true_ns > latest_ns;
  }

  void record_stamps() {
    context_.update_tally([&](Tally& tally) {
      tally.record_checked_stamps(host_index_, std::exchange(stamps_, {}));
    });
  }

  RunContext& context_;
  const HostMachine& machine_;
  std::uint32_t host_index_;
  sim::TrueClock true_clock_;
  sim::ScenarioTime next_time_;
  /// Includes the bursts that were due while the host was down.
  std::int64_t burst_count_ = 0;
  std::int64_t latest_time_ns_ = 0;
  CheckedStamps stamps_;
};

}  // namespace

TaskList make_stamping_tasks(RunContext& context, const HostMachines& machines) {
  const std::size_t task_count =
      std::clamp<std::size_t>(std::min(count_available_cores() / kCoresPerStampingHost,
                                       machines.size() / kHostsPerStampingHost),
                              1, kMaxStampingHostCount);
  TaskList tasks;
  for (std::size_t index = 0; index < task_count; ++index) {
    const std::size_t offset = (2 * index + 1) * machines.size() / (2 * task_count);
    tasks.push_back(std::make_unique<StampingTask>(context, *machines[offset],
                                                   context.plan.hosts.get_indexes()[offset]));
  }
  return tasks;
}

}  // namespace curlew
