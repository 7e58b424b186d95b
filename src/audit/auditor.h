#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "audit/audit_report.h"
#include "audit/declaration_tracker.h"
#include "audit/span_grader.h"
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

/// Returns the period to report, given that from the earliest to the latest record. Fails if it is
/// empty.
[[nodiscard]] Result<Period> select_period(const AuditSettings& settings,
                                           const std::optional<Period>& recorded_period);

/// Turns the history blocks of one machine, in their stored order, into a report.
class Auditor {
 public:
  explicit Auditor(const AuditSettings& settings);

  void add_block(const HistoryBlock& block);

  /// Call once. Fails if the period is empty.
  [[nodiscard]] Result<AuditReport> finish_report();

 private:
  void add_alarm(const AlarmRecord& record);
  void add_system_offsets(const HistoryBlock& block, const ServedSpan& span);
  [[nodiscard]] std::size_t add_server(const ServerRecord& record, const Period& period);
  void add_rejections(const HistoryBlock& block, std::size_t block_index, std::size_t server_index);
  void add_graded_period(const GradedPeriod& part);
  [[nodiscard]] bool is_requested(UnixTime time) const {
    return time >= requested_period_.begin && time < requested_period_.end;
  }

  AuditSettings settings_;
  Period requested_period_;
  SpanGrader grader_;
  DeclarationTracker declaration_tracker_;
  AuditReport report_;
  /// The rejections that the next block may continue, by server index.
  std::map<std::size_t, ServerRejection> open_rejections_;

  // The current run of the counter.
  std::string boot_id_;
  std::uint64_t run_id_ = 0;
  CounterTicks covered_counter_ = 0;
};

/// Audits the history in `state_directory`. The blocks of other machines are reported as defects.
[[nodiscard]] Result<AuditReport> audit_host(const std::filesystem::path& state_directory,
                                             const AuditSettings& settings);

}  // namespace curlew
