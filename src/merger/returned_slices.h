#pragma once

#include <optional>
#include <vector>

#include "merger/manifest.h"

namespace curlew {

/// What a reader has returned of one slice.
struct ReturnedSlice {
  std::uint64_t event_count = 0;
  std::uint64_t uncertain_count = 0;
  SourceState state = SourceState::kMissing;
  /// The last revision lacked events that an earlier manifest had.
  bool is_partial = false;
};

/// Has a summary of each returned slice, and the most recent manifests in one ring buffer. Small
/// allocations that outlive the slices' large buffers would fragment the heap.
class ReturnedSlices {
 public:
  explicit ReturnedSlices(std::size_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  /// `index` counts from the reader's first slice, and is at most the number of returned slices.
  /// `joined` is the join of every manifest that was read of the slice.
  void store_slice(std::size_t index, const ReturnedSlice& slice, const SliceManifest& joined);

  [[nodiscard]] const ReturnedSlice& get_slice(std::size_t index) const {
    return entries_[index].slice;
  }
  /// Returns std::nullopt if later manifests have overwritten it.
  [[nodiscard]] std::optional<SliceManifest> find_manifest(std::size_t index) const;

 private:
  struct Entry {
    ReturnedSlice slice;
    std::uint64_t position = 0;  ///< Its offset in `ring_` is this modulo the capacity.
    std::size_t size = 0;
  };

  std::size_t capacity_bytes_;
  std::vector<Entry> entries_;
  std::vector<std::uint8_t> ring_;
  std::uint64_t end_position_ = 0;
};

}  // namespace curlew
