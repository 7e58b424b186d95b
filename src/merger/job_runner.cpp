#include "merger/job_runner.h"

#include "common/time_text.h"

namespace curlew {
namespace {

Result<SliceOutcome> run_job(const SliceJob& job, const BuilderContext& context,
                             PhaseTimes& phase_times) {
  SliceBuilder builder(context, job, phase_times);
  Result<SliceOutcome> result = update_slice(job, context.sources, builder);
  // One bad sector must neither stop the merger, nor count as damage.
  return result || !builder.has_read_error()
             ? result
             : SliceOutcome{.needs_retry = true, .warnings = {result.error().message}};
}

/// Requires the state's mutex.
void record_outcome(MergerState& state, const SliceJob& job, const SliceOutcome& outcome) {
  state.scheduler->finish_job(job, outcome);
  state.tracker->observe_outcome(job, outcome);
  state.counters.add_outcome(job, outcome);
  if (!state.scheduler->get_peers().is_preferred_holder(job.slice_index)) {
    state.surplus_slices.insert_range({job.slice_index, job.slice_index + 1});
  }
  for (const std::string& warning : outcome.warnings) {
    state.options.log_message(fmt::format(
        "slice from {}: {}", format_time(UnixTime{Duration{job.interval.begin_ns}}), warning));
  }
  for (const SourceOutcome& source : outcome.sources) {
    const SourceProgress& progress = state.scheduler->get_sources()[source.source_index];
    const bool has_recovered =
        state.log.has_failing_subject() && !progress.has_waiting_slices() && !progress.is_failing;
    if (source.was_contacted && progress.is_reachable && (!source.error.empty() || has_recovered)) {
      state.log.report_condition(
          "blocks of source " + state.options.sources[source.source_index].name, source.error);
    }
  }
}

}  // namespace

void run_jobs(MergerState& state, const BuilderContext& context, StateWriter& writer) {
  std::unique_lock lock(state.mutex);
  while (!state.is_stopping) {
    const std::optional<SliceJob> job = state.scheduler->start_job();
    if (!job) {
      state.job_condition.wait(lock);
      continue;
    }
    state.job_condition.notify_one();
    state.removal_condition.wait(lock, [&] { return state.removed_slice != job->slice_index; });
    lock.unlock();
    PhaseTimes phase_times;
    const Result<SliceOutcome> outcome = writer.prepare_job(job->slice_index).and_then([&] {
      return run_job(*job, context, phase_times);
    });
    lock.lock();
    // The shutdown has cancelled its reads, so a checkpoint must keep the slice as running.
    if (state.is_stopping) {
      return;
    }
    state.counters.phase_times.add_times(phase_times);
    state.stop_on_error(outcome);
    if (outcome) {
      record_outcome(state, *job, *outcome);
    }
    if (outcome && outcome->stored_manifest) {
      state.job_condition.notify_one();
      lock.unlock();
      const Result<> result = writer.publish_status();
      lock.lock();
      state.stop_on_error(result);
    }
  }
}

}  // namespace curlew
