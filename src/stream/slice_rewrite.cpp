#include "stream/slice_rewrite.h"

#include <tbb/parallel_pipeline.h>

#include <algorithm>
#include <atomic>

#include "stream/slice_writer.h"
#include "stream/thread_arena.h"

namespace curlew {
namespace {

struct SelectedFiles : SliceReader::Metadata {
  static constexpr std::uint32_t kOmittedIndex = UINT32_MAX;

  std::vector<std::uint32_t> new_indices;
};

class FileSelectionDecoder final : public SliceReader::Decoder {
 public:
  FileSelectionDecoder(std::shared_ptr<const SelectedFiles> selection, SliceReader reader)
      : selection_(std::move(selection)), reader_(std::move(reader)) {}

  [[nodiscard]] std::unique_ptr<Decoder> clone_decoder() const override {
    return std::make_unique<FileSelectionDecoder>(selection_, reader_.clone_reader());
  }

  void seek_time(std::int64_t time_ns) override { reader_.seek_time(time_ns); }

  Result<bool> read_batch(EventBatch& batch) override {
    do {
      if (Result<bool> has_batch = reader_.read_batch(batch); has_batch != true) {
        return has_batch;
      }
      for (StampedEvent& event : batch.events) {
        event.source_index = selection_->new_indices[event.source_index];
      }
      std::erase_if(batch.events, [](const StampedEvent& event) {
        return event.source_index == SelectedFiles::kOmittedIndex;
      });
    } while (batch.events.empty());
    return true;
  }

