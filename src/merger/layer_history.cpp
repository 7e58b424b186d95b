#include "merger/layer_history.h"

#include <algorithm>
#include <set>

namespace curlew {

std::vector<EarlierFile> list_earlier_files(const SliceManifest& base, std::size_t kept_count,
                                            std::vector<EarlierFile> changed_files) {
  std::vector<EarlierFile> files;
  std::set<std::pair<std::string, StampFileId>> top_files;
  const auto add_top_file = [&](EarlierFile earlier) {
    if (top_files.emplace(earlier.source, earlier.file.id).second) {
      earlier.layer_index = static_cast<std::uint32_t>(kept_count);
      files.push_back(std::move(earlier));
    }
  };
  for (const EarlierFile& earlier : base.earlier_files) {
    if (earlier.layer_index < kept_count) {
      files.push_back(earlier);
    } else {
      add_top_file(earlier);
    }
  }
  for (EarlierFile& earlier : changed_files) {
    add_top_file(std::move(earlier));
  }
  return files;
}

SliceManifest truncate_layers(SliceManifest manifest, std::size_t layer_count) {
  for (auto& files = manifest.earlier_files;
       !files.empty() && files.back().layer_index >= layer_count; files.pop_back()) {
    const EarlierFile& earlier = files.back();
    MergedSource& source =
        *std::ranges::lower_bound(manifest.sources, earlier.source, {}, &MergedSource::name);
    source.get_file(earlier.file.id) = earlier.file;
    source.coverage = SourceState::kMissing;
    source.version = {};
    source.version_watermark_ns = 0;
    source.first_proof = {};
  }
  manifest.data = manifest.lower_layers[layer_count - 1];
  manifest.lower_layers.resize(layer_count - 1);
  ++manifest.revision;
  return manifest;
}

}  // namespace curlew
