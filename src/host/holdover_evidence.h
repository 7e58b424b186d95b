#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "common/units.h"

namespace curlew {

/// The latest reply of a server that had a reference. No member depends on `max_error`, which the
/// operator may correct later.
struct ReferencedReply {
  /// By the server's own clock, which unlike the host's counter continues across a reboot.
  UnixTime time;
  Duration root_distance{};
  std::uint8_t stratum = 0;
  /// The part of `root_distance` that `max_error` does not replace.
  Duration excess_distance{};

  [[nodiscard]] Duration get_error(Duration max_error) const {
    return std::min(root_distance, max_error + excess_distance);
  }

  bool operator==(const ReferencedReply&) const = default;
};

/// For a server that had a reference at an unknown time and an unknown stratum.
inline constexpr ReferencedReply kUnknownReferencedReply{.stratum = 1};

/// The part of a ServerErrorLimit that can only raise a server's error. It outlasts restarts, and
/// applies to all addresses of the machine.
struct HoldoverEvidence {
  std::optional<ReferencedReply> referenced_reply;
  /// Whether the root distance, the stratum or the reference ID has ever changed.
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
