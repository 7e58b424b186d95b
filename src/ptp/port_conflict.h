#pragma once

#include <optional>

#include "ptp/message.h"

namespace curlew {

/// Returns an identity that PortConflictDetector recognizes as Curlew's.
[[nodiscard]] PortIdentity make_client_identity(std::uint64_t nonce);

/// Detects that a socket receives what a server sends to another program on the same address.
/// Replies to Curlew are no conflict: they are for this process, for an earlier one, or for a
/// survey, which reads copies.
class PortConflictDetector {
 public:
  /// `now` is on any monotonic clock.
  void record_reply(ByteView bytes, Duration now);

  [[nodiscard]] bool has_conflict() const { return has_conflict_; }

 private:
  std::optional<Duration> first_foreign_time_;
  bool has_conflict_ = false;
};

}  // namespace curlew
