#include "stream/merge_round.h"

#include <tbb/parallel_for.h>
#include <tbb/task_arena.h>

#include <algorithm>
#include <random>

namespace curlew {
namespace {

// A range should have several events of each source, and fit in a core's cache twice.
const std::size_t kEventsPerRun = getenv("EPR") ? atoi(getenv("EPR")) : 4;
const std::size_t kMinRangeSize = getenv("MINR") ? atoi(getenv("MINR")) : 8192;
constexpr std::size_t kMaxRangeSize = 65'536;
constexpr std::size_t kSamplesPerRange = 16;
/// Each task but the first bisects every run, to find its start.
const std::size_t kMaxTaskCount = getenv("TASKS") ? atoi(getenv("TASKS")) : 16;

}  // namespace

MergeRound::MergeRound(std::span<MergeSource> sources) : sources_(sources) {
  find_ready_events();
  if (!runs_.empty()) {
    split_into_ranges();
  }
}

void MergeRound::find_ready_events() {
  // The source index is that of the first source whose events at that time must wait.
  std::pair horizon{TimeSlice::kMaxNs, StampedEvent::kMaxSourceCount};
  for (std::uint32_t index = 0; index < sources_.size(); ++index) {
    if (sources_[index].has_unread_input()) {
      horizon = std::min(horizon, {sources_[index].get_settled_time_ns(), index + 1});
    }
  }
  for (std::uint32_t index = 0; index < sources_.size(); ++index) {
    if (const auto events = sources_[index].get_events();
        !events.empty() && std::pair{events[0].get_time_ns(), index} < horizon) {
      const std::string& text = sources_[index].get_buffer().text;
      runs_.push_back({events.data(), events.data() + events.size(),
                       text.empty() ? nullptr : text.data(), index});
      min_time_ns_ = std::min(min_time_ns_, events[0].get_time_ns());
    }
  }
  constexpr std::size_t kGrainSize = 512;
  tbb::parallel_for(tbb::blocked_range<std::size_t>(0, runs_.size(), kGrainSize), [&](auto part) {
    std::vector<EventRun> rests(&runs_[part.begin()], runs_.data() + part.end());
    // No event precedes the null address.
    skip_events_before(rests, {horizon.first, horizon.second, nullptr});
    for (std::size_t index = 0; index < rests.size(); ++index) {
      runs_[part.begin() + index].end = rests[index].next;
    }
  });
}

void MergeRound::split_into_ranges() {
  const auto get_key = [](const EventRun& run, const StampedEvent* event) {
    return EventKey{event->get_time_ns(), run.source_index, event};
  };
  std::size_t event_count = 0;
  EventKey last_key = get_key(runs_[0], runs_[0].next);
  for (const EventRun& run : runs_) {
    event_count += run.end - run.next;
    last_key = std::max(last_key, get_key(run, run.end - 1));
  }
  mean_range_size_ = std::clamp(kEventsPerRun * runs_.size(), kMinRangeSize, kMaxRangeSize);
  const std::size_t stride = mean_range_size_ / kSamplesPerRange;
  mean_range_size_ = std::min(mean_range_size_, event_count);
  std::vector<EventKey> samples;
  std::minstd_rand random;
  std::size_t next_index = 0;
  for (const EventRun& run : runs_) {
    const std::size_t count = run.end - run.next;
    // A random step keeps equally long sources from all being sampled at the same index.
    for (; next_index < count; next_index += 1 + random() % (2 * stride)) {
      samples.push_back(get_key(run, run.next + next_index));
    }
    next_index -= count;
  }
  std::ranges::sort(samples);
  for (std::size_t index = kSamplesPerRange; index + kSamplesPerRange / 2 < samples.size();
       index += kSamplesPerRange) {
    last_keys_.push_back(samples[index]);
  }
  last_keys_.push_back(last_key);
}

std::vector<OverlapMarker::MarkedBatch> MergeRound::merge_next_ranges(const OverlapMarker& marker) {
  const auto merge_marked_range = [&](std::span<EventRun> runs, std::size_t range) {
    const std::int64_t first_ns = range == 0 ? min_time_ns_ : std::get<0>(last_keys_[range - 1]);
    return marker.mark_batch(merge_range(runs, first_ns, last_keys_[range], mean_range_size_));
  };
  std::vector<OverlapMarker::MarkedBatch> batches;
  const std::size_t task_count =
      std::min({static_cast<std::size_t>(tbb::this_task_arena::max_concurrency()), kMaxTaskCount,
                last_keys_.size()});
  if (task_count == 1 || next_range_ > 0) {
    batches.push_back(merge_marked_range(runs_, next_range_++));
  } else {
    batches.resize(last_keys_.size());
    tbb::parallel_for(std::size_t{0}, task_count, [&](std::size_t task) {
      std::size_t range = task * batches.size() / task_count;
      std::vector<EventRun> runs = runs_;
      if (range > 0) {
        EventKey first_key = last_keys_[range - 1];
        ++std::get<const StampedEvent*>(first_key);
        skip_events_before(runs, first_key);
      }
      for (; range < (task + 1) * batches.size() / task_count; ++range) {
        batches[range] = merge_marked_range(runs, range);
      }
    });
    next_range_ = last_keys_.size();
  }
  if (is_finished()) {
    consume_events();
  }
  return batches;
}

void MergeRound::consume_events() {
  const auto [last_ns, last_source_index, last_event] = last_keys_.back();
  auto next_run = runs_.begin();
  for (std::size_t index = 0; index < sources_.size(); ++index) {
    MergeSource& source = sources_[index];
    const bool is_ready = next_run != runs_.end() && next_run->source_index == index;
    source.consume_events(is_ready ? next_run++->end - source.get_events().data() : 0);
    source.set_merged_time_ns(add_saturating(last_ns, index < last_source_index ? 1 : 0));
  }
}

}  // namespace curlew
