#pragma once

#include <span>
#include <vector>

#include "common/byte_stream.h"
#include "estimator/bound/interval.h"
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

/// The range of Exchange timestamps, with a margin for widened limits. The difference of two such
/// times fits in a Duration.
inline constexpr TimeInterval kSupportedTimes =
    TimeInterval{UnixTime{}, UnixTime{kTimestampLimit}}.widen_by(Duration{1LL << 56});

void write_snapshot(ByteWriter& writer, const BoundSnapshot& snapshot);

/// Fails `reader` if a field is outside the range that later arithmetic supports.
[[nodiscard]] BoundSnapshot read_snapshot(ByteReader& reader);

/// Writes all of `generations` but the first one's snapshot, which has its own field.
void write_generations(ByteWriter& writer, std::span<const SavedGeneration> generations);

/// Fails `reader` unless the generations are in order and have the counter value of `first`.
[[nodiscard]] std::vector<SavedGeneration> read_generations(ByteReader& reader,
                                                            const BoundSnapshot& first);

}  // namespace curlew
