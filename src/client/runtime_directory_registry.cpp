#include "client/runtime_directory_registry.h"

#include <atomic>
#include <memory>

namespace curlew {
namespace {

struct RegisteredDirectory {
  std::filesystem::path path;
  const RegisteredDirectory* next = nullptr;
};

std::atomic<const RegisteredDirectory*> first_registered_directory = nullptr;
std::atomic<const std::filesystem::path*> newest_directory = nullptr;
[[gnu::tls_model("initial-exec")]] thread_local const std::filesystem::path* thread_directory =
    nullptr;

const std::filesystem::path* find_or_add_directory(const std::filesystem::path& directory) {
  auto added = std::make_unique<RegisteredDirectory>(
      RegisteredDirectory{directory, first_registered_directory.load()});
  do {
    for (const RegisteredDirectory* entry = added->next; entry != nullptr; entry = entry->next) {
      if (entry->path == directory) {
        return &entry->path;
      }
    }
  } while (!first_registered_directory.compare_exchange_weak(added->next, added.get()));
  return &added.release()->path;
}

}  // namespace

const std::filesystem::path* register_runtime_directory(const std::filesystem::path& directory) {
  return newest_directory = find_or_add_directory(directory);
}

void record_thread_runtime_directory(const std::filesystem::path* directory) noexcept {
  thread_directory = directory;
}

const std::filesystem::path* get_last_runtime_directory() noexcept {
  return thread_directory != nullptr ? thread_directory : newest_directory.load();
}

}  // namespace curlew
