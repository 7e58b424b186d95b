#include "estimator/bound/saved_state.h"

#include <algorithm>
#include <cstdint>

namespace curlew {
namespace {

/// A counter at half of its nominal frequency has this drift.
constexpr double kMaxDrift = 1e9;

/// Above the largest root distance. Only a liar causes a larger delay statistic.
constexpr double kMaxDelayNs = 100e9;

/// More than the drift limits can integrate to in a century.
constexpr double kMaxOffsetNs = 0x1p56;

template <typename Value>
Value read_in_range(ByteReader& reader, const Interval<Value>& range) {
  const auto value = reader.read_number<Value>();
  reader.require_valid(range.contains(value));
  return range.contains(value) ? value : Value{};
}

}  // namespace

void write_counter_field(ByteWriter& writer, CounterTime counter) {
  writer.write_number<std::int64_t>(counter.time_since_epoch().count());
}

CounterTime read_counter_field(ByteReader& reader) {
  return CounterTime{Duration{
      read_in_range<std::int64_t>(reader, {0, kSupportedTimes.high.time_since_epoch().count()})}};
}

void write_time_limit(ByteWriter& writer, UnixTime limit) {
  writer.write_number<std::int64_t>(limit.time_since_epoch().count());
}

UnixTime read_time_limit(ByteReader& reader) {
  return UnixTime{Duration{
      read_in_range<std::int64_t>(reader, {kSupportedTimes.low.time_since_epoch().count(),
                                           kSupportedTimes.high.time_since_epoch().count()})}};
}

void write_delay_ns(ByteWriter& writer, double delay_ns) {
  writer.write_number(std::clamp(delay_ns, 0.0, kMaxDelayNs));
}

double read_delay_ns(ByteReader& reader) { return read_in_range<double>(reader, {0, kMaxDelayNs}); }

void write_offset_ns(ByteWriter& writer, double offset_ns) {
  writer.write_number(std::clamp(offset_ns, -kMaxOffsetNs, kMaxOffsetNs));
}

double read_offset_ns(ByteReader& reader) {
  return read_in_range<double>(reader, {-kMaxOffsetNs, kMaxOffsetNs});
}

void write_snapshot(ByteWriter& writer, const BoundSnapshot& snapshot) {
  write_counter_field(writer, snapshot.counter);
  write_time_limit(writer, snapshot.time.low);
  write_time_limit(writer, snapshot.time.high);
  writer.write_number(snapshot.drift.low);
  writer.write_number(snapshot.drift.high);
}

BoundSnapshot read_snapshot(ByteReader& reader) {
  const BoundSnapshot snapshot{.counter = read_counter_field(reader),
                               .time = {read_time_limit(reader), read_time_limit(reader)},
                               .drift = {read_in_range<double>(reader, {-kMaxDrift, kMaxDrift}),
                                         read_in_range<double>(reader, {-kMaxDrift, kMaxDrift})}};
  reader.require_valid(!snapshot.time.is_empty() && !snapshot.drift.is_empty());
  return snapshot;
}

}  // namespace curlew
