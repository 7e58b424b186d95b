#include "bench/simulate/simulated_history.h"

#include <cstdint>
#include <functional>
#include <utility>

#include "bench/simulate/scenario_description.h"

namespace curlew {

SimulatedHistory::SimulatedHistory(const sim::Scenario& scenario, const RunDescription& run,
                                   std::size_t host_index, const ClockPage& page,
                                   const sim::SimulatedDisk& disk, SimulationObserver* observer)
    : scenario_(scenario), page_(page), disk_(disk), observer_(observer) {
  if (run.estimator == kProductionEstimatorName && !scenario.is_relay_fleet()) {
    RefinementScorer::ResultHandler handle_result;
    if (observer != nullptr) {
      handle_result = std::bind_front(&SimulationObserver::handle_refinement, observer);
    }
    scorer_.emplace(static_cast<std::uint32_t>(host_index), std::move(handle_result));
  }
}

void SimulatedHistory::handle_daemon_start(const HostSettings& settings, HostInstant now) {
  settings_ = &settings;
  record_page(now);
}

void SimulatedHistory::handle_daemon_stop() {
  recorder_.reset();
  settings_ = nullptr;
}

void SimulatedHistory::record_page(HostInstant now, bool forces_flush) {
  if (settings_ == nullptr || !scorer_ ||
      (observer_ == nullptr && now.time < scenario_.warmup - kRefinementHorizon)) {
    return;
  }
  if (!recorder_) {
    recorder_.emplace(page_, *settings_, "");
  }
  recorder_->record_page(now.counter);
  if (forces_flush || recorder_->is_flush_due(now.counter)) {
    recorder_->take_blocks(now.counter, {}, [this](const HistoryBlock& block) {
      if (!disk_.has_fault()) {
        scorer_->add_block(block, *tally_);
      }
    });
  }
}

void SimulatedHistory::record_withdrawal(CounterTicks now) {
  if (recorder_) {
    recorder_->record_withdrawal(now);
  }
}

void SimulatedHistory::record_alarm(const Alarm& alarm, CounterTicks now) {
  if (recorder_) {
    recorder_->record_alarm(alarm, now);
  }
}

void SimulatedHistory::record_probe(const Probe& probe, CounterTicks counter) {
  if (scorer_) {
    scorer_->record_probe(probe, counter, *tally_);
  } else if (observer_ != nullptr) {
    observer_->handle_refinement(std::nullopt);
  }
}

void SimulatedHistory::flush_probes() {
  if (scorer_) {
    scorer_->flush_probes(*tally_);
  }
}

}  // namespace curlew
