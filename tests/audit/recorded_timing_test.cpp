#include <gmock/gmock.h>

#include <functional>

#include "audit/recorded_history_fixture.h"

namespace curlew {
namespace {

class RecordedTimingTest : public RecordedHistoryTest {
 public:
  /// Reboots, and runs without servers for a minute with a system clock that is off by `error`.
  void boot_without_servers(Duration error) {
    flush_history();
    const std::size_t first_index = blocks.size();
    reboot_machine(1min);
    stop_servers(6);
    start_host();
    run_for(1min);
    flush_history();
    for (HistoryBlock& block : std::span(blocks).subspan(first_index)) {
      block.system_time += error;
    }
    servers.assign(6, {});
  }
};

TEST_F(RecordedTimingTest, WaitForTheFirstAnswerIsDatedFromThatAnswer) {
  const UnixTime boot_time = true_time + 1min;
  boot_without_servers(2min);
  run_for(3min);
  const AuditReport report = audit_history({.begin = boot_time, .tolerance = 1ms});
  ASSERT_EQ(violations.size(), 1U);
  EXPECT_NEAR(to_seconds(violations[0].period.begin - boot_time), 0, 0.01);
  EXPECT_NEAR(to_seconds(get_duration(report, Grade::kGap)), 0, 0.01);
}

TEST_F(RecordedTimingTest, BootWithoutAnyAnswerDoesNotHideTheAnswersOfAnother) {
  const UnixTime end = true_time - 1s;
  boot_without_servers(-2min);
  EXPECT_EQ(get_duration(audit_history({.begin = end - 1min, .end = end, .tolerance = 1ms}),
                         Grade::kProved),
            1min);
}

TEST_F(RecordedTimingTest, StalledCommitIsUnsynchronized) {
  const UnixTime begin = true_time;
  const CounterTicks begin_counter = read_counter();
  run_for(2s);
  get_recorder().record_stalled_commit({begin_counter, read_counter()});
  run_for(30s);
  const AuditReport report = audit_history({.begin = begin - 1s, .tolerance = 1ms});
  EXPECT_NEAR(to_seconds(get_duration(report, Grade::kUnsynchronized)), 2, 0.001);
}

TEST_F(RecordedTimingTest, FlushIsDueIfTheNextCallMayBeTooLate) {
  flush_history();
  run_for(7s);
  EXPECT_FALSE(get_recorder().is_flush_due(read_counter(), 2s));
  run_for(1100ms);
  EXPECT_TRUE(get_recorder().is_flush_due(read_counter(), 2s));
}

/// The servers of the fixture name a local clock, unless a test changes that.
class TraceabilityTest : public RecordedHistoryTest {
 public:
  void set_references(std::size_t server_count, std::string_view name) {
    for (TestServer& server : std::span(servers).first(server_count)) {
      server.modify_reading = [name](ReferenceReading& reading) {
        reading.reference_id = make_reference_id(name);
      };
    }
  }

