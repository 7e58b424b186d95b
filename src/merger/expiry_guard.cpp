#include "merger/expiry_guard.h"

namespace curlew {

bool ExpiryGuard::can_remove_group(const std::filesystem::path& directory, SteadyTime deadline) {
  std::int64_t& copied_end = copied_ends_[directory];
  for (const std::int64_t slice_index : list_whole_slices(directory)) {
    if (const std::vector<std::size_t> peer_indexes = list_retaining_peers(slice_index);
        slice_index >= copied_end && !peer_indexes.empty() &&
        (std::chrono::steady_clock::now() > deadline || !is_copied(slice_index, peer_indexes))) {
      return false;
    }
    copied_end = std::max(copied_end, slice_index + 1);
  }
  copied_ends_.erase(directory);
  return true;
}

std::vector<std::size_t> ExpiryGuard::list_retaining_peers(std::int64_t slice_index) {
  const std::scoped_lock lock(state_.mutex);
  const SliceScheduler& scheduler = *state_.scheduler;
  return scheduler.get_peers().list_retaining_peers(
      (scheduler.get_oldest_used_slice() - slice_index - 1) * context_.grid.length_ns);
}

bool ExpiryGuard::is_copied(std::int64_t slice_index, std::span<const std::size_t> peer_indexes) {
  const auto own = read_stream_record<SliceManifest>(context_.store->get_directory() /
                                                     get_manifest_name(slice_index));
  if (!own || !*own) {
    return own || own.error().kind == ErrorKind::kBadInput;  // No peer can copy a damaged one.
  }
  const RevisionList list = context_.peers->fetch_revisions(slice_index, context_.grid);
  return std::ranges::any_of(peer_indexes, [&](std::size_t merger_index) {
    return context_.peers->has_copy(slice_index, list, merger_index, **own);
  });
}

}  // namespace curlew
