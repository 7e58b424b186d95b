#pragma once

#include <chrono>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "merger/merger_status.h"

namespace curlew {

/// Says what a reader can conclude from the mergers' statuses. A quorum is a set of mergers that
/// has a copy of everything that was stored `--copies` times.
class MergerQuorum {
 public:
  using TimePoint = std::chrono::steady_clock::time_point;

  /// A merger whose status stays the same for this long has stopped.
  static constexpr std::chrono::seconds kHeartbeatTimeout{2};

  /// `statuses` has one element for each merger, in the same order at each call.
  void observe_statuses(std::span<const Result<MergerStatus>> statuses, TimePoint now);

  /// `unread_count` further mergers count as unreachable.
  [[nodiscard]] bool has_quorum(std::size_t unread_count = 0) const;

  /// Returns the stream's first slice. Without a quorum, or until a heartbeat or its timeout has
  /// shown which statuses are current, it is unknown.
  [[nodiscard]] std::optional<std::int64_t> find_first_slice() const;

  /// Returns an empty string if every merger is reachable.
  [[nodiscard]] const std::string& get_unreachable_reason() const { return unreachable_reason_; }

 private:
  struct Merger {
    bool is_reachable = false;
    bool is_refilling = false;
    std::uint32_t source_count = 0;  ///< That it can reach.
    std::int64_t first_slice = 0;
    std::pair<std::uint64_t, std::uint64_t> heartbeat;
    TimePoint heartbeat_time;  ///< Of the last change, or else of the first status.
    bool has_changed = false;
  };

  /// Without most sources, a merger neither advances its first slice nor stores its share.
  [[nodiscard]] bool has_stopped(const Merger& merger) const {
    return now_ - merger.heartbeat_time > kHeartbeatTimeout ||
           2 * merger.source_count < max_source_count_;
  }

  std::vector<Merger> mergers_;
  std::size_t copy_count_ = 1;
  std::uint32_t max_source_count_ = 0;  ///< Of the mergers with a recent heartbeat.
  TimePoint now_;
  std::string unreachable_reason_;
};

}  // namespace curlew
