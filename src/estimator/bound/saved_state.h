#pragma once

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

/// The range of Exchange timestamps, with a margin for widened limits. The difference of two such
/// times fits in a Duration.
inline constexpr TimeInterval kSupportedTimes =
    TimeInterval{UnixTime{}, UnixTime{kTimestampLimit}}.widen_by(Duration{1LL << 56});

void write_snapshot(ByteWriter& writer, const BoundSnapshot& snapshot);

/// Fails `reader` if a field is outside the range that later arithmetic supports.
[[nodiscard]] BoundSnapshot read_snapshot(ByteReader& reader);

}  // namespace curlew
