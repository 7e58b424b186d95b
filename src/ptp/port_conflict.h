#pragma once

#include <optional>
#include <string_view>

#include "ptp/message.h"

namespace curlew {

inline constexpr std::string_view kPortConflictMessage =
    "another PTP client on this host uses this server from the same address, and only one can "
    "receive its replies; set source_address to another address of this host";

/// Detects that a socket receives what a server sends to another client on the same address.
class PortConflictDetector {
 public:
  void record_request(ByteView bytes);
  /// `now` is on any monotonic clock.
  void record_reply(ByteView bytes, Duration now);

  [[nodiscard]] bool has_conflict() const { return has_conflict_; }

 private:
  PortIdentity identity_;
  std::optional<Duration> first_foreign_time_;
  bool has_conflict_ = false;
};

}  // namespace curlew
