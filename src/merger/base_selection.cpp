#include "merger/base_selection.h"

#include "merger/name_lookup.h"

namespace curlew {

std::vector<MergeBase> select_bases(std::span<const StoredRevision> revisions,
                                    const SliceManifest& joined, bool has_new_blocks) {
  const auto whole = std::ranges::find_if(revisions, [&joined](const StoredRevision& revision) {
    return revision.manifest.includes_events(joined);
  });
  const auto candidates = whole != revisions.end() ? std::span(whole, 1) : revisions;
  std::vector<MergeBase> bases;
  std::vector<NameLookup<const MergedSource>> lookups;
  for (const StoredRevision& candidate : candidates) {
    bases.push_back({.manifest = &candidate.manifest});
    lookups.emplace_back(candidate.manifest.sources);
  }
  if (bases.size() == 1 && !has_new_blocks) {
    return bases;
  }
  for (const MergedSource& source : joined.sources) {
    for (const MergedFile& file : source.files) {
      const auto has_file = [&](NameLookup<const MergedSource>& lookup) {
        const MergedSource* base_source = lookup.find_element(source.name);
        const MergedFile* base_file =
            base_source != nullptr ? base_source->find_file(file.id) : nullptr;
        return base_file != nullptr && std::is_eq(base_file->compare_merged_bytes(file));
      };
      if (file.end_offset != 0) {
        bases[std::ranges::find_if(lookups, has_file) - lookups.begin()].files.push_back(
            {source.name, file.id});
      }
    }
  }
  if (bases.size() > 1) {
    std::erase_if(bases, [](const MergeBase& base) { return base.files.empty(); });
  }
  return bases;
}

}  // namespace curlew
