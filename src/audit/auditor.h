#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

#include "audit/audit_report.h"
#include "audit/contradiction_finder.h"
#include "audit/estimate_lookahead.h"
#include "audit/server_tracker.h"
#include "audit/span_grader.h"
#include "audit/system_clock_grader.h"
#include "audit/traceability_tracker.h"
#include "common/result.h"

namespace curlew {

struct AuditSettings {
  /// The defaults are the start and the end of the history.
  std::optional<UnixTime> begin;
  std::optional<UnixTime> end;
  /// The largest acceptable bound. The default is the limit for high-frequency trading in MiFID II.
  Duration tolerance = std::chrono::microseconds{100};
  /// The machine whose blocks count. The default is the one that wrote the newest block.
  std::optional<std::string> machine_id;
};

/// Turns the history blocks of one machine, in their stored order, into a report.
class Auditor {
 public:
  explicit Auditor(const AuditSettings& settings,
                   ContradictionFinder finder = ContradictionFinder());
  Auditor(const Auditor&) = delete;
  Auditor& operator=(const Auditor&) = delete;

  /// The default period starts at the first block that is not from a thinned file.
  void add_block(const HistoryBlock& block, bool is_thinned = false);

  /// Call once. Fails if the period is empty. The periods of `alias_finder` are contradicted too.
  [[nodiscard]] Result<AuditReport> finish_report(
      const ContradictionFinder& alias_finder = ContradictionFinder());

  /// Call after finish_report(), even if that failed.
  [[nodiscard]] HostEvidence make_evidence() const { return contradiction_finder_.make_evidence(); }

 private:
  void grade_block(const HistoryBlock& block, const Segment& later_estimate);
  /// Adds what the report says about the host and its configuration in `period`.
  void add_description(const HistoryBlock& block, const Period& period);
  void add_stalled_commits(const HistoryBlock& block);
  void add_system_clock_date(const HistoryBlock& block, const Period& period);
  void add_alarm(const AlarmRecord& record);
  void add_transition(const HistoryBlock& block, BlockTransition transition, const Period& period);
  void add_pauses(const HistoryBlock& block);
  /// Counts an interruption of the time service, and makes it a cause of failures in `period`.
  void add_interruption(FailureCause cause, const Period& period);
  void add_cause(FailureCause cause, const Period& period);
  /// Marks the answers in `period` that later proofs do not bring within the tolerance.
  void add_unrefined_periods(const Period& period);
  void add_graded_period(GradedPeriod part);

  AuditSettings settings_;
  Period requested_period_;
  AuditReport report_;
  EstimateLookahead lookahead_;
  SpanDater dater_;
  StatusExplainer status_explainer_;
  Timeline timeline_;
  SpanGrader span_grader_;
  SystemClockGrader system_clock_grader_;
  ServerTracker server_tracker_;
  TraceabilityTracker traceability_tracker_;
  ContradictionFinder contradiction_finder_;
  /// Whether every block so far is only evidence, and how many such blocks `lookahead_` has.
  bool is_before_period_;
  std::size_t ungraded_block_count_ = 0;
  /// Whether any block so far has a declared delay or error, or does not say.
  bool has_declarations_ = false;
  UnixTime last_block_end_;
  /// By the system clock, the runs without an estimate that the dater has moved later.
  std::vector<Period> moved_outages_;
  /// Of the daemon that wrote the last block.
  std::optional<CounterTicks> last_sample_counter_;
};

}  // namespace curlew
