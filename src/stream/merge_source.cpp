#include "stream/merge_source.h"

#include <algorithm>
#include <utility>

#include "stream/input_sorter.h"

namespace curlew {
namespace {

/// The least that is read at a time once events follow the slice.
constexpr std::size_t kMinSkipByteCount = std::size_t{8} << 10;

/// What a packed event counts in a share of the buffer: its size in the result of a round.
constexpr std::size_t kPackedEventCharge = sizeof(StampedEvent);

}  // namespace

MergeSource::MergeSource(std::unique_ptr<StampReader> reader, const MergeOptions& options,
                         std::size_t max_reorder_byte_count, ScratchFile& scratch_file,
                         std::pmr::memory_resource& pool)
    : reader_(std::move(reader)),
      packed_(pool),
      spilled_runs_(scratch_file),
      max_reorder_byte_count_(max_reorder_byte_count),
      options_(options) {}

void MergeSource::compact_buffer(std::size_t additional_byte_count) {
  auto& events = buffer_.events;
  std::string& text = buffer_.text;
  // Either every event of an input has text or none has.
  const std::size_t text_size = text.empty() || consumed_count_ == events.size()
                                    ? text.size()
                                    : events[consumed_count_].payload;
  events.erase(events.begin(), events.begin() + static_cast<std::ptrdiff_t>(consumed_count_));
  consumed_count_ = 0;
  text.erase(0, text_size);
  for (StampedEvent& event : std::span(events).first(text_size > 0 ? events.size() : 0)) {
    event.payload -= text_size;
  }
  const std::size_t byte_count = buffer_.get_byte_count() + additional_byte_count;
  // An input that is no longer busy returns its memory.
  if (std::max(events.capacity() * sizeof(StampedEvent), text.capacity()) > 2 * byte_count) {
    events.shrink_to_fit();
    text.shrink_to_fit();
  }
  const std::size_t count = byte_count / mean_event_size_ + 1;
  if (count > events.capacity()) {
    events.reserve(count + count / 4);
  }
  if (const std::size_t size = count * (mean_event_size_ - sizeof(StampedEvent));
      size > text.capacity()) {
    text.reserve(size + size / 4);
  }
}

Result<> MergeSource::check_end(const Result<bool>& has_more) {
  if (!has_more && has_more.error().kind == ErrorKind::kFailure) {
    return tl::unexpected(has_more.error());
  }
  has_reader_ended_ = has_more != true;
  if (has_reader_ended_) {
    reader_->record_end(has_more ? "" : has_more.error().message);
  }
  return {};
}

Result<> MergeSource::seek_slice(std::uint64_t max_bound_ns) {
  return check_end(reader_->seek_slice(max_bound_ns).map([] { return true; }));
}

void MergeSource::defer_reading() {
  if (!has_reader_ended_) {
    deferred_time_ns_ = reader_->find_min_time_ns();
    lookahead_ns_ = reader_->get_declared_bound_ns();
  }
}

Result<> MergeSource::read_events(EventBatch& batch, std::size_t byte_count) {
  SourceSummary& summary = reader_->get_summary();
  const std::size_t previous_count = batch.events.size();
  const std::uint64_t previous_reordered_count = summary.reordered_count;
  if (options_.max_disorder && !std::exchange(has_measured_disorder_, true)) {
    reader_->measure_disorder(*options_.max_disorder);
  }
  if (!has_reader_ended_) {
    CURLEW_RETURN_IF_ERROR(
        check_end(reader_->read_refined_events(batch, batch.get_byte_count() + byte_count)));
  }
  if (options_.slice.first_ns != TimeSlice::kMinNs) {
    find_slice_predecessor(std::span(batch.events).subspan(previous_count));
  }
  if (summary.reordered_count > previous_reordered_count && batch.events.size() > previous_count) {
    for (StampedEvent& event : std::span(batch.events).subspan(previous_count)) {
      const bool is_late = event.stamp.time_ns < merged_time_ns_;
      summary.requires_max_disorder |= is_late;
      // The sort cannot see the events that were removed for following the slice.
      event.is_uncertain |= is_late || outside_ends_.earliest_after.reaches_time(
                                           event.stamp.latest_ns, EarliestEnds::kNoGroup);
    }
    if (&batch == &buffer_) {
      unpack_overtaken_events(
          std::ranges::min(std::span(batch.events).subspan(previous_count), {}, kGetTimeNs)
              .get_time_ns());
    }
    sort_input_events(batch);
  }
  return {};
}

void MergeSource::find_slice_predecessor(std::span<const StampedEvent> events) {
  SlicePredecessor& predecessor = reader_->get_summary().slice_predecessor;
  for (const StampedEvent& event : events) {
    if (event.get_time_ns() >= options_.slice.first_ns) {
      continue;
    }
    if (!event.has_own_time()) {
      predecessor = SlicePredecessor::kUntimed;
      untimed_key_ns_ = event.get_time_ns();
    } else if (event.get_time_ns() >= untimed_key_ns_) {
      predecessor = SlicePredecessor::kTimed;
    }
  }
}

Result<> MergeSource::read_through_spilled_runs(std::size_t byte_count) {
  // Long runs keep their number low. Only one for each thread is in memory.
  constexpr std::size_t kRunsPerBuffer = 256;
  if (!spilled_runs_.has_event_until(get_complete_time_ns())) {
    EventBatch run;
    CURLEW_RETURN_IF_ERROR(read_events(run, options_.buffer_byte_count / kRunsPerBuffer + 1));
    CURLEW_RETURN_IF_ERROR(spilled_runs_.add_run(run.events, run));
    // More disorder than expected can put events before settled ones.
    if (!run.events.empty()) {
      unpack_overtaken_events(run.events[0].get_time_ns());
    }
    const std::int64_t settled_time_ns =
        buffer_.events.empty() ? settled_time_ns_ : buffer_.events.back().get_time_ns();
    if (spilled_runs_.has_event_until(settled_time_ns)) {
      CURLEW_RETURN_IF_ERROR(spilled_runs_.take_events(
          settled_time_ns, std::numeric_limits<std::size_t>::max(), buffer_));
    }
  }
  return spilled_runs_.take_events(get_complete_time_ns(), byte_count, buffer_);
}

Result<> MergeSource::spill_unsettled_events() {
  auto& events = buffer_.events;
  const auto unsettled = std::span(events).subspan(consumed_count_ + buffered_settled_count_);
  if (unsettled.empty() || unsettled.front().get_time_ns() <= get_complete_time_ns()) {
    return {};  // Only the reserve for undeclared disorder waits, which is part of the share.
  }
  const std::size_t text_size =
      buffer_.text.empty() ? 0 : buffer_.text.size() - unsettled[0].payload;
  if (unsettled.size_bytes() + text_size > max_reorder_byte_count_) {
    CURLEW_RETURN_IF_ERROR(spilled_runs_.add_run(unsettled, buffer_));
    events.resize(events.size() - unsettled.size());
    buffer_.text.resize(buffer_.text.size() - text_size);
    compact_buffer(0);
  }
  return {};
}

std::int64_t MergeSource::get_complete_time_ns() const {
  const std::uint64_t requested_ns =
      options_.max_disorder.value_or(reader_->get_expected_disorder()).count();
  const std::uint64_t disorder_ns = std::max(
      reader_->get_declared_disorder_ns().value_or(requested_ns), get_summary().max_disorder_ns);
  return has_reader_ended_ ? TimeSlice::kMaxNs
                           : subtract_saturating(reader_->get_max_time_ns(), disorder_ns);
}

bool MergeSource::remove_events_outside_slice() {
  auto& events = buffer_.events;
  std::string& text = buffer_.text;
  SourceSummary& summary = reader_->get_summary();
  const auto uncount_event = [&](const StampedEvent& event) {
    --summary.event_count;
    summary.unsynchronized_count -= event.is_synchronized ? 0 : 1;
    summary.estimated_count -= event.estimate_kind != EstimateKind::kNone ? 1 : 0;
  };
  const std::size_t previous_count = events.size();
  for (; !events.empty() && events.back().stamp.time_ns > options_.slice.last_ns;
       events.pop_back()) {
    uncount_event(events.back());
    if (const StampedEvent& event = events.back(); event.is_synchronized) {
      outside_ends_.earliest_after.add_end(event.stamp.earliest_ns, event.get_interface_bits());
    }
  }
  if (!text.empty()) {
    text.resize(events.empty() ? 0 : events.back().payload + events.back().text_size);
  }
  for (const StampedEvent& event : events) {
    if (event.stamp.time_ns >= options_.slice.first_ns) {
      break;
    }
    uncount_event(event);
    if (event.is_synchronized) {
      outside_ends_.latest_before.add_end(event.stamp.latest_ns, event.get_interface_bits());
    }
    ++consumed_count_;
  }
  return events.size() < previous_count;
}

std::size_t MergeSource::count_settled_events() const {
  auto events = std::span(buffer_.events).subspan(consumed_count_);
  if (has_unread_input_ && spilled_runs_.is_empty()) {
    if (!reader_->get_declared_disorder_ns()) {
      // A quarter stays behind, for more disorder than the input has shown so far.
      events = events.first(events.size() - events.size() / 4);
    }
    if (const std::int64_t limit_ns = get_complete_time_ns();
        !events.empty() && events.back().get_time_ns() > limit_ns) {
      return std::ranges::upper_bound(events, limit_ns, {}, kGetTimeNs) - events.begin();
    }
  }
  return events.size();
}

void MergeSource::unpack_overtaken_events(std::int64_t min_time_ns) {
  if (const std::size_t count = packed_.get_count();
      count > 0 && min_time_ns < packed_.get_time_ns(count - 1)) {
    const std::vector<StampedEvent> events = packed_.take_events();
    buffer_.events.insert(buffer_.events.begin(), events.begin(), events.end());
  }
}

bool MergeSource::read_packed_events() {
  if (consumed_count_ < buffer_.events.size() || !spilled_runs_.is_empty() || has_reader_ended_) {
    return false;
  }
  stamp_format::PackedEvents& events = packed_.get_staged_events();
  if (!reader_->read_packed_events(events)) {
    return false;
  }
  std::size_t begin_index = 0;
  std::size_t end_index = events.get_count();
  std::int64_t earliest_ns = TimeSlice::kMaxNs;
  for (; end_index > 0 && events.get_time_ns(end_index - 1) > options_.slice.last_ns; --end_index) {
    earliest_ns = std::min(earliest_ns, events.get_stamp(end_index - 1).earliest_ns);
  }
  std::int64_t latest_ns = TimeSlice::kMinNs;
  for (; begin_index < end_index && events.get_time_ns(begin_index) < options_.slice.first_ns;
       ++begin_index) {
    latest_ns = std::max(latest_ns, events.get_stamp(begin_index).latest_ns);
  }
  SourceSummary& summary = reader_->get_summary();
  summary.event_count -= events.get_count() - (end_index - begin_index);
  if (end_index < events.get_count()) {
    outside_ends_.earliest_after.add_end(earliest_ns, 0);
  }
  if (begin_index > 0) {
    outside_ends_.latest_before.add_end(latest_ns, 0);
    summary.slice_predecessor = SlicePredecessor::kTimed;
  }
  packed_.push_staged_events(begin_index, end_index);
  return true;
}

Result<bool> MergeSource::read_buffered_events(std::size_t byte_count) {
  // Events that will be packed are read in pieces that stay in the cache, and repay its misses.
  constexpr std::size_t kMinPackedByteCount = 1024 * sizeof(StampedEvent);
  constexpr std::size_t kMaxPackedByteCount = 4096 * sizeof(StampedEvent);
  if (was_packed_) {
    byte_count =
        std::clamp(byte_count, std::min(kMinPackedByteCount, 4 * max_reorder_byte_count_ + 1),
                   std::max(kMaxPackedByteCount, buffer_.get_byte_count() / 4));
  }
  compact_buffer(byte_count);
  if (spilled_runs_.is_empty()) {
    CURLEW_RETURN_IF_ERROR(read_events(buffer_, byte_count));
  } else {
    CURLEW_RETURN_IF_ERROR(read_through_spilled_runs(byte_count));
  }
  has_unread_input_ = !has_reader_ended_ || !spilled_runs_.is_empty();
  const bool is_past_slice = remove_events_outside_slice();
  buffered_settled_count_ = count_settled_events();
  if (buffered_settled_count_ > 0) {
    mean_event_size_ = buffer_.get_byte_count() / buffer_.events.size();
    if (reader_->get_declared_disorder_ns()) {
      const std::size_t count = packed_.push_events(
          std::span(buffer_.events).subspan(consumed_count_, buffered_settled_count_));
      consumed_count_ += count;
      buffered_settled_count_ -= count;
      was_packed_ = buffered_settled_count_ == 0;
    }
  }
  CURLEW_RETURN_IF_ERROR(spill_unsettled_events());
  if (was_packed_ || !has_unread_input_) {
    compact_buffer(0);  // The next source reuses the memory while it is in the cache.
  }
  return is_past_slice;
}

Result<> MergeSource::extend_buffer(std::size_t byte_count) {
  const std::size_t expected_count = settled_count_ + byte_count / kPackedEventCharge + 1;
  deferred_time_ns_.reset();
  bool may_change_front = settled_count_ == 0;
  for (bool needs_more = packed_.get_count() < expected_count; needs_more && has_unread_input_;) {
    bool is_past_slice = false;
    if (!read_packed_events()) {
      CURLEW_ASSIGN_OR_RETURN(is_past_slice, read_buffered_events(byte_count));
      may_change_front = true;
      // Geometric growth keeps the cost of sorting a growing buffer proportional to its final size.
      byte_count = std::max(
          {byte_count, buffer_.get_byte_count() / 4, is_past_slice ? kMinSkipByteCount : 0});
    }
    needs_more =
        is_past_slice || (buffered_settled_count_ == 0 && packed_.get_count() < expected_count);
    lookahead_ns_ =
        std::max(get_summary().max_earliest_distance_ns, reader_->get_declared_bound_ns());
  }
  settled_count_ = buffered_settled_count_ > 0 ? packed_.get_count() + buffered_settled_count_
                                               : std::min(packed_.get_count(), expected_count);
  if (settled_count_ > 0) {
    settled_time_ns_ = get_time_ns(settled_count_ - 1);
    min_time_ns_ = may_change_front ? get_time_ns(0) : min_time_ns_;
  }
  return {};
}

Result<> MergeSource::settle_more_events() {
  constexpr std::size_t kMaxByteCount = 1024 * kPackedEventCharge;
  CURLEW_RETURN_IF_ERROR(extend_buffer(
      std::max(std::min(max_reorder_byte_count_, kMaxByteCount), buffer_.get_byte_count() / 4) +
      1));
  if (settled_count_ < packed_.get_count()) {
    settled_count_ = packed_.get_count();
    settled_time_ns_ = get_time_ns(settled_count_ - 1);
  }
  return {};
}

void MergeSource::consume_events(std::size_t event_count, std::int64_t merged_time_ns) {
  merged_time_ns_ = merged_time_ns;
  min_time_ns_ = std::max(min_time_ns_, merged_time_ns);
  last_consumed_count_ = event_count;
  if (event_count == 0) {
    return;
  }
  const std::size_t packed_count = std::min(event_count, packed_.get_count());
  packed_.pop_events(packed_count);
  consumed_count_ += event_count - packed_count;
  buffered_settled_count_ -= event_count - packed_count;
  settled_count_ -= event_count;
  if (!has_unread_input_ && consumed_count_ > buffered_settled_count_) {
    compact_buffer(0);
  }
}

std::size_t MergeSource::get_settled_byte_count() const {
  return (settled_count_ - buffered_settled_count_) * kPackedEventCharge +
         buffered_settled_count_ * mean_event_size_;
}

std::int64_t MergeSource::get_time_ns(std::size_t index) const {
  return index < packed_.get_count()
             ? packed_.get_time_ns(index)
             : buffer_.events[consumed_count_ + index - packed_.get_count()].get_time_ns();
}

EventRun MergeSource::get_run(std::size_t begin_index, std::size_t end_index) const {
  if (begin_index < packed_.get_count()) {
    return packed_.get_run(begin_index, end_index);
  }
  const auto bytes = as_bytes(
      std::span(buffer_.events)
          .subspan(consumed_count_ + begin_index - packed_.get_count(), end_index - begin_index));
  return {.next = bytes.data(),
          .end = bytes.data() + bytes.size(),
          .layout = buffer_.text.empty() ? EventRun::Layout::kUnpacked
                                         : EventRun::Layout::kUnpackedWithText};
}

}  // namespace curlew
