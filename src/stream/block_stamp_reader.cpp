#include "stream/block_stamp_reader.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/prefetch.h"
#include "stamp_format/file_name.h"
#include "stamp_writer/sidecar_files.h"
#include "stream/input_formats.h"
#include "stream/slice_merge.h"

namespace curlew {

using stamp_format::EventKind;
using stamp_format::FileHeader;
using stamp_format::LocatedBlock;
using stamp_format::RecordedEvent;

void BlockStampReader::scan_blocks(const auto& visit_block) const {
  InputFile file = get_file().reopen_input();
  BlockCursor cursor(file, header_, get_ranges());
  do {
    while (const std::optional<LocatedBlock> block = cursor.peek_block().value_or(std::nullopt)) {
      const auto events =
          cursor.open_block(*block).and_then([&] { return cursor.decode_events(); });
      if (!events) {
        break;
      }
      if (!visit_block(*block, *events)) {
        return;
      }
    }
  } while (get_options().salvages && cursor.skip_damage());
}

void BlockStampReader::set_totals(const stamp_format::FileTotals& totals) {
  totals_ = totals;
  SourceSummary& summary = get_summary();
  summary.refused_event_count = totals.refused_event_count;
  if (!summary.is_salvaged) {
    summary.host_name = header_.get_host_name();
    if (header_.boot_id != FileHeader{}.boot_id) {
      summary.boot_id = fmt::format("{:02x}", fmt::join(header_.boot_id, ""));
      summary.page_id = summary.unmasked_page_id = totals.clock_id;
    }
  }
}

Result<InputOrigin> BlockStampReader::read_origin() {
  const stamp_format::BlockHeader last = read_last_header();
  set_totals(last.totals);
  has_end_record_ = last.kind != stamp_format::BlockKind::kOrdinary;
  const SourceSummary& summary = get_summary();
  if (summary.is_salvaged) {  // The file's header failed its check.
    if (last.reference.has_value()) {
      set_first_estimate(last.reference);
    }
    return infer_stamp_file_origin(summary.name);
  }
  InputOrigin origin{summary.name};
  origin.series_writer_key = fmt::format("{} writer {}", summary.boot_id, header_.writer_id);
  origin.fingerprint = fmt::format("{} {}", origin.series_writer_key, header_.file_index);
  origin.writer_key = header_.series_id != 0
                          ? fmt::format("{} series {}", summary.host_name, header_.series_id)
                          : origin.series_writer_key;
  if (header_.file_number != FileHeader::kNoFileNumber) {
    origin.file_number = header_.file_number;
    const std::filesystem::path path = strip_compression_extension(summary.name);
    if (const auto source = get_source_path(path, header_.file_number); source != path) {
      origin.source = source;
    }
  }
  origin.is_series_continued = last.kind == stamp_format::BlockKind::kEndOfFile;
  origin.is_series_closed = last.kind == stamp_format::BlockKind::kEndOfSeries;
  origin.file_index = header_.file_index;
  origin.series_id = header_.series_id;
  origin.watermark_ns = last.watermark_ns;
  origin.first_estimate = last.reference;
  if (last.totals.counter_event_count != 0) {
    const std::filesystem::path directory = get_writer_directory(summary.name);
    if (const int error_number = read_placement(directory, header_.writer_id, origin.placement);
        error_number != 0) {
      get_summary().warnings.push_back(fmt::format(
          "{}: cannot read {}, so backdated times may differ from the live stream's: {}",
          summary.name, format_placement_name(header_.writer_id),
          std::generic_category().message(error_number)));
    }
  }
  return origin;
}

void BlockStampReader::measure_backdated_events(const stamp_format::ReferencePoint& reference,
                                                std::int64_t max_earlier_time_ns) {
  if (totals_.counter_event_count == 0) {
    return;
  }
  reference_ = reference;
  DisorderTracker disorder;
  disorder.add_time(max_earlier_time_ns);
  has_unmeasured_events_ = true;
  scan_blocks([&](const LocatedBlock& block, std::span<const RecordedEvent> events) {
    for (const RecordedEvent& event : events) {
      std::int64_t time_ns = event.stamp.time_ns;
      if (!has_estimate(event.kind)) {
        time_ns = reference.convert_counter(time_ns);
        max_backdated_ns_ = std::max(max_backdated_ns_, time_ns);
      }
      disorder.add_time(time_ns);
    }
    has_unmeasured_events_ = block.header.totals.counter_event_count < totals_.counter_event_count;
    return has_unmeasured_events_ || block.header.totals.max_time_ns < max_backdated_ns_;
  });
  totals_.max_disorder_ns = std::max(totals_.max_disorder_ns, disorder.get_max_disorder_ns());
}

bool BlockStampReader::starts_without_time() const {
  bool is_untimed = false;
  if (has_untimed_events()) {
    scan_blocks([&](const LocatedBlock& /*block*/, std::span<const RecordedEvent> events) {
      is_untimed = !events.empty() && !has_estimate(events[0].kind);
      return events.empty();
    });
  }
  return is_untimed;
}

Result<std::optional<std::int64_t>> BlockStampReader::read_end_time_ns(FileEnd end) const {
  if (totals_.max_time_ns == stamp_format::kNoTimeNs) {
    return std::nullopt;
  }
  std::int64_t time_ns = totals_.max_time_ns;
  if (end == FileEnd::kFirst) {
    scan_blocks([&](const LocatedBlock& /*block*/, std::span<const RecordedEvent> events) {
      const auto first =
          std::ranges::find_if(events, stamp_format::has_estimate, &RecordedEvent::kind);
      time_ns = first != events.end() ? first->stamp.time_ns : time_ns;
      return first == events.end();
    });
  }
  return time_ns;
}

std::uint64_t BlockStampReader::read_max_watermark_lag_ns() const {
  InputFile file = get_file().reopen_input();
  BlockCursor cursor(file, header_, get_ranges());
  std::uint64_t lag_ns = 0;
  std::int64_t watermark_ns = stamp_format::kNoTimeNs;
  while (const std::optional<LocatedBlock> block = cursor.peek_block().value_or(std::nullopt)) {
    const stamp_format::BlockHeader& header = block->header;
    watermark_ns = std::max(watermark_ns, header.watermark_ns);
    if (watermark_ns != stamp_format::kNoTimeNs && watermark_ns < header.totals.max_time_ns) {
      lag_ns = std::max(lag_ns, get_distance_ns(watermark_ns, header.totals.max_time_ns));
    }
    cursor.advance_past(*block);
  }
  return lag_ns;
}

std::optional<std::int64_t> BlockStampReader::find_min_time_ns() const {
  if (totals_.counter_event_count > 0 || get_options().salvages) {
    return std::nullopt;
  }
  InputFile file = get_file().reopen_input();
  BlockCursor cursor(file, header_, get_ranges());
  while (const std::optional<LocatedBlock> block = cursor.peek_block().value_or(std::nullopt)) {
    if (block->header.event_count > 0) {
      return subtract_saturating(block->header.min_time_ns, totals_.max_disorder_ns);
    }
    cursor.advance_past(*block);
  }
  return std::nullopt;
}

Result<> BlockStampReader::seek_slice(std::uint64_t max_bound_ns) {
  if (has_unmeasured_events_) {
    return {};
  }
  // No interval of an event that is further from the slice can overlap one in it.
  const std::uint64_t margin_ns = max_bound_ns + totals_.max_distance_ns;
  const TimeSlice& slice = get_options().slice;
  stop_time_ns_ = add_saturating(add_saturating(slice.last_ns, margin_ns), totals_.max_disorder_ns);
  const std::int64_t begin_ns = subtract_saturating(slice.first_ns, margin_ns);
  if (!get_file().is_seekable() || get_options().salvages ||
      begin_ns <= std::max(max_backdated_ns_,
                           has_untimed_events() ? get_initial_time_ns() : TimeSlice::kMinNs)) {
    return {};
  }
  get_file().get_raw_input().disable_readahead();
  is_prefetching_ = true;
  const stamp_format::BlockSearch search = cursor_.make_search();
  std::optional<LocatedBlock> skipped = search.find_last_block_before(begin_ns);
  if (skipped && has_untimed_events()) {
    // The last event before the slice decides on a warning.
    skipped = search.bisect_blocks(
        [count = skipped->header.totals.event_count](const LocatedBlock& block) {
          return block.header.totals.event_count < count;
        });
  }
  if (skipped) {
    cursor_.advance_past(*skipped);
    if (skipped->header.totals.max_time_ns != stamp_format::kNoTimeNs) {
      set_initial_time_ns(skipped->header.totals.max_time_ns);
      get_summary().slice_predecessor = SlicePredecessor::kTimed;
    }
  }
  return {};
}

std::optional<stamp_format::DecodedSummary> BlockStampReader::decode_packed_events(
    stamp_format::PackedEvents& events) {
  while (!cursor_.has_unread_events() && !unreported_end_) {
    if (Result<bool> has_more = open_next_block(); has_more != true) {
      unreported_end_ = std::move(has_more);
    }
  }
  return cursor_.decode_packed_events(get_max_time_ns(), events);
}

Result<bool> BlockStampReader::read_events(EventBatch& batch, std::size_t byte_count) {
  if (unreported_end_) {
    return *unreported_end_;
  }
  const std::size_t previous_count = batch.events.size();
  while (batch.get_byte_count() < byte_count) {
    Result<bool> has_more =
        cursor_.has_unread_events()
            ? append_events(batch,
                            (byte_count - batch.get_byte_count() - 1) / sizeof(StampedEvent) + 1)
            : open_next_block();
    if (has_more == true) {
      if (!cursor_.has_unread_events() && batch.events.size() > previous_count &&
          totals_.max_disorder_ns == 0) {
        break;  // The next block may have a packed form.
      }
      continue;
    }
    if (has_more || !get_options().salvages || !cursor_.skip_damage()) {
      return has_more;
    }
    CURLEW_RETURN_IF_ERROR(salvage_after(has_more.error()));
  }
  return true;
}

stamp_format::BlockHeader BlockStampReader::read_last_header() const {
  stamp_format::BlockHeader last;
  const std::string suffix = get_file().read_suffix(sizeof last).value_or("");
  if (decode_block_header(as_bytes(std::span(suffix)), header_,
                          get_file().get_size() - suffix.size(),
                          last) == stamp_format::DecodeStatus::kOk &&
      last.payload_size == 0) {
    return last;
  }
  InputFile file = get_file().reopen_input();
  return BlockCursor(file, header_).make_search().find_last_block().value_or(LocatedBlock{}).header;
}

std::int64_t BlockStampReader::find_min_missing_time_ns() const {
  const std::filesystem::path path = strip_compression_extension(get_summary().name);
  InputFile file = get_file().reopen_input();
  const stamp_format::FileEvidence evidence{
      .record = find_writer_record(get_writer_directory(path), header_),
      .is_of_current_boot = true,
      .requires_last_block = has_final_name(path, header_.file_number),
      .last_block = BlockCursor(file, header_).make_search().find_last_block()};
  const LocatedBlock last = evidence.last_block.value_or(LocatedBlock{});
  if (classify_file(evidence, last.get_end_offset()) !=
      stamp_format::FileCondition::kLacksConfirmedBytes) {
    return last.header.watermark_ns;
  }
  return evidence.record
             ? subtract_saturating(last.header.watermark_ns,
                                   static_cast<std::uint64_t>(evidence.record->max_lateness_ns))
             : TimeSlice::kMinNs;
}

bool BlockStampReader::follows_slice(const LocatedBlock& block) const {
  return cursor_.get_totals().max_time_ns > stop_time_ns_ ||
         (totals_.counter_event_count == 0 && block.header.event_count > 0 &&
          block.header.min_time_ns > stop_time_ns_);
}

bool BlockStampReader::is_outside_margin(const stamp_format::BlockHeader& block) const {
  const std::uint64_t margin_ns = get_slice_margin_ns(totals_);
  const TimeSlice& slice = get_options().slice;
  return totals_.counter_event_count == 0 &&
         (block.totals.max_time_ns < subtract_saturating(slice.first_ns, margin_ns) ||
          block.min_time_ns > add_saturating(slice.last_ns, margin_ns));
}

void BlockStampReader::prefetch_blocks(std::uint64_t offset) {
  constexpr std::uint64_t kMinSize = std::uint64_t{32} << 10;
  constexpr std::uint64_t kMaxSize = std::uint64_t{1} << 20;
  if (is_prefetching_ && offset >= next_prefetch_offset_) {
    prefetch_size_ = std::clamp(2 * prefetch_size_, kMinSize, kMaxSize);
    next_prefetch_offset_ = offset + prefetch_size_ / 2;
    get_file().get_raw_input().prefetch_bytes(offset, prefetch_size_);
  }
}

Result<bool> BlockStampReader::open_next_block() {
  CURLEW_ASSIGN_OR_RETURN(const std::optional<LocatedBlock> block, cursor_.peek_block());
  if (!block || follows_slice(*block)) {
    if (block && !has_end_record_ && !ranges_) {
      report_unread_truncation();
    }
    return false;
  }
  if (ranges_ && block->header.totals.max_distance_ns > totals_.max_distance_ns) {
    return make_input_error("{}: byte {}: the block exceeds the file's widest bound of {} ns",
                            get_file().get_path(), block->offset, totals_.max_distance_ns);
  }
  if (ranges_ && is_outside_margin(block->header)) {
    cursor_.advance_past(*block);
    return true;
  }
  prefetch_blocks(block->offset);
  CURLEW_RETURN_IF_ERROR(cursor_.open_block(*block));
  get_summary().is_salvaged |= block->get_end_offset() > get_file().get_verified_size();
  return true;
}

/// In a unity build, GCC would otherwise call emplace_back() for each event.
[[gnu::flatten]] Result<bool> BlockStampReader::append_events(EventBatch& batch,
                                                              std::size_t max_count) {
  // The decoder's buffers for this many events stay in the first-level cache.
  constexpr std::size_t kChunkEventCount = 256;
  const std::size_t count = std::min(max_count, kChunkEventCount);
  prefetch_range(std::span(batch.events.data() + batch.events.size(),
                           std::min(count, batch.events.capacity() - batch.events.size())));
  CURLEW_ASSIGN_OR_RETURN(const auto events, cursor_.decode_events(count));
  if (const auto& summary = cursor_.get_decoded_summary();
      summary.is_sorted_and_synchronized && append_sorted(batch, events, summary)) [[likely]] {
    return true;
  }
  for (const RecordedEvent& event : events) {
    if (event.kind != EventKind::kSynchronized ||
        !append_synchronized(batch, event.stamp, event.event_id)) [[unlikely]] {
      append_estimate(batch, event);
    }
  }
  return true;
}

void BlockStampReader::append_estimate(EventBatch& batch, const RecordedEvent& event) {
  if (has_estimate(event.kind)) {
    append_unsynchronized(batch, event.stamp, event.event_id,
                          event.kind == EventKind::kWideInterval     ? EstimateKind::kProved
                          : event.kind == EventKind::kAppendEstimate ? EstimateKind::kAppendTime
                                                                     : EstimateKind::kUnproved);
  } else if (reference_.has_value()) {
    const std::int64_t time_ns = reference_.convert_counter(event.stamp.time_ns);
    append_unsynchronized(batch, {time_ns, time_ns, time_ns}, event.event_id,
                          event.kind == EventKind::kCounter ? EstimateKind::kBackdated
                                                            : EstimateKind::kBackdatedAppendTime);
  } else {
    const std::int64_t key_ns =
        get_last_time_ns() == TimeSlice::kMinNs ? get_initial_time_ns() : get_last_time_ns();
    append_unsynchronized(batch, {key_ns, key_ns, key_ns}, event.event_id);
  }
}

OpenedReader open_block_stamps(InputFile file, ReaderContext& context) {
  const Result<std::string> bytes = file.peek_bytes(sizeof(FileHeader));
  if (!bytes) {
    return make_defective_reader(file, bytes.error(), context);
  }
  FileHeader header;
  const auto status = decode_file_header(as_bytes(std::span(*bytes)), header);
  const Error defect =
      make_input_error("{}: byte 0: the file's header {}", file.get_path(), describe_status(status))
          .value();
  if (status != stamp_format::DecodeStatus::kOk &&
      (status == stamp_format::DecodeStatus::kTruncated || !context.options.salvages)) {
    return make_defective_reader(file, defect, context);
  }
  CURLEW_ASSIGN_OR_RETURN(const auto indices,
                          context.columns.add_columns(file.get_path(), {"event_id"}));
  context.columns.add_estimate_columns();
  auto reader =
      std::make_unique<BlockStampReader>(std::move(file), context.options, header, indices[0]);
  if (status != stamp_format::DecodeStatus::kOk) {
    CURLEW_RETURN_IF_ERROR(reader->salvage_after(defect));
  }
  return reader;
}

}  // namespace curlew
