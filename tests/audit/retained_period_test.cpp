#include <gmock/gmock.h>

#include "audit/fleet_audit.h"
#include "audit/host_records.h"
#include "audit/step_checkpoint_fixture.h"

namespace curlew {
namespace {

TEST_F(StepCheckpointTest, FirstAnswersThatAreDatedAfterTheLastFailTheDefaultPeriod) {
  expected_error.reset();
  run_for(30s);
  set_server_errors(6, 900s);
  run_for(1min);
  const std::size_t earlier_block_count = blocks.size();
  run_for(1min);
  set_server_errors(6, 0s);
  run_for(8s);
  ASSERT_TRUE(host->accept_time_jump("uid 0", read_counter()));
  last_served_time_ns = 0;
  run_for(1min);
  store_blocks();
  for (std::size_t index = 0; index < earlier_block_count; ++index) {
    expire_file();
  }
  const FleetReport report =
      audit_fleet(std::array{state_directory.get_path()}, {.tolerance = 1ms}).value();
  EXPECT_GT(Duration{report.totals.durations.get_duration(Grade::kGap)}, 30s);
}

TEST_F(StepCheckpointTest, DeletionBetweenThePassesOfAFleetAuditIsNoGap) {
  run_for(2min);
  store_blocks();
  expire_file();
  const AuditSettings audit_settings{.tolerance = 1ms};
  const HostRecords records = read_host_records(state_directory.get_path(), audit_settings);
  expire_file();
  const AuditedHost audited_host = summarize_live_host(state_directory.get_path(), audit_settings,
                                                       records.period.value(), records)
                                       .value();
  EXPECT_GT(audited_host.period.begin, records.retained_begin);
  EXPECT_TRUE(audited_host.durations.is_compliant());
}

TEST_F(StepCheckpointTest, ShortContradictionDoesNotMoveTheDefaultPeriod) {
  expected_error.reset();
  reboot_host();
  blocks.clear();
  run_for(8s);
  set_server_errors(6, 200ms);
  run_for(1min);
  store_blocks();
  const AuditReport report = audit_host(state_directory.get_path(), {.tolerance = 1ms}).value();
  EXPECT_GT(get_duration(report, Grade::kContradicted), 0s);
  EXPECT_GE(read_host_records(state_directory.get_path(), {.tolerance = 1ms}).period.value().begin,
            report.host.period.begin);
}

}  // namespace
}  // namespace curlew
