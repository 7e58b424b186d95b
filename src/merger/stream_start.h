#pragma once

#include <optional>

#include "merger/merger_service.h"
#include "merger/merger_set.h"
#include "merger/settings_tracker.h"
#include "merger/slice_store.h"
#include "stamp_source/source_set.h"

// Finds the slice length and the first slice that a merger's options leave open.

namespace curlew {

struct FoundStream {
  MergerStart start;
  /// If false, the stream is new, and `start.options.first_slice` needs choose_first_slice().
  bool has_first_slice = false;
  std::vector<StreamSettings> peer_settings;
};

/// Takes them from the settings, or else from the stored slices and the peers. Writes nothing,
/// except that it moves a stream aside for find_overriding_peer().
[[nodiscard]] Result<FoundStream> find_stream(const MergerOptions& options, const SliceStore& store,
                                              MergerSet& peers, std::int64_t now_ns);

/// Returns the slice of `now_ns`, or the first one that follows the start of each source's index.
/// If the sources' watermarks are far behind `now_ns`, it takes their time instead.
[[nodiscard]] std::int64_t choose_first_slice(SourceSet& sources, std::size_t source_count,
                                              SliceGrid grid, std::int64_t now_ns);

/// Returns a peer whose slice length replaces that of `own`, which this merger has chosen by
/// default and has never compared with its peers'.
[[nodiscard]] std::optional<std::size_t> find_overriding_peer(
    const MergerOptions& options, const StreamSettings& own,
    std::span<const MergerSet::Status> statuses);

}  // namespace curlew
