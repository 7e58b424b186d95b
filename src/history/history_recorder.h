#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "curlew/clock_page.h"
#include "history/history_block.h"
#include "host/host_observer.h"
#include "host/host_settings.h"

namespace curlew {

/// Collects what a clock page served, and why, into encoded history blocks. It does no I/O, and
/// runs on the thread that writes the page. `now` is the counter's current value.
class HistoryRecorder {
 public:
  /// `page` must already have its PageWriter. It and `settings` must outlive the recorder. The
  /// segments still in its ring are recorded too, which recovers what a crashed process had not
  /// written.
  HistoryRecorder(const ClockPage& page, const HostSettings& settings, std::string host_name);

  /// Call after each publication.
  void record_page(CounterTicks now);
  /// Applies to the segments that are published next.
  void record_undeclared_bound(const std::optional<UndeclaredBound>& bound, CounterTicks now);

  /// Applies to the current block and later ones.
  void record_host_name(std::string host_name) { block_.host_name = std::move(host_name); }

  void record_site(const std::string& site) { block_.site = site; }
  /// Call after record_status(). Keeps the detours and the congestion among `faults`.
  void record_path_faults(std::size_t server_index, std::span<const PathFault> faults);

  /// Keeps the servers, the declarations, the limit and the verdicts if they have changed.
  /// `addresses` has one element for each server.
  void record_status(const HostStatus& status, std::span<const std::string> addresses,
                     CounterTicks now);
  /// `step_count` is the number of steps of the system clock that the kernel has reported since the
  /// previous report. The sample is repeated for each of the first two.
  void record_clock_sample(const ClockSample& sample, std::size_t step_count = 0);
  /// Applies to the clock samples that follow.
  void record_max_slew(std::optional<std::uint32_t> max_slew_ppm);
  void record_alarm(const Alarm& alarm, CounterTicks now);
  /// As HostObserver::handle_withdrawal().
  void record_withdrawal(CounterTicks now);
  /// `range` is as from PageWriter::take_stalled_commit().
  void record_stalled_commit(const CounterRange& range) { block_.stalled_commits.push_back(range); }
  /// Call before the daemon's last take_blocks().
  void record_stop() { block_.is_continued = false; }

  /// Returns whether take_blocks() should be called: at least every 10 s, if the next call comes
  /// within `max_call_interval`, after an alarm or a step of the system clock, whenever
  /// is_ring_half_unwritten() or has_unwritten_stall(), and when the answers newly rest on declared
  /// delays or on local clocks.
  [[nodiscard]] bool is_flush_due(CounterTicks now, Duration max_call_interval = {}) const;
  /// Once the ring has overwritten a segment that was not taken, a crash loses it.
  [[nodiscard]] bool is_ring_half_unwritten() const {
    return block_.spans.size() >= kSegmentRingSize / 2;
  }

  /// The page does not show a stalled commit that has ended, so a crash would lose it.
  [[nodiscard]] bool has_unwritten_stall() const { return !block_.stalled_commits.empty(); }

  /// Returns everything up to `now` that was not taken before, for HistoryWriter::append_blocks().
  [[nodiscard]] Bytes take_blocks(CounterTicks now, UnixTime system_time);
  /// As take_blocks(), without the encoding.
  void take_blocks(CounterTicks now, UnixTime system_time, const BlockHandler& handle_block);

 private:
  void record_servers(const HostStatus& status, std::span<const std::string> addresses);
  void start_run();
  void close_span(CounterTicks end_counter);
  void close_block();

  const ClockPage& page_;
  const HostSettings& settings_;
  HistoryBlock block_;
  /// As of the last status. `block_` also keeps a local reference that has since been replaced.
  std::vector<ServerRecord> current_servers_;
  /// The part of the segment `open_sequence_` that is in no block yet. It has no end counter.
  ServedSpan open_span_;
  std::uint64_t open_sequence_ = 0;
  /// Those of `open_span_` and of its successors.
  std::optional<UndeclaredBound> open_undeclared_bound_;
  std::optional<UndeclaredBound> next_undeclared_bound_;
  CounterTicks last_flush_counter_ = 0;
  /// The servers with a local reference in the last closed block.
  std::size_t closed_local_count_ = 0;
  /// The page shows neither what its answers rest on nor a step of the system clock, so a crash
  /// would lose that.
  bool has_unwritten_assumption_ = false;
  /// Blocks that a restart of the counter or a change of configuration closed early.
  std::vector<HistoryBlock> closed_blocks_;
};

}  // namespace curlew
