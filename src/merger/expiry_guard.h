#pragma once

#include "merger/merger_state.h"
#include "merger/slice_builder.h"

// Invariant: a merger deletes a slice that a peer's longer retention still covers only after it has
// read an including revision from such a peer, or if its own disk is nearly full.

namespace curlew {

/// For one thread.
class ExpiryGuard {
 public:
  ExpiryGuard(MergerState& state, const BuilderContext& context)
      : state_(state), context_(context) {}

  /// Returns whether the expired slices of a group's directory may be deleted. Past `deadline` it
  /// returns false, and the next call continues.
  [[nodiscard]] bool can_remove_group(const std::filesystem::path& directory, SteadyTime deadline);

 private:
  [[nodiscard]] std::vector<std::size_t> list_retaining_peers(std::int64_t slice_index);
  [[nodiscard]] bool is_copied(std::int64_t slice_index, std::span<const std::size_t> peer_indexes);

  MergerState& state_;
  const BuilderContext& context_;
  /// By the group's directory: the slices before this one are copied.
  std::map<std::filesystem::path, std::int64_t> copied_ends_;
};

}  // namespace curlew
