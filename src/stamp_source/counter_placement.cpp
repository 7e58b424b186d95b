#include "stamp_source/counter_placement.h"

#include "platform/posix_file_system.h"
#include "stamp_writer/sidecar_files.h"

namespace curlew {

using stamp_format::BlockHeader;
using stamp_format::BlockKind;
using stamp_format::Placement;

namespace {

/// Returns the files of the same writer as `own` or, without `needs_same_writer`, of its boot.
std::vector<const ListedFile*> list_related_files(const StampDirectory& directory,
                                                  const stamp_format::FileHeader& own,
                                                  bool needs_same_writer) {
  std::vector<const ListedFile*> related;
  const auto& files = directory.get_files();
  if (needs_same_writer) {
    for (auto entry = files.lower_bound({own.writer_id, 0});
         entry != files.end() && entry->first.writer_id == own.writer_id; ++entry) {
      related.push_back(&entry->second);
    }
  } else if (own.boot_id != decltype(own.boot_id){}) {
    for (const auto& [id, file] : files) {
      if (file.header.boot_id == own.boot_id && file.header.host_name == own.host_name) {
        related.push_back(&file);
      }
    }
  }
  return related;
}

/// Chooses the writer's first estimate, or else the first of its boot, as the batch merge does.
Result<Placement> choose_placement(const IndexUpdate& update, const stamp_format::FileHeader& own) {
  // The writer refines the rate of its reference point for up to 1.5 s.
  constexpr std::int64_t kRefinementNs = 2'000'000'000;
  for (const bool is_own_pass : {true, false}) {
    stamp_format::ReferencePoint first;
    bool is_pending = false;
    for (const ListedFile* listed : list_related_files(update.directory, own, is_own_pass)) {
      CURLEW_ASSIGN_OR_RETURN(auto file,
                              LocalStampFile::open(update.directory.get_path(), *listed));
      if (!file) {
        continue;
      }
      const bool is_alive = file->is_writer_alive();
      CURLEW_ASSIGN_OR_RETURN(const std::uint64_t size, file->read_size());
      CURLEW_ASSIGN_OR_RETURN(const auto block, file->find_last_block(sizeof own, size));
      const BlockHeader last = block ? block->header : BlockHeader{};
      const stamp_format::ReferencePoint& reference = last.reference;
      if (!reference.has_value()) {
        is_pending |= is_own_pass && is_alive && !first.has_value();
      } else if (!first.has_value() || reference.counter_ns < first.counter_ns) {
        first = reference;
        is_pending = is_alive && last.kind == BlockKind::kOrdinary &&
                     last.watermark_ns < add_time_offset(reference.time_ns, kRefinementNs);
      }
    }
    if (is_pending) {
      return Placement{};
    }
    if (first.has_value()) {
      return Placement{.reference = first};
    }
  }
  return is_same_boot(stamp_format::compute_boot_key(own.boot_id), update.boot_key)
             ? Placement{.reference = update.host_reference}
             : Placement{.initial_time_ns = update.host_watermark_ns};
}

}  // namespace

Result<Placement> load_placement(const std::filesystem::path& directory, std::uint64_t writer_id) {
  Placement placement;
  if (const int error_number = read_placement(directory, writer_id, placement); error_number != 0) {
    return make_failure("{}: {}", format_placement_name(writer_id),
                        error_number == EBADMSG ? "the file is damaged"
                                                : std::generic_category().message(error_number));
  }
  return placement;
}

Result<> store_placement(const std::filesystem::path& directory, std::uint64_t writer_id,
                         const Placement& placement) {
  if (load_placement(directory, writer_id).value_or(Placement{}).has_value()) {
    return {};
  }
  const std::string temporary_name = ".placement.temporary";
  const Placement sealed = seal_placement(placement, writer_id);
  PosixFileSystem files(directory);
  CURLEW_RETURN_IF_ERROR(files.write_file(
      temporary_name, {reinterpret_cast<const std::uint8_t*>(&sealed), sizeof sealed}));
  CURLEW_RETURN_IF_ERROR(files.sync_file(temporary_name));
  CURLEW_RETURN_IF_ERROR(files.rename_file(temporary_name, format_placement_name(writer_id)));
  return files.sync_directory();
}

Result<Placement> place_counter_events(const IndexUpdate& update,
                                       const stamp_format::FileHeader& header,
                                       bool precedes_index) {
  const std::filesystem::path& directory = update.directory.get_path();
  CURLEW_ASSIGN_OR_RETURN(Placement placement, load_placement(directory, header.writer_id));
  if (placement.has_value()) {
    // An earlier publisher may have ended between the rename and the sync.
    CURLEW_RETURN_IF_ERROR(sync_directory(directory));
    return placement;
  }
  CURLEW_ASSIGN_OR_RETURN(placement, choose_placement(update, header));
  if (precedes_index && placement.initial_time_ns != stamp_format::kNoTimeNs) {
    return Placement{.initial_time_ns = kOmittedEventTimeNs};
  }
  if (placement.has_value()) {
    CURLEW_RETURN_IF_ERROR(store_placement(directory, header.writer_id, placement));
  }
  return placement;
}

}  // namespace curlew
