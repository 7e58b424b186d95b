#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "common/result.h"
#include "stamp_source/stamp_directory.h"

namespace curlew {

struct PublisherOptions {
  /// For a new index: the directory has every event of the host from this time on. Earlier times
  /// are a gap.
  std::int64_t start_ns = stamp_format::kNoTimeNs;
  std::int64_t watermark_delay_ns = 0;  ///< By which the host's watermark precedes its estimate.
  std::uint64_t boot_key = read_boot_key();
  ChangeDetection change_detection = ChangeDetection::kNotifications;
};

struct PublicationReport {
  bool has_backlog = false;  ///< The update stopped at its limit of work. Call it again at once.
  std::vector<std::string> warnings;
};

/// Indexes the stamp files of one directory, in its subdirectory "curlew-index".
class StampPublisher {
 public:
  /// Continues an existing index, unless it is a copy, as from a backup. Fails if another publisher
  /// has the directory.
  [[nodiscard]] static Result<std::unique_ptr<StampPublisher>> open(
      const std::filesystem::path& directory, const PublisherOptions& options);

  virtual ~StampPublisher() = default;

  /// Publishes the blocks that have become durable. No writer that is created after the call begins
  /// is expected to have an event before `host_watermark_ns`, which may be kNoTimeNs.
  /// `host_reference` dates the counter events of this boot that no writer has an estimate for;
  /// they wait until it has a value. After an error, open the publisher again.
  [[nodiscard]] virtual Result<PublicationReport> update_listing(
      std::int64_t host_watermark_ns, const stamp_format::ReferencePoint& host_reference) = 0;

  /// Call it after the last update. A reboot without it may be a rollback to a snapshot.
  [[nodiscard]] virtual Result<> record_stop() = 0;
};

}  // namespace curlew
