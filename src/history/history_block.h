#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "client/clock_sample.h"
#include "client/recorded_time.h"
#include "common/byte_stream.h"
#include "common/min_max.h"
#include "common/result.h"
#include "curlew/segment.h"
#include "estimator/exchange.h"
#include "estimator/server_error.h"
#include "history/path_fault.h"
#include "history/short_text.h"
#include "host/counter_identity.h"
#include "host/host_status.h"

namespace curlew {

/// Moved outward by these, the limits of an answer rest on no `min_delay` and no `max_error`.
struct UndeclaredMargins {
  std::uint32_t lower_ns = 0;
  std::uint32_t upper_ns = 0;

  bool operator==(const UndeclaredMargins&) const = default;
};

/// The clock page applied `segment` to the counter values in [begin_counter, end_counter).
struct ServedSpan {
  CounterTicks begin_counter = 0;
  CounterTicks end_counter = 0;
  Segment segment;
  /// From version 5. Unset if the daemon knew no such limits.
  std::optional<UndeclaredMargins> undeclared_margins;

  /// Whether the segment has an answer at its start.
  [[nodiscard]] bool has_answers() const { return segment.span_ticks != 0; }
  /// Whether it may be the first span of a new page file, which has no answer yet.
  [[nodiscard]] bool is_start_of_page() const {
    return segment.span_ticks == 0 && begin_counter == segment.start_counter;
  }

  bool operator==(const ServedSpan&) const = default;
};

/// As evaluate_segment(), without the atomic loads that only a clock page needs.
[[nodiscard, gnu::flatten, gnu::always_inline]] inline Reading evaluate_recorded_segment(
    const Segment& segment, CounterTicks counter) {
  return evaluate_segment<UnsharedMemory>(segment, counter);
}

/// Computes only the stamp of evaluate_recorded_segment(). Returns false if there is no answer.
[[nodiscard, gnu::always_inline]] inline bool evaluate_recorded_stamp(const Segment& segment,
                                                                      CounterTicks counter,
                                                                      Stamp& stamp) {
  return evaluate_stamp<UnsharedMemory>(segment, counter - segment.start_counter, stamp);
}

/// As Reading::get_bound_ns().
[[nodiscard, gnu::always_inline]] inline Duration get_bound(const Stamp& stamp) {
  return Duration{select_max(stamp.latest_ns - stamp.time_ns, stamp.time_ns - stamp.earliest_ns)};
}

/// Applies until the next record or the end of the block.
struct StatusRecord {
  CounterTicks counter = 0;
  ServiceLimit limit{};
  /// One for each of the block's servers.
  std::vector<ServerVerdict> verdicts;

  bool operator==(const StatusRecord&) const = default;
};

struct AlarmRecord {
  CounterTicks counter = 0;
  Alarm alarm;

  bool operator==(const AlarmRecord&) const = default;
};

/// What the operator declared about one server and the path to it.
struct ServerDeclarations {
  MinDelays min_delays;
  std::optional<Duration> max_error;
  /// In which `max_error` holds; from version 5.
  std::optional<HealthyState> healthy_state;

  bool operator==(const ServerDeclarations&) const = default;
};

/// The fault model on which every bound of the host rests.
struct HostDeclarations {
  std::uint32_t tolerated_liar_count = 0;
  Rate max_nominal_error;
  Rate max_baseline_deviation;
  double rate_change_limit_ppb_per_s = 0;

  bool operator==(const HostDeclarations&) const = default;
};

/// A version 1 block has only the name.
struct ServerRecord {
  std::string name;
  /// Numeric; empty until the name resolves.
  std::string address;
  ServerDeclarations declarations;
  /// These three are as of the end of the block. The stratum is 0 before the first reply.
  bool is_declaration_disproved = false;
  std::uint8_t stratum = 0;
  std::uint32_t reference_id = 0;
  /// The remaining fields are empty before version 3.
  std::string group;
  /// Only earlier releases set it, and the audit ignores it.
  std::optional<UnixTime> route_change_time;
  /// Of the current route; from version 4.
  std::optional<Duration> min_round_trip;
  /// The detours, congestion and contradictions at the end of the block; from version 7.
  std::vector<PathFault> delay_faults;

  /// Compares everything that starts a new block, except the address.
  [[nodiscard]] bool has_settings_of(const ServerRecord& other) const {
    return is_same_text(name, other.name) && is_same_text(group, other.group) &&
           declarations == other.declarations &&
           is_declaration_disproved == other.is_declaration_disproved;
  }
  bool operator==(const ServerRecord&) const = default;
};

/// A running daemon samples the system clock more often than this.
inline constexpr Duration kMaxClockSampleInterval = std::chrono::seconds{5};

/// Counter values are comparable only between blocks with equal keys. The run ID alone is not
/// enough, because it starts at 0 in each new page file.
struct CounterRunKey {
  std::string boot_id;
  std::string source_name;
  std::uint64_t run_id = 0;

