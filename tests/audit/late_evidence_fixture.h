#pragma once

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "audit/recorded_history_fixture.h"

namespace curlew {

/// Audits one minute, after later events.
class LateEvidenceTest : public RecordedHistoryTest {
 public:
  LateEvidenceTest() {
    for (std::size_t index = 0; index < addresses.size(); ++index) {
      addresses[index] = fmt::format("192.0.2.{}:123", index);
    }
  }

  void reboot_host(Duration downtime = 1min) {
    get_recorder().record_stop();
    flush_history();
    reboot_machine(downtime);
    start_host();
  }

  /// Starts a history with the current settings, whose audited minute ends 2 minutes ago.
  void record_audited_minute() {
    expected_error.reset();
    reboot_host();
    blocks.clear();
    run_for(1min);
    const Duration server_error = servers[0].server_error;
    audited_period_ = {true_time + server_error, true_time + server_error + 1min};
    run_for(3min);
  }

  Duration audit_minute(Grade grade) {
    return get_duration(
        audit_history(
            {.begin = audited_period_.begin, .end = audited_period_.end, .tolerance = 1ms}),
        grade);
  }

  /// Returns the time with `grade` in `host_blocks`, in a fleet with the host of `blocks`.
  Duration audit_beside_current_host(const std::vector<HistoryBlock>& host_blocks,
                                     const Period& period, Grade grade) {
    flush_history();
    const auto audit_blocks = [&period](const std::vector<HistoryBlock>& history,
                                        const ExternalEvidence& external) {
      Auditor auditor({period.begin, period.end, 1ms}, ContradictionFinder({}, external));
      for (const HistoryBlock& block : history) {
        auditor.add_block(block);
      }
      AuditReport report = auditor.finish_report().value();
      return std::pair{std::move(report), auditor.make_evidence()};
    };
    const std::array evidence{audit_blocks(host_blocks, {}).second,
                              audit_blocks(blocks, {}).second};
    return get_duration(
        audit_blocks(host_blocks, FleetEvidence(evidence).find_external_evidence(evidence[0]))
            .first,
        grade);
  }

  void declare_delays(Duration delay) {
    for (ServerSettings& server : settings.servers) {
      server.min_delays = {delay, delay};
    }
  }

  /// The declarations are false, and the answers are 40 us wrong.
  void record_false_declarations() {
    declare_delays(145us);
    for (TestServer& server : servers) {
      server.reverse_delay = 200us;
    }
    record_audited_minute();
    ASSERT_THAT(wrong_times, testing::Not(testing::IsEmpty()));
  }

  /// The host disproves the declarations while it cannot write, and reboots.
  void lose_disproof(Duration later_reverse_delay, Duration later_declared_delay = 0us) {
    flush_history();
    const std::size_t written_count = blocks.size();
    set_one_way_delay(100us);
    run_for(1min);
    ASSERT_TRUE(is_alarm_active(AlarmKind::kDeclarationDisproved));
    declare_delays(later_declared_delay);
    for (TestServer& server : servers) {
      server.reverse_delay = later_reverse_delay;
    }
    reboot_machine(1min);
    disk = {};
    start_host();
    blocks.resize(written_count);
    run_for(1min);
  }

 private:
  Period audited_period_;
};

}  // namespace curlew
