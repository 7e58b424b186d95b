#pragma once

#include <filesystem>

namespace curlew {

/// Returns a copy of `directory` that is never freed. Equal paths share one copy. Takes no lock,
/// so it also works in the child of a fork().
[[nodiscard]] const std::filesystem::path* register_runtime_directory(
    const std::filesystem::path& directory);

/// `directory` is a result of register_runtime_directory(), or nullptr.
void record_thread_runtime_directory(const std::filesystem::path* directory) noexcept;

/// Returns the directory of the calling thread's last Clock::read(), which each unsynchronized
/// now() calls. Without one, returns that of the newest Clock of the process, or nullptr.
[[nodiscard]] const std::filesystem::path* get_last_runtime_directory() noexcept;

}  // namespace curlew
