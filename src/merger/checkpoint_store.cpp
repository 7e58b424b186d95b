#include "merger/checkpoint_store.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <ranges>

#include "common/checksum.h"
#include "common/field_codec.h"
#include "merger/record_codec.h"
#include "merger/slice_store.h"

namespace curlew {

// Argument-dependent lookup finds these through the format's namespace.
namespace checkpoint_record {

/// Any other version counts as absent.
constexpr std::uint32_t kVersion = 2;
constexpr std::string_view kFileName = ".checkpoint";

struct Format : FixedWidthFormat {
  using ElementCount = std::uint32_t;
};

void encode_field(const SliceSet& slices, auto& encoder) {
  encoder(static_cast<std::uint32_t>(slices.get_ranges().size()));
  for (const auto& [begin, end] : slices.get_ranges()) {
    encoder(begin, end);
  }
}

void decode_field(SliceSet& slices, auto& decoder) {
  decoder.decode_elements([&] {
    SliceRange range;
    decoder(range.begin, range.end);
    slices.insert_range(range);
  });
}

void visit_fields(MaybeConst<StreamInterval> auto& interval, auto& visitor) {
  visitor(interval.begin_ns, interval.end_ns);
}

void visit_fields(MaybeConst<SliceChange> auto& change, auto& visitor) {
  visitor(change.number, change.slices.begin, change.slices.end);
}

void visit_fields(MaybeConst<ChangePosition> auto& position, auto& visitor) {
  visitor(position.run_id, position.number);
}

void visit_fields(MaybeConst<ListingPosition> auto& position, auto& visitor) {
  visitor(position.version.index_id, position.version.late_change_count, position.watermark_ns,
          position.begin_ns, position.unproved_gaps);
}

void visit_fields(MaybeConst<SourceCheckpoint> auto& source, auto& visitor) {
  visitor(source.position, source.waiting_slices, source.unverified_slices,
          source.partial_begin_slice);
}

void visit_fields(MaybeConst<PeerCheckpoint> auto& peer, auto& visitor) {
  visitor(peer.position, peer.heartbeat_count, peer.is_available, peer.unread_slices,
          peer.repaired_slices, peer.retention_ns);
}

void visit_fields(MaybeConst<SchedulerCheckpoint> auto& checkpoint, auto& visitor) {
  visitor(checkpoint.configuration_id, checkpoint.slices.begin, checkpoint.slices.end,
          checkpoint.pending_slices, checkpoint.unlisted_slices, checkpoint.writable_slices,
          checkpoint.changes, checkpoint.runs, checkpoint.sources, checkpoint.peers);
}

/// Returns the version, and the file's inode and time of creation. A copy has other ones.
Result<Bytes> make_header(const FileDescriptor& file, const std::filesystem::path& path) {
  struct statx attributes {};
  if (::statx(file.get(), "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &attributes) != 0) {
    return make_errno_failure("cannot examine {}", path.string());
  }
  const statx_timestamp time =
      (attributes.stx_mask & STATX_BTIME) != 0 ? attributes.stx_btime : statx_timestamp{};
  Bytes header;
  ByteWriter writer(header);
  FieldEncoder<Format>{writer}(kVersion, std::uint64_t{attributes.stx_ino},
                               std::int64_t{time.tv_sec}, std::uint32_t{time.tv_nsec});
  return header;
}

}  // namespace checkpoint_record

std::optional<SchedulerCheckpoint> read_checkpoint(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / checkpoint_record::kFileName;
  const Result<FileDescriptor> file = open_file(path, O_RDONLY);
  if (!file) {
    return std::nullopt;
  }
  const Result<Bytes> header = checkpoint_record::make_header(*file, path);
  const Result<Bytes> bytes = read_prefix(*file, kMaxStreamRecordSize, path);
  if (!header || !bytes) {
    return std::nullopt;
  }
  ByteReader reader(*bytes);
  reader.require_valid(std::ranges::equal(reader.read_bytes(header->size()), *header));
  const auto checksum = reader.read_number<std::uint32_t>();
  if (reader.has_failed() ||
      compute_crc32(ByteView(*bytes).last(reader.get_remaining_size())) != checksum) {
    return std::nullopt;
  }
  SchedulerCheckpoint checkpoint;
  FieldDecoder<checkpoint_record::Format>{reader}(checkpoint);
  return reader.has_failed() ? std::nullopt : std::optional(std::move(checkpoint));
}

Result<> write_checkpoint(const std::filesystem::path& directory,
                          const SchedulerCheckpoint& checkpoint) {
  Bytes fields;
  ByteWriter field_writer(fields);
  FieldEncoder<checkpoint_record::Format>{field_writer}(checkpoint);
  const std::filesystem::path path = directory / checkpoint_record::kFileName;
  const std::filesystem::path next_path = path.string() + ".next";
  CURLEW_ASSIGN_OR_RETURN(const FileDescriptor file, recreate_file(next_path, kPrivateFileMode));
  CURLEW_ASSIGN_OR_RETURN(Bytes bytes, checkpoint_record::make_header(file, next_path));
  ByteWriter writer(bytes);
  writer.write_number(compute_crc32(fields));
  writer.write_bytes(fields);
  CURLEW_RETURN_IF_ERROR(write_all(file, bytes, next_path));
  CURLEW_RETURN_IF_ERROR(sync_descriptor(file, next_path));
  if (::rename(next_path.c_str(), path.c_str()) != 0) {
    return make_errno_failure("cannot replace {}", path.string());
  }
  return sync_directory(directory);
}

StoredSlices list_stored_slices(const std::filesystem::path& directory, SliceRange range) {
  const auto get_group = [](std::int64_t slice) {
    return std::filesystem::path(get_manifest_name(slice)).parent_path();
  };
  const std::filesystem::path group = get_group(range.end - 1);
  StoredSlices stored{.begin_slice = *std::ranges::partition_point(
                          std::views::iota(range.begin, range.end),
                          [&](std::int64_t slice) { return get_group(slice) != group; })};
  stored.slices = list_whole_slices(directory / group);
  return stored;
}

}  // namespace curlew
