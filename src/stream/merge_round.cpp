#include "stream/merge_round.h"

#include <tbb/parallel_for.h>
#include <tbb/task_arena.h>

#include <algorithm>
#include <random>

#include "common/prefetch.h"

namespace curlew {
namespace {

// A range should repay its visit to each source, and otherwise be small enough for a core's cache.
// journal/merge-kernel.md has the measurements.
constexpr std::size_t kEventsPerVisit = 24;
constexpr std::size_t kTextEventsPerVisit = 2;
constexpr std::size_t kMinRangeSize = 8192;
constexpr std::size_t kMaxRangeSize = 262'144;
constexpr std::size_t kSampleStride = 512;
/// Each task costs a further visit to each source.
constexpr std::size_t kMaxTaskCount = 8;
constexpr std::size_t kMaxTextTaskCount = 32;
constexpr std::size_t kSerialBatchSize = 2048;
constexpr std::size_t kParallelBatchSize = 16'384;

/// Returns the key of the last event that no unread one can precede, if there is any.
std::optional<EventKey> find_horizon(std::span<const MergeSource> sources) {
  std::optional<EventKey> horizon;
  std::optional<EventKey> last_key;
  for (std::uint32_t index = 0; index < sources.size(); ++index) {
    if (const MergeSource& source = sources[index]; source.get_settled_count() > 0) {
      const EventKey key{source.get_settled_time_ns(), index, source.get_settled_count() - 1};
      last_key = std::max(last_key.value_or(key), key);
      if (source.has_unread_input()) {
        horizon = std::min(horizon.value_or(key), key);
      }
    }
  }
  return horizon ? horizon : last_key;
}

}  // namespace

void MergeRound::start_round(std::span<MergeSource> sources) {
  sources_ = sources;
  const std::optional<EventKey> horizon = find_horizon(sources);
  if (!horizon) {
    return;
  }
  source_indices_.clear();
  min_time_ns_ = TimeSlice::kMaxNs;
  for (std::uint32_t index = 0; index < sources.size(); ++index) {
    if (const MergeSource& source = sources[index];
        source.get_settled_count() > 0 &&
        EventKey{source.get_min_time_ns(), index, 0} <= *horizon) {
      source_indices_.push_back(index);
      min_time_ns_ = std::min(min_time_ns_, source.get_min_time_ns());
    }
  }
  split_into_ranges(*horizon);
  next_range_ = 0;
  place_cursors();
}

void MergeRound::split_into_ranges(const EventKey& last_key) {
  std::vector<EventKey> samples;
  std::minstd_rand random;
  std::size_t next_index = 0;
  bool has_text = false;
  for (const std::uint32_t source_index : source_indices_) {
    const MergeSource& source = sources_[source_index];
    has_text |= !source.get_text().empty();
    // A random step keeps equally long sources from all being sampled at the same index.
    for (; next_index < source.get_settled_count();
         next_index += 1 + random() % (2 * kSampleStride)) {
      if (const EventKey key{source.get_time_ns(next_index), source_index, next_index};
          key < last_key) {
        samples.push_back(key);
      }
    }
    next_index -= source.get_settled_count();
  }
  std::ranges::sort(samples);
  const std::size_t event_count = (samples.size() + 1) * kSampleStride;
  std::size_t range_count =
      1 + event_count / std::clamp((has_text ? kTextEventsPerVisit : kEventsPerVisit) *
                                       source_indices_.size(),
                                   kMinRangeSize, kMaxRangeSize);
  task_count_ =
      std::min({range_count, static_cast<std::size_t>(tbb::this_task_arena::max_concurrency()),
                has_text ? kMaxTextTaskCount : kMaxTaskCount});
  range_count = (range_count + task_count_ / 2) / task_count_ * task_count_;
  mean_range_size_ = event_count / range_count;
  for (std::size_t range = 1; range < range_count; ++range) {
    last_keys_.push_back(samples[range * samples.size() / range_count]);
  }
  last_keys_.push_back(last_key);
}

void MergeRound::place_cursors() {
  constexpr std::size_t kGrainSize = 64;
  constexpr std::size_t kMaxPrefetchSize = 4096;
  sorters_.resize(std::max(sorters_.size(), task_count_));
  for (RangeSorter& sorter : std::span(sorters_).first(task_count_)) {
    sorter.set_sources(sources_, source_indices_.size());
  }
  tbb::parallel_for(
      tbb::blocked_range<std::size_t>(0, source_indices_.size(), kGrainSize), [&](auto part) {
        for (std::size_t index = part.begin(); index < part.end(); ++index) {
          SourceCursor& cursor =
              sorters_[0].get_cursor(index) = {.source_index = source_indices_[index]};
          cursor.load_run(sources_[cursor.source_index]);
        }
        for (std::size_t index = part.begin(); task_count_ > 1 && index < part.end(); ++index) {
          if (index + 1 < part.end()) {
            const EventRun& next = sorters_[0].get_cursor(index + 1).run;
            prefetch_range(std::span(
                next.next, std::min<std::size_t>(next.end - next.next, kMaxPrefetchSize)));
          }
          SourceCursor cursor = sorters_[0].get_cursor(index);
          for (std::size_t task = 1; task < task_count_; ++task) {
            cursor.skip_events(sources_[cursor.source_index],
                               last_keys_[get_first_range(task) - 1]);
            sorters_[task].get_cursor(index) = cursor;
          }
        }
      });
}

void MergeRound::gather_range(RangeSorter& sorter, std::size_t range) const {
  sorter.gather_range(get_min_time_ns(range), last_keys_[range], mean_range_size_);
}

std::vector<OverlapMarker::MarkedBatch> MergeRound::merge_in_parallel(const OverlapMarker& marker) {
  std::vector<std::vector<OverlapMarker::MarkedBatch>> task_batches(task_count_);
  tbb::parallel_for(std::size_t{0}, task_count_, [&](std::size_t task) {
    RangeSorter& sorter = sorters_[task];
    for (std::size_t range = get_first_range(task); range < get_first_range(task + 1); ++range) {
      gather_range(sorter, range);
      for (sorter.sort_range(); sorter.has_sorted_events();) {
        task_batches[task].push_back(marker.mark_batch(sorter.take_batch(kParallelBatchSize)));
      }
    }
  });
  std::vector<OverlapMarker::MarkedBatch> batches;
  for (auto& part : task_batches) {
    std::ranges::move(part, std::back_inserter(batches));
  }
  return batches;
}

std::vector<OverlapMarker::MarkedBatch> MergeRound::merge_next_batches(
    const OverlapMarker& marker) {
  std::vector<OverlapMarker::MarkedBatch> batches;
  if (task_count_ > 1) {
    batches = merge_in_parallel(marker);
    consume_events();
    return batches;
  }
  RangeSorter& sorter = sorters_[0];
  if (!sorter.has_sorted_events()) {
    gather_range(sorter, next_range_++);
    sorter.sort_range();
  }
  batches.push_back(marker.mark_batch(sorter.take_batch(kSerialBatchSize)));
  if (next_range_ == last_keys_.size() && !sorter.has_sorted_events()) {
    consume_events();
  }
  return batches;
}

void MergeRound::consume_events() {
  const auto [last_ns, last_source_index, last_event_index] = last_keys_.back();
  RangeSorter& sorter = sorters_[task_count_ - 1];
  std::size_t next = 0;
  for (std::size_t index = 0; index < sources_.size(); ++index) {
    const bool is_started = next < source_indices_.size() && source_indices_[next] == index;
    sources_[index].consume_events(is_started ? sorter.get_cursor(next++).get_event_index() : 0,
                                   add_saturating(last_ns, index < last_source_index ? 1 : 0));
  }
  last_keys_.clear();
}

}  // namespace curlew
