#pragma once

#include <filesystem>

namespace curlew {

// A page in a moved runtime directory keeps answering in a container that has mounted it, and on a
// disk no search can find every such directory. A file in the runtime directory therefore has that
// directory's path, and a hard link to it from the state directory tells a deletion, which ends
// those answers, from a move.

/// Returns false on tmpfs, where a daemon searches for a moved directory instead.
[[nodiscard]] bool needs_runtime_link(const std::filesystem::path& runtime_directory);

/// Returns whether the last answers came from the path `runtime_directory` on a disk, and nothing
/// proves that their directory is still there or was deleted. Waits at most 1 s for the state
/// directory.
[[nodiscard]] bool may_have_moved(const std::filesystem::path& runtime_directory,
                                  const std::filesystem::path& state_directory);

/// Records that `runtime_directory` has answers. Call it before each save, because either directory
/// may have been replaced. May block on either disk. If the link fails, as across mounts, or the
/// state directory is copied, may_have_moved() is true.
void link_runtime_directory(const std::filesystem::path& runtime_directory,
                            const std::filesystem::path& state_directory);

}  // namespace curlew
