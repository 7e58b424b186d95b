#pragma once

#include "merger/manifest.h"

// Invariant: the lowest layers of a revision, with `earlier_files`, are a revision of their own.
// So the loss of a layer loses no event of those below it.

namespace curlew {

/// Returns `earlier_files` of a revision that keeps `kept_count` > 0 layers of `base`, and whose
/// top layer has new blocks of `changed_files`. Those have their records from before these blocks.
[[nodiscard]] std::vector<EarlierFile> list_earlier_files(const SliceManifest& base,
                                                          std::size_t kept_count,
                                                          std::vector<EarlierFile> changed_files);

/// Returns the revision that has the first `layer_count` of `manifest.lower_layers`, which is not
/// 0. The sources that the other layers have continued are missing.
[[nodiscard]] SliceManifest truncate_layers(SliceManifest manifest, std::size_t layer_count);

}  // namespace curlew
