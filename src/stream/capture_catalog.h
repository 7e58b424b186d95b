#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "common/result.h"
#include "common/units.h"
#include "stream/capture_format.h"
#include "stream/merge_options.h"

namespace curlew {

class HostHistory;

/// Precedes the bytes of a packet in EventBatch::text.
struct PacketPrefix {
  std::int64_t system_time_ns;
  std::uint32_t interface_index;  ///< From CaptureCatalog::add_interface().
  std::uint32_t original_size;
};

/// The histories and the interfaces of the inputs of one merge.
class CaptureCatalog {
 public:
  struct HostInterface {
    const HostHistory* history;
    CaptureInterface interface;

    bool operator==(const HostInterface&) const = default;
  };

  /// Returns the history for the input at `path`. Not thread-safe.
  [[nodiscard]] Result<HostHistory*> add_history(const std::string& path,
                                                 const MergeOptions& options);

  /// Returns how much history each host can keep in memory. Requires every add_history().
  [[nodiscard]] Duration get_window_duration() const;

  /// Returns the interface's index in the output, which the rotated captures of a host share.
  /// Thread-safe, like list_interfaces().
  [[nodiscard]] std::uint32_t add_interface(const HostInterface& interface);
  [[nodiscard]] std::vector<HostInterface> list_interfaces(std::size_t first_index) const;

  /// Ignores repeated secrets, which each rotated capture can have. Thread-safe, like
  /// list_secrets().
  void add_secrets(DecryptionSecrets secrets);
  [[nodiscard]] std::vector<const DecryptionSecrets*> list_secrets(std::size_t first_index) const;

 private:
  std::map<std::filesystem::path, std::shared_ptr<HostHistory>> histories_;
  mutable std::mutex mutex_;
  std::vector<HostInterface> interfaces_;
  std::set<DecryptionSecrets> secrets_;
  std::vector<const DecryptionSecrets*> ordered_secrets_;  ///< As they were added.
};

}  // namespace curlew
