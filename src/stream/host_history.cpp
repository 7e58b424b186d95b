#include "stream/host_history.h"

#include <atomic>
#include <utility>

#include "audit/history_files.h"

namespace curlew {
namespace {

/// Limits the number of concurrent loads, each of which maps a history file of up to 16 MiB.
std::unique_lock<std::mutex> acquire_load_permit() {
  static std::array<std::mutex, 8> permits;
  static std::atomic<std::size_t> load_count = 0;
  return std::unique_lock(permits[load_count++ % permits.size()]);
}

}  // namespace

Result<std::shared_ptr<const HostHistory::Window>> HostHistory::load_window(std::int64_t time_ns,
                                                                            Duration duration) {
  const std::scoped_lock lock(mutex_);
  if (windows_[0] && windows_[0]->contains_time(time_ns)) {
    return windows_[0];
  }
  std::swap(windows_[0], windows_[1]);
  if (windows_[0] && windows_[0]->contains_time(time_ns)) {
    return windows_[0];
  }
  windows_[0].reset();
  const std::int64_t first_ns = time_ns - time_ns % duration.count();
  const std::int64_t last_ns = first_ns + duration.count() - 1;
  const auto window = std::make_shared<Window>(
      first_ns, last_ns,
      SystemTimeRestamper(UnixTime{Duration{first_ns}}, UnixTime{Duration{last_ns}}, max_slew_ppm_),
      nullptr);
  std::string host_name;
  ContradictionFinder finder;
  const std::filesystem::path directory = state_directory_ / kHistoryDirectoryName;
  const auto permit = acquire_load_permit();
  const std::string machine_id = find_newest_machine_id(directory);
  const auto add_block = [&](const HistoryBlock& block) {
    if (block.counter_identity.machine_id == machine_id) {
      window->restamper.add_block(block);
      if (!host_name_) {
        host_name = block.host_name;
        finder.add_block(block);
      }
    }
  };
  CURLEW_ASSIGN_OR_RETURN(std::vector<std::string> defects, read_history(directory, add_block));
  if (!host_name_) {
    host_name_ = std::move(host_name);
    defects_ = std::move(defects);
    contradiction_finder_ = std::make_shared<ContradictionFinder>(std::move(finder));
  }
  window->contradiction_finder = contradiction_finder_;
  return windows_[0] = window;
}

std::vector<std::string> HostHistory::take_defects() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(defects_, {});
}

}  // namespace curlew
