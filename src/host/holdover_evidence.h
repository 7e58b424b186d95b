#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>

#include "common/field_codec.h"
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

/// Twice the default interval of ntpd's reference clocks, and of chronyd's `local` reference.
inline constexpr std::uint8_t kMaxHealthyReferenceAgeS = 128;

/// The values with which a server's headers are compared to detect a holdover.
struct HeaderBaseline {
  /// Of the latest reply, by the server's clock.
  UnixTime time;
  /// The stratum and the reference ID at the latest update, or else in the first reply with a
  /// reference; zero before that reply.
  std::uint64_t source = 0;
  /// The first root distance of each resolution: coarse, then fine.
  std::array<std::optional<Duration>, 2> first_distances;
  /// Of the replies with a reference.
  Duration lowest_distance = Duration::max();
  /// Twice the ages of the reference timestamp at its latest updates, oldest first.
  std::array<std::uint8_t, 4> max_reference_ages_s{
      kMaxHealthyReferenceAgeS, kMaxHealthyReferenceAgeS, kMaxHealthyReferenceAgeS,
      kMaxHealthyReferenceAgeS};

  /// One age may be the end of a holdover, so the lowest counts.
  [[nodiscard]] std::int32_t get_max_reference_age_s() const {
    return std::ranges::min(max_reference_ages_s);
  }

  bool operator==(const HeaderBaseline&) const = default;
};

/// The part of a ServerErrorLimit that can only raise a server's error. It outlasts restarts, and
/// applies to all addresses of the machine.
struct HoldoverEvidence {
  std::optional<ReferencedReply> referenced_reply;
  /// Whether the root distance, the stratum or the reference ID has ever changed.
  bool has_varied = false;
  /// Unset before the first reply, and in a calibration without that field.
  std::optional<HeaderBaseline> baseline;

  void merge_with(const HoldoverEvidence& other) {
    const auto keep_later = [](auto& value, const auto& other_value) {
      if (other_value && (!value || value->time < other_value->time)) {
        value = other_value;
      }
    };
    has_varied |= other.has_varied;
    keep_later(referenced_reply, other.referenced_reply);
    keep_later(baseline, other.baseline);
  }

  bool operator==(const HoldoverEvidence&) const = default;
};

void visit_fields(MaybeConst<ReferencedReply> auto& reply, auto& visitor) {
  visitor(reply.time, reply.root_distance, reply.stratum, reply.excess_distance);
}

void visit_fields(MaybeConst<HeaderBaseline> auto& baseline, auto& visitor) {
  visitor(baseline.time, baseline.source, baseline.first_distances[0], baseline.first_distances[1],
          baseline.lowest_distance);
  for (auto& age_s : baseline.max_reference_ages_s) {
    visitor(age_s);
  }
}

}  // namespace curlew
