#include "stream/merge_source.h"

#include <tbb/parallel_for.h>

#include <algorithm>

#include "stream/input_sorter.h"

namespace curlew {
namespace {

/// Limits the memory that one implausible time can take, unless the user asks for more. It holds
/// one second at 2 million events a second.
constexpr std::size_t kMaxReorderByteCount = std::size_t{80} << 20;
/// The least that is read at a time once events follow the slice.
constexpr std::size_t kMinSkipByteCount = std::size_t{8} << 10;

/// Returns how many bytes of events each source should buffer.
std::vector<std::size_t> divide_buffer(std::span<const MergeSource> sources,
                                       std::size_t byte_count) {
  constexpr std::size_t kMinSuccessorCount = 16;
  std::size_t consumed_count = 1;
  for (const MergeSource& source : sources) {
    consumed_count += source.get_last_consumed_count();
  }
  std::vector<std::size_t> shares(sources.size());
  std::size_t unused_size = 0;
  std::size_t max_ended_size = 1;
  std::vector<std::pair<std::int64_t, std::size_t>> buffer_ends;
  for (std::size_t index = 0; index < sources.size(); ++index) {
    const MergeSource& source = sources[index];
    shares[index] = byte_count * source.get_last_consumed_count() / consumed_count;
    if (!source.has_unread_input()) {
      unused_size += shares[index];
      max_ended_size = std::max(max_ended_size, shares[index] > 0 ? source.get_total_size() : 0);
    } else {
      buffer_ends.emplace_back(source.get_settled_time_ns(), index);
    }
  }
  // The shares of ended inputs go to those that are needed next, so that files that follow each
  // other in time are decoded in parallel too.
  // Short files need many successors to fill a round.
  const std::size_t successor_count =
      std::max(kMinSuccessorCount, unused_size / (2 * max_ended_size));
  const auto successors =
      std::span(buffer_ends).first(std::min(buffer_ends.size(), successor_count));
  std::ranges::nth_element(buffer_ends, buffer_ends.begin() + std::ssize(successors));
  for (const auto& [time_ns, index] : successors) {
    shares[index] += unused_size / successors.size();
  }
  return shares;
}

}  // namespace

MergeSource::MergeSource(std::unique_ptr<StampReader> reader, const MergeOptions& options)
    : reader_(std::move(reader)), needs_seek_(options.slice != TimeSlice{}), options_(options) {}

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
  for (StampedEvent& event : events) {
    event.payload -= text_size;
  }
  const std::size_t byte_count = buffer_.get_byte_count() + additional_byte_count;
  // An input that is no longer busy returns its memory.
  if (std::max(events.capacity() * sizeof(StampedEvent), text.capacity()) > 2 * byte_count) {
    events.shrink_to_fit();
    text.shrink_to_fit();
  }
  if (const std::size_t count = byte_count / sizeof(StampedEvent) + 1; count > events.capacity()) {
    events.reserve(count + count / 4);
  }
}

Result<bool> MergeSource::read_events(std::size_t byte_count) {
  if (std::exchange(needs_seek_, false)) {
    CURLEW_RETURN_IF_ERROR(reader_->seek_slice(options_));
  }
  SourceSummary& summary = reader_->get_summary();
  const std::size_t previous_count = buffer_.events.size();
  const std::uint64_t previous_reordered_count = summary.reordered_count;
  Result<bool> has_more = reader_->read_events(buffer_, buffer_.get_byte_count() + byte_count);
  if (summary.reordered_count > previous_reordered_count) {
    const auto& earliest_after_ns = outside_ends_.earliest_after_ns;
    for (StampedEvent& event : std::span(buffer_.events).subspan(previous_count)) {
      const bool is_late = event.stamp.time_ns < merged_time_ns_;
      summary.requires_max_disorder |= is_late;
      // The sort cannot see the events that were removed for following the slice.
      event.is_uncertain |=
          is_late || (earliest_after_ns && *earliest_after_ns <= event.stamp.latest_ns);
    }
    sort_input_events(buffer_);
  }
  return has_more;
}

