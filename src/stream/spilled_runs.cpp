#include "stream/spilled_runs.h"

#include <algorithm>
#include <queue>

#include "stream/input_sorter.h"

// Two events that change order are uncertain if their intervals overlap. sort_input_events() marks
// the pairs within a run, and within one take_events(). In any other such pair, the event of the
// later run is taken first, so one extreme interval end for each run decides.

namespace curlew {

Result<> SpilledRuns::add_run(std::span<const StampedEvent> events, const EventBatch& batch) {
  if (events.empty()) {
    return {};
  }
  const std::size_t text_begin = batch.text.empty() ? 0 : events.front().payload;
  std::vector<StoredEvent> stored(events.size());
  std::optional<std::int64_t> earliest_ns;
  for (std::size_t index = events.size(); index-- > 0;) {
    events[index].lower_earliest(earliest_ns);
    stored[index] = {events[index], earliest_ns};
    stored[index].event.payload -= text_begin;
  }
  const StampedEvent& last = stored.back().event;
  Run run{.event_count = events.size(),
          .text_size = batch.text.empty() ? 0 : last.payload + last.text_size,
          .next = stored.front()};
  CURLEW_ASSIGN_OR_RETURN(run.event_offset, file_->append_bytes(as_bytes(std::span(stored))));
  const auto text = std::span(batch.text).subspan(text_begin, run.text_size);
  CURLEW_ASSIGN_OR_RETURN(run.text_offset, file_->append_bytes(as_bytes(text)));
  runs_.push_back(run);
  return {};
}

bool SpilledRuns::has_event_until(std::int64_t time_ns) const {
  return std::ranges::any_of(
      runs_, [time_ns](const Run& run) { return run.next.event.get_time_ns() <= time_ns; });
}

Result<std::vector<std::vector<SpilledRuns::StoredEvent>>> SpilledRuns::select_events(
    std::int64_t max_time_ns, std::size_t byte_count) {
  constexpr std::size_t kMinReadCount = 16;
  using Key = std::pair<std::int64_t, std::size_t>;  // The time, and the index of the run.
  std::priority_queue<Key, std::vector<Key>, std::greater<>> keys;
  for (std::size_t index = 0; index < runs_.size(); ++index) {
    keys.emplace(runs_[index].next.event.get_time_ns(), index);
  }
  std::vector<std::vector<StoredEvent>> loaded(runs_.size());
  std::vector<std::size_t> selected_counts(runs_.size());
  for (std::size_t size = 0;
       size < byte_count && !keys.empty() && keys.top().first <= max_time_ns;) {
    const std::size_t index = keys.top().second;
    keys.pop();
    Run& run = runs_[index];
    std::vector<StoredEvent>& events = loaded[index];
    size += sizeof(StampedEvent) + run.next.event.text_size;
    const std::size_t count = ++selected_counts[index];
    const std::size_t available_count = run.event_count - run.taken_count;
    if (const std::size_t loaded_count = events.size(); count >= loaded_count) {
      events.resize(std::min(available_count, 2 * loaded_count + kMinReadCount));
      CURLEW_RETURN_IF_ERROR(file_->read_bytes(
          run.event_offset + (run.taken_count + loaded_count) * sizeof(StoredEvent),
          as_writable_bytes(std::span(events).subspan(loaded_count))));
    }
    if (count < available_count) {
      run.next = events[count];
      keys.emplace(run.next.event.get_time_ns(), index);
    }
  }
  for (std::size_t index = 0; index < runs_.size(); ++index) {
    loaded[index].resize(selected_counts[index]);
    runs_[index].taken_count += selected_counts[index];
  }
  return loaded;
}

Result<> SpilledRuns::append_events(const Run& run, std::span<const StoredEvent> events,
                                    std::optional<std::int64_t> overtaken_earliest_ns,
                                    EventBatch& batch) const {
  std::uint64_t text_shift = 0;
  if (!events.empty() && run.text_size != 0) {
    const std::size_t previous_size = batch.text.size();
    const std::uint64_t begin = events.front().event.payload;
    text_shift = previous_size - begin;
    batch.text.resize(text_shift + events.back().event.payload + events.back().event.text_size);
    CURLEW_RETURN_IF_ERROR(file_->read_bytes(
        run.text_offset + begin, as_writable_bytes(std::span(batch.text).subspan(previous_size))));
  }
  for (const StoredEvent& stored : events) {
    StampedEvent& event = batch.events.emplace_back(stored.event);
    event.payload += text_shift;
    event.is_uncertain |=
        (overtaken_earliest_ns && *overtaken_earliest_ns <= event.stamp.latest_ns) ||
        (run.overtaking_latest_ns && *run.overtaking_latest_ns >= event.stamp.earliest_ns);
  }
  return {};
}

Result<> SpilledRuns::take_events(std::int64_t max_time_ns, std::size_t byte_count,
                                  EventBatch& batch) {
  if (!has_event_until(max_time_ns)) {
    return {};
  }
  // A call visits every run, so fewer events would make the whole sort quadratic.
  constexpr std::size_t kMinByteCountPerRun = 4 * sizeof(StampedEvent);
  byte_count = std::max(byte_count, runs_.size() * kMinByteCountPerRun);
  CURLEW_ASSIGN_OR_RETURN(const auto selected, select_events(max_time_ns, byte_count));
  std::optional<std::int64_t> earliest_ns;
  for (std::size_t index = 0; index < runs_.size(); ++index) {
    const Run& run = runs_[index];
    CURLEW_RETURN_IF_ERROR(append_events(run, selected[index], earliest_ns, batch));
    if (run.taken_count < run.event_count && run.next.earliest_ns) {
      earliest_ns = std::min(earliest_ns.value_or(*run.next.earliest_ns), *run.next.earliest_ns);
    }
  }
  std::optional<std::int64_t> latest_ns;
  for (std::size_t index = runs_.size(); index-- > 0;) {
    Run& run = runs_[index];
    run.overtaking_latest_ns = std::max(run.overtaking_latest_ns, latest_ns);
    for (const StoredEvent& stored : selected[index]) {
      stored.event.raise_latest(latest_ns);
    }
    if (run.taken_count == run.event_count) {
      file_->release_bytes(run.event_offset, run.event_count * sizeof(StoredEvent));
      file_->release_bytes(run.text_offset, run.text_size);
    }
  }
  std::erase_if(runs_, [](const Run& run) { return run.taken_count == run.event_count; });
  if (!std::ranges::is_sorted(batch.events, {}, kGetTimeNs)) {
    sort_input_events(batch);
  }
  return {};
}

}  // namespace curlew