 private:
  std::shared_ptr<const SelectedFiles> selection_;
  SliceReader reader_;
};

/// Returns the start of each part, and then the end of the slice.
std::vector<std::int64_t> list_part_bounds(const SliceReader& reader,
                                           std::uint64_t part_event_count) {
  std::vector<std::int64_t> bounds{reader.get_directory().from_ns};
  std::uint64_t event_count = 0;
  for (const slice_format::Segment& segment : reader.get_segments()) {
    if (event_count >= part_event_count && segment.first_time_ns > bounds.back()) {
      bounds.push_back(segment.first_time_ns);
      event_count = 0;
    }
    event_count += segment.event_count;
  }
  bounds.push_back(reader.get_directory().to_ns);
  return bounds;
}

/// The events of one interval, as a slice file in memory whose entries have only their counts.
struct EncodedPart {
  Bytes bytes;
  std::vector<std::uint64_t> certain_counts;
};

Result<EncodedPart> encode_part(SliceReader reader, std::int64_t from_ns, std::int64_t to_ns,
                                std::span<const std::uint32_t> clock_indices) {
  EncodedPart part{.certain_counts = std::vector<std::uint64_t>(clock_indices.size())};
  const ByteWriteFunction append_bytes = [&part](stamp_format::Bytes bytes) -> Result<> {
    ByteWriter(part.bytes)
        .write_bytes({reinterpret_cast<const std::uint8_t*>(bytes.data()), bytes.size()});
    return {};
  };
  SliceWriter writer(clock_indices.size(), append_bytes, clock_indices);
  reader.seek_time(from_ns);
  EventBatch batch;
  for (bool has_more = true; has_more;) {
    CURLEW_ASSIGN_OR_RETURN(has_more, reader.read_batch(batch));
    const std::span events(batch.events.begin(),
                           std::ranges::lower_bound(batch.events, to_ns, {}, kGetTimeNs));
    has_more = has_more && events.size() == batch.events.size();
    for (const StampedEvent& event : events) {
      if (!event.is_uncertain) {
        ++part.certain_counts[event.source_index];
      }
    }
    CURLEW_RETURN_IF_ERROR(writer.write_events(events));
  }
  SliceDirectory directory{from_ns, to_ns, {}, std::vector<SliceSource>(clock_indices.size())};
  CURLEW_RETURN_IF_ERROR(writer.finish_file(directory));
  return part;
}

Result<> append_part(const EncodedPart& part, SliceWriter& writer, RewriteResult& result) {
  CURLEW_ASSIGN_OR_RETURN(
      const SliceReader reader,
      SliceReader::open_slice("a rewritten part", part.bytes.size(),
                              [&part](std::uint64_t offset, std::span<std::byte> bytes) {
                                std::memcpy(bytes.data(), &part.bytes[offset], bytes.size());
                                return Result<>{};
                              }));
  // The writer only adds up the totals, so the first segment has those of the part.
  EncodedSegment segment{.totals = reader.get_directory().totals};
  auto position = part.bytes.begin() + sizeof(slice_format::Header);
  for (const slice_format::Segment& entry : reader.get_segments()) {
    segment.entry = entry;
    segment.bytes.assign(position, position + entry.size);
    position += entry.size;
    CURLEW_RETURN_IF_ERROR(writer.write_segment(segment));
    segment.totals = {};
  }
  std::vector<std::size_t> event_counts;
  for (const SliceSource& file : reader.get_directory().files) {
    result.summary.certain_counts[event_counts.size()] += part.certain_counts[event_counts.size()];
    event_counts.push_back(file.event_count);
  }
  writer.count_file_events(event_counts);
  return {};
}

}  // namespace

SliceReader select_files(SliceReader reader, const std::vector<bool>& includes_file) {
  const SliceDirectory& directory = reader.get_directory();
  const auto selection = std::make_shared<SelectedFiles>();
  selection->directory = {directory.from_ns, directory.to_ns, directory.totals};
  selection->segments.assign(reader.get_segments().begin(), reader.get_segments().end());
  std::vector<SliceSource>& files = selection->directory.files;
  selection->new_indices.resize(directory.files.size(), SelectedFiles::kOmittedIndex);
  for (std::size_t index = 0; index < directory.files.size(); ++index) {
    if (includes_file.at(index)) {
      selection->new_indices[index] = static_cast<std::uint32_t>(files.size());
      files.push_back(directory.files[index]);
    }
  }
  return {selection, std::make_unique<FileSelectionDecoder>(selection, std::move(reader))};
}

Result<RewriteResult> rewrite_slice(const SliceReader& reader, int thread_count,
                                    std::uint64_t part_event_count,
                                    const ByteWriteFunction& write_bytes) {
  RewriteResult result{{reader.get_directory()}};
  result.summary.certain_counts.resize(result.summary.directory.files.size());
  std::vector<std::uint32_t> clock_indices;
  std::ranges::transform(list_file_orders(result.summary.directory.files),
                         std::back_inserter(clock_indices),
                         &OverlapMarker::SourceOrder::clock_index);
  const std::vector<std::int64_t> bounds = list_part_bounds(reader, part_event_count);
  SliceWriter writer(clock_indices.size(), write_bytes);
  std::size_t started_count = 0;
  Result<> status;
  std::atomic<bool> has_failed = false;
  const auto start_part = [&](tbb::flow_control& control) {
    if (has_failed || started_count + 1 == bounds.size()) {
      control.stop();
    }
    return started_count++;
  };
  const auto encode_next_part = [&](std::size_t index) {
    return encode_part(reader.clone_reader(), bounds[index], bounds[index + 1], clock_indices);
  };
  const auto write_part = [&](const Result<EncodedPart>& part) {
    if (status) {
      status = part ? append_part(*part, writer, result) : tl::unexpected(part.error());
      has_failed = !status;
    }
  };
  using enum tbb::filter_mode;
  make_thread_arena(thread_count).execute([&] {
    tbb::parallel_pipeline(
        thread_count,
        tbb::make_filter<void, std::size_t>(serial_in_order, start_part) &
            tbb::make_filter<std::size_t, Result<EncodedPart>>(parallel, encode_next_part) &
            tbb::make_filter<Result<EncodedPart>, void>(serial_in_order, write_part));
  });
  CURLEW_RETURN_IF_ERROR(status);
  CURLEW_ASSIGN_OR_RETURN(result.byte_count, writer.finish_file(result.summary.directory));
  return result;
}

}  // namespace curlew
