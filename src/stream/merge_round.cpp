#include "stream/merge_round.h"

#include <tbb/parallel_for.h>
#include <tbb/task_arena.h>

#include <algorithm>
#include <random>
#include <utility>

namespace curlew {
namespace {

// A range should have several events of each source, and fit in a core's cache twice.
const std::size_t kEventsPerRun = getenv("EPR") ? atoi(getenv("EPR")) : 4;
const std::size_t kMinRangeSize = getenv("MINR") ? atoi(getenv("MINR")) : 8192;
constexpr std::size_t kMaxRangeSize = 65'536;
constexpr std::size_t kSamplesPerRange = 16;
/// Each task costs a bisection of every source.
const std::size_t kMaxTaskCount = getenv("TASKS") ? atoi(getenv("TASKS")) : 8;

constexpr std::size_t kMaxBisectionPrefetchCount = 1024;
/// Of the loops over the sources.
constexpr std::size_t kGrainSize = 128;

/// Returns the index of the first event in `interval` whose key is above `key`.
std::size_t find_event_after(const MergeSource& source, SourceInterval interval, const EventKey& key) {
  const auto [time_ns, source_index, event_index] = key;
  if (interval.source_index == source_index) {
    return std::min(event_index, interval.end_index - 1) + 1;
  }
  if (interval.source_index > source_index && time_ns == TimeSlice::kMinNs) {
    return interval.begin_index;
  }
  return source.find_event_after(time_ns - (interval.source_index > source_index ? 1 : 0),
                                 interval.begin_index, interval.end_index);
}

}  // namespace

MergeRound::MergeRound(std::span<MergeSource> sources) : sources_(sources) {
  find_ready_events();
  if (!ready_.empty()) {
    split_into_ranges();
  }
}

void MergeRound::find_ready_events() {
  EventKey horizon{TimeSlice::kMaxNs, StampedEvent::kMaxSourceCount, SIZE_MAX};
  for (std::uint32_t index = 0; index < sources_.size(); ++index) {
    if (sources_[index].has_unread_input()) {
      horizon = std::min(horizon, {sources_[index].get_settled_time_ns(), index, SIZE_MAX});
    }
  }
  for (std::uint32_t index = 0; index < sources_.size(); ++index) {
    if (const MergeSource& source = sources_[index];
        source.get_settled_count() > 0 && EventKey{source.get_first_time_ns(), index, 0} <= horizon) {
      ready_.push_back({index, 0, source.get_settled_count()});
      min_time_ns_ = std::min(min_time_ns_, source.get_first_time_ns());
    }
  }
  last_times_ns_.resize(ready_.size());
  tbb::parallel_for(tbb::blocked_range<std::size_t>(0, ready_.size(), kGrainSize), [&](auto part) {
    for (std::size_t index = part.begin(); index < part.end(); ++index) {
      SourceInterval& ready = ready_[index];
      const MergeSource& source = sources_[ready.source_index];
      ready.end_index = find_event_after(source, ready, horizon);
      last_times_ns_[index] = source.get_time_ns(ready.end_index - 1);
    }
  });
}

void MergeRound::split_into_ranges() {
  std::size_t event_count = 0;
  EventKey last_key{TimeSlice::kMinNs, 0, 0};
  for (std::size_t index = 0; const SourceInterval& ready : ready_) {
    event_count += ready.end_index;
    last_key = std::max(last_key, {last_times_ns_[index++], ready.source_index, ready.end_index - 1});
  }
  mean_range_size_ = std::clamp(kEventsPerRun * ready_.size(), kMinRangeSize, kMaxRangeSize);
  const std::size_t stride = mean_range_size_ / kSamplesPerRange;
  mean_range_size_ = std::min(mean_range_size_, event_count);
  std::vector<EventKey> samples;
  std::minstd_rand random;
  std::size_t next_index = 0;
  for (const auto& [source_index, begin_index, end_index] : ready_) {
    // A random step keeps equally long sources from all being sampled at the same index.
    for (; next_index < end_index; next_index += 1 + random() % (2 * stride)) {
      samples.emplace_back(sources_[source_index].get_time_ns(next_index), source_index, next_index);
    }
    next_index -= end_index;
  }
  std::ranges::sort(samples);
  for (std::size_t index = kSamplesPerRange; index + kSamplesPerRange / 2 < samples.size();
       index += kSamplesPerRange) {
    last_keys_.push_back(samples[index]);
  }
  last_keys_.push_back(last_key);
}

OverlapMarker::MarkedBatch MergeRound::merge_range(RangeSorter& sorter, std::size_t range,
                                                   const OverlapMarker& marker) const {
  const std::int64_t first_ns = range == 0 ? min_time_ns_ : std::get<0>(last_keys_[range - 1]);
  return marker.mark_batch(sorter.merge_range(first_ns, last_keys_[range], mean_range_size_));
}

std::vector<OverlapMarker::MarkedBatch> MergeRound::merge_in_parallel(
    std::size_t task_count, const OverlapMarker& marker) const {
  const auto get_first_range = [&](std::size_t task) { return task * last_keys_.size() / task_count; };
  std::vector<std::vector<SourceInterval>> intervals(task_count, std::vector<SourceInterval>(ready_.size()));
  tbb::parallel_for(tbb::blocked_range<std::size_t>(0, ready_.size(), kGrainSize), [&](auto part) {
    for (std::size_t index = part.begin(); index < part.end(); ++index) {
      SourceInterval rest = ready_[index];
      const MergeSource& source = sources_[rest.source_index];
      source.prefetch_events(std::min(rest.end_index, kMaxBisectionPrefetchCount));
      for (std::size_t task = 0; task < task_count; ++task) {
        const std::size_t end_index = find_event_after(source, rest, last_keys_[get_first_range(task + 1) - 1]);
        intervals[task][index] = {rest.source_index, std::exchange(rest.begin_index, end_index), end_index};
      }
    }
  });
  std::vector<OverlapMarker::MarkedBatch> batches(last_keys_.size());
  tbb::parallel_for(std::size_t{0}, task_count, [&](std::size_t task) {
    std::erase_if(intervals[task], [](SourceInterval interval) { return interval.begin_index == interval.end_index; });
    RangeSorter sorter(sources_, std::move(intervals[task]));
    for (std::size_t range = get_first_range(task); range < get_first_range(task + 1); ++range) {
      batches[range] = merge_range(sorter, range, marker);
    }
  });
  return batches;
}

std::vector<OverlapMarker::MarkedBatch> MergeRound::merge_next_ranges(const OverlapMarker& marker) {
  const std::size_t task_count =
      std::min({static_cast<std::size_t>(tbb::this_task_arena::max_concurrency()), kMaxTaskCount,
                last_keys_.size()});
  if (task_count == 1 && !sorter_) {
    sorter_.emplace(sources_, ready_);
  }
  std::vector<OverlapMarker::MarkedBatch> batches;
  if (sorter_) {
    batches.push_back(merge_range(*sorter_, next_range_, marker));
  } else {
    batches = merge_in_parallel(task_count, marker);
  }
  next_range_ += batches.size();
  if (is_finished()) {
    consume_events();
  }
  return batches;
}

void MergeRound::consume_events() {
  const auto [last_ns, last_source_index, last_event_index] = last_keys_.back();
  std::size_t next = 0;
  for (std::size_t index = 0; index < sources_.size(); ++index) {
    MergeSource& source = sources_[index];
    const bool is_ready = next < ready_.size() && ready_[next].source_index == index;
    source.consume_events(is_ready ? ready_[next++].end_index : 0);
    source.set_merged_time_ns(add_saturating(last_ns, index < last_source_index ? 1 : 0));
  }
}

}  // namespace curlew
