#include "stream/capture_catalog.h"

#include <algorithm>

#include "history/history_file.h"
#include "stream/host_history.h"

namespace curlew {

Result<HostHistory*> CaptureCatalog::add_history(const std::string& path,
                                                 const MergeOptions& options) {
  const auto given = options.state_directories.find(path);
  const bool is_given = given != options.state_directories.end();
  const std::filesystem::path directory =
      is_given ? given->second : std::filesystem::path(path).parent_path();
  std::error_code error;
  const std::filesystem::path history_path = canonical(directory / kHistoryDirectoryName, error);
  if (error) {
    return make_input_error(
        "{}: cannot find the history of the file's host: {}: {}; put a copy of that directory "
        "beside the file, or give --state-dir",
        path, (directory / kHistoryDirectoryName).string(), error.message());
  }
  std::shared_ptr<HostHistory>& history = histories_[history_path];
  if (!history) {
    history = std::make_shared<HostHistory>(directory.empty() ? "." : directory, options);
  }
  return history.get();
}

Duration CaptureCatalog::get_window_duration() const {
  // A day of history takes 16 MiB, and each host keeps two windows.
  constexpr Duration kTotalDuration = std::chrono::days{4};
  return std::max<Duration>(kTotalDuration / std::ssize(histories_), std::chrono::minutes{1});
}

std::uint32_t CaptureCatalog::add_interface(const HostInterface& interface) {
  const std::scoped_lock lock(mutex_);
  const auto known = std::ranges::find(interfaces_, interface);
  const auto index = static_cast<std::uint32_t>(known - interfaces_.begin());
  if (known == interfaces_.end()) {
    interfaces_.push_back(interface);
  }
  return index;
}

std::vector<CaptureCatalog::HostInterface> CaptureCatalog::list_interfaces(
    std::size_t first_index) const {
  const std::scoped_lock lock(mutex_);
  return {interfaces_.begin() + static_cast<std::ptrdiff_t>(first_index), interfaces_.end()};
}

void CaptureCatalog::add_secrets(DecryptionSecrets secrets) {
  const std::scoped_lock lock(mutex_);
  if (const auto [entry, is_new] = secrets_.insert(std::move(secrets)); is_new) {
    ordered_secrets_.push_back(&*entry);
  }
}

std::vector<const DecryptionSecrets*> CaptureCatalog::list_secrets(std::size_t first_index) const {
  const std::scoped_lock lock(mutex_);
  return {ordered_secrets_.begin() + static_cast<std::ptrdiff_t>(first_index),
          ordered_secrets_.end()};
}

}  // namespace curlew
