#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "common/byte_stream.h"
#include "estimator/bound/interval.h"
#include "estimator/bound/shift_history.h"
#include "estimator/exchange.h"

namespace curlew {

/// Limits on true time and on drift at one counter value.
struct BoundSnapshot {
  CounterTime counter;
  TimeInterval time;
  DriftInterval drift;
};

/// See StaggeredBound.
struct SavedGeneration {
  CounterTime start;
  BoundSnapshot snapshot;
};

/// What a CausalSource keeps when it loses its exchanges.
struct SavedSource {
  CounterTime mark_expiry;
  SavedShifts shifts;
  /// Set if the path is steady, so that the next shift counts at once.
  std::optional<Duration> steady_width;
};

/// The range of Exchange timestamps, with a margin for widened limits. The difference of two such
/// times fits in a Duration.
inline constexpr TimeInterval kSupportedTimes =
    TimeInterval{UnixTime{}, UnixTime{kTimestampLimit}}.widen_by(Duration{1LL << 56});

void write_snapshot(ByteWriter& writer, const BoundSnapshot& snapshot);

/// Limits the times to kSupportedTimes. Fails `reader` if none remains, or if
/// another field is outside the range that later arithmetic supports.
[[nodiscard]] BoundSnapshot read_snapshot(ByteReader& reader);

void write_sources(ByteWriter& writer, const std::vector<SavedSource>& sources);

/// Limits each duration to the range that later arithmetic supports. Version 4 has only the marks.
[[nodiscard]] std::vector<SavedSource> read_sources(ByteReader& reader,
                                                    std::uint32_t format_version);

/// Writes all of `generations` but the first one's snapshot, which has its own field.
void write_generations(ByteWriter& writer, std::span<const SavedGeneration> generations);

/// Fails `reader` unless the generations are in order and have the counter value of `first`.
[[nodiscard]] std::vector<SavedGeneration> read_generations(ByteReader& reader,
                                                            const BoundSnapshot& first);

}  // namespace curlew
