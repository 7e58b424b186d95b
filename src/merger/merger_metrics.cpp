#include "merger/merger_metrics.h"

#include <algorithm>

namespace curlew {

void MergerCounters::add_outcome(const SliceJob& job, const SliceOutcome& outcome) {
  read_error_count += outcome.warnings.size();
  source_error_count += std::ranges::count_if(
      outcome.sources, [](const SourceOutcome& source) { return !source.error.empty(); });
  if (!outcome.stored_manifest) {
    return;
  }
  const SliceManifest& manifest = *outcome.stored_manifest;
  if (outcome.was_merged) {
    event_count += outcome.merged_event_count;
    byte_count += manifest.data.size;
  }
  slice_counts.at(static_cast<std::size_t>(SourceState::kGap)) += outcome.has_new_gap ? 1 : 0;
  if (!outcome.was_merged && (!job.is_owner || manifest.revision == 1)) {
    ++copy_count;
  } else if (manifest.revision == 1) {
    const SourceState state = manifest.get_state();
    slice_counts.at(static_cast<std::size_t>(state)) += state != SourceState::kGap ? 1 : 0;
  } else {
    ++revision_count;
  }
}

void add_merger_metrics(const SliceScheduler& scheduler, const MergerCounters& counters,
                        std::span<const StreamSource> sources, std::int64_t now_ns,
                        MetricList& list) {
  const SchedulerOptions& options = scheduler.get_options();
  const auto get_age = [&](std::int64_t slice_index) {
    return Duration{now_ns - options.grid.get_interval(slice_index).begin_ns};
  };
  list.add_sample("stream_lag_seconds", "Age of the first new slice that is not yet stored",
                  get_age(scheduler.get_next_slice()));
  list.add_sample("stream_sources", "Sources in the sources file", sources.size());
  std::size_t missing_count = 0;
  for (std::size_t index = 0; index < sources.size(); ++index) {
    if (const SourceProgress& source = scheduler.get_sources()[index];
        source.has_waiting_slices()) {
      ++missing_count;
      list.add_sample("stream_source_missing_seconds",
                      "Age of the oldest slice that waits for the source; absent if none does",
                      get_age(source.find_first_waiting_slice()),
                      {{"source", sources[index].name}});
    }
  }
  list.add_sample("stream_missing_sources", "Sources for which a stored slice waits",
                  missing_count);
  list.add_sample(
      "stream_unreachable_sources", "Sources whose last listing failed",
      std::ranges::count(scheduler.get_sources(), false, &SourceProgress::is_reachable));
  list.add_sample("stream_unavailable_mergers", "Peers whose slices are taken over",
                  scheduler.get_peers().list_unavailable_mergers().size());
  for (const auto& [kind, name] : {std::pair{JobKind::kNew, "new"},
                                   {JobKind::kRevision, "revision"},
                                   {JobKind::kCheck, "check"}}) {
    list.add_sample("stream_queued_slices",
                    "Slices that are queued, running or retried, including those of other mergers",
                    scheduler.count_queued_slices(kind), {{"kind", name}});
  }
  for (const auto state : {SourceState::kMissing, SourceState::kGap, SourceState::kComplete}) {
    list.add_sample("stream_slices_total",
                    "First revisions that were merged here; for gap, each one with a new gap",
                    counters.slice_counts.at(static_cast<std::size_t>(state)),
                    {{"state", std::string(get_slice_state_name(state))}});
  }
  list.add_sample("stream_revisions_total", "Later revisions that were stored here",
                  counters.revision_count);
  list.add_sample("stream_copies_total", "Revisions that were copied from a peer",
                  counters.copy_count);
  list.add_sample("stream_events_total",
                  "Events written by merges; a revision counts its new layer",
                  counters.event_count);
  list.add_sample("stream_bytes_total", "Bytes of the merged revisions", counters.byte_count);
  for (std::size_t index = 0; index < PhaseTimes::kNames.size(); ++index) {
    list.add_sample("stream_phase_seconds_total", "Time of the finished jobs, several at once",
                    counters.phase_times.get_duration(index),
                    {{"phase", std::string(PhaseTimes::kNames.at(index))}});
  }
  list.add_sample("stream_source_errors_total", "Failures to list or read a source for a slice",
                  counters.source_error_count);
  list.add_sample("stream_read_errors_total", "Stored revisions that could not be read",
                  counters.read_error_count);
}

}  // namespace curlew
