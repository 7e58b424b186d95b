#include "merger/record_codec.h"

#include <zstd.h>

#include <algorithm>
#include <stdexcept>

#include "common/checksum.h"
#include "common/field_codec.h"
#include "stream/slice_layers.h"

namespace curlew {

// Argument-dependent lookup finds these through the format's namespace.
namespace stream_record {

constexpr std::uint32_t kVersion = 2;

struct Format : FixedWidthFormat {
  using ElementCount = std::uint32_t;
  static bool is_defined(SourceState state) { return state <= SourceState::kComplete; }
  static bool is_defined(SourceRole role) { return role <= SourceRole::kExpected; }
};

struct Version1Format : Format {};

template <typename Visitor>
constexpr bool kIsVersion1 =
    std::same_as<std::remove_reference_t<Visitor>, FieldDecoder<Version1Format>>;

void visit_fields(MaybeConst<StreamInterval> auto& interval, auto& visitor) {
  visitor(interval.begin_ns, interval.end_ns);
}

void visit_fields(MaybeConst<FileByteRange> auto& range, auto& visitor) {
  visitor(range.begin_offset, range.end_offset);
}

void visit_fields(MaybeConst<MergedFile> auto& file, auto& visitor) {
  visitor(file.id.writer_id, file.id.file_index, file.name, file.begin_offset, file.end_offset,
          file.byte_count, file.event_count);
  if constexpr (kIsVersion1<decltype(visitor)>) {
    file.required_end_offset = file.end_offset;
  } else {
    // The difference is nearly always 0, which compresses to nothing.
    std::uint64_t required_size = file.required_end_offset - file.end_offset;
    visitor(file.skipped_ranges, required_size, file.checked_end_offset, file.listing_watermark_ns,
            file.unread_end_offset);
    if constexpr (!std::is_const_v<std::remove_reference_t<decltype(file)>>) {
      file.required_end_offset = file.end_offset + required_size;
    }
  }
}

void visit_fields(MaybeConst<MergedSource> auto& source, auto& visitor) {
  visitor(source.name, source.coverage, source.version.index_id, source.version.late_change_count,
          source.files, source.unfinished_file_names);
  if constexpr (!kIsVersion1<decltype(visitor)>) {
    // The two identifiers are nearly always equal.
    std::uint64_t index_difference = source.first_proof.index_id ^ source.version.index_id;
    visitor(source.membership.edit_number, source.membership.role, source.first_proof.watermark_ns,
            index_difference, source.previous_end_ns, source.is_previous_covered,
            source.version_watermark_ns);
    if constexpr (!std::is_const_v<std::remove_reference_t<decltype(source)>>) {
      source.first_proof.index_id = source.version.index_id ^ index_difference;
    }
  }
}

void visit_fields(MaybeConst<SliceData> auto& data, auto& visitor) {
  auto& totals = data.totals;
  visitor(data.id, data.size, data.checksum, totals.event_count, totals.uncertain_count,
          totals.unsynchronized_count, totals.estimated_count, totals.max_earliest_distance_ns,
          totals.max_latest_distance_ns);
}

void visit_fields(MaybeConst<EarlierFile> auto& earlier, auto& visitor) {
  visitor(earlier.source, earlier.file, earlier.layer_index);
}

void visit_fields(MaybeConst<SliceManifest> auto& manifest, auto& visitor) {
  visitor(manifest.interval, manifest.revision, manifest.data, manifest.sources);
  if constexpr (!kIsVersion1<decltype(visitor)>) {
    visitor(manifest.lower_layers, manifest.earlier_files);
  }
}

void visit_fields(MaybeConst<SliceChange> auto& change, auto& visitor) {
  visitor(change.number, change.slices.begin, change.slices.end);
}

void visit_fields(MaybeConst<ChangePosition> auto& position, auto& visitor) {
  visitor(position.run_id, position.number);
}

void visit_fields(MaybeConst<RunningSlice> auto& slice, auto& visitor) {
  visitor(slice.slice_index, slice.data_id, slice.data_size);
}

void visit_fields(MaybeConst<DelegatedSlice> auto& slice, auto& visitor) {
  visitor(slice.slice_index, slice.merger_index);
}

void visit_fields(MaybeConst<MergerStatus> auto& status, auto& visitor) {
  visitor(status.grid.length_ns, status.merger_index, status.merger_count, status.run_id,
          status.heartbeat_count, status.first_slice, status.next_slice,
          status.reachable_source_count, status.is_finished, status.changes);
  if constexpr (!kIsVersion1<decltype(visitor)>) {
    visitor(status.copy_count, status.settings_count, status.is_refilling,
            status.first_pending_slice, status.retention_ns, status.next_unstarted_slice,
            status.is_accepting, status.stored_count, status.progress_count, status.running_slices,
            status.delegated_slices, status.unavailable_mergers, status.previous_runs);
  }
}

void visit_fields(MaybeConst<StreamSource> auto& source, auto& visitor) {
  visitor(source.name, source.lifetime);
}

void visit_fields(MaybeConst<IndexPosition> auto& position, auto& visitor) {
  visitor(position.watermark_ns, position.index_id);
}

void visit_fields(MaybeConst<SourceRecord> auto& record, auto& visitor) {
  visitor(record.name, record.edit_number, record.line_lifetime, record.lifetimes,
          record.is_retired, record.first_covered_ns, record.overruns, record.rollbacks,
          record.indexes);
}

void visit_fields(MaybeConst<StreamSettings> auto& settings, auto& visitor) {
  visitor(settings.grid.length_ns, settings.first_slice, settings.sources);
  if constexpr (kIsVersion1<decltype(visitor)>) {
    for (const StreamSource& line : settings.sources) {
      // It must override the line of a peer that has missed the `from` or the `to`.
      const bool is_edited = line.lifetime != StreamInterval{0, kStreamLimit};
      settings.table.records.push_back({.name = line.name,
                                        .edit_number = is_edited ? 2U : 1U,
                                        .line_lifetime = line.lifetime,
                                        .lifetimes = {line.lifetime}});
    }
  } else {
    visitor(settings.table.records, settings.table.accepted_reboot_end_ns, settings.merger_count,
            settings.copy_count, settings.unconfirmed_end_slice, settings.is_refilling,
            settings.from_ns);
  }
}

void visit_fields(MaybeConst<ObservedListing> auto& listing, auto& visitor) {
  visitor(listing.index_id, listing.run_id, listing.sequence_number);
  if constexpr (!kIsVersion1<decltype(visitor)>) {
    visitor(listing.watermark_ns, listing.nonce);
  }
}

void visit_fields(MaybeConst<ObservedBoot> auto& boot, auto& visitor) {
  visitor(boot.boot_key, boot.max_watermark_ns);
}

void visit_fields(MaybeConst<StreamObservations::Source> auto& source, auto& visitor) {
  visitor(source.name, source.observations.listings, source.observations.rejected_index_ids);
  if constexpr (!kIsVersion1<decltype(visitor)>) {
    visitor(source.observations.boots);
  }
}

void visit_fields(MaybeConst<StreamObservations> auto& observations, auto& visitor) {
  visitor(observations.sources);
}

bool is_strictly_sorted(const auto& values, auto projection) {
  return std::ranges::adjacent_find(values, std::greater_equal{}, projection) == values.end();
}

bool is_valid_slice(SliceGrid grid, std::int64_t slice_index) {
  return grid.length_ns > 0 && grid.length_ns <= kStreamLimit && slice_index >= 0 &&
         slice_index <= grid.get_slice_index(kStreamLimit);
}

bool is_valid_file(const MergedFile& file) {
  std::uint64_t min_offset = 0;
  for (const auto& [begin_offset, end_offset] : file.skipped_ranges) {
    if (begin_offset < min_offset || begin_offset >= end_offset || end_offset >= file.end_offset) {
      return false;
    }
    min_offset = end_offset + 1;
  }
  return (file.begin_offset < file.end_offset || file.end_offset == 0) &&
         file.end_offset <= file.required_end_offset;
}

bool is_valid(const SliceManifest& manifest) {
  return manifest.lower_layers.size() < kMaxLayerCount &&
         is_strictly_sorted(manifest.sources, &MergedSource::name) &&
         std::ranges::all_of(manifest.sources,
                             [](const MergedSource& source) {
                               return is_strictly_sorted(source.files, &MergedFile::id) &&
                                      is_strictly_sorted(source.unfinished_file_names,
                                                         std::identity{}) &&
                                      std::ranges::all_of(source.files, is_valid_file);
                             }) &&
         std::ranges::is_sorted(manifest.earlier_files, {}, &EarlierFile::layer_index) &&
         std::ranges::all_of(manifest.earlier_files, [&manifest](const EarlierFile& earlier) {
           return manifest.find_source(earlier.source) != nullptr && is_valid_file(earlier.file);
         });
}

bool is_valid(const MergerStatus& status) {
  return is_valid_slice(status.grid, status.first_slice) &&
         is_valid_slice(status.grid, status.next_slice);
}

bool is_valid(const StreamSettings& settings) {
  return is_valid_slice(settings.grid, settings.first_slice) &&
         is_strictly_sorted(settings.sources, &StreamSource::name) &&
         is_strictly_sorted(settings.table.records, &SourceRecord::name) &&
         std::ranges::none_of(settings.table.records,
                              [](const SourceRecord& record) { return record.lifetimes.empty(); });
}

bool is_valid(const StreamObservations& observations) {
  return is_strictly_sorted(observations.sources, &StreamObservations::Source::name);
}

template <typename Record>
constexpr std::string_view kMagic = std::same_as<Record, SliceManifest>    ? "\211CURLEWM"
                                    : std::same_as<Record, MergerStatus>   ? "\211CURLEWU"
                                    : std::same_as<Record, StreamSettings> ? "\211CURLEWG"
                                                                           : "\211CURLEWO";

}  // namespace stream_record

template <typename Record>
Bytes encode_stream_record(const Record& record) {
  Bytes fields;
  ByteWriter field_writer(fields);
  FieldEncoder<stream_record::Format>{field_writer}(record);
  Bytes frame(ZSTD_compressBound(fields.size()));
  const std::size_t size =
      ZSTD_compress(frame.data(), frame.size(), fields.data(), fields.size(), 1);
  if (ZSTD_isError(size) != 0) {
    throw std::bad_alloc();
  }
  Bytes bytes(stream_record::kMagic<Record>.begin(), stream_record::kMagic<Record>.end());
  ByteWriter writer(bytes);
  writer.write_number(stream_record::kVersion);
  writer.write_number(compute_crc32(fields));
  writer.write_bytes(ByteView(frame).first(size));
  return bytes;
}

template <typename Record>
Result<Record> decode_stream_record(ByteView bytes, std::string_view name) {
  constexpr std::string_view kMagic = stream_record::kMagic<Record>;
  ByteReader header(bytes);
  header.require_valid(view_as_text(header.read_bytes(kMagic.size())) == kMagic);
  const auto version = header.read_number<std::uint32_t>();
  const auto checksum = header.read_number<std::uint32_t>();
  const ByteView frame = header.read_bytes(header.get_remaining_size());
  if (const auto size = ZSTD_getFrameContentSize(frame.data(), frame.size());
      !header.has_failed() && size <= kMaxStreamRecordSize) {
    Bytes fields(size);
    if (ZSTD_decompress(fields.data(), size, frame.data(), frame.size()) == size &&
        compute_crc32(fields) == checksum) {
      if (version > stream_record::kVersion) {
        return make_failure("{} has version {}, but this release reads only up to version {}", name,
                            version, stream_record::kVersion);
      }
      Record record;
      ByteReader reader(fields);
      if (version == 1) {
        FieldDecoder<stream_record::Version1Format>{reader}(record);
      } else {
        FieldDecoder<stream_record::Format>{reader}(record);
      }
      if (version != 0 && !reader.has_failed() && reader.get_remaining_size() == 0 &&
          stream_record::is_valid(record)) {
        return record;
      }
    }
  }
  return make_input_error("{} is damaged, or is not from curlewctl stream", name);
}

template Bytes encode_stream_record(const SliceManifest&);
template Bytes encode_stream_record(const MergerStatus&);
template Bytes encode_stream_record(const StreamSettings&);
template Bytes encode_stream_record(const StreamObservations&);
template Result<SliceManifest> decode_stream_record(ByteView, std::string_view);
template Result<MergerStatus> decode_stream_record(ByteView, std::string_view);
template Result<StreamSettings> decode_stream_record(ByteView, std::string_view);
template Result<StreamObservations> decode_stream_record(ByteView, std::string_view);

}  // namespace curlew