bool MergeSource::remove_events_outside_slice() {
  auto& events = buffer_.events;
  std::string& text = buffer_.text;
  SourceSummary& summary = reader_->get_summary();
  const auto uncount_event = [&](const StampedEvent& event) {
    --summary.event_count;
    summary.unsynchronized_count -= event.is_synchronized ? 0 : 1;
  };
  const std::size_t previous_count = events.size();
  for (; !events.empty() && events.back().stamp.time_ns > options_.slice.last_ns;
       events.pop_back()) {
    uncount_event(events.back());
    events.back().lower_earliest(outside_ends_.earliest_after_ns);
  }
  if (!text.empty()) {
    text.resize(events.empty() ? 0 : events.back().payload + events.back().text_size);
  }
  for (const StampedEvent& event : events) {
    if (event.stamp.time_ns >= options_.slice.first_ns) {
      break;
    }
    uncount_event(event);
    event.raise_latest(outside_ends_.latest_before_ns);
    ++consumed_count_;
  }
  return events.size() < previous_count;
}

void MergeSource::settle_events() {
  auto events = std::span(buffer_.events).subspan(consumed_count_);
  if (has_unread_input_) {
    const std::optional<std::uint64_t> declared_ns = reader_->get_declared_disorder_ns();
    const std::uint64_t requested_ns = options_.max_disorder.value_or(Duration{}).count();
    const bool is_full = buffer_.get_byte_count() > kMaxReorderByteCount;
    const std::uint64_t disorder_ns =
        is_full ? requested_ns
                : std::max(declared_ns.value_or(requested_ns), get_summary().max_disorder_ns);
    if (!declared_ns || is_full) {
      // A quarter stays behind, for more disorder than the input has shown so far.
      events = events.first(events.size() - events.size() / 4);
    }
    if (disorder_ns > 0) {
      const std::int64_t limit_ns = subtract_saturating(reader_->get_max_time_ns(), disorder_ns);
      events = {events.begin(),
                std::ranges::upper_bound(events, limit_ns, {}, &StampedEvent::get_time_ns)};
    }
  }
  settled_count_ = events.size();
  if (!events.empty()) {
    settled_time_ns_ = events.back().stamp.time_ns;
    mean_event_size_ = buffer_.get_byte_count() / buffer_.events.size();
  }
}

void MergeSource::extend_buffer(std::size_t byte_count) {
  for (bool needs_more = true; needs_more && has_unread_input_;) {
    compact_buffer(byte_count);
    const Result<bool> has_more = read_events(byte_count);
    has_unread_input_ = has_more.value_or(false);
    if (!has_more) {
      reader_->get_summary().defect = has_more.error().message;
    }
    const bool is_past_slice = remove_events_outside_slice();
    settle_events();
    needs_more = is_past_slice || settled_count_ == 0;
    // Geometric growth keeps the cost of sorting a growing buffer proportional to its final size.
    byte_count =
        std::max({byte_count, buffer_.get_byte_count() / 4, is_past_slice ? kMinSkipByteCount : 0});
  }
  lookahead_ns_ = get_summary().max_earliest_distance_ns;
  if (!has_unread_input_) {
    compact_buffer(0);
  }
}

void MergeSource::consume_events(std::size_t event_count) {
  consumed_count_ += event_count;
  settled_count_ -= event_count;
  last_consumed_count_ = event_count;
  if (!has_unread_input_ && consumed_count_ > settled_count_) {
    compact_buffer(0);
  }
}

void refill_sources(std::span<MergeSource> sources, std::size_t byte_count) {
  const std::vector<std::size_t> shares = divide_buffer(sources, byte_count);
  std::size_t buffered_size = 0;
  for (const MergeSource& source : sources) {
    buffered_size += source.get_settled_byte_count();
  }
  // An idle input gets a quarter of an even share.
  const std::size_t min_size = byte_count / sources.size() / 4 + 1;
  const auto get_deficit = [&](std::size_t index) -> std::size_t {
    const MergeSource& source = sources[index];
    const std::size_t share = min_size + shares[index];
    const std::size_t size = source.get_settled_byte_count();
    return source.has_unread_input() && size <= share * 3 / 4 ? share - size : 0;
  };
  std::size_t total_deficit = 1;
  for (std::size_t index = 0; index < sources.size(); ++index) {
    total_deficit += get_deficit(index);
  }
  // Inputs that were busy earlier may still hold their shares.
  const std::size_t available_size =
      std::min(total_deficit, 2 * byte_count - std::min(buffered_size, 2 * byte_count));
  tbb::parallel_for(std::size_t{0}, sources.size(), [&](std::size_t index) {
    if (const std::size_t deficit = get_deficit(index); deficit > 0) {
      sources[index].extend_buffer(
          std::max(deficit * available_size / total_deficit, std::min(deficit, min_size)));
    }
  });
}

}  // namespace curlew