  bool is_traceable(UnixTime begin, UnixTime end) {
    return !audit_history({.begin = begin, .end = end}).host.untraceable_period;
  }
};

TEST_F(TraceabilityTest, AnswersAroundACrashKeepTheirReferences) {
  flush_history();
  const UnixTime begin = true_time + 1s;
  run_for(4s);
  kill_host();
  run_for(12s);
  const UnixTime end = true_time;
  stop_servers(6);
  start_host();
  run_for(30s);
  EXPECT_FALSE(is_traceable(begin, end));
}

TEST_F(TraceabilityTest, QuorumAfterARestartDoesNotMakeTheRecoveredAnswersTraceable) {
  flush_history();
  const UnixTime begin = true_time + 1s;
  run_for(4s);
  kill_host();
  set_references(6, "GPS");
  stop_servers(3);
  start_host();
  run_for(1min);
  // The first status may come only after the first replies.
  for (HistoryBlock& block : blocks) {
    std::erase_if(block.statuses, [](const StatusRecord& status) {
      return std::ranges::count(status.verdicts, ServerVerdict::kAccepted) < 3;
    });
  }
  EXPECT_FALSE(is_traceable(begin, begin + 2s));
}

TEST_F(TraceabilityTest, RecoveredAnswersAlsoGetTheReferencesAfterTheRestart) {
  set_references(6, "GPS");
  run_for(1min);
  flush_history();
  const UnixTime begin = true_time + 1s;
  servers.assign(6, {});
  run_for(4s);
  kill_host();
  run_for(12s);
  const UnixTime end = true_time;
  stop_servers(6);
  start_host();
  run_for(1s);
  servers.assign(6, {});
  run_for(30s);
  EXPECT_FALSE(is_traceable(begin, end));
}

TEST_F(TraceabilityTest, DowntimeBeforeARestartOnTraceableServersIsUntraceable) {
  for (const bool has_block_without_status : {false, true}) {
    servers.assign(6, {});
    run_for(1min);
    kill_host();
    run_for(12s);
    const UnixTime end = true_time;
    set_references(6, "GPS");
    start_host();
    if (has_block_without_status) {
      flush_history();
    }
    run_for(30s);
    EXPECT_FALSE(is_traceable(end - 2s, end)) << has_block_without_status;
    EXPECT_TRUE(is_traceable(end + 2s, true_time)) << has_block_without_status;
  }
}

TEST_F(TraceabilityTest, DowntimeAfterAReloadThatReplacesTheServersIsUntraceable) {
  stop_servers(6);
  for (ServerSettings& server : settings.servers) {
    server.name += "-renamed";
  }
  host->reconfigure(settings, read_counter());
  run_for(200ms);
  kill_host();
  // The page ends these answers 1.5 s after the reload.
  run_for(1200ms);
  ASSERT_TRUE(read_clock().has_time());
  const UnixTime end = true_time;
  run_for(20s);
  start_host();
  run_for(10s);
  EXPECT_FALSE(is_traceable(end - 1s, end));
}

TEST_F(TraceabilityTest, LocalClocksJustBeforeACrashAreWritten) {
  set_references(6, "GPS");
  run_for(1min);
  flush_history();
  servers.assign(6, {});
  run_for(4s);
  kill_host();
  run_for(12s);
  const UnixTime end = true_time;
  set_references(6, "GPS");
  start_host();
  run_for(30s);
  EXPECT_FALSE(is_traceable(end - 2s, end));
}

TEST_F(TraceabilityTest, LocalClocksDuringADiskFaultThatEndsInACrashAreUntraceable) {
  set_references(6, "GPS");
  run_for(1min);
  flush_history();
  const std::size_t written_count = blocks.size();
  servers.assign(6, {});
  run_for(20s);
  const UnixTime end = true_time;
  kill_host();
  blocks.resize(written_count);
  set_references(6, "GPS");
  start_host();
  run_for(30s);
  EXPECT_FALSE(is_traceable(end - 2s, end));
  EXPECT_TRUE(is_traceable(end - 40s, end - 21s));
  EXPECT_TRUE(is_traceable(end + 2s, true_time));
}

TEST_F(TraceabilityTest, UnwrittenHoldoverAfterLocalClocksIsUntraceable) {
  set_references(6, "GPS");
  run_for(1min);
  flush_history();
  const std::size_t written_count = blocks.size();
  servers.assign(6, {});
  run_for(5s);
  set_references(6, "GPS");
  stop_servers(4);
  run_for(20s);
  kill_host();
  blocks.resize(written_count);
  start_host();
  run_for(15s);
  ASSERT_TRUE(read_clock().has_time());
  EXPECT_FALSE(is_traceable(true_time - 2s, true_time));
}

TEST_F(TraceabilityTest, QuorumWithOneLocalClockSupersedesSilentLocalClocks) {
  set_references(5, "GPS");
  stop_servers(3);
  run_for(1min);
  ASSERT_EQ(read_clock().status, ClockStatus::kSynchronized);
  EXPECT_FALSE(is_traceable(true_time - 70s, true_time - 60s));
  EXPECT_TRUE(is_traceable(true_time - 10s, true_time));
}

/// Stops two of the local clocks, which are 400 us ahead, beside `gps_count` imprecise GPS servers.
/// Returns the number of seconds with a wrong answer and without kUntraceableFlag. Calls
/// `inject_event` 5 s after the stop.
int count_unflagged_wrong_seconds(
    TraceabilityTest& test, std::size_t gps_count, int duration_s = 60,
    const std::function<void()>& inject_event = [] {}) {
  test.expected_error.reset();
  test.set_references(gps_count, "GPS");
  for (std::size_t index = 0; index < gps_count; ++index) {
    test.servers[index].root_distance = 1500us;
  }
  std::ranges::reverse(test.servers);
  test.set_server_errors(6 - gps_count, 400us);
  test.reboot_machine(1min);
  test.start_host();
  test.run_for(2min);
  EXPECT_FALSE(test.wrong_times.empty());
  test.stop_servers(2);
  int second_count = 0;
  for (int second = 0; second < duration_s; ++second) {
    if (second == 5) {
      inject_event();
    }
    const bool is_flagged =
        (test.page->get_segment(test.page->head / 2).flags & kUntraceableFlag) != 0;
    test.wrong_times.clear();
    test.run_for(1s);
    second_count += !is_flagged && !test.wrong_times.empty() ? 1 : 0;
  }
  return second_count;
}

TEST_F(TraceabilityTest, BoundThatStillComesFromSilentLocalClocksIsFlagged) {
  EXPECT_EQ(count_unflagged_wrong_seconds(*this, 2), 0);
}

TEST_F(TraceabilityTest, BoundOfSilentLocalClocksIsFlaggedBesideATraceableQuorum) {
  EXPECT_EQ(count_unflagged_wrong_seconds(*this, 3), 0);
}

TEST_F(TraceabilityTest, RestoredBoundOfSilentLocalClocksIsFlagged) {
  const auto restart_daemon = [this] {
    kill_host();
    start_host();
  };
  EXPECT_EQ(count_unflagged_wrong_seconds(*this, 2, 300, restart_daemon), 0);
}

TEST_F(TraceabilityTest, RestoredBoundOfSilentLocalClocksIsFlaggedOnANewPage) {
  const auto restart_daemon = [this] {
    kill_host();
    delete_runtime_files();
    start_host();
  };
  EXPECT_EQ(count_unflagged_wrong_seconds(*this, 2, 300, restart_daemon), 0);
}

TEST_F(TraceabilityTest, RestoredBoundOfSilentLocalClocksIsFlaggedAfterARefusedJump) {
  const auto restart_during_refusal = [this] {
    servers[0] = servers[1] = servers[2];
    freeze_machine(1001s);
    run_for(2min);
    stop_servers(2);
    run_for(5s);
    kill_host();
    start_host();
    run_for(3s);
    ASSERT_TRUE(host->accept_time_jump("uid 0", read_counter()));
    ASSERT_LT(run_until_answer(), 1s);
  };
  EXPECT_EQ(count_unflagged_wrong_seconds(*this, 2, 300, restart_during_refusal), 0);
}

TEST_F(TraceabilityTest, BoundOfFormerLocalClocksIsFlagged) {
  const auto regain_references = [this] { servers[0] = servers[1] = servers[5]; };
  EXPECT_EQ(count_unflagged_wrong_seconds(*this, 2, 300, regain_references), 0);
}

TEST_F(TraceabilityTest, FlagEndsOnlyAfterTheBoundOfSilentLocalClocks) {
  for (const std::size_t gps_count : {2, 3}) {
    servers.assign(6, {});
    EXPECT_EQ(count_unflagged_wrong_seconds(*this, gps_count, 300), 0) << gps_count;
    for (TestServer& server : std::span(servers).subspan(2)) {
      server.root_distance = TestServer{}.root_distance;
      server.server_error = 0us;
    }
    run_for(4min);
    ASSERT_EQ(read_clock().status, ClockStatus::kSynchronized) << gps_count;
    EXPECT_TRUE(is_traceable(true_time - 10s, true_time)) << gps_count;
  }
}

TEST_F(TraceabilityTest, BoundThatStillExcludesOutvotedTraceableServersIsFlagged) {
  expected_error.reset();
  set_references(2, "GPS");
  std::ranges::reverse(servers);
  set_server_errors(4, 600us);
  reboot_machine(1min);
  start_host();
  run_for(1min);
  stop_servers(2);
  int wrong_second_count = 0;
  for (int second = 0; second < 300; ++second) {
    // Queues make single exchanges of the GPS servers overlap the bound.
    servers[4].forward_delay = servers[5].forward_delay =
        second % 10 < 5 ? TestServer{}.forward_delay : 2ms;
    wrong_times.clear();
    run_for(1s);
    const bool is_wrong = !wrong_times.empty() &&
                          wrong_times.back().time_since_epoch().count() == readings.back().time_ns;
    wrong_second_count += is_wrong ? 1 : 0;
    ASSERT_TRUE(!is_wrong || (page->get_segment(page->head / 2).flags & kUntraceableFlag) != 0)
        << second;
  }
  EXPECT_GT(wrong_second_count, 0);
  EXPECT_TRUE(is_traceable(true_time - 10s, true_time));
}

TEST_F(TraceabilityTest, LocalClocksThatFailOneByOneLeaveTheHoldoverFlagged) {
  set_references(2, "GPS");
  std::ranges::reverse(servers);
  run_for(1min);
  stop_servers(3);
  run_for(2s);
  stop_servers(4);
  run_for(20s);
  ASSERT_EQ(read_clock().status, ClockStatus::kHoldover);
  EXPECT_NE(page->get_segment(page->head / 2).flags & kUntraceableFlag, 0U);
}

TEST_F(TraceabilityTest, LocalClocksBetweenTwoWritesAreRecorded) {
  set_references(6, "GPS");
  run_for(1min);
  flush_history();
  const UnixTime begin = true_time;
  servers.assign(6, {});
  run_for(4s);
  set_references(6, "GPS");
  run_for(1min);
  EXPECT_FALSE(is_traceable(begin, begin + 4s));
  EXPECT_TRUE(is_traceable(begin - 30s, begin - 1s));
  EXPECT_TRUE(is_traceable(begin + 11s, true_time));
}

TEST_F(TraceabilityTest, SilentServersCountOnlyUntilTheOthersHaveAQuorum) {
  UnixTime begin = true_time;
  stop_servers(6);
  run_for(1min);
  EXPECT_FALSE(is_traceable(begin + 50s, true_time));
  servers.assign(6, {});
  set_references(6, "GPS");
  stop_servers(3);
  run_for(1min);
  begin = true_time;
  run_for(1min);
  stop_servers(6);
  run_for(1min);
  EXPECT_TRUE(is_traceable(begin, true_time));
}

}  // namespace
}  // namespace curlew
