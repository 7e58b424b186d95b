#pragma once

#include <filesystem>

namespace curlew {

// A page in a moved runtime directory keeps answering in a container that has mounted it. On a
// disk, no search can find every such directory. A hard link from the state directory to an empty
// file in the runtime directory tells a deletion, which ends those answers, from a move.

/// Returns whether `runtime_directory` is on a disk, and nothing proves that the directory of the
/// last answers is this one or was deleted. Waits at most 1 s for the state directory.
[[nodiscard]] bool may_have_moved(const std::filesystem::path& runtime_directory,
                                  const std::filesystem::path& state_directory);

/// Records that `runtime_directory` has answers. May block on either disk. Without the link, as
/// across file systems, may_have_moved() is true.
void link_runtime_directory(const std::filesystem::path& runtime_directory,
                            const std::filesystem::path& state_directory);

}  // namespace curlew
