#include "bench/live/merge_check.h"

#include <algorithm>

#include "bench/live/merge_order.h"
#include "bench/sim/random.h"
#include "stream/stamp_merger.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

// Two hosts show an inversion only if their events are closer in true time than their errors
// differ. Round n of a burst starts n * n * kRoundTimeUnit after the first, so the gaps between
// rounds cover the range from a microsecond to 2 ms, which is twice the largest bound.
constexpr int kRoundCount = 32;
constexpr Duration kRoundTimeUnit = 2us;
constexpr std::size_t kBurstHostCount = 32;

/// Each stamp writer has its own threads, so a large shard records on a sample of its hosts.
constexpr std::size_t kMaxRecorderCount = 48;

constexpr int kMaxBurstCount = 2'000;
constexpr Duration kMinBurstInterval = 100ms;

class EventSampler final : public ScheduledTask {
 public:
  EventSampler(const RunPlan& plan, EventRecorders recorders)
      : plan_(plan),
        recorders_(std::move(recorders)),
        random_(plan.scenario.seed, sim::RandomStream::kProbe, plan.hosts.get_indexes().front(), 1),
        next_time_(plan.scenario.warmup) {}

  [[nodiscard]] sim::ScenarioTime get_next_time() const override { return next_time_; }

  Result<> run_step() override {
    std::vector<std::size_t> recorder_indexes(kBurstHostCount);
    std::ranges::generate(recorder_indexes, [&] { return random_.draw_index(recorders_.size()); });
    const sim::ScenarioTime start_time = plan_.clock.read_time();
    for (int round = 0; round < kRoundCount; ++round) {
      while (plan_.clock.read_time() < start_time + kRoundTimeUnit * round * round) {
      }
      for (const std::size_t index : recorder_indexes) {
        recorders_[index]->record_event();
      }
    }
    next_time_ += std::max(kMinBurstInterval,
                           (plan_.scenario.duration - plan_.scenario.warmup) / kMaxBurstCount);
    return {};
  }

 private:
  const RunPlan& plan_;
  EventRecorders recorders_;
  sim::Random random_;
  sim::ScenarioTime next_time_;
};

}  // namespace

EventRecorders add_event_recorders(const HostMachines& machines,
                                   const std::filesystem::path& directory) {
  EventRecorders recorders(std::min(machines.size(), kMaxRecorderCount));
  for (std::size_t index = 0; index < recorders.size(); ++index) {
    const std::size_t offset = index * machines.size() / recorders.size();
    recorders[index] =
        std::make_shared<EventRecorder>(directory / fmt::format("events-{}", offset));
    machines[offset]->set_recorder(recorders[index]);
  }
  return recorders;
}

std::unique_ptr<ScheduledTask> make_event_sampler(const RunPlan& plan,
                                                  const EventRecorders& recorders) {
  return std::make_unique<EventSampler>(plan, recorders);
}

Result<> check_merged_events(RunContext& context, const EventRecorders& recorders) {
  std::vector<std::string> paths;
  std::uint64_t recorded_count = 0;
  for (const std::shared_ptr<EventRecorder>& recorder : recorders) {
    CURLEW_ASSIGN_OR_RETURN(const RecordedFiles files, recorder->finish_files());
    std::ranges::copy(files.paths, std::back_inserter(paths));
    recorded_count += files.event_count;
  }
  if (paths.empty()) {
    return {};
  }

  CURLEW_ASSIGN_OR_RETURN(StampMerger merger, StampMerger::open_files(paths));
  std::vector<StampedEvent> events;
  while (true) {
    CURLEW_ASSIGN_OR_RETURN(const std::optional<EventBatch> batch, merger.read_batch());
    if (!batch) {
      break;
    }
    std::ranges::copy(batch->events, std::back_inserter(events));
  }
  const MergeSummary summary = merger.get_summary();
  for (const SourceSummary& source : summary.sources) {
    if (!source.defect.empty()) {
      return make_failure("the merge rejected a host's stamps: {}", source.defect);
    }
  }
  if (events.size() != recorded_count) {
    return make_failure("the hosts recorded {} events, and the merge has {}", recorded_count,
                        events.size());
  }
  const MergeOrder order = check_merge_order(events, Duration(summary.certain_separation_ns));
  context.update_tally([&](Tally& tally) {
    tally.record_metric("merged_stamp_count", static_cast<std::int64_t>(summary.event_count),
                        MetricMerge::kSum);
    tally.record_metric("max_merge_inversion_ns", order.max_inversion.count(), MetricMerge::kMax);
    tally.record_metric("merged_estimate_count", order.estimate_count, MetricMerge::kSum);
    tally.record_metric("merged_untimed_count", order.untimed_count, MetricMerge::kSum);
    tally.record_metric("misordered_certain_count", order.misordered_count, MetricMerge::kSum);
    if (order.misordered_count > 0) {
      tally.record_invalid_reason(fmt::format(
          "the merge put {} certainly ordered events in the wrong order", order.misordered_count));
    }
  });
  return {};
}

}  // namespace curlew
