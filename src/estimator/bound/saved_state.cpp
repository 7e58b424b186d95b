#include "estimator/bound/saved_state.h"

#include <algorithm>

#include "common/field_codec.h"

namespace curlew {

void visit_fields(MaybeConst<BoundSnapshot> auto& snapshot, auto& visitor) {
  visitor(snapshot.counter, snapshot.time.low, snapshot.time.high, snapshot.drift.low,
          snapshot.drift.high);
}

void visit_fields(MaybeConst<SavedSource> auto& source, auto& visitor) {
  visitor(source.mark_expiry, source.shifts.margin, source.shifts.min_width, source.shifts.expiry,
          source.steady_width);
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
  // A liar's shifts can widen a bound beyond this range, which contains true time.
  snapshot.time = snapshot.time.intersect_with(kSupportedTimes);
  reader.require_valid(kSupportedCounters.contains(snapshot.counter) &&
                       kSupportedDrifts.contains(snapshot.drift.low) &&
                       kSupportedDrifts.contains(snapshot.drift.high) &&
                       !snapshot.time.is_empty() && !snapshot.drift.is_empty());
  return snapshot;
}

void write_sources(ByteWriter& writer, const std::vector<SavedSource>& sources) {
  FieldEncoder{writer}(sources);
}

std::vector<SavedSource> read_sources(ByteReader& reader, std::uint32_t format_version) {
  // A liar can cause any duration, and must not make the state unreadable.
  const auto limit_duration = [](Duration& duration) {
    duration = std::clamp<Duration>(duration, {}, std::chrono::days{1});
  };
  FieldDecoder decoder(reader);
  std::vector<SavedSource> sources;
  decoder.decode_elements([&] {
    SavedSource& source = sources.emplace_back();
    format_version >= 5 ? decoder(source) : decoder(source.mark_expiry);
    limit_duration(source.shifts.margin);
    limit_duration(source.shifts.min_width);
    if (source.steady_width) {
      limit_duration(*source.steady_width);
    }
  });
  return sources;
}

void write_generations(ByteWriter& writer, std::span<const SavedGeneration> generations) {
  FieldEncoder{writer}(generations.front().start,
                       static_cast<FixedWidthFormat::ElementCount>(generations.size() - 1));
  for (const auto& [start, snapshot] : generations.subspan(1)) {
    FieldEncoder{writer}(start, snapshot);
  }
}

std::vector<SavedGeneration> read_generations(ByteReader& reader, const BoundSnapshot& first) {
  FieldDecoder decoder(reader);
  const auto read_start = [&](CounterTime min_start) {
    CounterTime start;
    decoder(start);
    reader.require_valid(min_start <= start && start <= first.counter);
    return start;
  };
  std::vector<SavedGeneration> generations{{read_start({}), first}};
  decoder.decode_elements([&] {
    generations.push_back({read_start(generations.back().start), read_snapshot(reader)});
    reader.require_valid(generations.back().snapshot.counter == first.counter);
  });
  return generations;
}

}  // namespace curlew
