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

// Fields of the saved state. Each reader fails `reader`, and returns a harmless value, if the field
// is outside the range that later arithmetic supports.

void write_counter_field(ByteWriter& writer, CounterTime counter);
[[nodiscard]] CounterTime read_counter_field(ByteReader& reader);

void write_time_limit(ByteWriter& writer, UnixTime limit);
[[nodiscard]] UnixTime read_time_limit(ByteReader& reader);

/// Stores a double, clamped to the range from 0 to 100 s.
void write_delay_ns(ByteWriter& writer, double delay_ns);
[[nodiscard]] double read_delay_ns(ByteReader& reader);

/// Stores a double, clamped to two years on each side of zero.
void write_offset_ns(ByteWriter& writer, double offset_ns);
[[nodiscard]] double read_offset_ns(ByteReader& reader);

void write_snapshot(ByteWriter& writer, const BoundSnapshot& snapshot);
[[nodiscard]] BoundSnapshot read_snapshot(ByteReader& reader);

}  // namespace curlew
