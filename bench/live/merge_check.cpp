#include "bench/live/merge_check.h"

#include <algorithm>

#include "bench/live/merge_order.h"
#include "bench/process/scratch_directory.h"
#include "bench/sim/random.h"
#include "curlew/stamp_writer.h"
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

constexpr int kMaxBurstCount = 2'000;
constexpr Duration kMinBurstInterval = 100ms;

class StampSampler final : public ScheduledTask {
 public:
  StampSampler(const RunPlan& plan, const HostMachines& machines, SampledStamps& stamps)
      : plan_(plan),
        machines_(machines),
        stamps_(stamps),
        random_(plan.scenario.seed, sim::RandomStream::kProbe, plan.hosts.first, 1),
        next_time_(plan.scenario.warmup) {
    stamps_.resize(machines.size());
  }

  [[nodiscard]] sim::ScenarioTime get_next_time() const override { return next_time_; }

  Result<> run_step() override {
    std::vector<std::size_t> host_offsets(kBurstHostCount);
    std::ranges::generate(host_offsets, [&] { return random_.draw_index(machines_.size()); });
    const sim::ScenarioTime start_time = plan_.clock.read_time();
    for (int round = 0; round < kRoundCount; ++round) {
      while (plan_.clock.read_time() < start_time + kRoundTimeUnit * round * round) {
      }
      for (const std::size_t offset : host_offsets) {
        if (const std::optional<TimedReading> answer = machines_[offset]->read_clock()) {
          stamps_[offset].push_back({answer->reading.get_stamp(), answer->time});
        }
      }
    }
    next_time_ += std::max(kMinBurstInterval,
                           (plan_.scenario.duration - plan_.scenario.warmup) / kMaxBurstCount);
    return {};
  }

 private:
  const RunPlan& plan_;
  const HostMachines& machines_;
  SampledStamps& stamps_;
  sim::Random random_;
  sim::ScenarioTime next_time_;
};

Result<> write_stamp_file(const std::string& path, const std::vector<SampledStamp>& samples) {
  StampWriter writer;
  std::error_code error = writer.create_file(path);
  if (!error) {
    for (const SampledStamp& sample : samples) {
      writer.append_stamp(sample.stamp, sample.true_time.count());
    }
    error = writer.close_file();
  }
  return error ? make_failure("cannot write {}: {}", path, error.message()) : Result<>{};
}

}  // namespace

std::unique_ptr<ScheduledTask> make_stamp_sampler(const RunPlan& plan, const HostMachines& machines,
                                                  SampledStamps& stamps) {
  return std::make_unique<StampSampler>(plan, machines, stamps);
}

Result<> check_merged_stamps(RunContext& context, const SampledStamps& stamps,
                             const std::filesystem::path& directory) {
  CURLEW_RETURN_IF_ERROR(recreate_directory(directory));
  std::vector<std::string> paths;
  for (const std::vector<SampledStamp>& samples : stamps) {
    paths.push_back(directory / fmt::format("{}.stamps", paths.size()));
    CURLEW_RETURN_IF_ERROR(write_stamp_file(paths.back(), samples));
  }

  CURLEW_ASSIGN_OR_RETURN(StampMerger merger, StampMerger::open_files(paths));
  std::vector<StampedEvent> events;
  while (true) {
    CURLEW_ASSIGN_OR_RETURN(const std::optional<EventBatch> batch, merger.read_batch());
    if (!batch) {
      break;
    }
    std::ranges::copy_if(batch->events, std::back_inserter(events),
                         [](const StampedEvent& event) { return event.is_synchronized; });
  }
  const MergeSummary summary = merger.get_summary();
  for (const SourceSummary& source : summary.sources) {
    if (!source.defect.empty()) {
      return make_failure("the merge rejected a host's stamps: {}", source.defect);
    }
  }
  const MergeOrder order = check_merge_order(events, Duration(summary.certain_separation_ns));
  context.update_tally([&](Tally& tally) {
    tally.record_metric("merged_stamp_count", static_cast<std::int64_t>(summary.event_count),
                        MetricMerge::kSum);
    tally.record_metric("max_merge_inversion_ns", order.max_inversion.count(), MetricMerge::kMax);
    tally.record_metric("misordered_certain_count", order.misordered_count, MetricMerge::kSum);
    if (order.misordered_count > 0) {
      tally.record_invalid_reason(fmt::format(
          "the merge put {} certainly ordered events in the wrong order", order.misordered_count));
    }
  });
  return {};
}

}  // namespace curlew