  bool operator==(const CounterRunKey&) const = default;
};

/// A few seconds of history that can be read without any other block. docs/reference/history.md
/// specifies the encoding.
struct HistoryBlock {
  CounterIdentity counter_identity;
  /// Changes when the counter restarts within one boot.
  std::uint64_t run_id = 0;
  CounterTicks end_counter = 0;
  /// The system clock at `end_counter`.
  UnixTime system_time;
  std::vector<ServerRecord> servers;
  std::vector<ServedSpan> spans;
  std::vector<StatusRecord> statuses;
  std::vector<AlarmRecord> alarms;
  /// The remaining fields are empty in a version 1 block.
  std::string host_name;
  std::optional<HostDeclarations> declarations;
  std::vector<ClockSample> clock_samples;
  /// The operator's limit on slews of the system clock between `clock_samples`; from version 3.
  std::optional<std::uint32_t> max_slew_ppm;
  /// Where an unfinished commit kept the spans' answers from readers; from version 4.
  std::vector<CounterRange> stalled_commits;
  /// Whether the daemon went on after the block; from version 4. If the block that continues it is
  /// missing, what the daemon found meanwhile is lost.
  bool is_continued = false;
  /// False on a virtual machine that can be frozen without notice; from version 5.
  std::optional<bool> is_freeze_detectable;
  /// From the first to the last time in the block at which the host invalidated published proofs,
  /// or zeros if it did not. Unset before version 6.
  std::optional<CounterRange> withdrawals;
  /// Of the configuration; from version 7.
  std::string site;

  [[nodiscard]] CounterRunKey get_run_key() const {
    return {counter_identity.boot_id, counter_identity.source_name, run_id};
  }

  /// Returns `get_run_key() == key`, without allocating.
  [[nodiscard]] bool has_run_key(const CounterRunKey& key) const {
    return run_id == key.run_id && is_same_text(counter_identity.boot_id, key.boot_id) &&
           is_same_text(counter_identity.source_name, key.source_name);
  }
  [[nodiscard]] bool is_in_run_of(const HistoryBlock& other) const {
    return run_id == other.run_id && counter_identity.boot_id == other.counter_identity.boot_id &&
           counter_identity.source_name == other.counter_identity.source_name;
  }
  [[nodiscard]] CounterTicks get_begin_counter() const {
    return spans.empty() ? end_counter : spans.front().begin_counter;
  }
  /// Returns whether a new daemon wrote the block, given the end of the run's earlier blocks. It
  /// records the page's ring again, or starts a new page.
  [[nodiscard]] bool follows_restart(CounterTicks previous_end_counter) const {
    return !spans.empty() && get_begin_counter() != previous_end_counter &&
           (get_begin_counter() < previous_end_counter || spans.front().is_start_of_page());
  }
  bool operator==(const HistoryBlock&) const = default;
};

using BlockHandler = std::function<void(const HistoryBlock& block)>;

inline constexpr std::uint32_t kHistoryVersion = 7;

/// An earlier `version`, from 1 on, omits the later fields, so that earlier releases can read it.
void append_history_block(const HistoryBlock& block, Bytes& output,
                          std::uint32_t version = kHistoryVersion);

/// Calls `handle_block` for each intact block in any `bytes`. Returns a description, with its
/// offset, of each range of bytes that it skipped.
[[nodiscard]] std::vector<std::string> decode_history_blocks(ByteView bytes,
                                                             const BlockHandler& handle_block);

/// The bytes that get_block_size() needs.
inline constexpr std::size_t kBlockHeaderSize = 16;

/// Returns the size that the header at the start of `bytes` claims for its block.
[[nodiscard]] std::size_t get_block_size(ByteView bytes);

/// Returns whether `bytes` start as a block does, and end before it.
[[nodiscard]] bool is_incomplete_block(ByteView bytes);

/// Decodes the block at the start of `bytes`, and removes it from `bytes` if it is intact. `block`
/// may be an earlier one, whose memory is then reused.
[[nodiscard]] Result<> consume_block(ByteView& bytes, HistoryBlock& block);

/// Removes everything before the next block from `bytes`, which start at `offset` and for which
/// consume_block() returned `error`. Returns a description.
[[nodiscard]] std::string skip_defect(ByteView& bytes, std::size_t offset, const Error& error);

}  // namespace curlew
