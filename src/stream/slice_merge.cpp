#include "stream/slice_merge.h"

#include <algorithm>

#include "stream/block_range.h"
#include "stream/segment_merge.h"
#include "stream/slice_revision.h"
#include "stream/slice_writer.h"
#include "stream/stamp_merger.h"
#include "stream/thread_arena.h"

namespace curlew {
namespace {

/// Returns the files of the inputs and of the previous revisions, in the order of the directory.
Result<std::vector<SliceFile>> list_slice_files(const SliceRequest& request) {
  std::vector<SliceFile> entries;
  entries.reserve(request.inputs.size());
  for (const PreviousRevision& revision : request.previous) {
    const SliceDirectory& previous = revision.reader->get_directory();
    if (previous.from_ns != request.from_ns || previous.to_ns != request.to_ns) {
      return make_input_error("the previous revision must cover [{}, {}), got [{}, {})",
                              request.from_ns, request.to_ns, previous.from_ns, previous.to_ns);
    }
    for (std::uint32_t index = 0; index < previous.files.size(); ++index) {
      if (revision.includes_file.empty() || revision.includes_file.at(index)) {
        entries.push_back({previous.files[index], nullptr, revision.reader, index});
      }
    }
  }
  for (const SliceInput& input : request.inputs) {
    entries.push_back({{input.source, input.header, input.last_header.totals.clock_id}, &input});
  }
  const auto get_order = [](const SliceFile& file) { return get_file_order(file.entry); };
  std::vector<std::reference_wrapper<SliceFile>> sorted_entries(entries.begin(), entries.end());
  std::ranges::stable_sort(sorted_entries, {}, get_order);
  std::vector<SliceFile> files;
  files.reserve(entries.size());
  for (SliceFile& file : sorted_entries) {
    if (files.empty() || get_order(files.back()) != get_order(file)) {
      files.push_back(std::move(file));
    } else if (files.back().input != nullptr || file.input == nullptr) {
      return make_input_error("{}: file {} of writer {} is in the slice twice", file.entry.source,
                              file.entry.header.file_index, file.entry.header.writer_id);
    } else {
      files.back().input = file.input;
      files.back().entry.clock_id = file.entry.clock_id;
    }
  }
  if (files.size() > StampedEvent::kMaxSourceCount) {
    return make_input_error("a slice takes at most {} files, got {}", StampedEvent::kMaxSourceCount,
                            files.size());
  }
  return files;
}

/// A file without an input has an empty range.
BlockRange make_block_range(const SliceFile& file) {
  BlockRange range{.header = file.entry.header};
  if (file.input != nullptr) {
    range = BlockRange::from_input(*file.input);
  }
  range.totals.clock_id = file.entry.clock_id;
  range.previous_time_ns = file.entry.last_time_ns;
  return range;
}

/// Extends the entry of a file by what `source` has read.
void update_entry(SliceSource& entry, const MergeSource& source) {
  if (const std::int64_t time_ns = source.get_reader().get_last_time_ns();
      time_ns != TimeSlice::kMinNs) {
    entry.last_time_ns = time_ns;
  }
  source.get_outside_ends().latest_before.visit_ends([&](std::int64_t time_ns, std::uint32_t) {
    entry.latest_before_ns = std::max(entry.latest_before_ns.value_or(time_ns), time_ns);
  });
  source.get_outside_ends().earliest_after.visit_ends([&](std::int64_t time_ns, std::uint32_t) {
    entry.earliest_after_ns = std::min(entry.earliest_after_ns.value_or(time_ns), time_ns);
  });
}

void raise_distances(SliceTotals& totals, const auto& other) {
  totals.max_earliest_distance_ns =
      std::max(totals.max_earliest_distance_ns, other.max_earliest_distance_ns);
  totals.max_latest_distance_ns =
      std::max(totals.max_latest_distance_ns, other.max_latest_distance_ns);
}

Result<SliceResult> merge_slice_files(const SliceRequest& request, std::span<const SliceFile> files,
                                      const ByteWriteFunction& write_bytes) {
  std::vector<BlockRange> ranges(files.size());
  std::ranges::transform(files, ranges.begin(), make_block_range);
  std::optional<SliceRevision> revision;
  SliceResult result{.directory = {request.from_ns, request.to_ns}};
  SliceTotals& totals = result.directory.totals;
  for (const PreviousRevision& previous : request.previous) {
    raise_distances(totals, previous.reader->get_directory().totals);
  }
  if (!request.previous.empty()) {
    revision.emplace(request.previous, files, request.buffer_byte_count);
    CURLEW_RETURN_IF_ERROR(revision->move_overtaken_events(ranges));
  }
  // Every input declares its bound, which sets the lookahead.
  StampMerger merger =
      StampMerger::open_ranges(ranges, {.max_bound = Duration{},
                                        .buffer_byte_count = request.buffer_byte_count,
                                        .slice = {request.from_ns, request.to_ns - 1}});
  std::vector<std::uint32_t> clock_indices;
  std::ranges::transform(merger.list_source_orders(), std::back_inserter(clock_indices),
                         &OverlapMarker::SourceOrder::clock_index);
  SliceWriter writer(files.size(), write_bytes, clock_indices);
  CURLEW_RETURN_IF_ERROR(revision ? revision->write_events(merger, writer)
                                  : write_segments(merger, request, writer));
  result.directory.files.reserve(files.size());
  result.inputs.resize(request.inputs.size());
  for (std::size_t index = 0; index < files.size(); ++index) {
    const MergeSource& source = merger.get_sources()[index];
    const SourceSummary& summary = source.get_summary();
    update_entry(result.directory.files.emplace_back(files[index].entry), source);
    raise_distances(totals, summary);
    if (const SliceInput* const input = files[index].input; input != nullptr) {
      result.inputs[input - request.inputs.data()] = {source.get_reader().get_end_offset(),
                                                      summary.defect};
    }
  }
  CURLEW_ASSIGN_OR_RETURN(result.byte_count, writer.finish_file(result.directory));
  return result;
}

}  // namespace

Result<SliceResult> merge_slice(const SliceRequest& request, const ByteWriteFunction& write_bytes) {
  if (request.from_ns >= request.to_ns) {
    return make_input_error("from_ns must be below to_ns {}, got {}", request.to_ns,
                            request.from_ns);
  }
  if (request.segment_event_count == 0 ||
      request.segment_event_count > slice_format::kMaxSegmentEventCount) {
    return make_input_error("segment_event_count must be from 1 to {}, got {}",
                            slice_format::kMaxSegmentEventCount, request.segment_event_count);
  }
  CURLEW_ASSIGN_OR_RETURN(const auto files, list_slice_files(request));
  const ByteWriteFunction write_and_count = [&](stamp_format::Bytes bytes) {
    if (request.progress_count != nullptr) {
      *request.progress_count += bytes.size();
    }
    return write_bytes(bytes);
  };
  return make_thread_arena(request.thread_count).execute([&] {
    return merge_slice_files(request, files, write_and_count);
  });
}

MergeCost estimate_merge_cost(const SliceRequest& request) {
  constexpr std::size_t kEncodedEventSize = 2;
  constexpr std::size_t kDecodedEventSize = 8;
  constexpr std::size_t kFileStateSize = 4096;
  MergeCost cost;
  std::uint64_t event_count = 0;
  for (const SliceInput& input : request.inputs) {
    std::uint64_t byte_count = 0;
    for (const ByteRange& range : input.ranges) {
      byte_count += range.end_offset - std::min(range.begin_offset, range.end_offset);
    }
    event_count += byte_count / kEncodedEventSize;
    cost.file_memory_size +=
        kFileStateSize + kDecodedEventSize * std::min(byte_count / kEncodedEventSize,
                                                      2 * stamp_format::kMaxBlockEventCount);
  }
  for (const PreviousRevision& previous : request.previous) {
    event_count += previous.reader->get_directory().totals.event_count;
    cost.file_memory_size += kFileStateSize * previous.reader->get_directory().files.size();
  }
  cost.segment_count += event_count / slice_format::kMaxSegmentEventCount;
  return cost;
}

Result<std::optional<CounterEventRange>> measure_counter_events(const SliceInput& input) {
  const MergeOptions options;
  const std::unique_ptr<StampReader> reader =
      open_block_range(BlockRange::from_input(input), options);
  std::optional<CounterEventRange> range;
  EventBatch batch;
  for (bool has_more = true; has_more; batch.events.clear()) {
    constexpr std::size_t kBatchByteCount = std::size_t{32} << 10;
    CURLEW_ASSIGN_OR_RETURN(has_more, reader->read_events(batch, kBatchByteCount));
    for (const StampedEvent& event : batch.events) {
      if (const std::int64_t key_ns = event.get_time_ns();
          !event.has_own_time() || event.estimate_kind == EstimateKind::kBackdated ||
          event.estimate_kind == EstimateKind::kBackdatedAppendTime) {
        const auto [first_ns, last_ns] = range.value_or(CounterEventRange{key_ns, key_ns});
        range = {std::min(first_ns, key_ns), std::max(last_ns, key_ns)};
      }
    }
  }
  return range;
}

}  // namespace curlew
