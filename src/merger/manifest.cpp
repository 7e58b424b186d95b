#include "merger/manifest.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <limits>

#include "merger/name_lookup.h"

namespace curlew {
namespace {

/// Returns the bytes that `file` lacks, of which the last range has no end.
FileByteRange get_absent_range(const MergedFile& file, std::size_t index) {
  return index < file.skipped_ranges.size()
             ? file.skipped_ranges[index]
             : FileByteRange{file.end_offset, std::numeric_limits<std::uint64_t>::max()};
}

bool is_preferred(const MergedFile& file, const MergedFile& other) {
  const std::strong_ordering order = file.compare_merged_bytes(other);
  return std::is_neq(order) ? std::is_gt(order)
                            : file.checked_end_offset > other.checked_end_offset;
}

/// Joins the values that come from the listings of one host.
void join_coverage(MergedSource& source, const MergedSource& other) {
  if (other.previous_end_ns < source.previous_end_ns) {
    source.is_previous_covered =
        source.is_previous_covered || other.coverage == SourceState::kComplete;
    return;
  }
  if (other.previous_end_ns > source.previous_end_ns) {
    source.previous_end_ns = other.previous_end_ns;
    source.is_previous_covered =
        std::exchange(source.coverage, other.coverage) == SourceState::kComplete;
    source.version = other.version;
    source.version_watermark_ns = other.version_watermark_ns;
    source.first_proof = other.first_proof;
  }
  source.is_previous_covered = source.is_previous_covered || other.is_previous_covered;
  if (other.coverage == SourceState::kComplete &&
      (source.coverage != SourceState::kComplete || other.first_proof < source.first_proof)) {
    source.first_proof = other.first_proof;
  }
  const bool is_later_listing =
      other.version.index_id == source.version.index_id
          ? other.version.late_change_count > source.version.late_change_count
          : other.version_watermark_ns > source.version_watermark_ns;
  if (other.coverage > source.coverage || (other.coverage == source.coverage && is_later_listing)) {
    source.coverage = other.coverage;
    source.version = other.version;
    source.version_watermark_ns = other.version_watermark_ns;
  }
}

bool includes_coverage(const MergedSource& source, const MergedSource& other) {
  if (source.previous_end_ns != other.previous_end_ns) {
    return source.previous_end_ns > other.previous_end_ns &&
           (source.is_previous_covered || other.coverage != SourceState::kComplete);
  }
  return source.coverage >= other.coverage &&
         (source.is_previous_covered || !other.is_previous_covered);
}

void join_source(MergedSource& source, const MergedSource& other) {
  join_coverage(source, other);
  source.membership = std::max(source.membership, other.membership);
  for (const MergedFile& other_file : other.files) {
    const bool is_new = source.find_file(other_file.id) == nullptr;
    MergedFile& file = source.get_file(other_file.id);
    const auto required_end = std::max(file.required_end_offset, other_file.required_end_offset);
    const auto unread_end = std::max(file.unread_end_offset, other_file.unread_end_offset);
    if (is_new || is_preferred(other_file, file)) {
      file = other_file;
    }
    file.required_end_offset = required_end;
    file.unread_end_offset = unread_end;
  }
  for (const std::string& file_name : other.unfinished_file_names) {
    source.add_unfinished_file(file_name);
  }
}

bool includes_source(const MergedSource& source, const MergedSource& other) {
  return includes_coverage(source, other) && source.membership >= other.membership &&
         std::ranges::includes(source.unfinished_file_names, other.unfinished_file_names) &&
         std::ranges::all_of(other.files, [&source](const MergedFile& other_file) {
           const MergedFile* file = source.find_file(other_file.id);
           return file != nullptr && !is_preferred(other_file, *file) &&
                  file->required_end_offset >= other_file.required_end_offset &&
                  file->unread_end_offset >= other_file.unread_end_offset;
         });
}

}  // namespace

std::strong_ordering MergedFile::compare_merged_bytes(const MergedFile& other) const {
  for (std::size_t index = 0; index <= skipped_ranges.size(); ++index) {
    const FileByteRange own = get_absent_range(*this, index);
    if (const FileByteRange others = get_absent_range(other, index); own != others) {
      return std::pair(own.begin_offset, others.end_offset) <=>
             std::pair(others.begin_offset, own.end_offset);
    }
  }
  // An index before version 3 omits a damaged block without naming its offsets.
  return byte_count <=> other.byte_count;
}

bool MergedFile::includes_bytes(const MergedFile& other) const {
  std::size_t other_index = 0;
  for (std::size_t index = 0; index <= skipped_ranges.size(); ++index) {
    const FileByteRange absent = get_absent_range(*this, index);
    while (get_absent_range(other, other_index).end_offset < absent.end_offset) {
      ++other_index;
    }
    if (get_absent_range(other, other_index).begin_offset > absent.begin_offset) {
      return false;
    }
  }
  return std::is_gteq(compare_merged_bytes(other));
}

bool MergedFile::has_gap() const {
  return !skipped_ranges.empty() || std::max(end_offset, checked_end_offset) < required_end_offset;
}

SourceState MergedSource::get_state() const {
  if (membership.role == SourceRole::kExcluded) {
    return SourceState::kComplete;
  }
  const SourceState state =
      membership.role == SourceRole::kAdjacent && coverage == SourceState::kGap
          ? SourceState::kComplete
          : coverage;
  return !is_previous_covered || std::ranges::any_of(files, &MergedFile::has_gap)
             ? std::min(state, SourceState::kGap)
             : state;
}

const MergedFile* MergedSource::find_file(const StampFileId& id) const {
  const auto file = std::ranges::lower_bound(files, id, {}, &MergedFile::id);
  return file != files.end() && file->id == id ? &*file : nullptr;
}

MergedFile& MergedSource::get_file(const StampFileId& id) {
  const auto file = std::ranges::lower_bound(files, id, {}, &MergedFile::id);
  return file != files.end() && file->id == id ? *file : *files.insert(file, {.id = id});
}

void MergedSource::add_unfinished_file(const std::string& file_name) {
  const auto position = std::ranges::lower_bound(unfinished_file_names, file_name);
  if (position == unfinished_file_names.end() || *position != file_name) {
    unfinished_file_names.insert(position, file_name);
  }
}

std::vector<SliceData> SliceManifest::list_data_files() const {
  std::vector<SliceData> files = lower_layers;
  files.push_back(data);
  return files;
}

const MergedSource* SliceManifest::find_source(std::string_view name) const {
  const auto source = std::ranges::lower_bound(sources, name, std::less{}, &MergedSource::name);
  return source != sources.end() && source->name == name ? &*source : nullptr;
}

SourceState SliceManifest::get_state() const {
  SourceState state = SourceState::kComplete;
  for (const MergedSource& source : sources) {
    state = std::min(state, source.get_state());
  }
  return state;
}

bool SliceManifest::includes_events(const SliceManifest& other) const {
  NameLookup lookup{std::span(sources)};
  return std::ranges::all_of(other.sources, [&lookup](const MergedSource& other_source) {
    const MergedSource* source = lookup.find_element(other_source.name);
    return std::ranges::all_of(other_source.files, [source](const MergedFile& other_file) {
      const MergedFile* file = source != nullptr ? source->find_file(other_file.id) : nullptr;
      return file != nullptr ? file->includes_bytes(other_file) : other_file.end_offset == 0;
    });
  });
}

bool SliceManifest::includes_revision(const SliceManifest& other) const {
  NameLookup lookup{std::span(sources)};
  return std::ranges::all_of(other.sources, [&lookup](const MergedSource& other_source) {
    const MergedSource* source = lookup.find_element(other_source.name);
    return source != nullptr && includes_source(*source, other_source);
  });
}

void join_sources(SliceManifest& manifest, std::span<const MergedSource> sources) {
  if (sources.empty()) {
    return;
  }
  std::vector<MergedSource> joined;
  joined.reserve(std::max(manifest.sources.size(), sources.size()));
  auto own = manifest.sources.begin();
  for (const MergedSource& source : sources) {
    for (; own != manifest.sources.end() && own->name <= source.name; ++own) {
      joined.push_back(std::move(*own));
    }
    if (!joined.empty() && joined.back().name == source.name) {
      join_source(joined.back(), source);
    } else {
      joined.push_back(source);
    }
  }
  std::move(own, manifest.sources.end(), std::back_inserter(joined));
  manifest.sources = std::move(joined);
}

std::string list_source_names(const SliceManifest& manifest, SourceState state) {
  constexpr std::size_t kMaxNameCount = 5;
  std::vector<std::string_view> names;
  for (const MergedSource& source : manifest.sources) {
    if (source.get_state() == state && names.size() <= kMaxNameCount) {
      names.push_back(names.size() < kMaxNameCount ? std::string_view(source.name) : "...");
    }
  }
  return fmt::format("{}", fmt::join(names, ", "));
}

std::string_view get_slice_state_name(SourceState state) {
  constexpr std::array<std::string_view, 3> kNames{"sealed", "gap", "complete"};
  return kNames.at(static_cast<std::size_t>(state));
}

}  // namespace curlew
