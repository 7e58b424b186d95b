#pragma once

#include <cstddef>
#include <map>
#include <tuple>
#include <vector>

#include "audit/audit_report.h"
#include "audit/period_set.h"
#include "audit/span_dater.h"

namespace curlew {

/// Adds a host's servers, their faults, their rejections and their references to its report.
class ServerTracker {
 public:
  /// Keeps `dater` and `report`.
  ServerTracker(const SpanDater& dater, const Period& requested_period, AuditReport& report)
      : dater_(dater), requested_period_(requested_period), report_(report) {}

  /// `period` is the requested part of the block, and is not empty.
  void add_block(const HistoryBlock& block, const Period& period);

  /// Call once, when the report has its period.
  void finish_report();

 private:
  /// Returns the server's index in the report.
  [[nodiscard]] std::size_t add_server(const ServerRecord& record, const Period& period,
                                       std::size_t likely_index);
  /// `block_index` and `server_index` are one server's indexes in `block` and in the report.
  void add_rejections(const HistoryBlock& block, std::size_t block_index, std::size_t server_index);
  void add_delay_faults(const HistoryBlock& block, const Period& period);
  void add_contradiction(const Period& period);
  void add_verdict_fault(FaultPeriod fault);
  /// Joins `fault` to the server's previous one of its kind and direction, if they touch.
  void add_fault_period(const FaultPeriod& fault);
  void close_fault_period(const FaultPeriod& fault);
  void close_rejection(ServerRejection rejection);

  const SpanDater& dater_;
  Period requested_period_;
  AuditReport& report_;
  /// For the last block, the period of each status and each server's index in the report.
  std::vector<Period> status_periods_;
  std::vector<std::size_t> server_indexes_;
  /// The rejections that the next block may continue, by server index.
  std::map<std::size_t, ServerRejection> open_rejections_;
  /// By server index, kind and direction. Congestion counts as a detour.
  std::map<std::tuple<std::size_t, PathFaultKind, PathDirection>, FaultPeriod> open_faults_;
  /// The contradictions, and the time in which the verdicts that follow from them begin.
  PeriodSet disputed_periods_;
};

}  // namespace curlew
