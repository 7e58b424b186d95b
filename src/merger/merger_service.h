#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>

#include "merger/stream_settings.h"
#include "platform/http/http_client.h"
#include "platform/metrics/metric_list.h"

namespace curlew {

struct MergerOptions {
  std::vector<StreamSource> sources;
  std::filesystem::path output_directory;
  std::vector<std::string> merger_locations;  ///< Of all mergers, in the order of their indexes.
  std::uint32_t merger_index = 0;
  std::uint32_t copy_count = 2;
  std::optional<Duration> slice_length;  ///< The default is the stored one, or else the peers'.
  std::optional<std::int64_t> from_ns;   ///< Likewise, or else now.
  std::optional<std::int64_t> to_ns;
  std::optional<Duration> retention;
  std::int64_t accepted_reboot_end_ns = 0;  ///< As in SourceTable.
  Duration seal_timeout = std::chrono::milliseconds{1500};
  Duration source_timeout = std::chrono::seconds{1};
  Duration takeover_timeout = std::chrono::milliseconds{1500};
  std::uint32_t thread_count = 1;
  std::size_t max_memory_size = 0;
  HttpCredentials credentials;
  std::function<void(const std::string&)> log_message;  ///< Must be thread-safe.
};

/// Runs one merger on threads of its own, until its destruction.
class MergerService {
 public:
  [[nodiscard]] static Result<std::unique_ptr<MergerService>> start_merger(MergerOptions options);

  virtual ~MergerService() = default;

  /// Returns whether the stream is complete up to `to_ns`, or the error that has stopped the
  /// merger.
  [[nodiscard]] virtual Result<bool> check_finished() = 0;
  /// Thread-safe.
  virtual void add_metrics(MetricList& list) = 0;
};

}  // namespace curlew
