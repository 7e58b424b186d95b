#pragma once

#include <optional>

#include "ptp/message.h"

namespace curlew {

/// Marks a survey, which reads copies of its replies, and so conflicts with no client.
inline constexpr std::uint16_t kSurveyPortNumber = 0xFFFE;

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
