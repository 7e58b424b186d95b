#include "stream/block_range.h"

#include "stream/block_stamp_reader.h"

namespace curlew {
namespace {

/// Less than the duration of a busy file's block, which is all that the headers can show.
constexpr std::uint64_t kMinMeasuredDisorderNs = 1'000'000;

/// Invariant: its events keep the declared disorder and bound, whatever the bytes are. The merge
/// of the other inputs therefore never fails or loses its order.
class BlockRangeReader final : public BlockStampReader {
 public:
  BlockRangeReader(const BlockRange& range, const MergeOptions& options)
      : BlockStampReader(range.open_file(), options, range.header, 0, range.ranges),
        earlier_events_(range.earlier_events) {
    set_totals(range.totals);
    if (range.reference.has_value()) {
      measure_backdated_events(range.reference, range.max_earlier_time_ns);
    } else if (range.previous_time_ns != TimeSlice::kMinNs) {
      set_initial_time_ns(range.previous_time_ns);
    } else if (!range.ranges.empty() && range.ranges[0].begin_offset == sizeof range.header &&
               starts_without_time()) {
      const auto first_ns = read_end_time_ns(FileEnd::kFirst).value_or(std::nullopt);
      set_initial_time_ns(std::min(range.initial_time_ns, first_ns.value_or(TimeSlice::kMaxNs)));
    }
    if (range.totals.max_disorder_ns > kMinMeasuredDisorderNs && !range.earlier_events) {
      max_range_disorder_ns_ = range.find_max_disorder_ns();
    }
  }

  /// One late event elsewhere in the file must not keep the events of this range unsettled.
  [[nodiscard]] std::optional<std::uint64_t> get_declared_disorder_ns() const override {
    return std::min(BlockStampReader::get_declared_disorder_ns().value_or(0),
                    max_range_disorder_ns_);
  }

  Result<bool> read_events(EventBatch& batch, std::size_t byte_count) override {
    while (earlier_events_ && !earlier_events_->is_empty()) {
      CURLEW_ASSIGN_OR_RETURN(const EventBatch earlier, earlier_events_->pop_batch());
      for (const StampedEvent& event : earlier.events) {
        append_decoded(batch, event);
      }
      if (batch.get_byte_count() >= byte_count) {
        return true;
      }
    }
    const std::size_t previous_count = batch.events.size();
    const std::int64_t previous_max_ns = get_max_time_ns();
    Result<bool> has_more = BlockStampReader::read_events(batch, byte_count);
    const std::uint64_t limit_ns = get_declared_disorder_ns().value_or(0);
    if (get_declared_bound_ns() > kMaxBoundNs) {
      mark_far_reaching_events(std::span(batch.events).subspan(previous_count));
    }
    if (get_summary().max_disorder_ns <= limit_ns) [[likely]] {
      return has_more;
    }
    DisorderTracker disorder;
    disorder.add_time(previous_max_ns);
    const auto first_new = batch.events.begin() + static_cast<std::ptrdiff_t>(previous_count);
    batch.events.erase(std::find_if(first_new, batch.events.end(),
                                    [&](const StampedEvent& event) {
                                      disorder.add_time(event.get_time_ns());
                                      return disorder.get_max_disorder_ns() > limit_ns;
                                    }),
                       batch.events.end());
    return make_input_error("{}: before byte {}: events exceed the file's disorder of {} ns",
                            get_file().get_path(), get_end_offset(), limit_ns);
  }

 private:
  std::optional<stamp_format::DecodedSummary> decode_packed_events(
      stamp_format::PackedEvents& events) override {
    if ((earlier_events_ && !earlier_events_->is_empty()) ||
        get_declared_bound_ns() > kMaxBoundNs) {
      return std::nullopt;
    }
    return BlockStampReader::decode_packed_events(events);
  }

  /// The other files' ranges can omit what such an event overlaps.
  void mark_far_reaching_events(std::span<StampedEvent> events) const {
    const TimeSlice& slice = get_options().slice;
    for (StampedEvent& event : events) {
      event.is_uncertain |=
          event.stamp.earliest_ns < subtract_saturating(slice.first_ns, kMaxBoundNs) ||
          event.stamp.latest_ns > add_saturating(slice.last_ns, kMaxBoundNs);
    }
  }

  std::shared_ptr<BatchQueue> earlier_events_;
  std::uint64_t max_range_disorder_ns_ = UINT64_MAX;
};

}  // namespace

BlockRange BlockRange::from_input(const SliceInput& input) {
  BlockRange range{
      .header = input.header,
      .path = input.path,
      .read_range = input.read_range,
      .totals = input.last_header.totals,
      .reference = input.reference.has_value() ? input.reference : input.last_header.reference,
      .initial_time_ns = input.initial_time_ns};
  for (std::size_t index = 0; index < input.ranges.size(); ++index) {
    if (const ByteRange bytes = input.ranges[index]; bytes.begin_offset < bytes.end_offset) {
      const bool is_in_memory =
          index < input.range_bytes.size() &&
          input.range_bytes[index].size() == bytes.end_offset - bytes.begin_offset;
      range.ranges.push_back({bytes, is_in_memory ? input.range_bytes[index].data() : nullptr});
    }
  }
  return range;
}

InputFile BlockRange::open_file() const {
  return InputFile::open_uncompressed(
      RawInput::open_function(path, ranges.empty() ? 0 : ranges.back().end_offset, read_range));
}

bool BlockRange::visit_headers(
    const std::function<void(const stamp_format::BlockHeader&)>& visit) const {
  InputFile file = open_file();
  BlockCursor cursor(file, header, &ranges);
  while (true) {
    const auto block = cursor.peek_block();
    // A read that fails now may succeed later.
    if (!block || totals.counter_event_count > 0) {
      return false;
    }
    if (!*block) {
      return true;
    }
    visit((*block)->header);
    cursor.advance_past(**block);
  }
}

std::int64_t BlockRange::find_min_time_ns() const {
  std::int64_t min_time_ns = TimeSlice::kMaxNs;
  const auto add_block = [&](const stamp_format::BlockHeader& block) {
    min_time_ns = std::min(min_time_ns, block.min_time_ns);
  };
  return visit_headers(add_block) ? min_time_ns : TimeSlice::kMinNs;
}

std::uint64_t BlockRange::find_max_disorder_ns() const {
  std::uint64_t disorder_ns = 0;
  const auto add_block = [&](const stamp_format::BlockHeader& block) {
    if (block.event_count != 0) {
      disorder_ns =
          std::max(disorder_ns, get_distance_ns(block.min_time_ns, block.totals.max_time_ns));
    }
  };
  return visit_headers(add_block) ? disorder_ns : UINT64_MAX;
}

std::unique_ptr<StampReader> open_block_range(const BlockRange& range,
                                              const MergeOptions& options) {
  return std::make_unique<BlockRangeReader>(range, options);
}

}  // namespace curlew
