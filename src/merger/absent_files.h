#pragma once

#include <map>
#include <mutex>

#include "stamp_source/stamp_index.h"

namespace curlew {

/// Tells a lost stamp file from one whose rename its publisher has not yet listed. Thread-safe.
class AbsentFiles {
 public:
  /// `file` lacks its listed bytes under the name that `listing` has. Returns whether that was
  /// already so a second of the host's time ago.
  bool confirm_absence(const ListedFile& file, const SourceListing& listing) {
    const std::int64_t time_ns =
        std::max(listing.watermark_ns,
                 listing.boots.empty() ? 0 : listing.boots.back().max_writer_watermark_ns);
    const std::scoped_lock lock(mutex_);
    if (first_times_ns_.size() >= kMaxFileCount) {
      first_times_ns_.erase(first_times_ns_.begin());
    }
    std::int64_t& first_time_ns =
        first_times_ns_.try_emplace({file.get_id(), file.name}, time_ns).first->second;
    first_time_ns = std::min(first_time_ns, time_ns);
    return time_ns >= add_time_offset(first_time_ns, kConfirmationDelayNs);
  }

 private:
  static constexpr std::int64_t kConfirmationDelayNs = 1'000'000'000;
  static constexpr std::size_t kMaxFileCount = 65536;

  std::mutex mutex_;
  std::map<std::pair<StampFileId, std::string>, std::int64_t> first_times_ns_;
};

}  // namespace curlew
