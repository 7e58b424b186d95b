#pragma once

#include <optional>
#include <string>
#include <vector>

#include "daemon/daemon_status.h"
#include "daemon/delay_tracker.h"
#include "host/counter_scale.h"

namespace curlew {

/// Finds the faults of each server and path, for operators. No answer depends on it. It measures
/// against the counter, so it also works while the host is unsynchronized. It does no I/O.
class PathMonitor {
 public:
  /// Exchanges are on `scale`, and the status's rates are relative to `page_ticks_per_second`.
  PathMonitor(CounterScale scale, std::uint64_t page_ticks_per_second);

  /// `exchange.server_index` refers to the servers of the last update_faults().
  void add_exchange(const Exchange& exchange);

  /// Sets the faults of `status.links`. A server with a new name or address starts anew.
  /// `threshold` is the smallest increase of a round trip that is a fault.
  void update_faults(DaemonStatus& status, Duration threshold, CounterTicks now_ticks);

 private:
  struct Path {
    std::string name;
    std::string address;
    DelayTracker delays;
    /// Of the first exchange. It keeps DelaySample::forward_us small.
    std::optional<Duration> forward_origin;
    SourceDiagnostics source;
    /// The fault that the server's verdict shows, and its start.
    std::optional<PathFaultKind> verdict_kind;
    CounterTime verdict_begin;
  };

  /// Returns how far the counter has run ahead of true time since the first update.
  [[nodiscard]] double get_counter_gain_us(CounterTime counter) const;

  /// Adds a recent contradiction to the faults, in place of the verdicts that followed from it.
  void add_contradiction_faults(DaemonStatus& status, CounterTime now);

  CounterScale scale_;
  /// The rate of `scale_` relative to the page.
  Rate nominal_offset_;
  std::vector<Path> paths_;
  Duration threshold_{};
  Rate rate_;
  CounterTime update_counter_;
  double counter_gain_us_ = 0;
  /// Of the last update.
  std::optional<std::uint64_t> contradiction_count_;
  /// From the first contradiction that is still a fault, to the end of the last one.
  std::optional<CounterTime> contradiction_begin_;
  CounterTime contradiction_end_;
};

}  // namespace curlew
