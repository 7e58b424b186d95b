#include "bench/score/refinement_scorer.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "bench/score/score_limits.h"
#include "bench/score/tally_data.h"

namespace curlew {
namespace {

RecordedTime to_recorded_time(const Probe& probe) {
  const auto to_ns = [](UnixTime time) { return time.time_since_epoch().count(); };
  if (const std::optional<ProbeAnswer>& answer = probe.answer) {
    return {.evidence = TimeEvidence::kAnswer,
            .route_compensated = answer->route_compensated,
            .time_ns = to_ns(answer->time),
            .earliest_ns = to_ns(answer->earliest),
            .latest_ns = to_ns(answer->latest)};
  }
  if (probe.estimate && probe.estimate->wide_interval) {
    return {.evidence = TimeEvidence::kWideInterval,
            .time_ns = to_ns(probe.estimate->time),
            .earliest_ns = to_ns(probe.estimate->wide_interval->earliest),
            .latest_ns = to_ns(probe.estimate->wide_interval->latest)};
  }
  return {};
}

}  // namespace

void RefinementScorer::record_probe(const Probe& probe, CounterTicks counter, Tally& tally) {
  if (!handle_result_ && !tally.get_data().layout.grid.is_scored(probe.scenario_time)) {
    return;
  }
  const RecordedTime served = to_recorded_time(probe);
  if (!served.has_interval()) {
    // A read without a page has no counter value.
    counter = probes_.empty() ? 0 : probes_.back().counter;
  }
  // After a backward jump, later blocks describe other instants with the same counter values.
  if (!probes_.empty() && counter < probes_.back().counter) {
    flush_probes(tally);
  }
  probes_.push_back({counter, served, probe.true_time, probe.scenario_time});
}

void RefinementScorer::add_block(const HistoryBlock& block, Tally& tally) {
  if (block.run_id != run_key_.run_id || block.counter_identity.boot_id != run_key_.boot_id) {
    score_probes_before(refiner_.get_end_counter(), tally);
    run_key_ = block.get_run_key();
    refiner_ = {};
  }
  refiner_.add_block(block);
  score_probes_before(refiner_.get_final_counter(), tally);
  refiner_.discard_limits(refiner_.get_final_counter());
}

void RefinementScorer::flush_probes(Tally& tally) {
  score_probes_before(std::numeric_limits<CounterTicks>::max(), tally);
  refiner_ = {};
}

void RefinementScorer::score_probes_before(CounterTicks end_counter, Tally& tally) {
  TallyData& data = tally.get_data();
  RefinedLimits limits;
  for (; !probes_.empty() && probes_.front().counter < end_counter; probes_.pop_front()) {
    const PendingProbe& probe = probes_.front();
    if (!limits.contains(probe.counter)) {
      limits = refiner_.find_limits(probe.counter);
    }
    const std::optional<RecordedTime> proved = limits.find_proved_time(probe.served, probe.counter);
    if (handle_result_) {
      handle_result_(proved);
    }
    if (!data.layout.grid.is_scored(probe.scenario_time)) {
      continue;
    }
    accumulators::RefinementCell& cell = data.host_refinements.get_cell(host_index_);
    cell.probe_count.add_value(1);
    if (!proved) {
      continue;
    }
    const std::uint64_t bound_ns = std::max(get_distance_ns(proved->earliest_ns, proved->time_ns),
                                            get_distance_ns(proved->time_ns, proved->latest_ns));
    cell.within_target_count.add_value(
        proved->has_answer() && std::cmp_less_equal(bound_ns, score_limits::kTargetError.count()));
    cell.interval_count.add_value(1);
    if (const std::int64_t true_ns = probe.true_time.time_since_epoch().count();
        true_ns < proved->earliest_ns || true_ns > proved->latest_ns) [[unlikely]] {
      cell.uncovered_count.add_value(1);
      data.host_violations.get_cell(host_index_).bound.add_time(probe.scenario_time);
    }
  }
}

}  // namespace curlew
