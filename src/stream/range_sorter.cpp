#include "stream/range_sorter.h"

#include <algorithm>
#include <utility>

#include "common/prefetch.h"

namespace curlew {
namespace {

/// Limits the room that the buffers need for one run.
constexpr std::size_t kMaxRunCount = stamp_format::kMaxBlockEventCount;
/// This many events are expanded at a time, in the first-level cache.
constexpr std::size_t kExpandedCount = 256;

}  // namespace

void SourceCursor::load_run(const MergeSource& source, std::size_t max_end_index) {
  max_end_index = std::min(max_end_index, source.get_settled_count());
  run = end_index < max_end_index
            ? source.get_run(end_index, std::min(max_end_index, end_index + kMaxRunCount))
            : EventRun{};
  end_index += run.get_count();
  is_last_run = end_index == max_end_index;
}

void SourceCursor::skip_events(const MergeSource& source, const EventKey& key) {
  const auto [time_ns, key_source_index, event_index] = key;
  if (source_index == key_source_index) {
    end_index = event_index + 1;
    load_run(source);
  } else if (source_index < key_source_index || time_ns != TimeSlice::kMinNs) {
    const std::int64_t max_time_ns = source_index < key_source_index ? time_ns : time_ns - 1;
    for (run.skip_events_until(max_time_ns); run.next == run.end && !is_last_run;) {
      load_run(source);
      run.skip_events_until(max_time_ns);
    }
  }
}

template <bool kHasIdWords>
void RangeSorter::gather_packed_run(SourceCursor& cursor, std::int64_t max_time_ns) {
  EventRun& run = cursor.run;
  const stamp_format::PackedEvents::Base base = run.base;
  const TimeScale scale = scale_;
  const auto base_index = static_cast<std::uint32_t>(bases_.size());
  GatheredEvent* const gathered = gathered_events_.data();
  SortKey* const keys = keys_.data();
  const auto* const first = reinterpret_cast<const std::uint64_t*>(run.next);
  const auto* const end = reinterpret_cast<const std::uint64_t*>(run.end);
  const std::uint64_t* words = first;
  const std::size_t first_index = gathered_count_;
  std::size_t index = first_index;
  for (; words != end && base.get_time_ns(*words) <= max_time_ns; words += kHasIdWords ? 2 : 1) {
    const std::uint64_t word = words[0];
    gathered[index] = {word, base_index,
                       static_cast<std::uint32_t>(kHasIdWords ? event_ids_.size() : 0)};
    keys[index] = scale.make_key(base.get_time_ns(word), index);
    ++index;
    if constexpr (kHasIdWords) {
      event_ids_.push_back(words[1]);
    }
  }
  if (index > first_index) {
    const std::uint64_t id_step = kHasIdWords ? 0 : run.id_step;
    bases_.push_back({base, cursor.source_index | StampedEvent::kSynchronizedBit,
                      kHasIdWords ? 0 : run.next_id - first_index * id_step, id_step});
    run.next_id += (index - first_index) * id_step;
    run.next = reinterpret_cast<const std::byte*>(words);
    gathered_count_ = index;
  }
}

void RangeSorter::gather_unpacked_run(SourceCursor& cursor, std::int64_t max_time_ns) {
  EventRun& run = cursor.run;
  const auto* const first = reinterpret_cast<const StampedEvent*>(run.next);
  const auto* const end = reinterpret_cast<const StampedEvent*>(run.end);
  const StampedEvent* event = first;
  const std::uint64_t text_shift =
      run.layout == EventRun::Layout::kUnpackedWithText ? text_.size() - first->payload : 0;
  std::uint64_t common_bits = UINT64_MAX;
  for (; event != end && event->get_time_ns() <= max_time_ns; ++event, ++gathered_count_) {
    gathered_events_[gathered_count_] = {0, kUnpacked,
                                         static_cast<std::uint32_t>(unpacked_events_.size())};
    keys_[gathered_count_] = scale_.make_key(event->get_time_ns(), gathered_count_);
    const std::uint64_t attributes = event->get_attribute_bits();
    common_bits &= attributes;
    StampedEvent& copy = unpacked_events_.emplace_back(*event);
    copy.payload = event->payload + text_shift;
    copy.set_attribute_bits(attributes | cursor.source_index);
  }
  if (run.layout == EventRun::Layout::kUnpackedWithText && event != first) {
    text_.append(sources_[cursor.source_index].get_text(), first->payload,
                 event[-1].payload + event[-1].text_size - first->payload);
  }
  has_unsynchronized_events_ |= (common_bits & StampedEvent::kSynchronizedBit) == 0;
  run.next = reinterpret_cast<const std::byte*>(event);
}

void RangeSorter::gather_run(SourceCursor& cursor, std::int64_t max_time_ns) {
  EventRun& run = cursor.run;
  if (const std::size_t size = gathered_count_ + kMaxRunCount; size > keys_.size()) [[unlikely]] {
    gathered_events_.resize(size + kMaxRunCount);
    keys_.resize(gathered_events_.size());
    scratch_keys_.resize(gathered_events_.size());
  }
  if (run.layout == EventRun::Layout::kPacked) {
    gather_packed_run<false>(cursor, max_time_ns);
  } else if (run.layout == EventRun::Layout::kPackedWithIds) {
    gather_packed_run<true>(cursor, max_time_ns);
  } else if (run.next != run.end) {
    gather_unpacked_run(cursor, max_time_ns);
  }
}

[[gnu::flatten]] void RangeSorter::gather_events(std::size_t first_index, std::size_t end_index,
                                                 std::int64_t max_time_ns) {
  constexpr std::size_t kPrefetchDistance = 6;
  for (std::size_t index = first_index; index < end_index; ++index) {
    if (index + kPrefetchDistance < end_index) {
      const EventRun& later = cursors_[index + kPrefetchDistance].run;
      prefetch_range(std::span(
          later.next,
          std::min<std::size_t>(prefetch_count_ * later.get_event_size(), later.end - later.next)));
    }
    SourceCursor& cursor = cursors_[index];
    gather_run(cursor, max_time_ns);
    while (cursor.run.next == cursor.run.end && !cursor.is_last_run) [[unlikely]] {
        cursor.load_run(sources_[cursor.source_index]);
        gather_run(cursor, max_time_ns);
      }
  }
}

void RangeSorter::sort_range(std::int64_t min_time_ns, const EventKey& last_key,
                             std::size_t expected_count) {
  constexpr std::size_t kMaxPrefetchCount = 64;
  const auto [last_ns, last_source_index, last_event_index] = last_key;
  gathered_count_ = 0;
  bases_.clear();
  event_ids_.assign(1, 0);
  unpacked_events_.clear();
  text_.clear();
  has_unsynchronized_events_ = false;
  scale_ = TimeScale(min_time_ns, last_ns, expected_count);
  prefetch_count_ = std::min(expected_count * 5 / 4 / cursors_.size() + 8, kMaxPrefetchCount);

  // At `last_ns`, the range has all events of the sources before the last key's, and none after.
  const std::size_t last_run =
      std::ranges::lower_bound(cursors_, last_source_index, {}, &SourceCursor::source_index) -
      cursors_.begin();
  gather_events(0, last_run, last_ns);
  SourceCursor& cursor = cursors_[last_run];
  cursor.end_index = cursor.get_event_index();
  do {
    cursor.load_run(sources_[last_source_index], last_event_index + 1);
    gather_run(cursor, last_ns);
  } while (!cursor.is_last_run);
  cursor.load_run(sources_[last_source_index]);
  if (last_ns != TimeSlice::kMinNs) {
    gather_events(last_run + 1, cursors_.size(), last_ns - 1);
  }

  sorted_keys_ = sort_keys(
      std::span(keys_).first(gathered_count_), std::span(scratch_keys_).first(gathered_count_),
      scale_, [this](std::uint32_t index) {
        const auto [word, base_index, extra_index] = gathered_events_[index];
        return base_index == kUnpacked ? unpacked_events_[extra_index].get_time_ns()
                                       : bases_[base_index].base.get_time_ns(word);
      });
}

void RangeSorter::expand_events(const SortKey* keys, std::span<StampedEvent> events) const {
  using stamp_format::PackedEvents;
  static_assert(PackedEvents::kUncertainBit << 1 == StampedEvent::kUncertainBit);
  // Each loop has one cache miss for each event, and nothing that waits for it, so the misses
  // overlap.
  std::array<GatheredEvent, kExpandedCount> gathered;
  for (std::size_t index = 0; index < events.size(); ++index) {
    gathered[index] = gathered_events_[get_event_index(keys[index])];
  }
  const RunBase* const bases = bases_.data();
  const std::uint64_t* const event_ids = event_ids_.data();
  for (std::size_t index = 0; index < events.size(); ++index) {
    const auto [word, base_index, extra_index] = gathered[index];
    StampedEvent& event = events[index];
    if (base_index == kUnpacked) {
      event = unpacked_events_[extra_index];
      continue;
    }
    const RunBase run = bases[base_index];
    event.stamp = run.base.get_stamp(word);
    event.payload =
        run.first_id + get_event_index(keys[index]) * run.id_step + event_ids[extra_index];
    event.set_attribute_bits(run.attributes | (word & PackedEvents::kUncertainBit) << 1);
  }
}

EventBatch RangeSorter::take_batch(std::size_t max_count) {
  const std::size_t count =
      text_.empty() ? std::min(max_count, sorted_keys_.size()) : sorted_keys_.size();
  EventBatch batch{.text = text_, .may_have_unsynchronized_events = has_unsynchronized_events_};
  batch.events.reserve(count);
  std::array<StampedEvent, kExpandedCount> buffer;
  while (batch.events.size() < count) {
    const auto events =
        std::span(buffer).first(std::min(buffer.size(), count - batch.events.size()));
    expand_events(sorted_keys_.data(), events);
    batch.events.insert(batch.events.end(), events.begin(), events.end());
    sorted_keys_ = sorted_keys_.subspan(events.size());
  }
  return batch;
}

}  // namespace curlew
