#include "merger/manifest.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace curlew {
namespace {

void join_source(MergedSource& source, const MergedSource& other) {
  const bool is_later_listing = other.version.index_id == source.version.index_id &&
                                other.version.late_change_count > source.version.late_change_count;
  if (other.state > source.state || (other.state == source.state && is_later_listing)) {
    source.state = other.state;
    source.version = other.version;
  }
  for (const MergedFile& other_file : other.files) {
    if (MergedFile& file = source.get_file(other_file.id);
        other_file.get_progress() > file.get_progress()) {
      file = other_file;
    }
  }
  for (const std::string& file_name : other.unfinished_file_names) {
    source.add_unfinished_file(file_name);
  }
}

}  // namespace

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

const MergedSource* SliceManifest::find_source(std::string_view name) const {
  const auto source = std::ranges::lower_bound(sources, name, std::less{}, &MergedSource::name);
  return source != sources.end() && source->name == name ? &*source : nullptr;
}

SourceState SliceManifest::get_state() const {
  SourceState state = SourceState::kComplete;
  for (const MergedSource& source : sources) {
    state = std::min(state, source.state);
  }
  return state;
}

bool SliceManifest::includes_events(const SliceManifest& other) const {
  return std::ranges::all_of(other.sources, [this](const MergedSource& other_source) {
    const MergedSource* source = find_source(other_source.name);
    return std::ranges::all_of(other_source.files, [source](const MergedFile& other_file) {
      const MergedFile* file = source != nullptr ? source->find_file(other_file.id) : nullptr;
      return file != nullptr && file->get_progress() >= other_file.get_progress();
    });
  });
}

bool SliceManifest::includes_revision(const SliceManifest& other) const {
  return includes_events(other) &&
         std::ranges::all_of(other.sources, [this](const MergedSource& other_source) {
           const MergedSource* source = find_source(other_source.name);
           return source != nullptr && source->state >= other_source.state &&
                  std::ranges::includes(source->unfinished_file_names,
                                        other_source.unfinished_file_names);
         });
}

void join_sources(SliceManifest& manifest, std::span<const MergedSource> sources) {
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
    if (source.state == state && names.size() <= kMaxNameCount) {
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
