#pragma once

#include <cstdint>
#include <optional>

#include "common/units.h"

namespace curlew {

/// The latest reply of a server that had a reference.
struct ReferencedReply {
  /// By the server's own clock, which unlike the host's counter continues across a reboot.
  UnixTime time;
  Duration error{};
  std::uint8_t stratum = 0;

  bool operator==(const ReferencedReply&) const = default;
};

/// The part of a ServerErrorLimit that can only raise a server's error. It outlasts restarts, and
/// applies to all addresses of the machine.
struct HoldoverEvidence {
  std::optional<ReferencedReply> referenced_reply;
  /// Whether the root distance has ever changed.
  bool has_varied = false;

  void merge_with(const HoldoverEvidence& other) {
    has_varied |= other.has_varied;
    if (other.referenced_reply &&
        (!referenced_reply || referenced_reply->time < other.referenced_reply->time)) {
      referenced_reply = other.referenced_reply;
    }
  }

  bool operator==(const HoldoverEvidence&) const = default;
};

}  // namespace curlew
