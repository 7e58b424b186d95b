#pragma once

#include <chrono>

#include "history/history_block.h"

namespace curlew {

/// With `run_id` 1, it is the block of the version 1 fixture.
inline HistoryBlock make_block(std::uint64_t run_id) {
  using namespace std::chrono_literals;
  const Segment segment{.start_counter = 1'000'000'000,
                        .span_ticks = 20'000'000'000,
                        .target_time_ns = 1'800'000'000'000'000'000,
                        .target_slope = std::uint64_t{1} << kFractionBits,
                        .earliest_ns = 1'799'999'999'999'960'000,
                        .earliest_slope = std::uint64_t{1} << kFractionBits,
                        .latest_ns = 1'800'000'000'000'040'000,
                        .latest_slope = std::uint64_t{1} << kFractionBits,
                        .fresh_ticks = 4'000'000'000,
                        .rate_ppb = 0.5,
                        .rate_bound_ppb = 2'100};
  return {.counter_identity = {"machine", "boot", "table", 1'000'000'000},
          .run_id = run_id,
          .end_counter = 26'000'000'000,
          .system_time = UnixTime{1'800'000'025s},
          .servers = {{"a1"}, {"b1"}},
          .spans = {{1'000'000'000, 26'000'000'000, segment}},
          .statuses = {{21'000'000'000,
                        ServiceLimit::kNoQuorum,
                        {ServerVerdict::kAccepted, ServerVerdict::kFalseticker}}},
          .alarms = {{5'000'000'000, {AlarmKind::kQuorumLost, true, "no quorum"}}}};
}

inline Bytes encode_block(std::uint64_t run_id) {
  Bytes bytes;
  append_history_block(make_block(run_id), bytes);
  return bytes;
}

/// Returns the 10 s with `index` of a run without any evidence, in the boot `boot_id`.
inline Bytes encode_quiet_block(std::uint64_t index, const std::string& boot_id = "boot",
                                std::int64_t offset_ns = 0) {
  constexpr std::int64_t kDurationNs = 10'000'000'000;
  HistoryBlock block = make_block(0);
  block.counter_identity.boot_id = boot_id;
  block.alarms.clear();
  ServedSpan& span = block.spans.front();
  span.begin_counter = span.segment.start_counter = index * kDurationNs;
  span.end_counter = block.end_counter = span.begin_counter + kDurationNs;
  for (std::int64_t* time_ns :
       {&span.segment.target_time_ns, &span.segment.earliest_ns, &span.segment.latest_ns}) {
    *time_ns += static_cast<std::int64_t>(span.begin_counter) + offset_ns;
  }
  Bytes bytes;
  append_history_block(block, bytes);
  return bytes;
}

/// Returns the argument of encode_quiet_block().
inline std::uint64_t get_block_index(const HistoryBlock& block) {
  return block.get_begin_counter() / (block.end_counter - block.get_begin_counter());
}

}  // namespace curlew
