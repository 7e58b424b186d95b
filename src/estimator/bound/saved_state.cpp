#include "estimator/bound/saved_state.h"

#include "common/field_codec.h"

namespace curlew {

void visit_fields(MaybeConst<BoundSnapshot> auto& snapshot, auto& visitor) {
  visitor(snapshot.counter, snapshot.time.low, snapshot.time.high, snapshot.drift.low,
          snapshot.drift.high);
}

void write_snapshot(ByteWriter& writer, const BoundSnapshot& snapshot) {
  FieldEncoder{writer}(snapshot);
}

BoundSnapshot read_snapshot(ByteReader& reader) {
  // A counter at half of its nominal frequency has this drift.
  constexpr DriftInterval kSupportedDrifts{-1e9, 1e9};
  constexpr Interval<CounterTime> kSupportedCounters{
      {}, CounterTime{kSupportedTimes.high.time_since_epoch()}};
  BoundSnapshot snapshot;
  FieldDecoder{reader}(snapshot);
  reader.require_valid(kSupportedCounters.contains(snapshot.counter) &&
                       kSupportedTimes.contains(snapshot.time.low) &&
                       kSupportedTimes.contains(snapshot.time.high) &&
                       kSupportedDrifts.contains(snapshot.drift.low) &&
                       kSupportedDrifts.contains(snapshot.drift.high) &&
                       !snapshot.time.is_empty() && !snapshot.drift.is_empty());
  return snapshot;
}

}  // namespace curlew
