#pragma once

#include <mutex>
#include <span>

#include "merger/slice_store.h"
#include "stamp_source/source_set.h"

// Invariant: the observations of the listings from which a revision was made are durable before the
// revision is visible. So a restart of the merger does not hide a source's rollback.

namespace curlew {

/// Moves the sources' observations between a SourceSet and the mergers' files. Thread-safe.
class ObservationStore {
 public:
  /// `sources` are those of `source_set`. The arguments must outlive the object.
  ObservationStore(std::span<const StreamSource> sources, SourceSet& source_set,
                   const SliceStore& store)
      : sources_(sources), source_set_(source_set), store_(store) {}

  /// Ignores the sources that this merger does not list.
  void add_observations(const StreamObservations& observations);
  /// Makes the current observations durable.
  [[nodiscard]] Result<> save_observations();

 private:
  std::span<const StreamSource> sources_;
  SourceSet& source_set_;
  const SliceStore& store_;
  std::mutex mutex_;  ///< Guards the file and `saved_`.
  StreamObservations saved_;
};

}  // namespace curlew
